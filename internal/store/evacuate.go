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

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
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
)

// LacksRoom reports whether err is one of those two.
func LacksRoom(err error) bool { return errors.Is(err, ErrNoRoom) || errors.Is(err, ErrUserShare) }

var errTooFew = errors.New("too few stores can be reached")

// Move is the evacuation of some pins of one user.
type Move struct {
	Number int64 // see pb.Pin
	UID    uint32
	Pins   []string
}

func (m Move) lines() []string {
	return append(slices.Clip(m.Pins), disk.UserLine(m.UID), disk.MoveLine(m.Number))
}

// Shortfall is the blocks that Keep has passed over.
type Shortfall struct {
	Lost       []block.ID // neither the source nor any store has them
	Unreadable []block.ID // the source's disk gave an error
}

// Keeper is the catalog nodes' end of evacuation.
type Keeper struct{ Site *site.Site }

// Keep returns once each block is in two checked and synced copies on different stores, or one
// if the site has one store, which stay while any of the move's pins lives. It waits for stores
// that are down, and tells waiting why. It is safe to repeat.
func (k Keeper) Keep(ctx context.Context, move Move, ids []block.ID, waiting func(error)) (Shortfall, error) {
	var crowded time.Time // since when the stores that answer have lacked room
	for {
		current, err := k.Site.Current(ctx)
		if err != nil {
			return Shortfall{}, err
		}
		placed, err := newPlacer(k.Site, current, move.lines()).keep(ctx, ids, false)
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
		calls.Go(func() { _, _ = k.Site.Store(m.Address).Release(ctx, &pb.Empty{}) })
	}
	calls.Wait()
}

// placer makes one attempt to place kept blocks, each on the first stores in its
// order that will take it.
type placer struct {
	site   *site.Site
	pins   []string
	repair bool   // see pb.KeepRequest
	self   string // the store that repairs
	stores []*pb.Member
	ring   place.Ring

	mu        sync.Mutex
	silence   map[int]error // why a store is passed over
	full      bool          // some store has refused for lack of room
	overShare bool          // some store has room, but not for this user
}

func newPlacer(s *site.Site, current *pb.Site, pins []string) *placer {
	k := &placer{site: s, pins: pins, silence: map[int]error{}}
	var names []string
	for _, m := range current.Stores {
		if !m.Retiring {
			k.stores, names = append(k.stores, m), append(names, m.Name)
		}
	}
	k.ring = place.NewRing(names)
	return k
}

// placement is what became of the blocks that were out of the ordinary.
type placement struct {
	gone    []block.ID // they exist nowhere
	failed  []block.ID // they can't be had just now
	surplus []block.ID // they have their copies on stores that come before placer.self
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

// placing is one block's way down its order.
type placing struct {
	untried []int
	lacks   int // copies
}

// keepBatch adds to placed under k.mu. It goes on with the other blocks when some find no place.
func (k *placer) keepBatch(ctx context.Context, ids []block.ID, trusting bool, placed *placement) error {
	open := map[block.ID]*placing{}
	for _, id := range ids {
		open[id] = &placing{untried: k.ring.Order(id), lacks: min(keptCopies, max(len(k.stores), 1))}
	}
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
		for id, p := range open {
			if len(p.untried) < p.lacks {
				shortage = k.shortage()
				delete(open, id)
				continue
			}
			for _, store := range p.untried[:p.lacks] {
				shares[store] = append(shares[store], id)
			}
			p.untried = p.untried[p.lacks:]
		}
		var calls errgroup.Group
		for store, share := range shares {
			calls.Go(func() error {
				short, took, err := k.call(ctx, store, share, trusting)
				k.mu.Lock()
				defer k.mu.Unlock()
				passOver(&placed.failed, short.Unreadable)
				passOver(&placed.gone, short.Lost)
				for _, id := range share {
					if p := open[id]; p != nil && took {
						if p.lacks--; p.lacks > 0 {
							continue
						}
						if delete(open, id); slices.Contains(p.untried, self) {
							placed.surplus = append(placed.surplus, id)
						}
					}
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return shortage
}

// shortage says why the stores didn't suffice.
func (k *placer) shortage() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.stores) == 0 {
		return errTooFew
	}
	var room error
	if k.overShare {
		room = ErrUserShare
	} else if k.full || len(k.silence) == 0 {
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
	k.mu.Lock()
	skip := k.silence[store] != nil
	k.mu.Unlock()
	if skip {
		return short, false, nil
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	silence := time.AfterFunc(keepTimeout, cancel)
	defer silence.Stop()
	var gone, failed []byte
	stream, err := k.site.Store(k.stores[store].Address).Keep(ctx, &pb.KeepRequest{
		Ids: block.PackIDs(ids), Pins: k.pins, Repair: k.repair, Trusting: trusting, Store: k.stores[store].Name, Alone: len(k.stores) == 1,
	})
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
		k.full = true
	default:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.silence[store] = err
	}
	return short, false, nil
}
