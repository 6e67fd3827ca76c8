package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// maxDepth bounds the directories that one path can have the agent look up, make up and record.
const maxDepth = 128

// Tree is what a Planner needs of a view.
type Tree interface {
	Root() tree.Entry
	Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error)
	ReadNames(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error
}

// Planner finds the places of a job's results in its snapshot. It sees only what the user may.
type Planner struct {
	Tree Tree
	User access.User
	// At is the job's --at, and Top is where the view's top shows. Under Slurm, a single subtree has that further down.
	At, Top string
}

// Plan is what a view needs for a job's results.
type Plan struct {
	Places []*pb.ResultsPlace
	// Ways are the snapshot's directories that lead to the places. Added are those that it lacks, and Covering those that take the place of a link.
	Ways, Added, Covering []tree.Entry
}

// Refusal is the fault of a path, as opposed to a failure to look it up.
type Refusal struct{ error }

// kind says where a directory on a path comes from.
type kind int

const (
	outside kind = iota // of the view
	viewsTop
	inSnapshot
	added
	covering
)

// stop is one directory on a path.
type stop struct {
	tree.Entry
	kind kind
	path string
}

// Plan takes the paths of Specs.
func (p Planner) Plan(ctx context.Context, paths [][]byte) (plan Plan, _ error) {
	if len(paths) > MaxCount || slices.ContainsFunc(paths, func(path []byte) bool { return len(path) >= unix.PathMax }) {
		return plan, Refusal{fmt.Errorf("a job may have %d paths for results, each of under %d bytes", MaxCount, unix.PathMax)}
	}
	for _, path := range paths {
		w := walk{Planner: p, covering: plan.Covering}
		way, err := w.follow(ctx, []stop{{path: "/"}}, string(path), true)
		var place *pb.ResultsPlace
		if err == nil {
			place, err = p.judge(ctx, way[len(way)-1])
		}
		if err != nil {
			return plan, fmt.Errorf("the results at %.300q: %w", path, err)
		}
		plan.Places = append(plan.Places, place)
		plan.note(way)
	}
	return plan, nil
}

// note keeps each list in order, so that equal sets of paths give equal lists.
func (plan *Plan) note(way []stop) {
	lists := map[kind]*[]tree.Entry{inSnapshot: &plan.Ways, added: &plan.Added, covering: &plan.Covering}
	for _, s := range way {
		if list := lists[s.kind]; list != nil {
			if at, found := slices.BinarySearchFunc(*list, s.Ino, func(e tree.Entry, ino tree.Ino) int { return cmp.Compare(e.Ino, ino) }); !found {
				*list = slices.Insert(*list, at, s.Entry)
			}
		}
	}
}

// judge describes the end of a path.
func (p Planner) judge(ctx context.Context, end stop) (*pb.ResultsPlace, error) {
	if err := checkBelow(end.path, p.At); err != nil {
		return nil, Refusal{err}
	} else if abspath.Within(p.Top, end.path) {
		return nil, Refusal{checkBelow(end.path, p.Top)}
	}
	place := &pb.ResultsPlace{Path: []byte(strings.TrimPrefix(end.path, p.At+"/")), Hides: end.kind == covering || end.IsUnreadable()}
	if end.kind == inSnapshot && !place.Hides {
		place.Hides = true // for all that the user can tell
		if p.User.May(&end.Attr, access.Read) {
			place.Hides = false
			if err := p.Tree.ReadNames(ctx, end.Ino, 0, func(*tree.Entry) bool { place.Hides = true; return false }); err != nil {
				return nil, err
			}
		}
	}
	hidesOthers := place.Hides && end.Mode&unix.S_ISVTX != 0 && end.UID != p.User.UID
	mayChange := end.kind != outside && p.User.May(&end.Attr, access.Write) && p.User.May(&end.Attr, access.Search)
	place.Foreign = p.User.UID != 0 && (!mayChange || hidesOthers)
	return place, nil
}

// walk follows one path, as the kernel will in the job.
type walk struct {
	Planner
	covering []tree.Entry // for the earlier paths
	links    int
}

// follow goes on from the end of way. A link that ends the whole path, and leads out of the view, gets a directory in its place.
func (w *walk) follow(ctx context.Context, way []stop, path string, ends bool) ([]stop, error) {
	if way = slices.Clone(way); filepath.IsAbs(path) {
		way = way[:1]
	}
	names := split(path)
	for i, name := range names {
		dir := way[len(way)-1]
		if dir.kind != outside && !w.User.May(&dir.Attr, access.Search) {
			return nil, Refusal{fmt.Errorf("permission denied: you may not enter %.300q", dir.path)}
		} else if name == ".." && dir.kind == added {
			return nil, Refusal{fmt.Errorf(`the snapshot has no directory %.300q; give the path without its ".."`, dir.path)}
		} else if name == ".." {
			way = way[:max(len(way)-1, 1)]
			continue
		} else if len(name) > unix.NAME_MAX || len(way) > maxDepth {
			return nil, Refusal{fmt.Errorf("a name may have %d bytes, and a path %d names", unix.NAME_MAX, maxDepth)}
		}
		next, err := w.child(ctx, dir, name)
		switch {
		case err != nil:
		case next.kind == outside || next.IsDir():
			way = append(way, next)
		case next.IsSymlink():
			way, err = w.followLink(ctx, way, next, ends && i == len(names)-1)
		default:
			err = Refusal{fmt.Errorf("the snapshot has a file at %.300q; give a directory, or a new name", next.path)}
		}
		if err != nil {
			return nil, err
		}
	}
	return way, nil
}

func (w *walk) followLink(ctx context.Context, way []stop, link stop, ends bool) ([]stop, error) {
	if w.links++; w.links > maxLinks {
		return nil, Refusal{unix.ELOOP}
	}
	led, err := w.follow(ctx, way, link.Target, ends)
	switch {
	case err != nil || led[len(led)-1].kind != outside:
		return led, err
	case !ends:
		return nil, Refusal{fmt.Errorf("the link %.300q leads out of the view; give the link itself as PATH", link.path)}
	}
	return append(way, makeUp(way[len(way)-1], link.Name, covering)), nil
}

func (w *walk) child(ctx context.Context, dir stop, name string) (stop, error) {
	path, link := filepath.Join(dir.path, name), tree.Link{Parent: dir.Ino, Name: name}
	switch {
	case path == w.Top:
		return stop{w.Tree.Root(), viewsTop, path}, nil
	case dir.kind == outside:
		return stop{path: path}, nil
	case dir.kind == added || dir.kind == covering:
		return makeUp(dir, name, added), nil
	case slices.ContainsFunc(w.covering, func(e tree.Entry) bool { return e.Link == link }):
		return makeUp(dir, name, covering), nil
	}
	e, err := w.Tree.Lookup(ctx, dir.Ino, name)
	if errors.Is(err, fs.ErrNotExist) {
		return makeUp(dir, name, added), nil
	}
	return stop{e, inSnapshot, path}, err
}

// makeUp gives a new directory its parent's owner and permissions, so that a layer lets the job write there only if it could beside it.
func makeUp(parent stop, name string, k kind) stop {
	e := tree.Entry{Link: tree.Link{Parent: parent.Ino, Name: name}, Attr: parent.Attr}
	e.FileID = tree.FileID{Ino: tree.FirstMadeUp | tree.Ino(xxh3.HashStringSeed(name, uint64(parent.Ino)))%tree.FirstMadeUp}
	e.Size, e.Blocks, e.Nlink = 0, 0, min(parent.Nlink, 2) // A source that doesn't count subdirectories gives 1.
	e.Xattrs = slices.DeleteFunc(slices.Clone(e.Xattrs), func(x tree.Xattr) bool { return !strings.HasPrefix(x.Name, "system.") })
	return stop{e, k, filepath.Join(parent.path, name)}
}
