package slurm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"farsnap/internal/rpc/pb"
)

// place is where the path of a job's directory leads on this node. It is zero if the user can't get there, and the copy in then says why.
type place struct {
	Path []byte // without links
}

// placeFinder makes a missing directory, as the copy in would.
var placeFinder = defineErrand("farsnap-place", false, func(dir string) (found place, _ error) {
	if os.MkdirAll(dir, 0o700) == nil {
		if path, err := filepath.EvalSymlinks(dir); err == nil {
			found.Path = []byte(path)
		}
	}
	return found, nil
})

func findPlace(ctx context.Context, dir string, user *pb.Borrower) (place, error) {
	found, err := placeFinder.run(ctx, user, dir)
	if err != nil {
		err = fmt.Errorf("--farsnap-writable=%q: %w", dir, err)
	}
	return found, err
}
