package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

const (
	// Folder is what the cache takes in each of its directories. It touches nothing else there.
	Folder = "farsnap-cache"

	labelName = "cache.json"
	// From format 2 on, a frame may be in LZ4.
	format = 2
)

// label says whose blocks a folder has.
type label struct {
	Deployment []byte `json:"deployment"`
	// Secret is in every sum. So no user can write a file whose bytes would pass for another's pages.
	Secret uint64 `json:"secret,string"`
	// Mended is Options.Mended when the folder was begun.
	Mended uint64 `json:"mended,string,omitzero"`
}

// outdates reports whether stores have replaced wrong blocks since a folder was begun. It is then
// emptied, since restored catalog nodes could bring its blocks' names back. Zero is a site that hasn't said.
func outdates(mended, begun uint64) bool { return mended != 0 && mended != begun }

// ownName matches the segments' files, the label, and a label that was being written.
var ownName = regexp.MustCompile(`^([0-9a-f]{16}\.(pages|rows)|cache\.json|\.cache\.json\d+)$`)

// openPrivate opens the cache's folder in a directory, if no other user can have put anything there.
func openPrivate(dir string) (*os.Root, error) {
	path := filepath.Join(dir, Folder)
	root, err := os.OpenRoot(path + "/") // Otherwise it opens a pipe or a device too.
	if err != nil {
		return nil, err
	}
	opened, err := root.Stat(".")
	named, _ := os.Lstat(path)
	if err == nil && (!os.SameFile(opened, named) || int(opened.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || opened.Mode()&0o022 != 0) {
		err = fmt.Errorf("%s is a symbolic link, or another user can write in it; remove it", path)
	} else if err == nil {
		err = checkIsCache(root)
	}
	if err != nil {
		root.Close()
		return nil, err
	}
	return root, nil
}

// checkIsCache refuses a folder that has other files, unless its label says that it is a cache.
func checkIsCache(root *os.Root) error {
	entries, err := fs.ReadDir(root.FS(), ".")
	other := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return !ownName.MatchString(e.Name()) && e.Name() != "lost+found" })
	if other >= 0 && durable.LoadSince(filepath.Join(root.Name(), labelName), 1, format, &label{}) != nil {
		return fmt.Errorf("%s has files that aren't a cache's, such as %q; move them away", root.Name(), entries[other].Name())
	}
	return err
}

// readLabel empties a folder whose label is missing, damaged, outdated or another deployment's, and gives it a new one.
func (f *files) readLabel(deployment []byte, mended uint64) (secret uint64, _ error) {
	// The folder's own path may lead elsewhere by now.
	path := fmt.Sprintf("/proc/self/fd/%d/%s", f.lock.Fd(), labelName)
	var l label
	err := durable.Load(path, format, &l)
	if err != nil && durable.Load(path, 1, &l) == nil {
		err = durable.Save(path, format, l)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) || err == nil && (!bytes.Equal(l.Deployment, deployment) || outdates(mended, l.Mended)) {
		if _, err = empty(f.root); err == nil {
			l = label{deployment, rand.Uint64(), mended}
			err = durable.Save(path, format, l)
		}
	}
	if err != nil {
		return 0, errors.New(strings.ReplaceAll(err.Error(), filepath.Dir(path), Folder))
	}
	f.mended = l.Mended
	f.label, err = f.root.Stat(labelName)
	return l.Secret, err
}

// replaced reports whether the folder has been erased, or its path leads elsewhere, as when a disk is mounted late.
func (f *files) replaced() bool {
	return hasLeft(f.label, filepath.Join(f.dir, Folder, labelName))
}

// outOfReach reports whether its path leads to another folder, or to none. Erase would then miss it.
func (f *files) outOfReach() bool {
	return hasLeft(f.self, filepath.Join(f.dir, Folder))
}

func hasLeft(file fs.FileInfo, path string) bool {
	now, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(now, file)
}

// Erase deletes the cached blocks in a directory, and returns their size. An agent that is
// using it begins again with an empty cache.
func Erase(dir string) (bytes int64, err error) {
	hidden, hiddenErr := eraseBelowMounts(dir)
	if bytes, err = eraseFolder(dir); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("it has no folder %s; if an agent has used a disk there, mount that and try again", Folder)
	}
	return bytes + hidden, errors.Join(err, hiddenErr)
}

func eraseFolder(dir string) (bytes int64, err error) {
	root, err := openPrivate(dir)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	return empty(root)
}

// eraseBelowMounts deletes what was cached in a directory while a disk on the way to it wasn't mounted.
// A copy of a mount shows what the mounts on it hide.
func eraseBelowMounts(dir string) (bytes int64, _ error) {
	dir, err := filepath.EvalSymlinks(dir)
	shown, _ := os.Stat(filepath.Join(dir, Folder)) // It may have none.
	for above := dir; err == nil && above != filepath.Dir(above); {
		above = filepath.Dir(above)
		alone, err := unix.OpenTree(unix.AT_FDCWD, above, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			continue // Only root may copy a mount, and not every one.
		}
		var more int64
		below := fmt.Sprintf("/proc/self/fd/%d/%s", alone, dir[len(above):])
		if hidden, _ := os.Stat(filepath.Join(below, Folder)); hidden != nil && !os.SameFile(hidden, shown) {
			more, err = eraseFolder(below)
		}
		unix.Close(alone)
		if bytes += more; err != nil {
			return bytes, fmt.Errorf("the folder that a mount below %s hides: %w", above, err)
		}
	}
	return bytes, nil
}

// empty deletes the label and the segments.
func empty(root *os.Root) (bytes int64, err error) {
	entries, err := fs.ReadDir(root.FS(), ".")
	failures := []error{err, root.Remove(labelName)}
	for _, entry := range entries {
		if name := entry.Name(); name != labelName && ownName.MatchString(name) {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
			file, err := root.OpenFile(name, os.O_RDWR|os.O_TRUNC, 0) // An agent may have it open.
			file.Close()
			failures = append(failures, err, root.Remove(name))
		}
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }); i >= 0 {
		return bytes, failures[i]
	}
	return bytes, nil
}
