// Package history makes seeded random changes to a real directory tree, and
// learns what a tree holds by brute force. Together they are the oracle that
// drivers and the whole system are checked against, so they share no code with
// either.
package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// Node is what one path shows. Of the file id, only the inode number is set.
type Node struct {
	tree.Attr
	Sum uint64 // of a regular file's bytes
}

// Tree has every path of a tree, relative to its top, which is ".".
type Tree map[string]Node

// Walk reads all of a tree through ordinary system calls.
func Walk(top string) (Tree, error) {
	t := Tree{}
	return t, t.walk(top, ".")
}

func (t Tree) walk(top, name string) error {
	node, err := Stat(top + "/" + name)
	if err != nil {
		return err
	}
	t[name] = node
	if !node.IsDir() {
		return nil
	}
	entries, err := os.ReadDir(top + "/" + name)
	for _, e := range entries {
		if err := t.walk(top, path.Join(name, e.Name())); err != nil {
			return err
		}
	}
	return err
}

// Stat reads one file, without following a symbolic link.
func Stat(name string) (n Node, err error) {
	if n.Attr, err = Attrs(name); err != nil || !n.IsRegular() {
		return n, err
	}
	f, err := os.Open(name)
	if err != nil {
		return n, err
	}
	defer f.Close()
	n.Sum, err = Sum(f, n.Size)
	return n, err
}

// Attrs is Stat without the contents.
func Attrs(name string) (a tree.Attr, err error) {
	var st unix.Stat_t
	if err := unix.Lstat(name, &st); err != nil {
		return a, &fs.PathError{Op: "lstat", Path: name, Err: err}
	}
	a = tree.Attr{
		FileID: tree.FileID{Ino: tree.Ino(st.Ino)}, Mode: st.Mode, UID: st.Uid, GID: st.Gid,
		Nlink: uint32(st.Nlink), Rdev: st.Rdev, Size: st.Size, Blocks: st.Blocks,
		Mtime: tree.Time{Sec: st.Mtim.Sec, Nsec: uint32(st.Mtim.Nsec)},
		Ctime: tree.Time{Sec: st.Ctim.Sec, Nsec: uint32(st.Ctim.Nsec)},
	}
	switch {
	case a.IsDir() && st.Ino == 2 && st.Size == 0:
		// btrfs makes up the times and owners of a nested subvolume's stand-in.
		return tree.Attr{FileID: a.FileID, Mode: a.Mode, Nlink: a.Nlink}, nil
	case a.IsSymlink():
		a.Target, err = os.Readlink(name)
	}
	if err == nil {
		a.Xattrs, err = xattrs(name)
	}
	return a, err
}

func xattrs(name string) (all []tree.Xattr, err error) {
	if size, err := unix.Llistxattr(name, nil); size == 0 && err == nil || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	buf := make([]byte, 64<<10)
	size, err := unix.Llistxattr(name, buf)
	if err != nil {
		return nil, &fs.PathError{Op: "listxattr", Path: name, Err: err}
	}
	for _, key := range slices.Sorted(strings.SplitSeq(string(buf[:size]), "\x00"))[1:] {
		if size, err = unix.Lgetxattr(name, key, buf); errors.Is(err, unix.EIO) && strings.HasPrefix(key, "system.posix_acl_") && onZFS(name) {
			// A ZFS snapshot can catch an ACL half written. Nobody can tell who may use the file.
			return []tree.Xattr{{Name: tree.OmittedXattr, Value: "all"}}, nil
		} else if err != nil {
			return nil, &fs.PathError{Op: "getxattr", Path: name, Err: err}
		}
		all = append(all, tree.Xattr{Name: key, Value: string(buf[:size])})
	}
	return all, nil
}

// Sum hashes a file. Above 16 MiB, which no Mutator's file reaches, it takes
// only 16 even samples, the start and the end among them.
func Sum(r io.ReaderAt, size int64) (uint64, error) {
	const whole, samples, sample = 16 << 20, 16, 64 << 10
	hash := xxh3.New()
	count, length := int64(1), size
	if size > whole {
		count, length = samples, sample
	}
	buf := make([]byte, length)
	for i := range count {
		if n, err := r.ReadAt(buf, (size-length)*i/(samples-1)); n < len(buf) {
			return 0, fmt.Errorf("short read: %w", err)
		}
		_, _ = hash.Write(buf) // never fails
	}
	return hash.Sum64(), nil
}

// Compare describes the first path at which got differs from t. Inode numbers
// may differ, but the same paths must share them. Holes don't count.
func (t Tree) Compare(got Tree) error {
	forward, backward := map[tree.Ino]tree.Ino{}, map[tree.Ino]tree.Ino{}
	for _, name := range slices.Sorted(maps.Keys(t)) {
		want := t[name]
		is, ok := got[name]
		if !ok {
			return fmt.Errorf("%q is missing", name)
		}
		if !want.IsDir() {
			if forward[want.Ino] == 0 && backward[is.Ino] == 0 {
				forward[want.Ino], backward[is.Ino] = is.Ino, want.Ino
			}
			if forward[want.Ino] != is.Ino {
				return fmt.Errorf("%q is a hard link to the wrong files", name)
			}
		}
		is.FileID, is.Holes = want.FileID, want.Holes
		if !reflect.DeepEqual(is, want) {
			return fmt.Errorf("%q is\n%+v, not\n%+v", name, is, want)
		}
	}
	for name := range got {
		if _, ok := t[name]; !ok {
			return fmt.Errorf("%q shouldn't be there", name)
		}
	}
	return nil
}
