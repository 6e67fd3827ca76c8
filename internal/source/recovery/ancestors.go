package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
)

const (
	// ancestorsFile has the UUID of each reclaimed snapshot, at 16 times its number.
	ancestorsFile = "ancestors-1"
	// maxAncestors bounds the file at 64 MiB, which is forty years of a snapshot every five minutes.
	maxAncestors = 1 << 22
)

func ancestorOffset(s tree.Snapshot) int64 { return int64(s.Number) * int64(len(s.UUID)) }

// NoteAncestors records snapshots that leave the catalog, so that a destination can still be restored to one.
func NoteAncestors(dir string, snapshots tree.History) error {
	f, err := os.OpenFile(filepath.Join(dir, ancestorsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		_, failed := f.WriteAt(snapshot.UUID[:], ancestorOffset(snapshot))
		err = cmp.Or(err, failed)
	}
	if oldest := ancestorOffset(snapshots.Newest()) - ancestorOffset(tree.Snapshot{Number: maxAncestors}); oldest > 0 {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, oldest) // Without holes, it only grows.
	}
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(dir))
}

// IsAncestor reports whether the source has reclaimed that snapshot. If the file
// is lost or damaged it says no, which leaves the matter to the operator.
func IsAncestor(dir string, snapshot tree.Snapshot) bool {
	f, err := os.Open(filepath.Join(dir, ancestorsFile))
	if err != nil {
		return false
	}
	defer f.Close()
	noted := make([]byte, len(snapshot.UUID))
	_, err = f.ReadAt(noted, ancestorOffset(snapshot))
	return err == nil && bytes.Equal(noted, snapshot.UUID[:])
}
