package layer

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/twins"
)

// indexed is a hard-linked file of the snapshot that overlayfs has copied. It shows at each of its old paths that the job hasn't taken away.
type indexed struct {
	name string // in indexDir
	twins.List
}

// readIndex returns those files by their inodes.
func (s *survey) readIndex() (map[uint64]indexed, error) {
	index := map[uint64]indexed{}
	dir, err := os.Open(path.Join(s.disk, indexDir))
	if errors.Is(err, fs.ErrNotExist) { // An earlier release's layer has none.
		return index, nil
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	return index, walk(dir, "", func(e entry) error {
		if beat(); !e.Mode.IsRegular() {
			return fs.SkipDir
		}
		value, err := xattr(e.file, twins.Xattr)
		if value == nil {
			return err
		}
		list, err := twins.Decode(value)
		index[e.Stat.Ino] = indexed{string(e.Path), list}
		return err
	})
}

// hadPath reports whether a file has that path in the snapshot too.
func (s *survey) hadPath(e entry) bool {
	return slices.ContainsFunc(s.index[e.Stat.Ino].Paths, func(name []byte) bool { return bytes.Equal(name, e.Path) })
}

// visitTwins follows the walk of the upper directory. It visits the paths at which only the index has a file, as if they were there.
func (s *survey) visitTwins(visit func(entry) error) error {
	for _, file := range s.index {
		paths := slices.DeleteFunc(slices.Clone(file.Paths), func(name []byte) bool { return !s.showsSnapshots(string(name)) })
		if len(paths) == 0 {
			continue
		}
		e, err := readEntry(path.Join(s.disk, indexDir, file.name), true)
		if errors.Is(err, fs.ErrNotExist) { // Its last name has just gone.
			continue
		} else if err != nil {
			return err
		}
		e.Stat.Nlink = max(e.Stat.Nlink, 2)
		for _, dir := range file.Dirs {
			prefix := slices.Concat(dir.Path, []byte("/"))
			if slices.ContainsFunc(paths, func(name []byte) bool { return bytes.HasPrefix(name, prefix) }) {
				s.passThrough(dir)
			}
		}
		for _, e.Path = range paths {
			err = errors.Join(err, visit(e))
		}
		if e.file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// showsSnapshots reports whether the upper directory has nothing at a path, and nothing above it that hides it.
func (s *survey) showsSnapshots(name string) bool {
	if _, found := s.stamps[name]; found {
		return false
	}
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if above, found := s.stamps[dir]; found && (!above.IsDir || s.bare[dir]) {
			return false
		}
	}
	return true
}

// passThrough adds an unchanged directory of the snapshot, unless the survey has it.
func (s *survey) passThrough(dir twins.Dir) {
	if _, known := s.stamps[string(dir.Path)]; known {
		return
	}
	e := entry{Path: dir.Path, Mode: fs.ModeDir | fileMode(dir.Mode), ACL: dir.ACL, Default: dir.Default}
	e.Stat = syscall.Stat_t{Mode: dir.Mode, Uid: dir.UID, Gid: dir.GID, Mtim: syscall.Timespec{Sec: dir.Seconds, Nsec: int64(dir.Nanos)}}
	s.found = append(s.found, found{entry: e})
	s.stamps[string(dir.Path)] = stamp{IsDir: true, Covers: true, look: lookOf(e)}
}

// fileMode leaves out the type.
func fileMode(mode uint32) fs.FileMode {
	flags := fs.FileMode(mode & 0o777)
	for bit, flag := range map[uint32]fs.FileMode{unix.S_ISUID: fs.ModeSetuid, unix.S_ISGID: fs.ModeSetgid, unix.S_ISVTX: fs.ModeSticky} {
		if mode&bit != 0 {
			flags |= flag
		}
	}
	return flags
}
