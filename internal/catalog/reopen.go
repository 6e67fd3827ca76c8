package catalog

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenOrEmpty is Open for a daemon that can fetch its catalog again: one that is
// too damaged to open is replaced with an empty one.
func OpenOrEmpty(dir string, options Options) (*Catalog, error) {
	c, err := Open(dir, options)
	if !errors.Is(err, ErrCorrupt) {
		return c, err
	}
	slog.Error("the catalog is damaged; dropping it, to fetch it again", "error", err)
	if err := cmp.Or(options.FS, vfs.Default).RemoveAll(dir); err != nil {
		return nil, err
	}
	return Open(dir, options)
}
