package results

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// Roll proves that a job's nodes share their directories for results. Each node signs in each directory as it gets the job.
// A node that then finds all the names removes them, before the job sees any, and that tells the other nodes. Only a write
// is proof: the same path, inode number and type of file system can be on a disk of each node.
type Roll struct {
	Dirs []Dir
	Job  string // the same on each node
	Node string // this one
}

func (r Roll) in(dir Dir) string { return filepath.Join(dir.Path, ".farsnap-job-"+r.Job) }

// Sign takes directories that exist.
func (r Roll) Sign() error {
	for _, dir := range r.Dirs {
		if err := os.Mkdir(r.in(dir), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := os.WriteFile(filepath.Join(r.in(dir), r.Node), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// Call is for a node that has signed. It returns those of the nodes that some directory lacks, or none once all are known to share them.
func (r Roll) Call(nodes []string) (absent []string, from Dir, _ error) {
	for _, dir := range r.Dirs {
		entries, err := os.ReadDir(r.in(dir))
		if removed := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE); err != nil && !removed {
			return nil, dir, err
		}
		signed := map[string]bool{}
		for _, e := range entries {
			signed[e.Name()] = true
		}
		if !signed[r.Node] { // Another node has found them all, in every directory.
			absent = nil
			break
		} else if len(absent) == 0 {
			absent, from = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return signed[node] }), dir
		}
	}
	if len(absent) == 0 {
		for _, dir := range r.Dirs {
			_ = os.RemoveAll(r.in(dir)) // Other nodes may be doing the same.
		}
	}
	return absent, from, nil
}

// Leave is for the end of a job that may never have called the roll. The last node removes it.
func (r Roll) Leave() {
	for _, dir := range r.Dirs {
		_ = os.Remove(filepath.Join(r.in(dir), r.Node))
		_ = os.Remove(r.in(dir))
	}
}
