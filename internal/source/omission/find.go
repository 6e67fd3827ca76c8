// Package omission works out which snapshots a driver's omission has made wrong, and remembers that
// for as long as jobs use them. Only a driver.Fallible needs it.
package omission

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// maxNames is how many wrong names jobs are told of. With more, directories stand for them.
	maxNames = 1000
	// maxTraced is how many an audit looks for in the other snapshots. With more, none can be shown to be right.
	maxTraced = 100_000
	// maxDoubts is how many files the next snapshot is told to read again. With more, it walks.
	maxDoubts = 200_000
)

// Finding has the names that one snapshot's listing has wrong.
type Finding struct {
	Listing *catalog.Reader // of that snapshot, for Add
	names   []tree.Link
	many    bool
	doubts  map[tree.Ino]bool
}

// Add takes a difference. Of a directory that is missing, its own name is enough.
func (f *Finding) Add(m catalog.Mismatch) {
	f.doubt(m)
	if f.many || !misleads(m.Stored, m.Scanned) {
		return
	}
	if m.Stored == nil {
		if _, err := f.Listing.Stat(m.Parent); errors.Is(err, fs.ErrNotExist) {
			return
		}
	}
	if f.many = len(f.names) == maxTraced; !f.many {
		f.names = append(f.names, m.Link)
	}
}

func (f *Finding) doubt(m catalog.Mismatch) {
	if f.doubts == nil {
		f.doubts = map[tree.Ino]bool{}
	} else if len(f.doubts) > maxDoubts {
		return
	}
	for _, a := range []*tree.Attr{m.Stored, m.Scanned} {
		if a != nil {
			f.doubts[a.Ino] = true
		}
	}
	if m.Stored == nil || m.Scanned == nil || m.Stored.FileID != m.Scanned.FileID {
		f.doubts[m.Parent] = true
	}
}

// Doubts returns what the next snapshot must read again.
func (f *Finding) Doubts() driver.Doubts {
	return joined(driver.Doubts{}, driver.Doubts{Inos: slices.Collect(maps.Keys(f.doubts))})
}

// misleads passes over a directory's stale times and size. They come with each missing name, and
// errors for the directory would take all of its right files from the job.
func misleads(stored, found *tree.Attr) bool {
	switch {
	case stored == nil || found == nil:
		return stored != found
	case stored.FileID != found.FileID || stored.Mode != found.Mode || stored.UID != found.UID || stored.GID != found.GID:
		return true
	case !stored.IsDir() && (stored.Ctime != found.Ctime || stored.Mtime != found.Mtime || stored.Size != found.Size || stored.Nlink != found.Nlink):
		return true
	}
	own := *stored
	own.SetGap(false)
	own.SetWays(nil)
	return !slices.Equal(own.Xattrs, found.Xattrs)
}

// Trace looks at those names in each held snapshot, and returns a verdict for each. It also stands for the
// snapshots since the hold before, which evacuated pins may show. Those up to clean have passed an audit.
// One that can't be looked at gets no verdict, and is among the unseen.
func (f *Finding) Trace(ctx context.Context, c *catalog.Catalog, d driver.Fallible, held tree.History, clean uint64) (verdicts []*pb.Omission, unseen tree.History, err error) {
	first := uint64(1)
	for _, snapshot := range held {
		verdict := &pb.Omission{First: first, Last: snapshot.Number}
		if verdict.Names, err = f.wrongIn(ctx, c, d, snapshot); driver.IsGone(err) || errors.Is(err, catalog.ErrNoSnapshot) {
			continue
		} else if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		} else if err != nil {
			slog.Warn("can't look for an audit's finding in a snapshot, which gets an audit of its own", "snapshot", snapshot.Number, "error", err)
			unseen, first = append(unseen, snapshot), snapshot.Number+1
			continue
		}
		unproven := snapshot.Number > clean
		if unproven {
			verdict.First = max(first, clean+1)
		}
		isTop := func(n *pb.WrongName) bool { return n.Parent == 0 }
		if f.many && (unproven || len(verdict.Names) > 0) || slices.ContainsFunc(verdict.Names, isTop) {
			verdict.Whole, verdict.Names = true, nil
		}
		verdicts, first = append(verdicts, verdict), snapshot.Number+1
	}
	return verdicts, unseen, nil
}

func (f *Finding) wrongIn(ctx context.Context, c *catalog.Catalog, d driver.Fallible, snapshot tree.Snapshot) (wrong []*pb.WrongName, err error) {
	r, err := c.At(snapshot.Version())
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for _, l := range f.names {
		if ctx.Err() != nil {
			break
		}
		dir, err := r.Path(max(l.Parent, tree.Root))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return wrong, err
		}
		var stored *tree.Attr
		e, err := r.Lookup(l.Parent, l.Name)
		if err == nil {
			stored = &e.Attr
		} else if !errors.Is(err, fs.ErrNotExist) {
			return wrong, err
		}
		name := path.Join(dir, l.Name)
		if found, err := d.Stat(ctx, snapshot.UUID, name); err != nil {
			return wrong, err
		} else if misleads(stored, found) {
			listed := stored != nil && found != nil && stored.Mode&unix.S_IFMT == found.Mode&unix.S_IFMT
			wrong = append(wrong, &pb.WrongName{Path: []byte(name), Parent: uint64(l.Parent), Ino: uint64(e.Ino), Listed: listed})
		}
	}
	return lift(r, wrong)
}

// lift has directories stand for the names in them, the fullest first, until few enough are left.
func lift(r *catalog.Reader, names []*pb.WrongName) ([]*pb.WrongName, error) {
	for len(names) > maxNames {
		byDir := map[uint64][]*pb.WrongName{}
		for _, n := range names {
			byDir[n.Parent] = append(byDir[n.Parent], n)
		}
		dirs := slices.SortedFunc(maps.Keys(byDir), func(a, b uint64) int {
			return cmp.Or(cmp.Compare(len(byDir[b]), len(byDir[a])), cmp.Compare(a, b))
		})
		top, excess := byDir[uint64(tree.Root)], len(names)-maxNames
		if len(top) > maxNames || len(byDir[0]) > 0 {
			return []*pb.WrongName{{Path: []byte("."), Ino: uint64(tree.Root)}}, nil
		}
		byPath := map[string]*pb.WrongName{}
		for _, dir := range dirs {
			within := byDir[dir]
			if excess > 0 && dir != uint64(tree.Root) {
				e, err := r.Stat(tree.Ino(dir))
				if err != nil {
					return nil, err
				}
				excess -= len(within) - 1
				within = []*pb.WrongName{{Path: []byte(path.Dir(string(within[0].Path))), Parent: uint64(e.Parent), Ino: dir, Below: true}}
			}
			for _, n := range within {
				if other := byPath[string(n.Path)]; other == nil || other.Below {
					byPath[string(n.Path)] = n
				}
			}
		}
		names = slices.SortedFunc(maps.Values(byPath), func(a, b *pb.WrongName) int { return slices.Compare(a.Path, b.Path) })
	}
	return names, nil
}
