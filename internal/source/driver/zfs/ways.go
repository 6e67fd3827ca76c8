package zfs

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Ways implements driver.Nested.
func (d *Driver) Ways(ctx context.Context, _ uuid.UUID) (tree.Ways, error) {
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	top, ways, err := s.ways()
	if err != nil || s.isMounted(s.rows[0]) {
		return ways, err
	}
	all, err := list(ctx, "name,canmount,mountpoint", "-t", "filesystem")
	if err != nil {
		return nil, err
	} else if s.lacksMountAbove(top, all) {
		return nil, driver.ErrNoPath
	}
	return ways, nil
}

func (s survey) isMounted(r row) bool {
	return slices.ContainsFunc(s.table, func(m *mountinfo.Info) bool { return datasetIn(m) == r["name"] })
}

// lacksMountAbove reports whether the path to top goes through the bare mount point of one of those
// datasets, which says nothing of who may enter that dataset.
func (s survey) lacksMountAbove(top string, datasets []row) bool {
	return slices.ContainsFunc(datasets, func(r row) bool {
		return r["canmount"] != "off" && atOrBelow(path.Dir(top), r["mountpoint"]) && !s.isMounted(r)
	})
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
