package btrfs

import (
	"testing"

	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestNoWriteLandsInASnapshotAfterTake(t *testing.T) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(layout.name, func(t *testing.T) {
			t.Parallel()
			fs := btrfstest.New(t, imageSize)
			h := drivertest.New(t, layout.subject(t, fs))
			stop := fs.QueueDirectWrites(h.Live)
			s := h.Take() // This reads the file at once.
			stop()
			h.Restart(fs.Remount)
			h.ReadAll(s)
		})
	}
}
