package reign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"farsnap/internal/base/durable"
)

// A site's release command goes by name, so a late one would hit a later snapshot of that name. The token can't bar
// a name, since a deposed taker has no way to tell it that the command has ended. A mark beside the reigns' folders does.

const markPrefix = "releasing1-" // 1 is the format

// spareFile is renamed to each mark and back. A full disk has no room for a new file, and only releases may be able to make some.
const spareFile = "spare"

func markOf(name uint64) string { return fmt.Sprintf("%s%016x-", markPrefix, name) }

// Occupy implements driver.Fence.
func (r *Reign) Occupy(ctx context.Context, name uint64) (vacate func(), err error) {
	if err := r.Confirm(ctx); err != nil { // Unlike a write, it gives up on a disk that hangs.
		return nil, err
	}
	place := filepath.Dir(r.dir)
	mark := filepath.Join(place, markOf(name)+url.QueryEscape(r.Machine.GetAddress()))
	spare := filepath.Join(r.dir, spareFile)
	if os.Rename(spare, mark) != nil {
		err = os.WriteFile(mark, nil, 0o600)
	}
	return func() {
		if os.Rename(mark, spare) != nil {
			_ = os.Remove(mark) // After a failure, Place.Vacate does it.
		}
	}, cmp.Or(err, durable.SyncDir(place))
}

// Occupant implements driver.Fence.
func (r *Reign) Occupant(name uint64) (string, error) {
	entries, err := os.ReadDir(filepath.Dir(r.dir))
	for _, e := range entries {
		if who, ok := strings.CutPrefix(e.Name(), markOf(name)); ok && who != url.QueryEscape(r.Machine.GetAddress()) {
			return url.QueryUnescape(who)
		}
	}
	return "", err
}

// Vacate frees the names that a machine occupied. It must be running no release.
func (p Place) Vacate(address string) error {
	entries, err := os.ReadDir(string(p))
	for _, e := range entries {
		if name, n := e.Name(), len(markOf(0)); strings.HasPrefix(name, markPrefix) && len(name) > n && name[n:] == url.QueryEscape(address) {
			if failed := os.Remove(filepath.Join(string(p), name)); !errors.Is(failed, fs.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}
