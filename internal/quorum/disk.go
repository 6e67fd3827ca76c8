package quorum

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"farsnap/internal/wire/pb"
)

const (
	pointerName = "member.json"
	dirPrefix   = "etcd-"
)

// disk is a node's etcd directories, and the pointer to the one that counts. A
// new member's directory counts only once it has all that the old one had.
type disk struct {
	dir     string
	pointer *pb.QuorumDisk
}

func openDisk(dir string) (*disk, error) {
	d := &disk{dir: dir, pointer: &pb.QuorumDisk{}}
	err := LoadFile(filepath.Join(dir, pointerName), d.pointer)
	switch {
	case errors.Is(err, ErrDamaged):
		slog.Warn("treating this node's control state as lost", "error", err)
		d.pointer.Reset()
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("node.dir: %w", err)
	}
	return d, syncDir(filepath.Dir(dir))
}

func (d *disk) newDir() (string, error) { return os.MkdirTemp(d.dir, dirPrefix) }

// adopt makes e's directory the one that counts, and deletes the others.
func (d *disk) adopt(e *etcd) error {
	pointer := &pb.QuorumDisk{Epoch: e.epoch, Dir: filepath.Base(e.Cfg.DataDir)}
	err := errors.Join(syncDir(e.Cfg.SnapDir()), syncDir(e.Cfg.MemberDir()), syncDir(e.Cfg.DataDir), syncDir(d.dir))
	if err != nil {
		return err
	}
	d.pointer = pointer // even if saving fails, the file may name it
	if err := SaveFile(filepath.Join(d.dir, pointerName), pointer); err != nil {
		return err
	}
	entries, err := os.ReadDir(d.dir)
	for _, entry := range entries {
		if entry.IsDir() {
			d.discard(filepath.Join(d.dir, entry.Name()))
		}
	}
	return err
}

// discard deletes a stopped member's directory, unless it is the one that counts.
func (d *disk) discard(dir string) {
	if filepath.Base(dir) != d.pointer.Dir {
		_ = os.RemoveAll(dir) // the next adopt tries again
	}
}

// read returns what the disk holds. A damaged one is as good as empty.
func (d *disk) read() (*saved, error) {
	if d.pointer.Epoch == 0 {
		return &saved{}, nil
	}
	dir := filepath.Join(d.dir, d.pointer.Dir)
	s, err := readSaved(dir)
	var refused *fs.PathError
	switch {
	case errors.As(err, &refused) && !errors.Is(err, fs.ErrNotExist):
		return nil, err // it says nothing of the contents, and may pass
	case err != nil:
		slog.Warn("treating this node's control state as lost", "dir", dir, "error", err)
		return &saved{}, nil
	}
	s.epoch = d.pointer.Epoch
	return s, nil
}
