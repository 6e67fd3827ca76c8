package glob

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Fix makes sure that a path's first names, so many, are never taken for patterns, even once they are missing.
// It doubles the slash after the last that could be. The path begins with a slash, and has no two together.
func Fix(path string, plain int) string {
	names := strings.Split(path, "/")
	for i := min(plain, len(names)-1); i > 0; i-- {
		if mayBePattern(names[i]) {
			return strings.Join(names[:i+1], "/") + "//" + strings.Join(names[i+1:], "/")
		}
	}
	return path
}

func mayBePattern(name string) bool { return strings.ContainsAny(name, "*?[{") }

// RunFixed is Run for a path from Fix. Its first pattern stays one, even once a file has that very name.
// A later one may be meant either way, as in "*/[id].js", so it matches that file too.
func (m *Matcher) RunFixed(ctx context.Context, path string) (err error) {
	m.fixed = true
	marked, rest, fixed := strings.Cut(path, "//")
	if !fixed {
		marked, rest = "", path
	}
	names := namesOf(rest)
	first := slices.IndexFunc(names, mayBePattern)
	plain := slices.Concat(Split(marked), names)
	if first >= 0 {
		plain = slices.Concat(Split(marked), names[:first], []string{"."}) // The last step makes sure of a directory.
	}
	at := topOf(m.Tree)
	for _, name := range plain {
		dir := at
		if at, err = m.step(ctx, dir, name, new(int)); errors.Is(err, fs.ErrNotExist) {
			return dir.missing(name)
		} else if err != nil {
			return err
		}
	}
	if first < 0 {
		return m.Found(at)
	}
	return m.matchPattern(ctx, at, names[first:])
}
