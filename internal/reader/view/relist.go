package view

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
)

// When both sites lose their catalogs, the source lists each pinned snapshot again. It has the same
// files under new stubs, and the source can't tell what an old stub meant. A view can, since it knows
// its snapshot. So a read that is refused, or waits long, asks a catalog node for its file again.
const (
	firstRecheck, slowestRecheck = 3 * time.Second, 15 * time.Second
	maxRelisted                  = 4096
)

// identity is what two listings of one snapshot must agree on, to be of one file.
type identity struct {
	id           tree.FileID
	size         int64
	mtime, ctime tree.Time
}

func identityOf(a *tree.Attr) identity { return identity{a.FileID, a.Size, a.Mtime, a.Ctime} }

// errRelisted has a read begin again, with the entry that View.relisted now has.
var errRelisted = errors.New("the file was listed again")

// relisted has the new entries of files that a view's callers know by old ones.
type relisted struct {
	any atomic.Bool

	mu      sync.Mutex
	entries *lru.Cache[identity, *tree.Entry]
}

// try runs a read with the file's newest entry, until it ends with another result than errRelisted.
func (r *relisted) try(file *tree.Entry, read func(*tree.Entry) error) error {
	for {
		if err := read(r.current(file)); !errors.Is(err, errRelisted) {
			return err
		}
	}
}

func (r *relisted) current(file *tree.Entry) *tree.Entry {
	if !r.any.Load() {
		return file
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now, found := r.entries.Get(identityOf(&file.Attr)); found {
		return now
	}
	return file
}

// add reports whether it is the first.
func (r *relisted) add(now *tree.Entry) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries == nil {
		r.entries = lru.New[identity, *tree.Entry](maxRelisted)
	}
	r.entries.Add(identityOf(&now.Attr), now)
	return !r.any.Swap(true)
}

// noteRelisted takes a catalog node's entry for the demand's inode, and reports whether that is the same file under another stub.
func (r *demand) noteRelisted(now tree.Entry) bool {
	if !now.IsRegular() || identityOf(&now.Attr) != r.identity || now.Stub() == r.file.Stub {
		return false
	}
	if v := r.view; v.relisted.add(&now) {
		v.host.pages.drop(v.version) // Prefetches and later views would take old stubs from them.
	}
	return true
}

// recheckGone returns the error for a read that was told that its contents are gone.
func (r *demand) recheckGone(ctx context.Context, gone error) error {
	switch now, err := r.view.Stat(ctx, r.file.Ino); {
	case err == nil && r.noteRelisted(now):
		return errRelisted
	case err == nil || errors.Is(err, fs.ErrNotExist):
		return gone
	default:
		return err
	}
}

// recheckWhile runs a fetch, and ends it with errRelisted if the file has another stub.
func (r *demand) recheckWhile(ctx context.Context, fetch func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	v := r.view
	first := v.hintWait(v.host.site.Stretch(firstRecheck))
	if v.relisted.any.Load() {
		first = 0
	}
	defer time.AfterFunc(first, func() {
		for pause, ok := firstRecheck, true; ok; pause = min(2*pause, slowestRecheck) {
			if reply, err := v.askStat(ctx, r.file.Ino); err == nil && reply.Found {
				if now, err := reply.Tree(); err == nil && r.noteRelisted(now) {
					cancel(errRelisted)
				}
			}
			ok = monitor.Sleep(ctx, v.host.site.Stretch(pause))
		}
	}).Stop()
	err := fetch(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errRelisted) {
		return errRelisted
	}
	return err
}
