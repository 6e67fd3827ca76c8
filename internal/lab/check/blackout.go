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

// visit opens a view, and has w use it.
func (r *rig) visit(ctx context.Context, w *walker, v *viewEntry, do func()) {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	v.Client, v.Timeout = "probe", probeTimeout
	s, closeView := openView(ctx, r.worker, r.record, v)
	defer closeView()
	if s != nil {
		w.enter(v.ID, s)
		do()
		w.flush()
	}
}

// readThenCut reads some files under a pin, and cuts the link. It returns those reads, which
// must now succeed again, or none if a store has evicted meanwhile. Healing ends the pin.
func (r *rig) readThenCut(ctx context.Context, pin string) (reads []question, heal func() error, err error) {
	// Eviction is the one excuse for losing hydrated data, so the stores get room.
	if err := r.resize(ctx, roomyStore, r.named("store")...); err != nil {
		return nil, nil, err
	}
	before, w := r.evicted(ctx), r.newProbe()
	r.visit(ctx, w, &viewEntry{Pin: pin}, func() {
		for range probeWalks {
			if q, answered := w.walk(); answered {
				reads = append(reads, q)
			}
		}
	})
	healLink, err := r.cutLink(ctx)
	if r.evicted(ctx) != before {
		reads = nil
	}
	return reads, func() error {
		r.unpin(ctx, pin)
		return errors.Join(healLink(), r.resize(ctx, storeCapacity, r.named("store")...))
	}, err
}

// reread repeats reads in a new view. The fault is void without any.
func (r *rig) reread(ctx context.Context, v *viewEntry, reads []question) error {
	if len(reads) == 0 {
		return void(errors.New("nothing was read, or a store evicted meanwhile"))
	}
	w := r.newProbe()
	r.visit(ctx, w, v, func() {
		for i := 0; i < len(reads) && w.failures == 0; i++ {
			w.ask(reads[i])
		}
	})
	return nil
}

// blackout reads some files, and at once takes the link and the power from the
// whole destination. A new client must then read them again, with the link down,
// and another must get a new pin and browse it.
func (r *rig) blackout(ctx context.Context, who string) (func() error, error) {
	pin := fmt.Sprintf("blackout-%d", time.Now().UnixNano())
	reads, heal, err := r.readThenCut(ctx, pin)
	if err = errors.Join(err, r.powerOff(who)); err == nil {
		err = r.start(ctx, lab.All)
	}
	if err != nil {
		return nil, err
	}
	err = r.reread(ctx, &viewEntry{Pin: pin, Hydrated: true}, reads)
	r.browse(ctx, &viewEntry{Offline: true})
	return heal, err
}

func (r *rig) browse(ctx context.Context, v *viewEntry) {
	w := r.newProbe()
	w.browsing = true
	r.visit(ctx, w, v, func() {
		for i := 0; i < probeWalks && w.failures == 0; i++ {
			w.walk()
		}
	})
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
