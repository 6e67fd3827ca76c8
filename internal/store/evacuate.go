package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/store/disk"
)

const (
	keptCopies = 2
	keepBatch  = 1024
	keepCalls  = 4
	// keepTimeout allows for a store that is busy checking a batch's frames.
	keepTimeout = 20 * time.Second
	// crowdedPatience is how long a move that holds some of the share waits for a store that may have more.
	crowdedPatience = 10 * time.Second
	keepRetry       = 500 * time.Millisecond
)

var (
	// ErrNoRoom reports that the stores can't keep more evacuated data.
	ErrNoRoom = errors.New("the stores lack room: evacuated data has filled its share of them; add a store, raise node.store.capacity, free space on their file systems or end old pins")
	// ErrUserShare reports that they can, but not for this user.
	ErrUserShare = errors.New("that user's evacuated data has filled its share of the stores; end their old pins, or add a store")
	// ErrOneStore reports that there is no store for a second copy, and that the config doesn't accept one copy.
	ErrOneStore = errors.New("evacuated data needs two stores, and the site has only one that is to stay")
)

// OneStoreRemedy is what the operator can do about ErrOneStore.
const OneStoreRemedy = "add a store on another machine, or set destination.accept_one_copy = true on the catalog nodes and restart them"

// lacksSecondStore reports whether ErrOneStore applies.
func lacksSecondStore(current *pb.Site) bool {
	return len(current.Staying()) == 1 && !current.AcceptOneCopy
}

// LacksRoom reports whether err is one of those two.
func LacksRoom(err error) bool { return errors.Is(err, ErrNoRoom) || errors.Is(err, ErrUserShare) }

var errTooFew = errors.New("too few stores can be reached, or too few of their machines")

// Move is the evacuation of a range of one user's pins.
type Move struct {
	Number int64 // see pb.Pin
	UID    uint32
	Pins   disk.Range
	// Rescue says that the pins' hold is gone or can't stay, so that one copy is better than waiting for a second store.
	Rescue bool
	// FirstCopy asks for one copy on any site, under labels of its own. The stores add no second.
	FirstCopy bool
}

func (m Move) lines() []string {
	lines := []string{m.Pins.Line(), disk.UserLine(m.UID), disk.MoveLine(m.Number)}
	if m.FirstCopy {
		return append(lines, disk.FirstCopyLine)
	}
	return lines
}

// Shortfall is the blocks that Keep has passed over.
type Shortfall struct {
	Lost       []block.ID // neither the source nor any store has them
	Unreadable []block.ID // the source's disk gave an error
	Astray     bool       // Mark has passed over a store, and must be repeated once that answers
}

// Keeper is the catalog nodes' end of evacuation.
type Keeper struct{ Site *site.Site }

// Keep returns once each block is in two checked and synced copies that stay while any of the
// move's pins needs it. They are on two machines if the site has two, and in two racks if stores in
// two will take them. A site with one store gets ErrOneStore, unless it accepts one copy.
// Keep waits for stores that are down, and tells waiting why. It is safe to repeat.
func (k Keeper) Keep(ctx context.Context, move Move, ids []block.ID, waiting func(error)) (Shortfall, error) {
	return k.keep(ctx, move.lines(), move.Rescue || move.FirstCopy, ids, waiting)
}

func (k Keeper) keep(ctx context.Context, claim []string, oneWillDo bool, ids []block.ID, waiting func(error)) (Shortfall, error) {
	var crowded time.Time // since when the stores that answer have lacked room
	for {
		current, err := k.Site.Current(ctx)
		if err != nil {
			return Shortfall{}, err
		}
		if lacksSecondStore(current) && !oneWillDo {
			return Shortfall{}, ErrOneStore
		}
		placed, err := newPlacer(k.Site, current, claim).keep(ctx, ids, false)
		if !LacksRoom(err) || crowded.IsZero() {
			crowded = time.Now()
		}
		if !errors.Is(err, errTooFew) || time.Since(crowded) > crowdedPatience {
			return Shortfall{Lost: placed.gone, Unreadable: placed.failed}, err
		}
		if waiting(err); !monitor.Sleep(ctx, keepRetry) {
			return Shortfall{}, fmt.Errorf("%w (%w)", context.Cause(ctx), err)
		}
	}
}

// Find has the blocks hydrated, and returns those that can't be. It gives up when it can't tell.
func (k Keeper) Find(ctx context.Context, ids []block.ID) (Shortfall, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, repairTimeout, errFindTimeout)
	defer cancel()
	outcome, err := k.Site.Hydrate(ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: pb.StoresAccount}, ids)
	return Shortfall{Lost: outcome.Gone, Unreadable: outcome.Failed}, err
}

var errFindTimeout = errors.New("some evacuated blocks weren't found within a minute; see `farsnap status`")

// Release has the stores free what pins have abandoned, without waiting for their next look.
func (k Keeper) Release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range k.Site.Latest().GetStores() {
		calls.Go(func() {
			ctx, done := k.Site.StorePeer(m.Address).WhileUp(ctx) // A pin that can't wait may be next.
			defer done()
			_, _ = k.Site.Store(m.Address).Release(ctx, &pb.Empty{})
		})
	}
	calls.Wait()
}

// Capacity returns that of all stores together. One that doesn't answer counts as much as the largest.
func (k Keeper) Capacity(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, crowdedPatience)
	defer cancel()
	stores := k.Site.Latest().GetStores()
	capacities := make([]int64, len(stores))
	var calls sync.WaitGroup
	for i, m := range stores {
		calls.Go(func() {
			ctx, done := k.Site.StorePeer(m.Address).WhileUp(ctx)
			defer done()
			reply, _ := k.Site.Store(m.Address).Status(ctx, &pb.Empty{})
			capacities[i] = reply.GetCapacityBytes()
		})
	}
	calls.Wait()
	var sum int64
	for _, capacity := range capacities {
		sum += cmp.Or(capacity, slices.Max(capacities))
	}
	return sum
}

// placer makes one attempt to place evacuated blocks, each on its holders among the
// stores that will take it.
type placer struct {
	site         *site.Site
	pins         []string
	marking      string // unless empty, the account for which the blocks are only marked
	hydratedOnly bool   // see Keeper.Mark
	wanted       int    // copies
	repair       bool   // see pb.KeepRequest
	self         string // the store that repairs
	holder       string // its address
	stores       []*pb.Member
	ring         place.Ring
	// revision is that of the site which lists those stores.
	revision int64

	mu        sync.Mutex
	silence   map[int]error // why a store is passed over
	full      map[int]bool  // the stores that have refused for lack of room
	overShare bool          // some store has room, but not for this user
}

func newPlacer(s *site.Site, current *pb.Site, pins []string) *placer {
	stores, wanted := current.Staying(), keptCopies
	if slices.Contains(pins, disk.FirstCopyLine) {
		wanted = 1
	}
	return &placer{site: s, pins: pins, wanted: wanted, stores: stores, ring: pb.RingOf(stores), revision: current.Revision, silence: map[int]error{}, full: map[int]bool{}}
}

// placement is what became of the blocks that were out of the ordinary.
type placement struct {
	gone    []block.ID // they exist nowhere
	failed  []block.ID // they can't be had just now
	surplus []block.ID // they have their copies on stores that are better places than placer.self
	astray  bool       // some aren't on the first two stores that were asked
	oneRack bool       // some have both copies in one rack, though the site has another
}

// keep has each store read its frames, unless it is trusting as in pb.KeepRequest.
func (k *placer) keep(ctx context.Context, ids []block.ID, trusting bool) (placed placement, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keepCalls)
	for batch := range slices.Chunk(ids, keepBatch) {
		group.Go(func() error { return k.keepBatch(ctx, batch, trusting, &placed) })
	}
	err = group.Wait()
	return placed, err
}

// placing is the stores that have been asked to keep one block, and those of them that did.
type placing struct{ tried, took []int }

func (p *placing) untried(store int) bool { return !slices.Contains(p.tried, store) }

// next returns the stores to ask for the copies that a block lacks, or nil if too few are left.
// A repair takes a second copy on the first one's machine until there is a better place,
// since that still outlasts a disk.
func (k *placer) next(id block.ID, p *placing) []int {
	var holders [keptCopies]int
	if len(p.took) == 0 {
		holders = k.ring.Holders(id, p.untried)
	} else {
		holders = [keptCopies]int{p.took[0], k.ring.Second(id, p.took[0], p.untried)}
	}
	wanted := holders[:k.copies()]
	if next := wanted[len(p.took)]; k.marking != "" && next >= 0 { // The owner gives the second store its copy.
		return []int{next}
	}
	if slices.Contains(wanted, -1) || !k.repair && k.tooNear(wanted, place.SameMachine) {
		return nil
	}
	return wanted[len(p.took):]
}

func (k *placer) copies() int { return min(k.wanted, max(len(k.stores), 1)) }

// tooNear reports whether two stores are only that far apart, though others are further.
func (k *placer) tooNear(stores []int, distance place.Distance) bool {
	return k.marking == "" && len(stores) > 1 && k.ring.Widest() > distance && k.ring.Distance(stores[0], stores[1]) == distance
}

// keepBatch adds to placed under k.mu. It goes on with the other blocks when some find no place.
func (k *placer) keepBatch(ctx context.Context, ids []block.ID, trusting bool, placed *placement) error {
	open := map[block.ID]*placing{}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		repeated := open[id] != nil
		open[id] = &placing{}
		return repeated
	})
	passOver := func(list *[]block.ID, ids []block.ID) {
		for _, id := range ids {
			if open[id] != nil {
				delete(open, id)
				*list = append(*list, id)
			}
		}
	}
	self := slices.IndexFunc(k.stores, func(m *pb.Member) bool { return m.Name == k.self })
	var shortage error
	for len(open) > 0 {
		shares := map[int][]block.ID{}
		for _, id := range ids { // in their order, which a store's index and the source read fastest
			p := open[id]
			if p == nil {
				continue
			}
			stores := k.next(id, p)
			if stores == nil && k.marking != "" && len(p.took) > 0 {
				k.mu.Lock()
				placed.astray = true
				k.mu.Unlock()
				delete(open, id)
			} else if stores == nil {
				shortage = k.shortage()
				delete(open, id)
			}
			for _, store := range stores {
				shares[store] = append(shares[store], id)
			}
			p.tried = append(p.tried, stores...)
		}
		var calls errgroup.Group
		for store, share := range shares {
			calls.Go(func() error {
				short, took, err := k.call(ctx, store, share, trusting)
				if !took && err == nil && k.repair {
					// A store without room refuses a whole call. What it keeps already must count, or nobody could give up a third copy.
					if some := k.keptBy(ctx, store, share); len(some) > 0 && len(some) < len(share) {
						share = some
						short, took, err = k.call(ctx, store, share, trusting)
					}
				}
				k.mu.Lock()
				defer k.mu.Unlock()
				passOver(&placed.failed, short.Unreadable)
				passOver(&placed.gone, short.Lost)
				for _, id := range share {
					if p := open[id]; p != nil && took {
						p.took = append(p.took, store)
					}
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		for id, p := range open {
			if len(p.took) < k.copies() {
				continue
			}
			if delete(open, id); k.tooNear(p.took, place.SameMachine) {
				shortage = k.shortage()
				continue
			}
			k.mu.Lock()
			placed.oneRack = placed.oneRack || k.tooNear(p.took, place.SameRack)
			placed.astray = placed.astray || len(p.tried) > len(p.took)
			if self >= 0 && p.untried(self) {
				placed.surplus = append(placed.surplus, id)
			}
			k.mu.Unlock()
		}
	}
	return shortage
}

// keptBy returns those of the blocks that a store says it has labelled.
func (k *placer) keptBy(ctx context.Context, store int, ids []block.ID) []block.ID {
	if k.passesOver(store) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	m := k.stores[store]
	lacking, err := unlabelledOn(ctx, k.site.Store(m.Address), m.Name, k.pins, ids)
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return err != nil || slices.Contains(lacking, id) })
}

func (k *placer) passesOver(store int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.silence[store] != nil
}

// shortage says why the stores didn't suffice.
func (k *placer) shortage() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.stores) == 0 {
		return errTooFew
	}
	var room error
	if k.overShare && len(k.stores)-len(k.full) >= k.copies() { // Otherwise no share would have been enough.
		room = ErrUserShare
	} else if len(k.full) > 0 || len(k.silence) == 0 {
		room = ErrNoRoom
	}
	for store, err := range k.silence {
		err = fmt.Errorf("%w: store %q: %w", errTooFew, k.stores[store].Name, err)
		if room != nil {
			return fmt.Errorf("%w (and %w)", room, err)
		}
		return err
	}
	return room
}

// call asks one store. An error is one that no other store would spare us.
func (k *placer) call(parent context.Context, store int, ids []block.ID, trusting bool) (short Shortfall, took bool, err error) {
	if k.passesOver(store) {
		return short, false, nil
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	silence := time.AfterFunc(keepTimeout, cancel)
	defer silence.Stop()
	if !k.repair { // A hold may be about to expire. Each batch has a placer of its own, and would wait for a silent store again.
		var done func()
		ctx, done = k.site.StorePeer(k.stores[store].Address).WhileUp(ctx)
		defer done()
	}
	var gone, failed []byte
	stream, err := k.open(ctx, store, ids, trusting)
	if err == nil {
		err = receive(stream, func(reply *pb.BlockReply) error {
			silence.Reset(keepTimeout)
			gone, failed = append(gone, reply.Gone...), append(failed, reply.Failed...)
			return nil
		})
	}
	switch code := status.Code(err); {
	case err == nil:
		if short.Lost, err = block.UnpackIDs(gone); err == nil {
			short.Unreadable, err = block.UnpackIDs(failed)
		}
		return short, err == nil, err
	case parent.Err() != nil:
		return short, false, context.Cause(parent)
	case code == codes.InvalidArgument || code == codes.PermissionDenied:
		return short, false, err
	case code == codes.OutOfRange:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.overShare = true
	case code == codes.ResourceExhausted:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.full[store] = true
	default:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.silence[store] = err
	}
	return short, false, nil
}

func (k *placer) open(ctx context.Context, store int, ids []block.ID, trusting bool) (pb.Store_KeepClient, error) {
	if m := k.stores[store]; k.marking != "" {
		return k.site.Marks(m.Address).Mark(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Job: k.marking, HydratedOnly: k.hydratedOnly, Store: m.Name})
	}
	request := &pb.KeepRequest{
		Ids: block.PackIDs(ids), Pins: k.pins, Repair: k.repair, Holder: k.holder, Trusting: trusting, Store: k.stores[store].Name,
		Alone: len(k.stores) == 1, OneMachine: k.ring.Widest() == place.SameMachine,
	}
	if k.repair && !trusting {
		request.Revision = k.revision
	}
	return k.site.Store(k.stores[store].Address).Keep(ctx, request)
}
