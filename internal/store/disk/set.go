package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pace"
	"farsnap/internal/base/timedfs"
)

// Subdir is the directory that a store makes in node.dir, or in each of node.store.dirs.
const Subdir = "store"

// Set is a store's disks. Its methods are those of one Disk that has all their blocks.
//
// A group's new blocks go to the first disk in its order that takes writes and keeps up. They are looked
// for on each disk that has some of the group, so nothing has to move when disks fail, return or are added.
type Set struct {
	bays        []*bay
	changes     atomic.Int64 // see Stats.Changes
	alone       bool         // see OpenAlone
	thinning    atomic.Int64 // the bay that Thin is going through
	marksMissed atomic.Int64
	pace        atomic.Pointer[pace.Pace]

	cancel  context.CancelFunc
	running sync.WaitGroup
}

// OpenAlone returns a Set of the one disk that the rest of the node is on. It isn't replaced while it is open.
func OpenAlone(nodeDir string, opts Options) (*Set, error) {
	if _, err := adoptDirs(nodeDir, nil); err != nil {
		return nil, err
	}
	files := timedfs.New(opts.FS) // A label or an eviction can stall too, while no frame is being written.
	opts.FS = files
	d, err := Open(files.PathJoin(nodeDir, Subdir), opts)
	if err != nil {
		return nil, err
	}
	s := alone(d)
	s.bays[0].files.Store(&bayFS{FS: files})
	d.running.Go(func() { s.bays[0].watch(d.ctx) })
	d.running.Go(func() { s.watchPaces(d.ctx, opts.OtherStores) })
	d.running.Go(d.probeReads)
	return s, nil
}

func alone(d *Disk) *Set {
	s := &Set{alone: true}
	s.bays = []*bay{newBay("", d.opts, nil, &s.changes)}
	s.bays[0].change(func(st *standing) { st.disk, st.fit, st.why = d, forWrites, nil })
	return s
}

// OpenSet divides the capacity equally among the dirs. It goes on without those that fail or
// hang, and takes each in once it works or has been replaced.
func OpenSet(nodeDir string, dirs []string, opts Options) (*Set, error) {
	mounts, err := adoptDirs(nodeDir, dirs)
	if err != nil {
		return nil, err
	}
	opts.Capacity /= int64(len(dirs))
	ctx, cancel := context.WithCancel(context.Background())
	s := &Set{cancel: cancel}
	for i, dir := range dirs {
		opts.rehome, opts.owed, opts.probation = s.rehome, s.owedByEach, s.addProbation
		opts.lent = func() int64 { return s.unusedBeside(i) }
		s.bays = append(s.bays, newBay(dir, opts, mounts, &s.changes))
	}
	for _, b := range s.bays {
		s.running.Go(func() { b.watch(ctx) })
		go b.tend(ctx)
	}
	s.running.Go(func() { s.watchPaces(ctx, opts.OtherStores) })
	var failures error
	usable, misused := false, false
	for _, b := range s.bays {
		for errors.Is(b.state.Load().why, errUnopened) {
			monitor.Sleep(ctx, pollInterval)
		}
		st := b.state.Load()
		if st.fit == unfit {
			failures = errors.Join(failures, fmt.Errorf("node.store.dirs: %s: %w", b.dir, st.why))
		}
		usable, misused = usable || st.fit != unfit, misused || errors.Is(st.why, errInUse) || errors.Is(st.why, errOtherRelease)
	}
	if !usable || misused {
		return nil, errors.Join(failures, s.Close())
	}
	return s, nil
}

// unusedBeside returns what all disks but one leave of their parts.
func (s *Set) unusedBeside(one int) (bytes int64) {
	for i, b := range s.bays {
		if i == one {
			continue
		}
		bytes += b.opts.Capacity
		if d := b.state.Load().disk; d != nil {
			used, _ := d.space.figures()
			bytes -= used
		}
	}
	return bytes
}

// owedByEach divides what some disks take beyond their parts among the others.
func (s *Set) owedByEach() int64 {
	var sum, others int64
	for _, b := range s.bays {
		if d := b.state.Load().disk; d != nil && d.excess.Load() > 0 {
			sum += d.excess.Load()
		} else {
			others++
		}
	}
	return sum / max(others, 1)
}

// Close doesn't wait for a disk that hangs.
func (s *Set) Close() (err error) {
	if s.alone {
		return s.bays[0].state.Load().disk.Close()
	}
	s.cancel()
	s.running.Wait()
	for _, b := range s.bays {
		err = errors.Join(err, b.awaitClosed())
	}
	return err
}

// Part describes one disk of a Set.
type Part struct {
	Stats
	Dir        string // as configured; empty for node.dir
	Capacity   int64
	Out        error // why it isn't in use
	Lag        error // how it lags its peers, if it does
	CameFilled bool  // it had segments when it was opened
}

// Parts describes each disk.
func (s *Set) Parts() []Part {
	parts := make([]Part, len(s.bays))
	for i, b := range s.bays {
		st := b.state.Load()
		p := Part{Dir: b.dir, Capacity: b.opts.Capacity}
		if st.disk != nil {
			p.Stats, p.Capacity, p.CameFilled = st.disk.Stats(), st.disk.opts.Capacity, st.disk.space.found > 0
			if why := st.disk.lag.Load(); why != nil {
				p.Lag = *why
			}
		}
		if p.Failure = cmp.Or(p.Failure, st.why); st.fit == unfit && !s.alone {
			p.Stats, p.Out = p.counts(), st.why
			p.RuleRoom = b.ruleRoom.Load() // Or each absence would take all protection from the newest rules.
		} else {
			b.ruleRoom.Store(p.RuleRoom)
		}
		p.add(st.earlier)
		p.Recoveries = b.recoveries.Load()
		parts[i] = p
	}
	return parts
}

// Stats sums those of the Parts.
func (s *Set) Stats() Stats {
	changes := s.changes.Load()
	sum := Stats{Changes: changes, Doubts: changes}
	for _, p := range s.Parts() {
		sum.add(p.Stats)
	}
	return sum
}

// Losses rises whenever blocks may have gone that weren't meant to, or there is a disk to fill.
func (s Stats) Losses() int64 { return s.Damaged + s.Changes + s.Recoveries }

// counts returns the figures that only rise.
func (s Stats) counts() Stats {
	return Stats{Evicted: s.Evicted, Shed: s.Shed, Damaged: s.Damaged, Doubts: s.Doubts, LateBatches: s.LateBatches, LabelsAdded: s.LabelsAdded}
}

func (s *Stats) add(o Stats) {
	s.Used, s.Evacuated, s.EvacuatedLimit, s.Usable = s.Used+o.Used, s.Evacuated+o.Evacuated, s.EvacuatedLimit+o.EvacuatedLimit, s.Usable+o.Usable
	s.Evicted, s.Damaged, s.Doubts, s.LabelsAdded = s.Evicted+o.Evicted, s.Damaged+o.Damaged, s.Doubts+o.Doubts, s.LabelsAdded+o.LabelsAdded
	s.LateBatches += o.LateBatches
	s.RuleRoom, s.Shed, s.Recoveries = s.RuleRoom+o.RuleRoom, s.Shed+o.Shed, s.Recoveries+o.Recoveries
	s.Failure, s.ReadFailure, s.Indexing = cmp.Or(s.Failure, o.Failure), cmp.Or(s.ReadFailure, o.ReadFailure), s.Indexing || o.Indexing
}

// WriteFailure says why no disk can take a frame just now, if none can.
func (s *Set) WriteFailure() (err error) {
	for _, b := range s.bays {
		if err = b.state.Load().writeFailure(); err == nil {
			break
		}
	}
	return err
}

// Hung reports whether no disk answers reads.
func (s *Set) Hung() bool {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil && !d.Hung() {
			return false
		}
	}
	return true
}

// PauseTidying is Disk.PauseTidying.
func (s *Set) PauseTidying() (resume func()) {
	var all []func()
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			all = append(all, d.PauseTidying())
		}
	}
	return func() {
		for _, resume := range all {
			resume()
		}
	}
}

// NoteVerified records that every frame has just been checked.
func (s *Set) NoteVerified() {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			d.verified.Store(d.damaged.Load())
		}
	}
}
