package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/reader/view"
)

const (
	// stopWait is how long workers get to finish their last call. One that is stuck
	// in a mount can't be interrupted.
	stopWait = 3 * time.Second
	// closeWait bounds the closing of views.
	closeWait = 30 * time.Second
)

// Kinds of Site.
const (
	Mounts  = "mounts"
	Library = "library"
	Paths   = "paths" // trees that something else has mounted
)

// Site is the system under test, as a group's workers reach it.
type Site interface {
	Kind() string
	// Join gives a worker, by its number in the plan, a view of the named pin.
	Join(ctx context.Context, worker int, pin string) (*View, error)
	// Await returns once that snapshot or a later one is applied.
	Await(ctx context.Context, snapshot uint64) error
}

// View is one worker's tree.
type View struct {
	FS fs.FS
	// Number and UUID are the snapshot's. Without a UUID it is the model's first.
	Number uint64
	UUID   uuid.UUID
	// ListsAttributes says that a listing's attributes come at no further cost, so
	// they are checked too.
	ListsAttributes bool
	// Enter, unless nil, makes the calling thread one that may use FS. It can't be undone.
	Enter func() error
	// Stats, unless nil, returns its counters so far.
	Stats func(context.Context) (view.Stats, error)
	// Close, unless nil, ends the view and returns its counters.
	Close func(context.Context) (view.Stats, error)
}

// Group is the workers of one process.
type Group struct {
	plan   Plan
	site   Site
	model  *synthetic.Model
	slices []synthetic.Slice
	// programs has each job's program in the Mixed and Similar variants.
	programs []int
	// printed is what the Real variant's script prints on the local disk, in local.
	printed []byte
	local   time.Duration
	workers []*worker
	truths  sync.Map // synthetic.Tree to *truth

	// Set by Run.
	start       time.Time
	diffApplied func() (time.Time, error)
}

// truth is what the workers on one snapshot share.
type truth struct {
	tree  synthetic.Tree
	reads func() []synthetic.SharedRead

	programs   [mixedPrograms]func() []synthetic.SharedRead
	checkpoint func() file
}

// NewGroup prepares count of the plan's workers, from number first on.
func NewGroup(plan Plan, site Site, first, count int) (*Group, error) {
	model, err := plan.Model()
	if err != nil {
		return nil, err
	}
	if first < 0 || count < 1 || count > plan.Workers-first {
		return nil, fmt.Errorf("a burst of %d workers has no %d workers from number %d; they count from 0", plan.Workers, count, first)
	}
	c := &Group{plan: plan, site: site, model: model, slices: plan.slices(model)}
	for number := first; number < first+count; number++ {
		c.workers = append(c.workers, &worker{group: c, number: number, result: WorkerResult{Worker: number}})
	}
	return c, c.prepare()
}

// prepare works out, ahead of the run, what the workers on the first snapshot will
// read. Otherwise they do so on the clock.
func (c *Group) prepare() (err error) {
	switch first, _ := c.truthOf(&View{}); c.plan.Variant {
	case Real:
		c.printed, c.local, err = c.plan.runLocally()
	case Checkpoint:
		first.checkpoint()
	case Mixed, Similar:
		c.programs = c.plan.programs()
		for _, w := range c.workers {
			first.programs[c.programs[w.number/jobWorkers]]()
		}
	default:
		first.reads()
	}
	return err
}

// Lose notes that workers were killed or slowed on purpose. Their jobs have no time,
// and their views are left open, since they may not answer.
func (c *Group) Lose(workers []int) {
	for _, w := range c.workers {
		if slices.Contains(workers, w.number) {
			w.update(func(r *WorkerResult) { r.Lost = true })
		}
	}
}

func (c *Group) truthOf(v *View) (_ *truth, err error) {
	tree := c.model.At(0)
	switch {
	case c.plan.MaxSize != 0 && c.plan.DiffSnapshot != 0 && v.Number >= c.plan.DiffSnapshot:
		tree = c.model.At(synthetic.Clock(0).After(c.plan.Diff))
	case c.plan.MaxSize == 0 && v.UUID != uuid.Nil:
		if tree, err = c.model.Snapshot(v.UUID); err != nil {
			return nil, err
		}
	}
	fresh := &truth{tree: tree, reads: sync.OnceValue(tree.SharedReads)}
	if c.plan.Variant == Crowd {
		fresh.reads = sync.OnceValue(func() []synthetic.SharedRead { return ofLargestPackage(tree.SharedReads()) })
	}
	fresh.checkpoint = sync.OnceValue(func() file { return c.plan.checkpoint(tree) })
	for program := range fresh.programs {
		fresh.programs[program] = sync.OnceValue(func() []synthetic.SharedRead { return tree.ProgramReads(program) })
	}
	t, _ := c.truths.LoadOrStore(tree, fresh)
	return t.(*truth), nil
}

// Run launches the workers at start, and stops them when ctx ends. The error is
// from closing their views, and leaves the result valid.
func (c *Group) Run(ctx context.Context, start time.Time) (Result, error) {
	c.start = start
	if c.site.Kind() != Library {
		defer c.tuneRuntime()()
	}
	before := OwnUsage()
	c.diffApplied = sync.OnceValues(func() (time.Time, error) {
		err := c.site.Await(ctx, c.plan.DiffSnapshot)
		return time.Now(), err
	})
	var working sync.WaitGroup
	for _, w := range c.workers {
		working.Go(func() { w.run(ctx) })
	}
	<-ctx.Done()
	result := Result{Format: resultFormat, Plan: c.plan, Start: start, Stopped: time.Since(start).Seconds(), Kind: c.site.Kind()}
	result.Usage, result.LocalSeconds = OwnUsage(), c.local.Seconds()
	result.Usage.CPUSeconds -= before.CPUSeconds
	stopped := make(chan struct{})
	go func() {
		working.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(stopWait):
	}

	result.Workers = make([]WorkerResult, len(c.workers))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeWait)
	defer cancel()
	errs := make([]error, len(c.workers))
	var closing sync.WaitGroup
	for i, w := range c.workers {
		closing.Go(func() { result.Workers[i], errs[i] = w.finish(ctx) })
	}
	closing.Wait()
	for _, w := range c.workers {
		w.update(func(*WorkerResult) { result.Requests.Add(w.requests) })
	}
	return result, errors.Join(errs...)
}

// tuneRuntime suits the process to readers that spend their time in system calls. With
// no idle P, Go takes one from a thread that has blocked for 20 µs and wakes another
// thread for it, and its monitor polls at that pace. A C program pays for neither.
func (c *Group) tuneRuntime() (undo func()) {
	threads := c.plan.Threads
	if c.plan.Variant.hasPrograms() || c.plan.Variant == Epochs {
		threads = max(threads, mixedThreads, epochThreads)
	}
	const spare, most = 4, 512
	procs := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), min(len(c.workers)*threads+spare, most)))
	if len(c.workers)*threads+spare <= most {
		goruntime.SlowMonitor()
	}
	percent := debug.SetGCPercent(400)
	return func() {
		runtime.GOMAXPROCS(procs)
		debug.SetGCPercent(percent)
	}
}

// OwnUsage returns what this process has taken so far, with the commands that it ran.
func OwnUsage() Usage {
	usage := Usage{Processes: 1}
	for _, who := range []int{unix.RUSAGE_CHILDREN, unix.RUSAGE_SELF} {
		var r unix.Rusage
		_ = unix.Getrusage(who, &r) // It fails only for other arguments.
		usage.PeakBytes = r.Maxrss << 10
		usage.CPUSeconds += float64(r.Utime.Nano()+r.Stime.Nano()) / 1e9
	}
	return usage
}

func (w *worker) finish(ctx context.Context) (result WorkerResult, err error) {
	w.mu.Lock()
	result, v := w.result, w.view
	result.Seconds = slices.Clone(result.Seconds)
	w.mu.Unlock()
	result.Listed, result.ReadBytes = w.listed.Load(), w.read.Load()
	if v != nil && v.Close != nil && !result.Lost {
		var stats view.Stats
		stats, err = v.Close(ctx)
		result.LookAhead, result.LookAheadBytes, result.UnreadBytes = stats.LookAhead, stats.LookAheadBytes, stats.LookAheadUnreadBytes
		result.ListingWait = Seconds(stats.Waited.Listings.Seconds())
		result.Traffic = Traffic{SiteBytes: stats.SiteBytes, Prefetch: stats.Prefetch}
	}
	return result, err
}
