package view

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// ErrCovered is the error of looking up a file whose bytes and attributes the snapshot lacks. It comes with the hidden file's entry.
var ErrCovered = errors.New("a mount covers that file at the source; see `farsnap status`")

// IsGap reports whether a lookup or listing has failed since the snapshot lacks that part of the tree.
func IsGap(err error) bool { return errors.Is(err, ErrCovered) || status.Code(err) == codes.DataLoss }

// Lookup returns the entry of a name in a directory, or fs.ErrNotExist.
func (v *View) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if v.lease.LookIn(dir, name).Name(dir, name) {
		return tree.Entry{}, lease.ErrWrong
	}
	e, err := v.child(ctx, dir, name)
	switch {
	case ctx == Ahead:
	case e.IsDir(): // Later paths imply it.
		v.policies.entered(e.Ino)
	default:
		v.policies.looked(dir, name)
	}
	return e, err
}

// child is Lookup for others than the job.
func (v *View) child(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	e, err := v.lookup(ctx, dir, name)
	if err == nil && e.IsCovered() {
		return e, ErrCovered
	}
	if err == nil && e.IsDir() {
		v.walk.saw(&e)
	}
	return e, err
}

func (v *View) lookup(ctx context.Context, dir tree.Ino, name string) (e tree.Entry, err error) {
	if ways, err := v.waysIn(ctx, dir); ways != nil || err != nil {
		if i, found := findName(ways, name); found {
			return ways[i], nil
		}
		return e, cmp.Or(err, fs.ErrNotExist)
	}
	inDebt := v.walk.lookupDebt.Add(-lookupWorth) > v.host.pages.usualRoom()
	key, p := v.host.pages.around(dirKey{v.version, dir}, name)
	if p == nil && key.After != "" && !v.earnsPage(dir) {
		return v.lookupRemote(ctx, dir, name)
	}
	for {
		if p != nil {
			switch i, found := p.Find(name); {
			case !found && i == p.Len() && p.More:
				return v.lookupRemote(ctx, dir, name)
			case !found:
				return e, fs.ErrNotExist
			case !p.Bare(i):
				e.Link = tree.Link{Parent: dir, Name: name}
				p.Attr(i, &e.Attr)
				return e, nil
			}
		}
		// The page isn't cached, or is cached without attributes.
		if inDebt {
			return v.lookupRemote(ctx, dir, name)
		}
		p, err = v.page(ctx, key.PageStart, tree.WithAttrs, false)
		if err != nil {
			return e, err
		}
	}
}

// lookupsPerPage is about how many calls for one name cost as much as a page.
const lookupsPerPage = 8

// earnsPage counts a lookup past the cached pages of a long directory, and reports whether it
// should bring the next. It never does once the directory has proved too long for the cache.
func (v *View) earnsPage(dir tree.Ino) bool {
	pages := v.host.pages
	return v.walk.farLookups.Add(1)%lookupsPerPage == 0 && pages.seek(dirKey{v.version, dir}, math.MaxInt64).offset < pages.room()
}

func (v *View) lookupRemote(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	return v.entry(ctx, func(ctx context.Context) (*pb.EntryReply, error) {
		return v.host.site.Catalog().Lookup(ctx, &pb.LookupRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir), Name: []byte(name)})
	})
}

// Stat asks a catalog node for one of the entries of an inode.
func (v *View) Stat(ctx context.Context, ino tree.Ino) (tree.Entry, error) {
	return v.entry(ctx, func(ctx context.Context) (*pb.EntryReply, error) { return v.askStat(ctx, ino) })
}

// dirEntry is Stat for a directory, from the cached listings if it can.
func (v *View) dirEntry(ctx context.Context, dir tree.Ino) (tree.Entry, error) {
	if dir == v.root.Ino {
		return v.root, nil
	} else if link, seen := v.walk.linkOf(dir); seen && link.Name != "" {
		return v.lookup(ctx, link.Parent, link.Name)
	}
	return v.Stat(ctx, dir)
}

func (v *View) askStat(ctx context.Context, ino tree.Ino) (*pb.EntryReply, error) {
	return v.host.site.Catalog().Stat(ctx, &pb.StatRequest{Snapshot: pb.FromVersion(v.version), Ino: uint64(ino)})
}

func (v *View) entry(ctx context.Context, ask func(context.Context) (*pb.EntryReply, error)) (tree.Entry, error) {
	var reply *pb.EntryReply
	if err := v.wait(ctx, lease.ForListing, func(ctx context.Context) (err error) {
		reply, err = ask(ctx)
		return err
	}); err != nil {
		return tree.Entry{}, err
	}
	if !reply.Found {
		return tree.Entry{}, fs.ErrNotExist
	}
	return reply.Tree()
}

// ReadDir calls yield with a directory's entries in name order, from the one at that
// offset, until it returns false. yield must copy an entry to keep it. An entry's name
// shares memory with up to a page of others. The lease must be told, by LookIn, of each whose attributes a job gets.
func (v *View) ReadDir(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return v.listForJob(ctx, dir, offset, tree.WithAttrs, yield)
}

// ReadNames is ReadDir for a caller that wants no attributes of regular files. Of
// those it may rely only on the name, the inode number and the mode's type. Other
// entries are whole. Offsets are the same as ReadDir's.
func (v *View) ReadNames(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return v.listForJob(ctx, dir, offset, tree.NamesOnly, yield)
}

func (v *View) listForJob(ctx context.Context, dir tree.Ino, offset int64, detail tree.Detail, yield func(*tree.Entry) bool) error {
	if v.lease.LookIn(dir, lease.Listing).Listing(dir) {
		return lease.ErrWrong
	}
	v.noteListing(dir, offset)
	return v.readDir(ctx, dir, offset, detail, yield)
}

func (v *View) readDir(ctx context.Context, dir tree.Ino, offset int64, detail tree.Detail, yield func(*tree.Entry) bool) error {
	var e tree.Entry
	if ways, err := v.waysIn(ctx, dir); ways != nil || err != nil {
		for _, e = range ways[min(max(offset, 0), int64(len(ways))):] {
			if v.walk.saw(&e); !yield(&e) {
				break
			}
		}
		return err
	}
	at := v.host.pages.seek(dirKey{v.version, dir}, offset)
	for {
		p, err := v.page(ctx, tree.PageStart{Dir: dir, After: at.after}, detail, true)
		if err != nil {
			return err
		}
		listed, more := 0, true
		for i := max(offset-at.offset, 0); more && i < int64(p.Len()); i++ {
			p.Entry(int(i), &e)
			if e.IsDir() {
				v.walk.saw(&e)
			}
			listed, more = listed+1, yield(&e)
		}
		v.listed(ctx, dir, listed, detail)
		if !more || !p.More {
			return nil
		}
		v.host.pages.passed(v.version, p)
		at = mark{after: p.Next().After, offset: at.offset + int64(p.Len())}
	}
}

// Walk calls visit with every entry below a directory, depth first, and with the
// entry's path from that directory. visit returns whether to go into a directory.
func (v *View) Walk(ctx context.Context, dir tree.Ino, visit func(path []byte, e *tree.Entry) (descend bool, err error)) error {
	return v.walkFrom(ctx, dir, nil, visit)
}

func (v *View) walkFrom(ctx context.Context, dir tree.Ino, prefix []byte, visit func([]byte, *tree.Entry) (bool, error)) error {
	var failure error
	err := v.readDir(ctx, dir, 0, tree.WithAttrs, func(e *tree.Entry) bool {
		path := append(prefix, e.Name...)
		var descend bool
		if descend, failure = visit(path, e); failure == nil && descend && e.IsDir() {
			failure = v.walkFrom(ctx, e.Ino, append(path, '/'), visit)
		}
		return failure == nil
	})
	if err != nil {
		return err
	}
	return failure
}

func (v *View) noteListing(dir tree.Ino, offset int64) {
	if offset == 0 {
		v.policies.looked(dir, "")
	}
}
