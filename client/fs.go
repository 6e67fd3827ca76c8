package client

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"farsnap/internal/model/tree"
)

// maxSymlinks is how many links one path may pass through, as in Linux.
const maxSymlinks = 40

var errOutside = errors.New("a symbolic link leads out of the tree")

var memoryBytes = sync.OnceValue(func() uint64 {
	var machine syscall.Sysinfo_t
	_ = syscall.Sysinfo(&machine) // It fails only on a bad address.
	return machine.Totalram * uint64(machine.Unit)
})

var (
	_ fs.ReadDirFS  = (*FS)(nil)
	_ fs.ReadFileFS = (*FS)(nil)
	_ fs.ReadLinkFS = (*FS)(nil)
	_ fs.StatFS     = (*FS)(nil)
)

// Open implements fs.FS. A regular file is also an io.ReaderAt and an io.Seeker.
// Unlike fs.ValidPath, every method accepts names that aren't UTF-8, since the
// tree can have them.
func (f *FS) Open(name string) (fs.File, error) {
	e, err := f.resolve("open", name, true)
	if err != nil {
		return nil, err
	}
	return &file{fs: f, path: name, entry: e}, nil
}

// Stat implements fs.StatFS.
func (f *FS) Stat(name string) (fs.FileInfo, error) { return f.stat("stat", name, true) }

// Lstat implements fs.ReadLinkFS.
func (f *FS) Lstat(name string) (fs.FileInfo, error) { return f.stat("lstat", name, false) }

func (f *FS) stat(op, name string, follow bool) (fs.FileInfo, error) {
	e, err := f.resolve(op, name, follow)
	if err != nil {
		return nil, err
	}
	return &info{name: path.Base(name), attr: e.Attr}, nil
}

// ReadLink implements fs.ReadLinkFS.
func (f *FS) ReadLink(name string) (string, error) {
	e, err := f.resolve("readlink", name, false)
	if err == nil && !e.IsSymlink() {
		err = &fs.PathError{Op: "readlink", Path: name, Err: fs.ErrInvalid}
	}
	return e.Target, err
}

// ReadDir implements fs.ReadDirFS.
func (f *FS) ReadDir(name string) ([]fs.DirEntry, error) {
	e, err := f.resolve("readdir", name, true)
	if err != nil {
		return nil, err
	}
	return (&file{fs: f, path: name, entry: e}).ReadDir(-1)
}

// ReadFile implements fs.ReadFileFS. A file that is longer than the machine's memory,
// as a sparse one easily is, gives EFBIG.
func (f *FS) ReadFile(name string) ([]byte, error) {
	e, err := f.resolve("open", name, true)
	if err != nil {
		return nil, err
	}
	if uint64(e.Size) > memoryBytes() {
		return nil, &fs.PathError{Op: "read", Path: name, Err: syscall.EFBIG}
	}
	data := make([]byte, e.Size)
	if _, err := (&file{fs: f, path: name, entry: e}).ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

func (f *FS) resolve(op, name string, follow bool) (tree.Entry, error) {
	e, err := tree.Entry{}, fs.ErrInvalid
	if f.ctx.Err() != nil {
		err = fs.ErrClosed
	} else if fs.ValidPath(name) || fs.ValidPath(strings.ToValidUTF8(name, "?")) {
		e, err = f.find(name, follow)
	}
	if err != nil {
		return tree.Entry{}, &fs.PathError{Op: op, Path: name, Err: err}
	}
	return e, nil
}

// find is descend with a short cut to directories that it has met before.
func (f *FS) find(name string, follow bool) (tree.Entry, error) {
	cut := strings.LastIndexByte(name, '/')
	if cut < 0 {
		return f.descend(name, follow)
	}
	dir, known := f.dirs.Get(name[:cut])
	if !known {
		e, err := f.descend(name[:cut]+"/.", true)
		if err != nil {
			return tree.Entry{}, err
		}
		dir = e.Ino
		f.dirs.Add(strings.Clone(name[:cut]), dir)
	}
	e, err := f.view.Lookup(f.ctx, dir, name[cut+1:])
	if err == nil && e.IsSymlink() && follow {
		return f.descend(name, follow)
	}
	return e, err
}

// descend follows a path from the root. follow says whether a symbolic link at
// its end is followed too.
func (f *FS) descend(rest string, follow bool) (tree.Entry, error) {
	var shallow [12]tree.Entry
	chain, links := append(shallow[:0], f.view.Root()), 0
	for rest != "" {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		switch at := &chain[len(chain)-1]; {
		case !at.IsDir():
			return tree.Entry{}, syscall.ENOTDIR
		case name == "" || name == ".":
		case name == ".." && len(chain) == 1:
			return tree.Entry{}, errOutside
		case name == "..":
			chain = chain[:len(chain)-1]
		default:
			e, err := f.view.Lookup(f.ctx, at.Ino, name)
			switch {
			case err != nil:
				return tree.Entry{}, err
			case !e.IsSymlink() || rest == "" && !follow:
				chain = append(chain, e)
			case path.IsAbs(e.Target):
				return tree.Entry{}, errOutside
			case links == maxSymlinks:
				return tree.Entry{}, syscall.ELOOP
			default:
				rest, links = e.Target+"/"+rest, links+1
			}
		}
	}
	return chain[len(chain)-1], nil
}
