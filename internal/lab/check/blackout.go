package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

const (
	probeWalks = 150
	// probeTimeout is far more than a hydrated read takes on a busy machine.
	probeTimeout = 30 * time.Second
)

// newProbe returns a walker for the checker's own use.
func (r *rig) newProbe() *walker {
	return &walker{record: r.record, rand: rand.New(rand.NewPCG(r.rand.Uint64(), 0)), pace: rate.NewLimiter(rate.Inf, 0)}
}

// blackout reads some files, and at once takes the link and the power from the
// whole destination. A new client must then read them again, with the link down,
// and another must get a new pin and browse it.
func (r *rig) blackout(ctx context.Context, who string) (heal func() error, err error) {
	pin := fmt.Sprintf("blackout-%d", time.Now().UnixNano())
	w := r.newProbe()
	visit := func(v *viewEntry, do func()) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		v.Client, v.Timeout = "probe", probeTimeout
		s, closeView := openView(ctx, r.worker, r.record, v)
		defer closeView()
		if s != nil {
			w.enter(v.ID, s)
			do()
		}
	}
	// Eviction before the power loss is the one excuse for losing hydrated data, so the stores get room.
	if err := r.resize(ctx, 3*storeCapacity, r.named("store")...); err != nil {
		return nil, err
	}
	before := r.evicted(ctx)
	var reads []question
	visit(&viewEntry{Pin: pin}, func() {
		for range probeWalks {
			if q, answered := w.walk(); answered {
				reads = append(reads, q)
			}
		}
		w.flush()
	})
	healLink, err := r.cutLink(ctx)
	evicted := r.evicted(ctx) != before
	if err = errors.Join(err, r.powerOff(who)); err == nil {
		err = r.start(ctx, lab.All)
	}
	if err != nil {
		return nil, err
	}
	if !evicted {
		visit(&viewEntry{Pin: pin, Hydrated: true}, func() {
			for i := 0; i < len(reads) && w.failures == 0; i++ {
				w.ask(reads[i])
			}
			w.flush()
		})
	}
	visit(&viewEntry{Offline: true}, func() {
		w.browsing = true
		for i := 0; i < probeWalks && w.failures == 0; i++ {
			w.walk()
		}
		w.flush()
	})
	if evicted || len(reads) == 0 {
		err = void(errors.New("nothing was read, or a store evicted meanwhile"))
	}
	return func() error {
		r.unpin(ctx, pin)
		return errors.Join(healLink(), r.resize(ctx, storeCapacity, r.named("store")...))
	}, err
}

// evicted returns how much the stores have evicted since they started.
func (r *rig) evicted(ctx context.Context) (bytes int64) {
	ctx, cancel := context.WithTimeout(ctx, attemptTime)
	defer cancel()
	for _, store := range r.stores {
		report, _ := store.Status(ctx, &pb.Empty{})
		bytes += report.GetEvictedBytes()
	}
	return bytes
}
