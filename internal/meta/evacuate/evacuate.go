// Package evacuate lets the source release a snapshot that jobs still pin. The
// pins first claim the head as their next hold. The stores then keep every version
// that those pins can reach and that snapshot lacks, and the old holds go.
//
// The new hold is an ordinary one: its pins move again only when the source wants it back.
//
// When room is short, one rule says who gets it (journal/room-for-evacuation.md). A pin whose hold is
// gone or expiring gets one copy of everything before a second of anything. Each of those passes is
// whole or gives its room back, and what is whole stays.
package evacuate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

const (
	// doubtLimit is how long a move waits for the source to say whether it has a snapshot.
	doubtLimit = time.Minute
	pollEvery  = 500 * time.Millisecond
)

var (
	// ErrPinsEnded ends a move that nobody needs any more.
	ErrPinsEnded = errors.New("its pins have ended")
	// ErrOvertaken ends a try that must begin again at once, since a hold has become endangered.
	ErrOvertaken = errors.New("a snapshot that it relies on may soon be deleted")
	// ErrUnreadable is the failure of a move that has kept all that could be read.
	ErrUnreadable = errors.New("the source can't read some blocks, and the stores have all the others")

	errHeadExpires = errors.New("its second copy waits for a store, and the site may soon delete the newest snapshot")
)

// Stores is what store.Remote does.
type Stores interface {
	Keep(ctx context.Context, move store.Move, ids []block.ID, waiting func(error)) (store.Shortfall, error)
	Find(ctx context.Context, ids []block.ID) (store.Shortfall, error)
	Map(ctx context.Context, id block.ID) (block.Bitmap, error)
	Release(ctx context.Context)
	Capacity(ctx context.Context) int64
}

// Control is what control.Node does.
type Control interface {
	BeginMove(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error)
	BeginRescue(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error)
	BeginWholeMove(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error)
	NoteFirstCopies(ctx context.Context, moving []*pb.Pin) error
	NoteChangesCopied(ctx context.Context, moving []*pb.Pin) error
	ExtendFirstCopies(ctx context.Context, moving []*pb.Pin) error
	PauseFirstCopies(ctx context.Context, moving []*pb.Pin) error
	NoteAllCopied(ctx context.Context, moving []*pb.Pin, allRead bool) error
	EndMove(ctx context.Context, moving []*pb.Pin, arrived, lostFiles bool) error
	AbandonMove(ctx context.Context, moving []*pb.Pin) error
	AbandonRescue(ctx context.Context, moving []*pb.Pin) error
}

// Leader is the catalog node that runs the moves.
type Leader interface {
	// AskSource returns the source's answer to a call that began after this one.
	AskSource(ctx context.Context) (*pb.SyncReply, error)
	// Known returns the source's last answer, if any, and the head.
	Known() (word *pb.SyncReply, head uint64)
	// Live reports whether any of the pins still needs its move.
	Live(pinIDs []string) bool
	// Waiting says why some pins' move is held up, or with nil that it no longer is.
	Waiting(pins []*pb.Pin, why error)
	// Ended is called once for each pin that Move was given.
	Ended(pins []*pb.Pin, err error)
}

// Evacuator keeps nothing that matters, so a move that is interrupted can be repeated by any
// catalog node.
type Evacuator struct {
	Catalog *catalog.Catalog
	Control Control
	Stores  Stores
	Leader  Leader
}

// route is what the pins of one slice have in common.
type route struct {
	snapshot tree.Version
	subtrees tree.Subtrees
	from, to uint64 // holds; a whole move has no second
	uid      uint32 // whose share of the stores it takes
}

func routeOf(pin *pb.Pin) route {
	return route{pin.Snapshot.Tree().Version(), pin.Subtrees(), pin.Hold, pin.NextHold, pin.Owner.GetUid()}
}

// slice is what some pins can reach.
type slice struct {
	route
	pins       []*pb.Pin
	lots       []*lot
	unsearched error           // why its files aren't known
	receipts   [2]chan receipt // by copies; gets one for each lot
	gone       atomic.Bool     // it has left its lots
	uncopied   bool            // its first copy isn't whole
	exposed    atomic.Bool     // it has a first copy, and only the next hold has its other files
	gapped     atomic.Bool     // its first copy lacks unreadable blocks, for which the second may wait for ever
	caughtUp   bool            // its earlier first copies have got what that adds to them
	stranded   bool            // it has a first copy, and has given up the second
}

func slicesOf(pins []*pb.Pin) []*slice { return slicesBy(pins, routeOf) }

func slicesBy(pins []*pb.Pin, routeOf func(*pb.Pin) route) (all []*slice) {
	byRoute := map[route]*slice{}
	for _, pin := range pins {
		s := byRoute[routeOf(pin)]
		if s == nil {
			s = &slice{route: routeOf(pin)}
			byRoute[s.route], all = s, append(all, s)
		}
		s.pins = append(s.pins, pin)
	}
	return all
}

func (s *slice) pinIDs() (ids []string) {
	for _, pin := range s.pins {
		ids = append(ids, pin.Id)
	}
	return ids
}

// needsFirstCopy is false for pins whose files the stores have all kept already.
func (s *slice) needsFirstCopy(word *pb.SyncReply) bool {
	return endangers(word, s.from) && slices.ContainsFunc(s.pins, func(pin *pb.Pin) bool { return !pin.KeptWhole })
}

func (s *slice) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("a pin of uid %d on snapshot %d: %w", s.uid, s.snapshot.Number, err)
}

// Move moves pins to the snapshot that is the head when it begins, and returns when all have
// ended. The pins of each slice end by themselves, and keep their hold if they fail.
func (e *Evacuator) Move(ctx context.Context, pins []*pb.Pin) {
	behind, others := e.splitBehind(pins)
	var moves sync.WaitGroup
	if len(behind) > 0 {
		moves.Go(func() {
			e.catchUp(ctx, behind)
			e.moveAll(ctx, behind, e.begin, e.divide)
		})
	}
	e.moveAll(ctx, others, e.begin, e.divide)
	moves.Wait()
}

// begin returns the pins whose moves have begun, even with an error for the others.
func (e *Evacuator) begin(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	word, _ := e.Leader.Known()
	byRescue := map[bool][]*pb.Pin{}
	for _, pin := range pins {
		rescue := slices.Contains(word.GetRescue(), pin.Hold)
		byRescue[rescue] = append(byRescue[rescue], pin)
	}
	moving, err := e.Control.BeginMove(ctx, byRescue[false])
	rescued, failed := e.Control.BeginRescue(ctx, byRescue[true])
	return slices.Concat(moving, rescued), cmp.Or(err, failed)
}

type (
	beginner func(context.Context, []*pb.Pin) ([]*pb.Pin, error)
	divider  func(context.Context, []*slice) (lots []*lot, done func())
)

// moveAll gives the slices that found no room for a first copy another try, and those that are stranded before
// an expiring head their copyAll, one at a time. Side by side, one that can't fit takes the room of those that can.
func (e *Evacuator) moveAll(ctx context.Context, pins []*pb.Pin, begin beginner, divide divider) {
	moving, err := begin(ctx, pins)
	all, begun := slicesOf(moving), map[string]bool{}
	for _, pin := range moving {
		begun[pin.Id] = true
	}
	if left := slices.DeleteFunc(slices.Clone(pins), func(pin *pb.Pin) bool { return begun[pin.Id] }); len(left) > 0 {
		e.Leader.Ended(left, err)
	}
	lots, done := divide(ctx, all)
	defer done()
	e.prepare(ctx, all, lots)
	var moves sync.WaitGroup
	var alone sync.Mutex
	var trying monitor.Monitor
	tries := len(all)
	for _, s := range all {
		moves.Go(func() {
			err := e.move(ctx, s)
			trying.Update(func() { tries-- })
			copiesAll := s.stranded && e.leadsToExpiringHead(s)
			if !copiesAll && (!s.uncopied || !store.LacksRoom(err) || len(all) == 1) {
				e.Leader.Ended(s.pins, s.explain(err))
				return
			}
			trying.AwaitFor(ctx, turn, func() bool { return tries == 0 }) // Those that failed with it give their room back.
			alone.Lock()
			defer alone.Unlock()
			if copiesAll {
				e.Leader.Ended(s.pins, s.explain(cmp.Or(e.copyAll(ctx, s), err)))
			} else {
				e.moveAll(ctx, s.pins, begin, divide)
			}
		})
	}
	moves.Wait()
}

func (e *Evacuator) move(parent context.Context, s *slice) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	word, _ := e.Leader.Known()
	urgent := s.needsFirstCopy(word)
	go func() {
		for ids := s.pinIDs(); monitor.Sleep(ctx, pollEvery); {
			if !e.Leader.Live(ids) {
				cancel(ErrPinsEnded)
			} else if e.isOvertaken(s, urgent) {
				cancel(ErrOvertaken)
			} else if s.exposed.Load() && s.isHeldUp() && e.leadsToExpiringHead(s) {
				cancel(errHeadExpires)
			}
		}
	}()
	var lostFiles bool
	var err error
	if urgent {
		err = e.copyOnce(ctx, s)
	}
	copied := urgent && err == nil
	if err == nil {
		lostFiles, err = e.secure(ctx, s)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	s.leave()
	if abandon := e.abandoner(parent, s, err); abandon != nil {
		moving, failed := s.pins, error(nil)
		if s.gapped.Load() {
			moving, failed = e.spareGappedCopy(parent, s)
		}
		if failed == nil {
			failed = e.giveBack(parent, abandon, moving)
		}
		if s.stranded = copied && failed == nil; failed == nil && s.uncopied && !s.gapped.Load() {
			e.copyChanges(ctx, s.behind())
		}
		return cmp.Or(failed, err)
	}
	if s.gapped.Load() && errors.Is(err, ErrOvertaken) { // Or the source would release the next hold before the next try has its files.
		return cmp.Or(e.Control.PauseFirstCopies(parent, s.pins), err)
	}
	return cmp.Or(e.Control.EndMove(parent, s.pins, err == nil, lostFiles && err == nil), err)
}

// isOvertaken reports whether a new try would make first copies that this one doesn't.
func (e *Evacuator) isOvertaken(s *slice, urgent bool) bool {
	word, head := e.Leader.Known()
	if !urgent {
		return s.needsFirstCopy(word)
	}
	return head > s.to && endangers(word, s.to) && s.isHeldUp()
}

func (s *slice) isHeldUp() bool {
	return s.gapped.Load() || slices.ContainsFunc(s.lots, func(l *lot) bool { return l.heldUp.Load() })
}

type abandoner func(context.Context, []*pb.Pin) error

func (e *Evacuator) giveBack(ctx context.Context, abandon abandoner, pins []*pb.Pin) error {
	defer e.Stores.Release(ctx)
	return abandon(ctx, pins)
}

// abandoner says how a try that has ended with err gives its room back. It is nil if that must
// keep its labels, since they may be those of a whole move or of a whole first copy.
func (e *Evacuator) abandoner(ctx context.Context, s *slice, err error) abandoner {
	givesUp := store.LacksRoom(err) || errors.Is(err, errHeadExpires) || errors.Is(err, ErrOvertaken) && s.addsNothing()
	if !givesUp || slices.ContainsFunc(s.pins, func(pin *pb.Pin) bool { return pin.KeptWhole && s.to == 0 || pin.FirstCopied }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, turn)
	defer cancel()
	if word, _ := e.Leader.AskSource(ctx); slices.Contains(word.GetIntact(), s.from) {
		return e.Control.AbandonMove
	} else if slices.Contains(word.GetRescue(), s.from) {
		return e.Control.AbandonRescue
	}
	return nil
}

// secure returns once the old hold may go: the source has just seen the next one whole, and
// the stores have all else that the pins can reach, but for what is lost whatever they do.
func (e *Evacuator) secure(ctx context.Context, s *slice) (lostFiles bool, err error) {
	lossy, err := s.ship(ctx, bothCopies)
	// The one copy that was made to rescue another slice is too few to give up a hold for.
	if err == nil && slices.ContainsFunc(s.lots, func(l *lot) bool { return l.single.Load() }) && !e.needRescue(ctx, s) {
		return false, store.ErrOneStore
	}
	// A source that restarts has no word on the broken hold of a pin that has lost files.
	if err == nil && len(lossy) > 0 && !s.pins[0].LostFiles {
		var intact bool
		if intact, err = e.awaitVerdict(ctx, s.from); intact {
			// Those blocks may only have been out of sight, and this is their last chance.
			lossy = slices.DeleteFunc(lossy, func(l *lot) bool {
				var again receipt
				e.ship(ctx, l, []*slice{s}, func(_ *slice, r receipt) { again = r })
				err = cmp.Or(err, again.err)
				return !again.lossy
			})
		}
	}
	if err != nil || s.to == 0 {
		return len(lossy) > 0, err
	}
	intact, err := e.awaitVerdict(ctx, s.to)
	if err == nil && !intact {
		err = fmt.Errorf("the source no longer holds snapshot %d, which it was moving to", s.to)
	}
	return len(lossy) > 0, err
}

// ship returns the lots in which the slice has lost blocks, once it has that pass's receipt for each, or one has failed.
func (s *slice) ship(ctx context.Context, c copies) (lossy []*lot, unreadable error) {
	if s.unsearched != nil {
		return nil, s.unsearched
	}
	for _, l := range s.lots {
		l.begin(c)
	}
	for range s.lots {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case r := <-s.receipts[c]:
			if r.err != nil && !errors.Is(r.err, ErrUnreadable) {
				return nil, r.err
			}
			if unreadable = cmp.Or(unreadable, r.err); r.lossy {
				lossy = append(lossy, r.lot)
			}
		}
	}
	return lossy, unreadable
}

// awaitVerdict waits until the source says that it has a hold whole, or that it hasn't.
func (e *Evacuator) awaitVerdict(ctx context.Context, hold uint64) (intact bool, err error) {
	doubt := fmt.Errorf("the source hasn't said whether it still has snapshot %d", hold)
	ctx, cancel := context.WithTimeoutCause(ctx, doubtLimit, doubt)
	defer cancel()
	for {
		word, err := e.Leader.AskSource(ctx)
		if intact = slices.Contains(word.GetIntact(), hold); intact || slices.Contains(slices.Concat(word.GetBroken(), word.GetRescue(), word.GetPartlyGone()), hold) {
			return intact, nil
		}
		if err != nil || !monitor.Sleep(ctx, pollEvery) {
			return false, cmp.Or(context.Cause(ctx), err)
		}
	}
}
