package view

import (
	"cmp"
	"math"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// Look-ahead takes the start of every file, which sets its price, and then the
	// rest of those that aren't large.
	fileStart   = 1 << 20
	wholeBelow  = 64 << 20
	batchBytes  = 32 << 20
	batchBlocks = 4096
	batchesOut  = 8 // at once
	maxRounds   = 20
)

func (v *View) considerLookAhead(around []*region, gain int64) {
	cold := func(r *region) *tally { return &r.cold }
	r := v.choose(around, cold, gain, func(r *region) int64 { return r.cost(fileStart, math.MaxInt64) })
	if r == nil || v.budget.spare() < fileStart {
		return
	}
	turn := v.turn(r.dir, false)
	if !turn.Granted {
		return
	}
	v.start(&r.cold, func() bool {
		asked := v.lookAhead(r.dir, turn.Others)
		v.turn(r.dir, true)
		if asked && v.trail.alone() { // A crowd's waits soon pay for gathering, but one reader's don't.
			v.gather(r.dir, 0, smallFile)
		}
		return asked
	})
}

// turn asks for a turn to look ahead in dir, or gives it back. Without an answer
// the view goes ahead.
func (v *View) turn(dir tree.Ino, over bool) *pb.TurnReply {
	reply, err := v.host.site.Trail().Turn(v.ctx, &pb.TurnRequest{View: v.id, Dir: uint64(dir), Over: over})
	if err != nil {
		return &pb.TurnReply{Granted: true}
	}
	return reply
}

// start runs a region's fetch, which returns whether it brought anything.
func (v *View) start(t *tally, fetch func() bool) {
	t.busy.Store(true)
	v.guessing.Go(func() {
		defer t.busy.Store(false)
		if fetch() {
			t.rounds = 0
		} else {
			t.rounds = min(t.rounds+1, maxRounds)
		}
	})
}

// filesUnder returns the wanted files of a subtree, smallest first: each saves a
// round trip, so those give the most for their bytes.
func (v *View) filesUnder(dir tree.Ino, wanted func(tree.Stub, known) bool) []tree.Stub {
	var files []tree.Stub
	// After an error, part of the list is still a fair guess.
	_ = v.Walk(v.ctx, dir, func(_ []byte, e *tree.Entry) (bool, error) {
		if e.IsRegular() && e.Size > 0 && wanted(e.Stub(), v.regions.get(e.Ino)) {
			files = append(files, e.Stub())
		}
		return true, nil
	})
	slices.SortFunc(files, func(a, b tree.Stub) int { return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Ino, b.Ino)) })
	return slices.Compact(files)
}

// lookAhead has the stores hydrate a subtree, as far as the budget goes. They merge
// it with the same guess from other workers.
//
// One budget's worth at a time doesn't keep the source busy. So a view that comes after
// others begins with a part of the files that is its own.
func (v *View) lookAhead(dir tree.Ino, others uint32) (asked bool) {
	files := v.filesUnder(dir, func(file tree.Stub, k known) bool { return !k.read && int64(k.lookedAhead) < file.Size })
	b := batcher{view: v, ended: make(chan struct{}, batchesOut)}
	var part []tree.Stub
	for _, file := range files {
		if 1+uint32(file.Ino%(pb.MaxTurns-1)) == others {
			part = append(part, file)
		}
	}
	if b.add(part) {
		b.add(files)
	}
	for b.flush(); b.out > 0; {
		b.awaitOne()
	}
	return b.sent
}

// batcher sends look-ahead in batches, each paid for in advance.
type batcher struct {
	view  *View
	out   int // batches under way
	ended chan struct{}
	ids   []block.ID
	taken int64
	sent  bool
}

// add asks for the files' starts and then their rests. It returns false when the budget ends.
func (b *batcher) add(files []tree.Stub) bool {
	return b.addAll(files, fileStart) &&
		b.addAll(slices.DeleteFunc(files, func(file tree.Stub) bool { return file.Size > wholeBelow }), wholeBelow)
}

// addAll asks for the start of each file, and returns false when the budget ends.
func (b *batcher) addAll(files []tree.Stub, length int64) bool {
	r := &b.view.regions
	for _, file := range files {
		from, to := int64(r.get(file.Ino).lookedAhead), min(length, file.Size)
		if from >= to {
			continue
		}
		if b.view.ctx.Err() != nil || !b.pay(to-from) {
			return false
		}
		b.ids = block.Span(b.ids, file, from, to)
		r.update(file.Ino, func(k *known) {
			k.lookedAhead = uint32(to)
			if r.asked += to - from; !k.read {
				r.unread += to - from
			}
		})
		if b.taken >= batchBytes || len(b.ids) >= batchBlocks {
			b.flush()
		}
	}
	return true
}

// pay takes n from the budget. While that is short it waits for the refunds of the
// batches under way.
func (b *batcher) pay(n int64) bool {
	for {
		got := b.view.budget.take(n, readAheadReserve)
		if got == n {
			b.taken += n
			return true
		}
		b.view.budget.refund(got)
		if b.out == 0 {
			b.flush()
		}
		if !b.awaitOne() {
			return false
		}
	}
}

// awaitOne waits for a batch to end, and returns false if none is under way.
func (b *batcher) awaitOne() bool {
	if b.out == 0 {
		return false
	}
	<-b.ended
	b.out--
	return true
}

func (b *batcher) flush() {
	if len(b.ids) == 0 {
		return
	}
	finish, taken := b.view.hydrate(pb.Class_CLASS_LOOK_AHEAD)(b.ids), b.taken
	b.ids, b.taken, b.sent = nil, 0, true
	if b.out == batchesOut {
		b.awaitOne()
	}
	b.out++
	go func() {
		b.view.settle(taken, finish())
		b.ended <- struct{}{}
	}()
}
