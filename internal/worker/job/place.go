package job

import (
	"context"
	"os"
	"strings"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

const (
	removalCheckInterval = 250 * time.Millisecond
	// deleted is what the kernel adds to the path of an open file that has lost its name.
	deleted = " (deleted)"
)

// place is the directory at which a job has its view. Outside the job it is empty, and nothing
// can stop its removal. Linux then detaches the view, and the job would go on without its files.
type place struct {
	*os.File
}

func openPlace(path string) (place, error) {
	dir, err := mounts.OpenDir(path)
	return place{dir}, err
}

// removed asks no file system anything, so it never waits.
func (p place) removed() bool {
	path, _ := os.Readlink(local.PathOf(p.File))
	return strings.HasSuffix(path, deleted) && !strings.HasSuffix(p.Name(), deleted)
}

// awaitRemoval also returns when ctx ends.
func (p place) awaitRemoval(ctx context.Context) {
	for ok := true; ok && !p.removed(); {
		ok = monitor.Sleep(ctx, removalCheckInterval)
	}
}
