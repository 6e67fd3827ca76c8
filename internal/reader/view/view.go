// Package view shows one pinned snapshot by inode number. It caches listings and
// contents, merges requests, and prefetches what a job will read next.
//
// Listings come in pages, which also answer lookups, even of names that don't exist. A call
// brings nearby pages too, more of them as misses come faster, so a walk takes few calls
// and one stat brings little else. A job that lists many files and touches none gets only
// names and types, which halves the bytes and saves the kernel an inode for each.
//
// A call answers for the view's snapshot, or waits, or fails. An unreachable
// node never looks like a missing name or the end of a file.
package view

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/disk"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/memory"
	"farsnap/internal/reader/pool"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

var (
	// ErrStale reports a call that a view can't answer since its pin has ended.
	ErrStale = errors.New("the view's pin has ended")
	// ErrTimeout reports a wait that passed Options.ReadTimeout.
	ErrTimeout = errors.New("no answer within the read timeout")
	// ErrGone reports contents that neither the source nor a store still has.
	ErrGone = errors.New("the source no longer holds these contents")
	// ErrSourceRead reports an error from the source's own disk.
	ErrSourceRead = errors.New("the source can't read these contents")
)

const (
	// staleGrace is how long a view whose pin has ended still waits for an answer.
	staleGrace = 2 * time.Second
	// maxListingBytes bounds the listings' part of a host's cache.
	maxListingBytes = 128 << 20
)

// Site is what views need of a site.Site. The simulator has its own.
type Site interface {
	feed.Site
	Catalog() pb.CatalogClient
	Lists() pb.ListsClient
	Plans() pb.PlansClient
	Latest() *pb.Site
	Answering() (catalog, store bool)
	Hydrate(context.Context, site.Ask, []block.ID) (site.Outcome, error)
}

// Lease is what a view needs of a lease.Lease. The simulator has its own.
type Lease interface {
	Pin() *pb.Pin
	Ended() <-chan struct{}
	Waiting(lease.Wait) (done func())
	Over(context.Context) bool
	Wrong() *lease.Wrong
	LookIn(dir tree.Ino, name string) *lease.Wrong
}

// Host holds what the views of one worker share.
type Host struct {
	site      Site
	feeds     *feed.Worker
	pages     *pageCache
	memory    *memory.Cache
	disk      *disk.Cache // may be nil
	pool      *pool.Pool  // likewise
	poolAfter time.Duration
	flights   flights[block.ID]
	ordering  atomic.Int64 // views that have orders
}

// NewHost returns a host whose caches take up to about cacheBytes of memory.
func NewHost(s *site.Site, cacheBytes int64) *Host {
	return NewHostOn(s, feed.NewWorker(s.Context(), s, feed.NewNetwork(s)), cacheBytes)
}

// NewHostOn is NewHost on any site.
func NewHostOn(s Site, feeds *feed.Worker, cacheBytes int64) *Host {
	listingBytes := min(cacheBytes/4, maxListingBytes)
	return &Host{site: s, feeds: feeds, pages: newPageCache(listingBytes), memory: memory.New(cacheBytes - listingBytes)}
}

// Feeds returns the host's part in feeds.
func (h *Host) Feeds() *feed.Worker { return h.feeds }

// Options are a view's settings.
type Options struct {
	// LookAhead lets the view fetch files that the job hasn't opened. The site can
	// turn it on for every view.
	LookAhead bool
	// ReadTimeout, unless zero, bounds each wait for a listing or for contents.
	ReadTimeout time.Duration
	// User is charged with the view's use of the link, whoever owns its pin.
	User uint32
}

// View is safe for concurrent use.
type View struct {
	id      uint64 // random
	host    *Host
	lease   Lease
	pin     *pb.Pin
	job     string
	version tree.Version
	options Options
	rights  access.User // root's, unless it is restricted
	root    tree.Entry
	several bool                    // subtrees
	outline atomic.Pointer[outline] // of those

	// ctx ends on Close, or with ErrStale when the pin does. Prefetches run under it.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup

	relisted relisted

	walk       walkState
	policies   policies
	scattering scattering
	roundTrip  roundTrip
	budget     prefetch.Budget
	stats      *counters // apart, since cached blocks point to its tallies and outlast the view

	onDisk
}

// guessed marks the contexts of what the policies do.
type guessed struct{}

// untimed marks the context of Open's own lookups.
type untimed struct{}

// Open shows the snapshot, or the subtrees of it, that the lease pins. Like the wait
// for a pin, it isn't bounded by the read timeout.
func (h *Host) Open(ctx context.Context, l Lease, options Options) (*View, error) {
	return h.Enter(ctx, l, options, passAll)
}

// Enter is Open that first calls pass with each directory above the view's subtrees, and its path in
// the tree, and fails if that does. A made-up one without a path stands for those above the tree.
func (h *Host) Enter(ctx context.Context, l Lease, options Options, pass func(path string, dir *tree.Entry) error) (*View, error) {
	v := h.newView(l, options)
	root, err := v.descend(context.WithValue(ctx, untimed{}, true), pass)
	if err != nil {
		v.Close()
		return nil, err
	}
	v.setRoot(root)
	v.joinDisk(h.poolAfter)
	return v, nil
}

func (v *View) descend(ctx context.Context, pass func(string, *tree.Entry) error) (tree.Entry, error) {
	dir, err := v.lookupRemote(ctx, 0, "")
	if ways := dir.Ways(); ways != nil {
		dir.SetWays(nil)
		err = pass("", ways.AsDirectory())
	}
	switch {
	case err != nil || len(v.pin.Subtree) == 0:
		return dir, err
	case v.several:
		return dir, v.drawOutline(ctx, dir, pass)
	}
	dirs, err := v.walkTo(ctx, dir, string(v.pin.Subtree), pass)
	if err != nil {
		return dir, err
	}
	return dirs[len(dirs)-1], nil
}

func (v *View) setRoot(root tree.Entry) {
	v.root = root
	v.root.SetWays(nil)
}

// Reopen is Open without a call to the destination, given the view's Root from
// before a restart.
func (h *Host) Reopen(l Lease, options Options, root tree.Entry) *View {
	v := h.newView(l, options)
	v.setRoot(root)
	v.joinDisk(0)
	return v
}

func (h *Host) newView(l Lease, options Options) *View {
	pin := l.Pin()
	v := &View{id: rand.Uint64(), host: h, lease: l, pin: pin, job: pin.AccountOf(options.User), stats: &counters{}, version: pin.Snapshot.Tree().Version(), options: options}
	v.ctx, v.cancel = context.WithCancelCause(context.WithValue(context.Background(), guessed{}, true))
	v.several = pin.Subtrees().Several()
	v.walk.init()
	v.policies.start(v)
	v.background.Go(func() {
		select {
		case <-l.Ended():
			v.cancel(ErrStale)
		case <-v.ctx.Done():
		}
	})
	return v
}

// Close stops the view's prefetching. No call may be running or follow.
func (v *View) Close() {
	v.cancel(fs.ErrClosed)
	v.background.Wait()
	v.leaveDisk()
}

// Pin returns the view's pin, which the caller must not change.
func (v *View) Pin() *pb.Pin { return v.pin }

// Account returns what the view's requests for blocks are charged to.
func (v *View) Account() string { return v.job }

// ReadTimeout returns that option.
func (v *View) ReadTimeout() time.Duration { return v.options.ReadTimeout }

// hintWait shortens a wait for a hint, so that it leaves most of the read timeout for the stores.
func (v *View) hintWait(usual time.Duration) time.Duration {
	if timeout := v.options.ReadTimeout; timeout > 0 {
		return min(usual, timeout/4)
	}
	return usual
}

// Root returns the top directory.
func (v *View) Root() tree.Entry { return v.root }

// cancelOnceOver ends a call staleGrace after the view or its pin has ended.
func (v *View) cancelOnceOver(cancel context.CancelCauseFunc) (stop func() bool) {
	return context.AfterFunc(v.ctx, func() {
		time.AfterFunc(staleGrace, func() { cancel(context.Cause(v.ctx)) })
	})
}

// wait runs a call to the destination within the view's limits, and says which
// of them cut it short.
func (v *View) wait(ctx context.Context, what lease.Wait, call func(context.Context) error) error {
	if ctx != v.ctx { // Nobody waits for the view's own work.
		v.stats.clock.count(what, 1)
		defer v.stats.clock.count(what, -1)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if timeout := v.options.ReadTimeout; timeout > 0 && ctx.Value(untimed{}) == nil {
		defer time.AfterFunc(timeout, func() { cancel(ErrTimeout) }).Stop()
	}
	defer v.cancelOnceOver(cancel)()
	defer v.lease.Waiting(what)()
	err := call(ctx)
	switch {
	case err == nil:
		return nil
	case errors.Is(context.Cause(v.ctx), ErrStale), errors.Is(err, ErrGone) && v.lease.Over(ctx):
		return ErrStale
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}

func (v *View) looksAhead() bool {
	return v.options.LookAhead || v.host.site.Latest().GetLookAhead()
}
