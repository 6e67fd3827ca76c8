package directory

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"farsnap/internal/source/driver"
)

var digits = regexp.MustCompile(`\d+`)

// compareAge orders paths as text, but with numbers by value.
func compareAge(a, b string) int {
	pad := func(number string) string { return fmt.Sprintf("%020s", number) }
	return strings.Compare(digits.ReplaceAllStringFunc(a, pad), digits.ReplaceAllStringFunc(b, pad))
}

// newestOfSite returns the last match, unless a later one has been adopted.
func (d *Driver) newestOfSite() (string, error) {
	paths, err := filepath.Glob(d.config.Follow)
	if err != nil {
		return "", err
	}
	slices.SortFunc(paths, compareAge)
	adopted := string(d.current().Newest)
	samePattern, _ := filepath.Match(d.config.Follow, adopted) // Open has checked the pattern.
	for _, path := range slices.Backward(paths) {
		if samePattern && compareAge(path, adopted) < 0 {
			return "", fmt.Errorf("%w: all that follow matches sorts before %q, which was adopted already; names must sort by age", driver.ErrNothingNew, adopted)
		}
		// A link such as "latest" would come to mean another snapshot.
		if info, err := os.Lstat(path); err == nil && info.IsDir() && !isHidden(d.config.Follow, path) {
			return path, nil
		}
	}
	return "", fmt.Errorf("%w: follow = %q matches no directory", driver.ErrNothingNew, d.config.Follow)
}

// isHidden reports whether a shell's wildcard would pass over the path, as that
// of a copy still being made.
func isHidden(pattern, path string) bool {
	return filepath.Base(path)[0] == '.' && filepath.Base(pattern)[0] != '.'
}

// Space implements driver.Driver. What snapshots cost isn't known.
func (d *Driver) Space(context.Context) (driver.Space, error) {
	// A snapshot may be a mount of its own, so ask where the pattern starts.
	dir := d.config.Follow
	for strings.ContainsAny(dir, `*?[\`) {
		dir = filepath.Dir(dir)
	}
	return driver.SpaceOf(dir)
}
