package directory

import (
	"context"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Ways implements driver.Nested.
func (d *Driver) Ways(_ context.Context, id uuid.UUID) (tree.Ways, error) {
	h, err := d.find(id)
	if err != nil {
		return nil, err
	}
	return WaysTo(d.config.Follow, string(h.Path))
}

// WaysTo returns the ways to the live tree that a match of follow is a snapshot of. If its path
// doesn't say where that is, the ways to the match itself must do.
func WaysTo(follow, match string) (tree.Ways, error) {
	if _, known := driver.LiveTree(match); known {
		return driver.WaysToHidden(match)
	}
	return driver.WaysToCopy(match, parsePattern(follow).base())
}
