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
	"farsnap/internal/store/link"
)

const (
	keptCopies = 2
	keepBatch  = 1024
	keepCalls  = 4
	// keepTimeout allows for a store that is busy checking a batch's frames.
	keepTimeout = 20 * time.Second
	keepRetry   = 500 * time.Millisecond
)

var (
	// ErrNoRoom reports that the stores can't keep more evacuated data.
	ErrNoRoom = errors.New("the stores lack room: evacuated data has filled its share of them; add a store, raise node.store.capacity or end old pins")
	// ErrUserShare reports that they can, but not for this user.
	ErrUserShare = errors.New("that user's evacuated data has filled its share of the stores; end their old pins, or add a store")
)

var errTooFew = errors.New("too few stores can be reached")

// Keep returns once each block is in two synced copies on different stores, or one
// if the site has one store, which stay while any of that user's pins lives. It counts
// the blocks that neither the source nor any store has, and passes over them. Keep waits
// for stores that are down, and is safe to repeat.
func Keep(ctx context.Context, s *site.Site, uid uint32, pins []string, ids []block.ID) (lost int, err error) {
	for {
		current, err := s.Current(ctx)
		if err != nil {
			return 0, err
		}
		gone, err := newPlacer(s, current, append(slices.Clip(pins), disk.UserLine(uid))).keep(ctx, ids)
		if !errors.Is(err, errTooFew) {
			return len(gone), err
		}
		if !monitor.Sleep(ctx, keepRetry) {
			return 0, fmt.Errorf("%w (%w)", context.Cause(ctx), err)
		}
	}
}

// placer makes one attempt to place kept blocks, each on the first stores in its
// order that will take it.
type placer struct {
	site   *site.Site
	pins   []string
	repair bool // see pb.KeepRequest
	stores []*pb.Member
	ring   place.Ring

	mu        sync.Mutex
	silence   map[int]error // why a store is passed over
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

// keep returns the blocks that exist nowhere.
func (k *placer) keep(ctx context.Context, ids []block.ID) (gone []block.ID, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keepCalls)
	for batch := range slices.Chunk(ids, keepBatch) {
		group.Go(func() error {
			some, err := k.keepBatch(ctx, batch)
			k.mu.Lock()
			defer k.mu.Unlock()
			gone = append(gone, some...)
			return err
		})
	}
	err = group.Wait()
	return gone, err
}

// placing is one block's way down its order.
type placing struct {
	untried []int
	lacks   int // copies
}

func (k *placer) keepBatch(ctx context.Context, ids []block.ID) (gone []block.ID, err error) {
	open := map[block.ID]*placing{}
	for _, id := range ids {
		open[id] = &placing{untried: k.ring.Order(id), lacks: min(keptCopies, max(len(k.stores), 1))}
	}
	for len(open) > 0 {
		shares := map[int][]block.ID{}
		for id, p := range open {
			if len(p.untried) < p.lacks {
				return nil, k.shortage()
			}
			for _, store := range p.untried[:p.lacks] {
				shares[store] = append(shares[store], id)
			}
			p.untried = p.untried[p.lacks:]
		}
		var calls errgroup.Group
		for store, share := range shares {
			calls.Go(func() error {
				lost, took, err := k.call(ctx, store, share)
				k.mu.Lock()
				defer k.mu.Unlock()
				for _, id := range lost {
					if open[id] != nil {
						delete(open, id)
						gone = append(gone, id)
					}
				}
				for _, id := range share {
					if p := open[id]; p != nil && took {
						if p.lacks--; p.lacks == 0 {
							delete(open, id)
						}
					}
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
	}
	return gone, nil
}

// shortage says why the stores didn't suffice.
func (k *placer) shortage() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.stores) == 0 {
		return errTooFew
	}
	for store, err := range k.silence {
		return fmt.Errorf("%w: store %q: %w", errTooFew, k.stores[store].Name, err)
	}
	if k.overShare {
		return ErrUserShare
	}
	return ErrNoRoom
}

// call asks one store. An error is one that no other store would spare us.
func (k *placer) call(parent context.Context, store int, ids []block.ID) (gone []block.ID, took bool, err error) {
	k.mu.Lock()
	skip := k.silence[store] != nil
	k.mu.Unlock()
	if skip {
		return nil, false, nil
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	silence := time.AfterFunc(keepTimeout, cancel)
	defer silence.Stop()
	var packed []byte
	stream, err := k.site.Store(k.stores[store].Address).Keep(ctx, &pb.KeepRequest{Ids: block.PackIDs(ids), Pins: k.pins, Repair: k.repair})
	if err == nil {
		err = receive(stream, func(reply *pb.BlockReply) error {
			silence.Reset(keepTimeout)
			packed = append(packed, reply.Gone...)
			if len(reply.Failed) > 0 {
				return link.ErrSourceRead
			}
			return nil
		})
	}
	switch code := status.Code(err); {
	case err == nil:
		gone, err = block.UnpackIDs(packed)
		return gone, err == nil, err
	case parent.Err() != nil:
		return nil, false, context.Cause(parent)
	case errors.Is(err, link.ErrSourceRead) || code == codes.InvalidArgument || code == codes.PermissionDenied:
		return nil, false, err
	case code == codes.OutOfRange:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.overShare = true
	case code != codes.ResourceExhausted:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.silence[store] = err
	}
	return nil, false, nil
}
