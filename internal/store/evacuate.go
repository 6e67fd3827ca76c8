package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/store/disk"
)

const (
	evacuatedCopies = 2
	keepBatch       = 1024
	keepCalls       = 4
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

// Remote is the site's stores, for a caller that evacuates or marks blocks.
type Remote struct{ Site *site.Site }

// Keep returns once each block is in two checked and synced copies that stay while any of the
// move's pins needs it. They are on two machines if the site has two, and in two racks if stores in
// two will take them. A site with one store gets ErrOneStore, unless it accepts one copy.
// Keep waits for stores that are down, and tells waiting why. It is safe to repeat.
func (rs Remote) Keep(ctx context.Context, move Move, ids []block.ID, waiting func(error)) (Shortfall, error) {
	return rs.keep(ctx, move.lines(), move.Rescue || move.FirstCopy, ids, waiting)
}

func (rs Remote) keep(ctx context.Context, claim []string, oneWillDo bool, ids []block.ID, waiting func(error)) (Shortfall, error) {
	var crowded time.Time // since when the stores that answer have lacked room
	for {
		current, err := rs.Site.Current(ctx)
		if err != nil {
			return Shortfall{}, err
		}
		if lacksSecondStore(current) && !oneWillDo {
			return Shortfall{}, ErrOneStore
		}
		placed, err := newPlacer(rs.Site, current, claim).keep(ctx, ids, false)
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
func (rs Remote) Find(ctx context.Context, ids []block.ID) (Shortfall, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, repairTimeout, errFindTimeout)
	defer cancel()
	outcome, err := rs.Site.Hydrate(ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: pb.StoresAccount}, ids)
	return Shortfall{Lost: outcome.Gone, Unreadable: outcome.Failed}, err
}

var errFindTimeout = errors.New("some evacuated blocks weren't found within a minute; see `farsnap status`")

// Release has the stores free what pins have abandoned, without waiting for their next look.
func (rs Remote) Release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range rs.Site.Latest().GetStores() {
		calls.Go(func() {
			ctx, done := rs.Site.StorePeer(m.Address).WhileUp(ctx) // A pin that can't wait may be next.
			defer done()
			_, _ = rs.Site.Store(m.Address).Release(ctx, &pb.Empty{})
		})
	}
	calls.Wait()
}

// Capacity returns that of all stores together. One that doesn't answer counts as much as the largest.
func (rs Remote) Capacity(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, crowdedPatience)
	defer cancel()
	stores := rs.Site.Latest().GetStores()
	capacities := make([]int64, len(stores))
	var calls sync.WaitGroup
	for i, m := range stores {
		calls.Go(func() {
			ctx, done := rs.Site.StorePeer(m.Address).WhileUp(ctx)
			defer done()
			reply, _ := rs.Site.Store(m.Address).Status(ctx, &pb.Empty{})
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
