// Package omission works out which snapshots a driver's omission has made wrong, and remembers that
// for as long as jobs use them. Only a driver.Fallible needs it.
package omission

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"slices"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// maxNames is how many wrong names jobs are told of. With more, a snapshot is wrong as a whole.
	maxNames = 1000
	// maxTraced is how many an audit looks for in the other snapshots. With more, none can be shown to be right.
	maxTraced = 100_000
)

// Finding has the names that one snapshot's listing has wrong.
type Finding struct {
	Listing *catalog.Reader // of that snapshot, for Add
	names   []tree.Link
	many    bool
}

// Add takes a difference. Of a directory that is missing, its own name is enough.
func (f *Finding) Add(m catalog.Mismatch) {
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
		if len(verdict.Names) > maxNames || f.many && (unproven || len(verdict.Names) > 0) || slices.ContainsFunc(verdict.Names, isTop) {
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
		if len(wrong) > maxNames || ctx.Err() != nil {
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
			wrong = append(wrong, &pb.WrongName{Path: []byte(name), Parent: uint64(l.Parent), Ino: uint64(e.Ino)})
		}
	}
	return wrong, nil
}
