package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/monitor"
)

const (
	// A disk has failed after that many checks in a row, a checkInterval apart.
	failedChecks  = 3
	checkInterval = time.Second
	// longestReopening is the most time between two looks for a disk that works.
	longestReopening = 5 * time.Second
)

var (
	errUnopened = errors.New("it has yet to be opened")
	errHung     = errors.New("it doesn't answer")
	errStalled  = errors.New("an operation on it is stuck")
	errReplaced = errors.New("it has been unmounted, emptied or replaced")
)

// fitness is what a disk can be asked to do.
type fitness int

const (
	unfit fitness = iota
	forReads
	forWrites
)

// bay is one of the dirs, and the disks that are there one after another.
type bay struct {
	dir     string
	seed    uint64
	opts    Options
	mounts  *mounts
	changes *atomic.Int64

	recoveries  atomic.Int64 // see Stats
	ruleRoom    atomic.Int64 // when it was last in use
	missedMarks atomic.Bool  // see Set.MarksMissed

	mu     sync.Mutex // for changes of state
	state  atomic.Pointer[standing]
	files  atomic.Pointer[bayFS] // of the disk that is open, or being opened
	closed chan error
}

// standing is one immutable state of a bay.
type standing struct {
	disk    *Disk // nil if none is open
	fit     fitness
	why     error         // it isn't fit for writes
	calls   *sync.RWMutex // read-locked by each call to disk; nil if calls needn't be able to leave it
	over    chan struct{} // closed once there is another state
	earlier Stats         // the counts of the disks before this one
}

func newBay(dir string, opts Options, m *mounts, changes *atomic.Int64) *bay {
	b := &bay{dir: dir, seed: xxh3.HashString(dir), opts: opts, mounts: m, changes: changes, closed: make(chan error, 1)}
	b.state.Store(&standing{why: errUnopened, over: make(chan struct{})})
	b.files.Store(newBayFS(opts.FS))
	b.ruleRoom.Store(ruleRoom(opts.Capacity, 0))
	return b
}

func (st *standing) writeFailure() error {
	if st.fit < forWrites {
		return st.why
	}
	return st.disk.WriteFailure()
}

// disk returns the disk, if it is that fit. It is only for what does no I/O.
func (b *bay) disk(need fitness) *Disk {
	if st := b.state.Load(); st.fit >= need {
		return st.disk
	}
	return nil
}

// ask runs fn on the bay's disk. It fails as soon as that is less fit than fn needs, and fn may
// then go on by itself. So a disk that hangs holds up nothing that spans several.
func ask[T any](b *bay, need fitness, fn func(*Disk) (T, error)) (none T, _ error) {
	st := b.state.Load()
	d, calls := st.disk, st.calls
	if st.fit >= need && calls == nil {
		return fn(d)
	}
	if st.fit >= need && calls.TryRLock() {
		var result T
		done := make(chan error, 1)
		go func() {
			defer calls.RUnlock()
			var err error
			result, err = fn(d)
			done <- err
		}()
		for ; st.disk == d && st.fit >= need; st = b.state.Load() {
			select {
			case err := <-done:
				return result, err
			case <-st.over:
			}
		}
	}
	return none, b.blame(cmp.Or(st.why, errReplaced))
}

func (b *bay) blame(why error) error {
	return fmt.Errorf("disk %s: %w", cmp.Or(b.dir, "of node.dir"), why)
}

func (b *bay) change(edit func(*standing)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.state.Load()
	st := *old
	if edit(&st); st.disk == old.disk && st.fit == old.fit && errors.Is(st.why, old.why) {
		return
	}
	st.over = make(chan struct{})
	b.state.Store(&st)
	if close(old.over); st.disk != old.disk {
		b.opts.forgetAll()
	}
	if starting := errors.Is(old.why, errUnopened); (st.fit == unfit) == (old.fit == unfit && !starting) || errors.Is(st.why, ErrClosed) {
		return
	}
	if b.changes.Add(1); st.fit == unfit {
		slog.Warn("the store goes on without one of its disks; mend or replace it", "dir", b.dir, "error", st.why)
	} else {
		slog.Info("the store uses a disk again", "dir", b.dir)
	}
}

// watch does no I/O, and so sees a disk hang. It takes two looks, since a pause of this process makes every operation seem old.
func (b *bay) watch(ctx context.Context) {
	for wasStuck, wasFailing := false, false; monitor.Sleep(ctx, watchTick); {
		stuck := b.files.Load().StuckFor() > stallLimit
		b.change(func(st *standing) {
			switch {
			case st.disk == nil && stuck && wasStuck, st.disk != nil && st.disk.Hung():
				st.fit, st.why = unfit, errHung
			case st.disk == nil:
			case stuck && wasStuck:
				st.fit, st.why = forReads, errStalled
			default:
				st.fit, st.why = forWrites, nil
			}
		})
		st := b.state.Load()
		failing := st.disk != nil && st.writeFailure() != nil
		if wasFailing && !failing && b.dir != "" { // The others may have turned copies away as full meanwhile.
			b.recoveries.Add(1)
		}
		wasStuck, wasFailing = stuck, failing
	}
}

// tend opens whatever disk is in the bay, and closes one that has failed, so that it can be unmounted.
func (b *bay) tend(ctx context.Context) {
	defer close(b.closed)
	for rest := time.Duration(0); monitor.Sleep(ctx, rest); rest = min(rest+checkInterval, longestReopening) {
		files, calls := newBayFS(b.opts.FS), new(sync.RWMutex)
		b.files.Store(files)
		d, err := b.open(files)
		if err != nil {
			files.closeLogs()
			b.change(func(st *standing) { st.why = err })
			continue
		}
		b.change(func(st *standing) { st.disk, st.calls, st.fit, st.why = d, calls, forWrites, nil })
		err = b.awaitFailure(ctx, d)
		b.change(func(st *standing) {
			st.earlier.add(d.Stats().counts())
			st.disk, st.fit, st.why = nil, unfit, err
		})
		closeDisk := func() error {
			defer files.closeLogs()
			calls.Lock()
			return d.Close()
		}
		if ctx.Err() != nil {
			b.closed <- closeDisk()
			return
		}
		files.severed.Store(true)
		go func() { _ = closeDisk() }() // That it has failed is known.
	}
}

func (b *bay) open(files *bayFS) (*Disk, error) {
	// Opening a disk that can't be read would cost it its index.
	if err := b.mounts.checkDir(files, b.dir); err != nil {
		return nil, err
	}
	opts := b.opts
	opts.FS = files
	d, err := Open(files.PathJoin(b.dir, Subdir), opts)
	if err == nil {
		b.mounts.note(b.dir)
	}
	return d, err
}

func (b *bay) awaitFailure(ctx context.Context, d *Disk) error {
	copied := b.mounts.copyTo(d.dir, nil)
	for failures := 0; monitor.Sleep(ctx, checkInterval); {
		if err := d.check(); err == nil || transient(err) {
			failures, copied = 0, b.mounts.copyTo(d.dir, copied)
		} else if failures++; failures == failedChecks || errors.Is(err, errReplaced) {
			return err
		}
	}
	return ErrClosed
}

func (b *bay) awaitClosed() error {
	for b.files.Load().StuckFor() <= stallLimit {
		select {
		case err := <-b.closed:
			return err
		case <-time.After(watchTick):
		}
	}
	b.files.Load().severed.Store(true)
	return nil
}
