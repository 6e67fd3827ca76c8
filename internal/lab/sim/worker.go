package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
)

const (
	readyBytes = 4 << 20
	// The sizes of a job's own files.
	streamedFile, loadedFile = 10 << 20, 30 << 10
)

// plan is what a worker does.
type plan struct {
	name            string
	launch, listing time.Duration
	files           []*tree.Entry
	threads         int
	loads           bool // small files once it is ready, in place of streams
}

// worker is a mount and its reader. It implements view.Lease.
type worker struct {
	*node
	plan
	burst *burst
	view  *view.View
	// The times from its launch at which it had the shared files, and was ready.
	shared, ready atomic.Int64
}

func newWorker(b *burst, n *node, p plan) *worker {
	w := &worker{node: n, plan: p, burst: b}
	feeds := feed.NewWorker(n.ctx, n, n)
	feeds.Offer(agentAddress(n.number), cacheBytes/2)
	n.packs = feeds.Packs
	root := tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}}}
	w.view = view.NewHostOn(n, feeds, cacheBytes).Reopen(w, view.Options{LookAhead: !b.NoLookAhead, User: w.Pin().Owner.GetUid()}, root)
	return w
}

func (w *worker) Pin() *pb.Pin {
	return &pb.Pin{Name: w.name, Owner: &pb.Owner{Uid: 1000}, Snapshot: &pb.Snapshot{Number: version.Number}}
}

func (w *worker) Ended() <-chan struct{}               { return w.ctx.Done() }
func (w *worker) Waiting(lease.Wait) func()            { return func() {} }
func (w *worker) Wrong() *lease.Wrong                  { return nil }
func (w *worker) LookIn(tree.Ino, string) *lease.Wrong { return nil }
func (w *worker) Over(context.Context) bool            { return false }

// run takes the benchmark's steps. A worker that fails is never ready.
func (w *worker) run() {
	launched := w.burst.start.Add(w.launch)
	sleepUntil(w.ctx, launched)
	w.work(cpuPerListing) // Its time is part of the listing's.
	if !sleepUntil(w.ctx, launched.Add(w.listing)) || !w.readShared() {
		return
	}
	w.shared.Store(int64(time.Since(launched)))
	r := reader{worker: w}
	if !w.burst.SharedOnly && !r.read(ownFile(w.number, 0, streamedFile), 0, readyBytes) {
		return
	}
	w.ready.Store(int64(time.Since(launched)))
	size, goesOn := int64(loadedFile), !w.burst.SharedOnly
	if goesOn && !w.loads {
		size, goesOn = streamedFile, r.read(ownFile(w.number, 0, streamedFile), readyBytes, streamedFile)
	}
	for i := 1; goesOn; i++ {
		goesOn = r.read(ownFile(w.number, i, size), 0, size)
	}
}

func (w *worker) readShared() bool {
	var threads sync.WaitGroup
	var next, read atomic.Int64
	for range w.threads {
		threads.Go(func() {
			r := reader{worker: w}
			for i := next.Add(1) - 1; i < int64(len(w.files)) && r.read(w.files[i], 0, w.files[i].Size); i = next.Add(1) - 1 {
				if read.Add(1) == int64(w.burst.StrikeAt*float64(len(w.files))) {
					w.burst.strike()
				}
			}
			r.pay()
		})
	}
	threads.Wait()
	return read.Load() == int64(len(w.files)) && monitor.Sleep(w.ctx, 0)
}

// reader is one thread.
type reader struct {
	*worker
	owed float64 // CPU-seconds
}

// read reports whether it got all those bytes.
func (r *reader) read(file *tree.Entry, from, to int64) bool {
	for r.owed += cpuPerFileRead * r.world.files.standsFor(file.Stub()); from < to; {
		n, err := r.view.ReadAt(r.ctx, file, zeros, from)
		from, r.owed = from+int64(n), r.owed+cpuPerByteRead*float64(n)
		if err != nil || r.owed >= readQuantum && !r.pay() {
			return false
		}
	}
	return true
}

func (r *reader) pay() bool {
	weight := 1.0
	if !r.burst.EqualShares {
		weight = turnWeight(r.burst.NiceWorth * float64(r.view.Turn()))
	}
	cores := 1.0
	if r.burst.Loaders {
		cores = loaderCores
	}
	<-r.workOn(cores, r.owed, weight)
	r.owed = 0
	return r.awake(r.ctx) == nil
}
