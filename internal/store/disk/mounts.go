package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
)

const (
	mountsFile   = "disks.json"
	mountsFormat = 1
)

// mounts remembers where the file system of each of the dirs was mounted. A disk that isn't mounted
// leaves an empty directory, like a new one, and its share would fill the file system below.
type mounts struct {
	nodeDir string
	mu      sync.Mutex
	byDir   map[string]string
}

// loadMounts changes nothing. A damaged file counts as absent.
func loadMounts(nodeDir string) (*mounts, error) {
	m := &mounts{nodeDir: nodeDir, byDir: map[string]string{}}
	err := durable.Load(filepath.Join(nodeDir, mountsFile), mountsFormat, &m.byDir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		err = nil
	}
	return m, err
}

// copyTo keeps a copy on one of the disks, since that of node.dir may be the one that isn't mounted.
// It takes and returns what that disk is known to have.
func (m *mounts) copyTo(storeDir string, had map[string]string) (has map[string]string) {
	if !m.mu.TryLock() { // node.dir may hang.
		return had
	}
	has = maps.Clone(m.byDir)
	if m.mu.Unlock(); maps.Equal(has, had) || durable.Save(filepath.Join(storeDir, mountsFile), mountsFormat, has) != nil {
		return had
	}
	return has
}

// adoptCopies stands in for a record that node.dir lacks. It leaves out the disks that hang.
func (m *mounts) adoptCopies(dirs []string) {
	copies, late := make(chan *mounts, len(dirs)), time.After(stallLimit)
	for _, dir := range dirs {
		go func() {
			found, _ := loadMounts(filepath.Join(dir, Subdir)) // Opening the disk reports its faults.
			copies <- found
		}()
	}
	for range dirs {
		select {
		case found := <-copies:
			maps.Copy(m.byDir, found.byDir)
		case <-late:
			return
		}
	}
}

func (m *mounts) note(dir string) {
	now := mountPoint(dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byDir[dir] == now {
		return
	}
	m.byDir[dir] = now
	m.saveLocked()
}

func (m *mounts) saveLocked() {
	if err := durable.Save(filepath.Join(m.nodeDir, mountsFile), mountsFormat, m.byDir); err != nil {
		slog.Warn("can't record where a disk is mounted; check node.dir", "error", err)
	}
}

// check fails if a store shouldn't be begun in dir.
func (m *mounts) check(dir string) error {
	now, mistyped := mountPoint(dir), m.seemsMistyped(dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if was, known := m.byDir[dir]; !known && mistyped {
		return errors.New("there is no such directory (list each by its whole name, and mount its disk or make it)")
	} else if known && was != now && !strings.HasPrefix(now, strings.TrimSuffix(was, "/")+"/") {
		return fmt.Errorf("nothing is mounted at %s (to use the file system below instead, make the directory %s)", was, filepath.Join(dir, Subdir))
	}
	return nil
}

// seemsMistyped reports whether dir is missing, and is neither in node.dir nor at the top of a mounted disk.
func (m *mounts) seemsMistyped(dir string) bool {
	if inside, err := filepath.Rel(m.nodeDir, dir); err == nil && filepath.IsLocal(inside) {
		return false
	}
	existing := dir
	for ; existing != filepath.Dir(existing); existing = filepath.Dir(existing) {
		if _, err := os.Stat(existing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	top, _ := filepath.EvalSymlinks(existing)
	return existing != dir && (top == "/" || top != mountPoint(existing) || strings.ContainsAny(dir[len(existing):], "*?[{,"))
}

// mountPoint returns the top of the file system that has dir, or would have it.
func mountPoint(dir string) string {
	top, err := filepath.EvalSymlinks(dir)
	if err != nil && dir != filepath.Dir(dir) {
		return mountPoint(filepath.Dir(dir))
	}
	device := func(path string) uint64 {
		if info, err := os.Stat(path); err == nil {
			return fileID(info).device
		}
		return 0
	}
	for top != filepath.Dir(top) && device(top) == device(filepath.Dir(top)) {
		top = filepath.Dir(top)
	}
	return top
}

// CheckDir says why a store couldn't use one of its dirs, if that shows without changing anything.
func CheckDir(nodeDir, dir string) error {
	m, err := loadMounts(nodeDir)
	if err != nil {
		return err
	}
	return m.checkDir(vfs.Default, dir)
}

func (m *mounts) checkDir(files vfs.FS, dir string) error {
	names, err := files.List(filepath.Join(dir, Subdir))
	if errors.Is(err, fs.ErrNotExist) {
		return m.check(dir)
	} else if err != nil {
		return err
	}
	return readAnySegment(files, filepath.Join(dir, Subdir), names)
}

// CheckNoneLeftOut fails if the dirs lack node.dir, or one of the last run, that has blocks. Those may be
// evacuated ones, and one slip in a template would take all their copies. A disk that fails or hangs may be left out.
// It also fails if they show that node.dir isn't mounted.
func CheckNoneLeftOut(nodeDir string, dirs []string) (err error) {
	m, _ := loadMounts(nodeDir) // Opening the store reports that.
	if len(dirs) == 0 {
		dirs = []string{nodeDir}
	} else if len(m.byDir) == 0 {
		m.adoptCopies(dirs)
		// All of the node's state would go to the file system below.
		if _, absent := os.Stat(filepath.Join(nodeDir, Subdir)); absent != nil {
			if err := m.check(nodeDir); err != nil {
				return fmt.Errorf("node.dir: %w", err)
			}
		}
	}
	earlier := slices.DeleteFunc(append(slices.Collect(maps.Keys(m.byDir)), nodeDir), func(dir string) bool { return slices.Contains(dirs, dir) })
	results, late := make(chan error, len(earlier)), time.After(stallLimit)
	for _, dir := range earlier {
		go func() { results <- checkUnneeded(dir, dirs) }()
	}
	for i := 0; i < len(earlier) && err == nil; i++ {
		select {
		case err = <-results:
		case <-late:
			return nil
		}
	}
	return err
}

func checkUnneeded(earlier string, dirs []string) error {
	old := filepath.Join(earlier, Subdir)
	names, _ := vfs.Default.List(old)
	hasBlocks := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })
	if readable := hasBlocks && readAnySegment(vfs.Default, old, names) == nil; !readable {
		return nil
	}
	own, _ := os.Stat(old)
	for _, dir := range dirs {
		if other, err := os.Stat(filepath.Join(dir, Subdir)); err == nil && os.SameFile(own, other) {
			return nil
		}
	}
	return fmt.Errorf("%s has blocks, and node.store.dirs leaves it out; add %q to dirs, or move that directory into one of them; to give its blocks up, unmount or rename it", old, earlier)
}

// adoptDirs forgets the other dirs, whose disks may be mounted again later.
func adoptDirs(nodeDir string, dirs []string) (*mounts, error) {
	m, err := loadMounts(nodeDir)
	if err := cmp.Or(err, CheckNoneLeftOut(nodeDir, dirs)); err != nil {
		return nil, err
	}
	if len(m.byDir) == 0 {
		m.adoptCopies(dirs)
		if len(m.byDir) > 0 && os.MkdirAll(nodeDir, 0o700) == nil {
			m.saveLocked()
		}
	}
	before := len(m.byDir)
	if maps.DeleteFunc(m.byDir, func(dir, _ string) bool { return !slices.Contains(dirs, dir) }); len(m.byDir) < before {
		m.saveLocked()
	}
	return m, nil
}
