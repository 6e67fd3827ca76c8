package zfs

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Ways implements driver.Nested.
func (d *Driver) Ways(ctx context.Context, _ uuid.UUID) (tree.Ways, error) {
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	_, ways, err := s.ways()
	return ways, err
}

// ways returns where the top is mounted, or else would be, and the ways there.
func (s survey) ways() (top string, ways tree.Ways, err error) {
	a := &arranger{survey: s}
	a.findBase(visible(s.table))
	if _, err := os.Lstat(path.Dir(a.base)); a.base == "" || errors.Is(err, fs.ErrNotExist) {
		return "", nil, driver.ErrNoPath
	}
	ways, err = driver.WaysTo(a.base)
	return a.base, ways, err
}
