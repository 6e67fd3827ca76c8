package check

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"farsnap/client"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver/history"
)

// pieceSize is the length of a read. It is no multiple of a page or a block, so
// that reads straddle both.
const pieceSize = 300_000

var pieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

type verb uint8

const (
	stat verb = iota
	list
	read
	verbs
)

type question struct {
	Verb  verb
	Path  string
	Piece int64
}

func (q question) String() string {
	if q.Verb == read {
		return fmt.Sprintf("read %q at %d", q.Path, q.Piece*pieceSize)
	}
	return fmt.Sprintf("%s %q", []string{"stat", "list"}[q.Verb], q.Path)
}

// answer sums up a reply. The zero value means that there is no such path.
type answer struct {
	Exists bool
	Length int64 // a file's size, a listing's entries or a read's bytes
	Sum    uint64
}

func (a answer) String() string {
	if !a.Exists {
		return "no such file"
	}
	return fmt.Sprintf("length %d and sum %016x", a.Length, a.Sum)
}

// child is a name in a listing.
type child struct {
	name string
	kind fs.FileMode
}

// subject is a tree that can be asked: a view, or the truth.
type subject interface {
	stat(path string) (tree.Attr, error)
	list(path string) ([]child, error)
	read(path string, p []byte, offset int64) (int, error)
}

// reply is an answer with what a walk needs of it.
type reply struct {
	answer
	attr     tree.Attr
	children []child
}

// ask returns an error only if the subject gave no answer.
func ask(s subject, q question) (r reply, err error) {
	switch q.Verb {
	case stat:
		r.attr, err = s.stat(q.Path)
		r.Length, r.Sum = r.attr.Size, sumOf(&r.attr)
	case list:
		r.children, err = s.list(q.Path)
		r.Length = int64(len(r.children))
		for _, c := range r.children {
			r.Sum += xxh3.HashStringSeed(c.name, uint64(c.kind)) // in any order
		}
	default:
		piece := pieces.Get().(*[pieceSize]byte)
		defer pieces.Put(piece)
		var n int
		if n, err = s.read(q.Path, piece[:], q.Piece*pieceSize); errors.Is(err, io.EOF) {
			err = nil
		}
		r.Length, r.Sum = int64(n), xxh3.Hash(piece[:n])
	}
	if errors.Is(err, fs.ErrNotExist) {
		return reply{}, nil
	} else if err != nil {
		return reply{}, err
	}
	r.Exists = true
	return r, nil
}

// sumOf leaves out the inode number, which a mount may change.
func sumOf(a *tree.Attr) uint64 {
	return xxh3.Hash(fmt.Append(nil, a.Mode, a.UID, a.GID, a.Nlink, a.Rdev, a.Blocks, a.Mtime, a.Ctime, a.Target, a.Xattrs))
}

func childrenOf(entries []fs.DirEntry, err error) ([]child, error) {
	children := make([]child, len(entries))
	for i, e := range entries {
		children[i] = child{e.Name(), e.Type()}
	}
	return children, err
}

// directory is the tree below a path, through system calls.
type directory string

func (d directory) stat(path string) (tree.Attr, error) { return history.Attrs(string(d) + "/" + path) }

func (d directory) list(path string) ([]child, error) {
	return childrenOf(os.ReadDir(string(d) + "/" + path))
}

func (d directory) read(path string, p []byte, offset int64) (int, error) {
	f, err := os.Open(string(d) + "/" + path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(p, offset)
}

// mounted is a view's directory. It is read a page at a time, since a read that
// fails after its first page would end this process, with all its clients. See wholeReads.
type mounted struct{ directory }

func (m mounted) read(path string, p []byte, offset int64) (done int, err error) {
	f, err := os.Open(string(m.directory) + "/" + path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	for n, page := 0, int64(os.Getpagesize()); done < len(p) && err == nil; done += n {
		at := offset + int64(done)
		n, err = f.ReadAt(p[done:min(done+int(page-at%page), len(p))], at)
	}
	return done, err
}

// library is a view through package client.
type library struct{ fs *client.FS }

func (l library) stat(path string) (tree.Attr, error) {
	info, err := l.fs.Lstat(path)
	if err != nil {
		return tree.Attr{}, err
	}
	return *info.Sys().(*client.Attr), nil
}

func (l library) list(path string) ([]child, error) { return childrenOf(l.fs.ReadDir(path)) }

func (l library) read(path string, p []byte, offset int64) (int, error) {
	f, err := l.fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.(io.ReaderAt).ReadAt(p, offset)
}
