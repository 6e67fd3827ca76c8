package store

import (
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/admit"
)

// A cold block takes up to three calls to other stores: the look for its second copy, the read of its original if it is
// a copy, and the put of its second copy. A call costs as much as several blocks, and the blocks of one request have
// many stores. So before each step, blocks gather by the store that it calls. Prefetch lingers until its batch is
// full, until no more can come, or until a job waits for some of it. What a job waits for lingers only a moment.
// journal/copies-in-batches.md has the figures.

const (
	// Prefetch lingers for lingerPerFlight, which is about what each takes to land, so the store has work meanwhile.
	// Among few stores a batch fills sooner, and lingerPerStore is enough.
	lingerPerFlight, lingerPerStore, longestLinger = 200 * time.Microsecond, 20 * time.Millisecond, 500 * time.Millisecond
	// awaitedLinger is for the neighbours of a block that a job waits for.
	awaitedLinger = 2 * time.Millisecond
	// batchBytes of contents are worth a call, and lookBytes a call to each store. A block counts as cost says.
	batchBytes, lookBytes = 4 << 20, 32 << 20
	// putsAtOnce bounds those of second copies to one store, in one class.
	putsAtOnce = 16
)

func usualLinger(flights, stores int) time.Duration {
	return min(time.Duration(flights)*lingerPerFlight, time.Duration(stores)*lingerPerStore, longestLinger)
}

// gathering has the blocks that wait before each step.
type gathering struct {
	looks     admit.Batches[bound, *flight]
	originals admit.Batches[bound, referred]
	seconds   admit.Batches[bound, *freshBlock]
}

// bound is what the blocks of a batch have in common.
type bound struct {
	to    *peer    // nil for this store, and for a look, which asks all likely holders at once
	class pb.Class // WAITED for whatever a job waits for
}

func (f *flight) boundLocked(to *peer) bound {
	if f.awaited {
		return bound{to, pb.Class_CLASS_WAITED}
	}
	return bound{to, f.class}
}

func (s *Store) openGathering() {
	s.looks.Full, s.originals.Full, s.seconds.Full, s.seconds.AtOnce = lookBytes, batchBytes, batchBytes, putsAtOnce
	s.looks.Run = func(b bound, flights []*flight) {
		s.work(func() { s.lookAndFetch(flights, errand{class: b.class}, nil) })
	}
	s.originals.Run = func(b bound, copies []referred) {
		s.work(func() { s.copyOriginals(copies, b.class == pb.Class_CLASS_WAITED) })
	}
	s.seconds.Run = func(b bound, fresh []*freshBlock) { s.work(func() { s.putSeconds(b.to, fresh) }) }
}

// lingerLocked returns how long a block should wait for others just now.
func (s *Store) lingerLocked(b bound) time.Duration {
	if b.class == pb.Class_CLASS_WAITED {
		return awaitedLinger
	}
	return max(s.timing.linger(len(s.flights.byID), len(s.roster.Load().members)), s.strainedLinger(b))
}

// strainedLinger is zero unless work waits for the cores. Only look-ahead comes from many jobs at once.
// A rule, a warm or an evacuation brings its own batches, and would only fall behind the next snapshot.
func (s *Store) strainedLinger(b bound) time.Duration {
	if b.class != pb.Class_CLASS_LOOK_AHEAD {
		return 0
	}
	_, peak := s.strain.Delay()
	return admit.Linger(peak)
}

// moveOn sends the batches that have little to gain by lingering. Whatever ends a step of some flights calls it.
func (s *Store) moveOn() {
	strained := s.strainedLinger(bound{class: pb.Class_CLASS_LOOK_AHEAD}) > 0
	unstrained := func(b bound) bool { return !strained || b.class != pb.Class_CLASS_LOOK_AHEAD }
	asked, flights := s.flights.progress()
	s.looks.Flush(asked, unstrained) // The source mustn't run out of requests.
	if asked == 0 {
		s.originals.Flush(0, unstrained)
	}
	if flights <= int(s.uncopied.Load()) {
		s.seconds.Flush(0, unstrained)
	}
}

// hurryLocked is for a flight that a job has begun to wait for. A copy reads its original by itself, since its batch
// may be large, or waiting patiently for a silent store. One that has yet to be looked for is sought again by its caller.
func (s *Store) hurryLocked(f *flight) {
	f.awaited = true
	if f.referral != nil && !f.decided.Load() {
		s.referLocked(f)
	}
	for _, hurry := range f.hurry {
		hurry()
	}
}

// lookLater has prefetch take the steps from the look on with others of its class.
func (s *Store) lookLater(flights []*flight, class pb.Class) {
	b := bound{class: class}
	s.flights.mu.Lock()
	linger := s.lingerLocked(b)
	s.flights.mu.Unlock()
	for _, f := range flights {
		s.looks.Add(b, f, sizeInBatch(f.id), linger)
	}
	s.moveOn()
}

func sizeInBatch(id block.ID) int { return int(cost(id)) }
