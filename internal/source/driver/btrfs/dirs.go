package btrfs

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

// New holds go where the config says, which a rename, a new mount or a rollback can change. A
// read-only snapshot can't be moved, so an earlier directory stays in use until it is empty.

const (
	dirsFile   = "btrfs.json"
	dirsFormat = 1
)

// dirRecord finds a directory wherever it has moved, even outside the mount.
type dirRecord struct {
	Path       []byte    `json:"path"` // for messages
	Filesystem uuid.UUID `json:"filesystem"`
	Subvolume  uint64    `json:"subvolume"`
	Inode      uint64    `json:"inode"`
	Generation uint64    `json:"generation"`
}

func (r dirRecord) same(o dirRecord) bool {
	return r.Filesystem == o.Filesystem && r.Subvolume == o.Subvolume && r.Inode == o.Inode && r.Generation == o.Generation
}

// open needs any file of the same file system.
func (r dirRecord) open(in *os.File) (*os.File, error) {
	fd, err := openByHandle(in, r.Subvolume, r.Inode, r.Generation, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, fmt.Errorf("open the earlier snapshots directory %s: %w", r.Path, err)
	}
	return os.NewFile(uintptr(fd), string(r.Path)), nil
}

// loadDirs returns nothing if the record is lost.
func loadDirs(stateDir string) (records []dirRecord, _ error) {
	if stateDir == "" {
		return nil, nil
	}
	err := durable.Load(filepath.Join(stateDir, dirsFile), dirsFormat, &records)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil, nil
	}
	return records, err
}

func (d *Driver) dir() *os.File { return (*d.dirs.Load())[0] }

func (d *Driver) recordOf(dir *os.File) (dirRecord, error) {
	info, infoErr := infoOf(dir)
	inode, statErr := inodeOf(dir)
	c := newCursor(dir, 0, key{inode, kindInode, 0}, 0)
	defer c.close()
	item, err := inodeAt(c, inode)
	return dirRecord{[]byte(dir.Name()), d.filesystem.uuid, info.id, inode, item.generation()}, errors.Join(infoErr, statErr, err)
}

// openDirs opens the directory of the config, and those of the record, or with its mark, that are still there.
func (d *Driver) openDirs(live *os.File) (err error) {
	records, err := loadDirs(d.stateDir)
	if err != nil {
		return err
	}
	current, err := openSnapshots(d.config.Snapshots, live)
	if err != nil {
		return err
	}
	dirs := []*os.File{current}
	defer func() {
		if err != nil {
			_ = closeDirs(dirs) // nothing was written
		}
	}()
	own, err := d.recordOf(current)
	if err != nil {
		return err
	}
	marked, err := d.markedDirs(current)
	if err != nil {
		return err
	}
	for _, r := range marked {
		if !slices.ContainsFunc(records, r.same) {
			records = append(records, r)
		}
	}
	last := current // the one that was in use
	for i, r := range records {
		if r.same(own) || r.Filesystem != own.Filesystem {
			continue
		}
		dir, err := r.open(current)
		if errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
			continue
		} else if err != nil {
			return err
		}
		if dirs = append(dirs, dir); i == 0 {
			last = dir
		}
	}
	for _, dir := range dirs {
		if err := lockDir(dir); err != nil {
			return err
		}
	}
	if d.destinations, err = destinationsIn(last); err != nil {
		return err
	}
	d.dirs.Store(&dirs)
	if last != current {
		moveShelter(last, current)
	}
	return d.settleIn(last != current)
}

// settleIn readies the current directory. One that wasn't the last in use has no marks, or old ones.
func (d *Driver) settleIn(moved bool) error {
	holds, err := d.listLocked()
	if err != nil {
		return err
	}
	here := slices.DeleteFunc(slices.Clone(holds), func(h hold) bool { return h.dir != d.dir() })
	if err := makePrivate(d.dir(), len(here)); err != nil {
		return err
	}
	if moved {
		if err := d.saveDestinations(d.destinations); err != nil {
			return err
		}
	}
	if err := d.beginWitnessing(holds, moved); err != nil {
		return err
	}
	d.markDirs()
	d.saveDirs()
	return nil
}

// renewLocked replaces the current directory, which was deleted.
func (d *Driver) renewLocked() error {
	live, err := openSubvolume(d.config.Subvolume)
	if err != nil {
		return err
	}
	defer live.Close()
	dir, err := openSnapshots(d.config.Snapshots, live)
	if err != nil {
		return err
	}
	if err := lockDir(dir); err != nil {
		return errors.Join(err, dir.Close())
	}
	slog.Warn("the snapshots directory was deleted; made it again", "path", dir.Name())
	dirs := slices.Clone(*d.dirs.Load())
	defer dirs[0].Close()
	dirs[0] = dir
	d.dirs.Store(&dirs)
	return d.settleIn(true)
}

// dropEmptyLocked lets go of the earlier directories that have no holds left.
func (d *Driver) dropEmptyLocked(holds []hold) {
	all := *d.dirs.Load()
	kept, empty := []*os.File{all[0]}, []*os.File(nil)
	for _, dir := range all[1:] {
		if slices.ContainsFunc(holds, func(h hold) bool { return h.dir == dir }) {
			kept = append(kept, dir)
		} else {
			emptyShelter(dir)
			empty = append(empty, dir)
		}
	}
	if len(empty) > 0 {
		d.dirs.Store(&kept)
		d.saveDirs()
		_ = closeDirs(empty) // They are of no more use.
	}
}

// saveDirs only warns, since a source must start on a full disk.
func (d *Driver) saveDirs() {
	if d.stateDir == "" {
		return
	}
	var records []dirRecord
	err := os.MkdirAll(d.stateDir, 0o700)
	for _, dir := range *d.dirs.Load() {
		r, failed := d.recordOf(dir)
		records, err = append(records, r), errors.Join(err, failed)
	}
	if err == nil {
		err = durable.Save(filepath.Join(d.stateDir, dirsFile), dirsFormat, records)
	}
	if err != nil {
		slog.Warn("can't record where the holds are, so they would be missed after a move of the subvolume; check source.dir", "error", err)
	}
}

func lockDir(dir *os.File) error {
	if unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return fmt.Errorf("another farsnap source is using %s; stop it, or give this one a snapshots directory of its own", dir.Name())
	}
	return nil
}

func closeDirs(dirs []*os.File) (err error) {
	for _, dir := range dirs {
		// A child process may share the descriptor between its fork and its exec.
		err = errors.Join(err, unix.Flock(int(dir.Fd()), unix.LOCK_UN), dir.Close())
	}
	return err
}

// Home implements driver.Driver.
func (d *Driver) Home() string { return "btrfs " + d.filesystem.uuid.String() }
