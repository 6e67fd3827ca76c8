package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/synthetic"
)

const (
	// readyBytes is how much of a large file makes a worker ready.
	readyBytes = 4 << 20
	// streamFiles is the most large files that a worker streams: about 19 GB.
	streamFiles = 256
)

// The moments in a worker's life. A step ends at each but the first.
const (
	launched = iota
	joined
	listed
	readShared
	ready
	moments
)

// file is a file to read.
type file struct {
	path string
	want synthetic.Entry
}

type worker struct {
	group  *Group
	number int
	read   atomic.Int64 // bytes
	shared atomic.Int64 // files
	listed atomic.Int64 // entries

	mu       sync.Mutex
	result   WorkerResult
	view     *View
	requests Requests
}

func (w *worker) update(change func(*WorkerResult)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.result)
}

func (w *worker) mark() {
	w.update(func(r *WorkerResult) { r.Seconds = append(r.Seconds, time.Since(w.group.start).Seconds()) })
}

// run works until ctx ends, which is no failure in itself.
func (w *worker) run(ctx context.Context) {
	err := w.work(ctx)
	w.update(func(r *WorkerResult) {
		if r.Lost && ctx.Err() != nil {
			return // Its mount may have been taken away, to free it.
		} else if answer, ok := errors.AsType[wrongAnswer](err); ok {
			r.Wrong = string(answer)
		} else if err != nil && ctx.Err() == nil {
			r.Failure = err.Error()
		}
	})
}

func (w *worker) work(ctx context.Context) error {
	c, job := w.group, w.number/jobWorkers
	launch := c.start.Add(c.plan.launch(job))
	if !monitor.Sleep(ctx, time.Until(launch)) {
		return ctx.Err()
	}
	if c.plan.follows(job) {
		applied, err := c.diffApplied()
		if err != nil {
			return err
		} else if applied.After(launch) {
			launch = applied
		}
	}
	// The clock runs from when the worker was due, however late it woke.
	w.update(func(r *WorkerResult) { r.Seconds = []float64{launch.Sub(c.start).Seconds()} })

	view, err := c.site.Join(ctx, w.number, PinName(c.start, job))
	if err != nil {
		return err
	}
	w.update(func(r *WorkerResult) { w.view, r.Snapshot = view, view.Number })
	w.mark()
	return view.inside(func() error { return w.use(ctx, view) })
}

// use takes the steps after joining.
func (w *worker) use(ctx context.Context, view *View) error {
	c, job := w.group, JobOf(w.number)
	if c.plan.Variant == Real {
		return w.instead(func() error { return w.runScript(ctx, view) })
	}
	truth, err := c.truthOf(view)
	if err != nil {
		return err
	}
	check := &checker{view: view, tree: truth.tree, read: &w.read}

	switch c.plan.Variant {
	case Checkpoint:
		return w.instead(func() error { return check.mapped(ctx, truth.checkpoint()) })
	case Shard, firstEpoch, otherReads:
		return w.instead(func() error { return w.readShard(ctx, check) })
	}
	reads, threads := truth.reads, c.plan.Threads
	var shard *sample
	if c.plan.Variant.hasPrograms() {
		program := c.programs[job]
		reads = truth.programs[program]
		if program%3 == 1 {
			threads = mixedThreads
		}
		if job%2 == 1 {
			shard = &sample{limit: shardFiles, random: c.plan.random(^uint64(w.number))}
		}
	}

	large, err := w.list(ctx, check, c.slices[job].Shares[w.number%jobWorkers], shard)
	if err != nil {
		return err
	}
	w.mark()
	if err := w.readShared(ctx, view, reads(), threads); err != nil {
		return err
	}
	w.mark()
	shared := w.read.Load()
	w.update(func(r *WorkerResult) { r.SharedBytes = shared })
	if shard != nil {
		return w.load(ctx, check, large[0], shard.shuffled())
	}
	if c.plan.Variant == Crowd {
		return w.load(ctx, check, large[0], nil)
	}
	if c.plan.Variant == Epochs {
		if err := w.load(ctx, check, large[0], nil); err != nil {
			return err
		}
		return w.train(ctx, check)
	}
	return w.stream(ctx, check, large)
}

// list walks a share, one directory at a time, and returns a random choice of its
// large files in random order. It offers the small ones to shard, unless nil.
func (w *worker) list(ctx context.Context, check *checker, share string, shard *sample) ([]file, error) {
	top, err := check.tree.Lookup(share)
	if err != nil {
		return nil, err
	}
	large := sample{limit: streamFiles, random: w.group.plan.random(uint64(w.number) + 1)}
	for todo := []file{{share, top}}; len(todo) > 0; {
		dir, entries := todo[len(todo)-1], int64(0)
		todo = todo[:len(todo)-1]
		began := time.Now()
		err := check.list(dir.path, &dir.want, func(e *synthetic.Entry) {
			entries++
			if e.IsDir() {
				todo = append(todo, file{dir.path + "/" + e.Name, *e})
			} else if e.Size > readyBytes {
				large.offer(dir.path, e)
			} else if shard != nil && e.IsRegular() {
				shard.offer(dir.path, e)
			}
		})
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		w.listed.Add(entries)
		w.update(func(*WorkerResult) { w.requests.Listings.note(time.Since(began)) })
	}
	if len(large.files) == 0 {
		return nil, fmt.Errorf("the model has no large file in %s", share)
	}
	return large.shuffled(), nil
}

// sample is a random choice from the files that it is offered.
type sample struct {
	limit, seen int
	random      *rand.Rand
	files       []file
}

func (s *sample) offer(dir string, e *synthetic.Entry) {
	s.seen++
	if len(s.files) < s.limit {
		s.files = append(s.files, file{dir + "/" + e.Name, *e})
	} else if i := s.random.IntN(s.seen); i < s.limit {
		s.files[i] = file{dir + "/" + e.Name, *e}
	}
}

func (s *sample) shuffled() []file {
	s.random.Shuffle(len(s.files), func(i, j int) { s.files[i], s.files[j] = s.files[j], s.files[i] })
	return s.files
}

func (w *worker) readShared(ctx context.Context, view *View, reads []synthetic.SharedRead, threads int) error {
	// A mount's first close waits for its agent, which tells the kernel not to ask again.
	// So the first file is closed once before it is read. Otherwise:
	//
	//	a reader waits in its first file, and its agent is killed
	//	this process starts a command, which closes its copy of that descriptor
	//	the command waits for the dead agent, and never runs
	var flushed sync.Once
	return w.inOrder(ctx, view, threads, len(reads), func(ctx context.Context, check *checker, i int) error {
		read := &reads[i]
		defer w.noteWait(read.Path, time.Now())
		err := check.absent(read.Missing)
		if err == nil && read.File != nil && w.group.plan.Variant.HasFaults() {
			flushed.Do(func() { err = check.touch(read.Path) })
		}
		if err == nil && read.File == nil {
			err = check.absent(read.Path)
		} else if err == nil {
			err = check.file(ctx, read.Path, read.File, nil)
		}
		if err == nil {
			w.shared.Add(1)
		}
		return err
	})
}

func (w *worker) noteWait(path string, began time.Time) {
	waited := time.Since(began)
	w.update(func(r *WorkerResult) {
		w.requests.SharedFiles.note(waited)
		if took := Seconds(waited.Seconds()); took > r.Longest.Seconds {
			r.Longest = Wait{w.number, path, Seconds(began.Sub(w.group.start).Seconds()), took}
		}
	})
}

// inOrder has each thread take the next of n reads.
func (w *worker) inOrder(ctx context.Context, view *View, threads, n int, read func(context.Context, *checker, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	thread := func() error {
		check := &checker{view: view, read: &w.read}
		for i := next.Add(1); i <= int64(n); i = next.Add(1) {
			if err := read(ctx, check, int(i-1)); err != nil {
				return err
			}
		}
		return nil
	}
	for range threads {
		group.Go(func() error { return view.inside(thread) })
	}
	return group.Wait()
}

func (w *worker) stream(ctx context.Context, check *checker, large []file) error {
	markReady := sync.OnceFunc(w.mark)
	for i := range large {
		err := check.file(ctx, large[i].path, &large[i].want, func(offset int64) {
			if offset >= readyBytes {
				markReady()
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
