package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/store/disk"
)

// placer makes one attempt to place evacuated blocks, each on its holders among the
// stores that will take it.
type placer struct {
	site         *site.Site
	pins         []string
	marking      string // unless empty, the account for which the blocks are only marked
	hydratedOnly bool   // see Remote.Mark
	wanted       int    // copies
	repair       bool   // see pb.KeepRequest
	self         string // the store that repairs
	holder       string // its address
	selfChecked  bool   // it has read its own copies, and had no doubts since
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
	stores, wanted := current.Staying(), evacuatedCopies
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
type placing struct {
	tried, took []int
	laggards    []int // those that would rather another took it
	lacked      int   // how many of those that took it have said that it isn't hydrated
	insists     bool  // no other is as good a place
}

// target is a store, and whether it must take the blocks even if its disks lag.
type target struct {
	store  int
	insist bool
}

func (p *placing) untried(store int) bool { return !slices.Contains(p.tried, store) }

// next returns the stores to ask for the copies that a block lacks, or nil if too few are left.
// A repair takes a second copy on the first one's machine until there is a better place,
// since that still outlasts a disk.
func (k *placer) next(id block.ID, p *placing) []int {
	var holders [evacuatedCopies]int
	if len(p.took) == 0 {
		holders = k.ring.Holders(id, p.untried)
	} else {
		holders = [evacuatedCopies]int{p.took[0], k.ring.Second(id, p.took[0], p.untried)}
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

// nextOrLaggards is next, but goes back to the laggards if the other stores are too few or too near each other.
func (k *placer) nextOrLaggards(id block.ID, p *placing) []int {
	stores := k.next(id, p)
	if len(p.laggards) == 0 {
		return stores
	}
	holders := slices.Concat(p.took, stores)
	if stores != nil && !k.tooNear(holders, place.SameMachine) && !k.tooNear(holders, place.SameRack) {
		return stores
	}
	p.tried = slices.DeleteFunc(p.tried, func(store int) bool { return slices.Contains(p.laggards, store) })
	p.laggards, p.insists = nil, true
	return k.next(id, p)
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
	noteIfCold := func(id block.ID, p *placing) {
		if p.lacked == len(p.took) {
			placed.gone = append(placed.gone, id)
		}
	}
	self := slices.IndexFunc(k.stores, func(m *pb.Member) bool { return m.Name == k.self })
	var shortage error
	for len(open) > 0 {
		shares := map[target][]block.ID{}
		for _, id := range ids { // in their order, which a store's index and the source read fastest
			p := open[id]
			if p == nil {
				continue
			}
			stores := k.nextOrLaggards(id, p)
			if stores == nil && k.marking != "" && len(p.took) > 0 {
				k.mu.Lock()
				placed.astray = true
				noteIfCold(id, p)
				k.mu.Unlock()
				delete(open, id)
			} else if stores == nil {
				shortage = k.shortage()
				delete(open, id)
			}
			for _, store := range stores {
				to := target{store, p.insists}
				shares[to] = append(shares[to], id)
			}
			p.tried = append(p.tried, stores...)
		}
		var calls errgroup.Group
		for to, share := range shares {
			calls.Go(func() error {
				short, took, err := k.call(ctx, to, share, trusting)
				asked, lags := share, errors.Is(err, errLags)
				if lags {
					err = nil
				}
				if !took && err == nil && k.repair {
					// A store without room refuses a whole call. What it keeps already must count, or nobody could give up a third copy.
					if some := k.labelledBy(ctx, to.store, share); len(some) > 0 && len(some) < len(share) {
						share = some
						short, took, err = k.call(ctx, target{to.store, true}, share, trusting)
					}
				}
				k.mu.Lock()
				defer k.mu.Unlock()
				passOver(&placed.failed, short.Unreadable)
				if !k.hydratedOnly {
					passOver(&placed.gone, short.Lost)
				}
				for _, id := range short.Lost {
					if p := open[id]; p != nil {
						p.lacked++
					}
				}
				for _, id := range share {
					if p := open[id]; p != nil && took {
						p.took = append(p.took, to.store)
					}
				}
				for _, id := range asked {
					if p := open[id]; p != nil && lags && !slices.Contains(p.took, to.store) {
						p.laggards = append(p.laggards, to.store)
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
			noteIfCold(id, p)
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

// labelledBy returns those of the blocks that a store says it has labelled.
func (k *placer) labelledBy(ctx context.Context, store int, ids []block.ID) []block.ID {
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

var errLags = errors.New("its disks lag")

// call asks one store. An error is errLags, or one that no other store would spare us.
func (k *placer) call(parent context.Context, to target, ids []block.ID, trusting bool) (short Shortfall, took bool, err error) {
	store := to.store
	if k.passesOver(store) {
		return short, false, nil
	} else if trusting && k.selfChecked && k.stores[store].Name == k.self {
		return short, true, nil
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
	stream, err := k.open(ctx, to, ids, trusting)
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
	case code == codes.Aborted && !to.insist:
		return short, false, errLags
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

func (k *placer) open(ctx context.Context, to target, ids []block.ID, trusting bool) (pb.Store_KeepClient, error) {
	m := k.stores[to.store]
	if k.marking != "" {
		return k.site.Marks(m.Address).Mark(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Job: k.marking, HydratedOnly: k.hydratedOnly, Store: m.Name})
	}
	request := &pb.KeepRequest{
		Ids: block.PackIDs(ids), Pins: k.pins, Repair: k.repair, Holder: k.holder, Trusting: trusting, Store: m.Name,
		Alone: len(k.stores) == 1, OneMachine: k.ring.Widest() == place.SameMachine, UnlessLagging: !to.insist,
	}
	if k.repair && !trusting {
		request.Revision = k.revision
	}
	return k.site.Store(m.Address).Keep(ctx, request)
}
