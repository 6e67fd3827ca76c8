package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

const (
	attemptTime = 10 * time.Second
	watchPause  = 250 * time.Millisecond
	// Without pins the source holds the head, the offer and its newest, and a
	// catalog node has those and the newest of each neighbour.
	idleHolds, idleTrees = 3, 5
)

// watch records the source's acknowledgements, and any scan or transfer of the
// whole tree after the first.
func (r *rig) watch(ctx context.Context, first uint64) {
	var acknowledged uint64
	seen := map[event]bool{}
	whole := func(who, what string, number uint64) {
		if e := (event{Kind: startedOver, Who: who, What: fmt.Sprintf("%s all of snapshot %d", what, number)}); number > first && !seen[e] {
			seen[e] = true
			r.record.note(e)
		}
	}
	for monitor.Sleep(ctx, watchPause) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		report, _ := r.source().Report(attempt)
		for _, d := range report.GetDestinations() {
			if d.Acknowledged.GetNumber() > acknowledged {
				acknowledged = d.Acknowledged.Number
				r.record.note(event{Kind: applied, Number: acknowledged})
			}
		}
		whole(lab.Source, "scanned", report.GetLastScan().GetSnapshot())
		for name, node := range r.catalogs {
			if report, _ := node.Status(attempt, &pb.Empty{}); report.GetSeed().GetSender() == "" {
				whole(name, "pulled across the link", report.GetSeed().GetTo())
			}
		}
		cancel()
	}
}

// await repeats try until it succeeds, or returns its last complaint.
func (r *rig) await(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	for deadline, said := time.Now().Add(limit), time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, attemptTime)
		err := try(attempt)
		cancel()
		if err == nil {
			return nil
		} else if time.Now().After(deadline) || !monitor.Sleep(ctx, watchPause/2) {
			return fmt.Errorf("after %v: %w", limit, err)
		} else if time.Since(said) >= attemptTime {
			said = time.Now()
			r.say("waiting: %.400v", err)
		}
	}
}

// settle waits until a new snapshot is on every catalog node, and all of them vote.
func (r *rig) settle(ctx context.Context) error {
	var fresh uint64
	err := r.await(ctx, healTimeout, func(attempt context.Context) error {
		r.noteCrashes()
		if err := r.start(ctx, lab.All); err != nil {
			return err
		}
		if fresh == 0 {
			report, err := r.source().Report(attempt)
			if err != nil {
				return err
			}
			// A source that is recovering its catalog is behind the head.
			reply, err := r.site.Control().Head(attempt, &pb.HeadRequest{})
			if err != nil {
				return err
			}
			fresh = max(report.Newest.GetNumber(), reply.Head.GetNumber()) + 1
		}
		return r.catalogsSound(attempt, fresh)
	})
	if err != nil {
		return notRecovered{err}
	}
	return nil
}

// settleStores waits until the stores have restored their copies.
func (r *rig) settleStores(ctx context.Context) error {
	if err := r.await(ctx, healTimeout, func(ctx context.Context) error { return errors.Join(r.verifyStore(ctx), r.storesSound(ctx)) }); err != nil {
		return notRecovered{err}
	}
	return nil
}

func (r *rig) catalogsSound(ctx context.Context, fresh uint64) error {
	for name, node := range r.catalogs {
		report, err := node.Status(ctx, &pb.Empty{})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if report.Head.GetNumber() < fresh || report.Catalogs[0].Newest < fresh {
			return fmt.Errorf("%s lacks snapshot %d: its head is %d, and it reports %v", name, fresh, report.Head.GetNumber(), report.Problems)
		}
		for _, member := range report.Control.GetCatalogs() {
			if member.State != "leader" && member.State != "follower" {
				return fmt.Errorf("%s sees %s as %s, and reports %v", name, member.Name, member.State, report.Problems)
			}
		}
	}
	return nil
}

func (r *rig) storesSound(ctx context.Context) error {
	for name, store := range r.stores {
		if report, err := store.Status(ctx, &pb.Empty{}); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		} else if report.Repairing {
			return fmt.Errorf("%s is still repairing, and reports %v", name, report.Problems)
		}
	}
	return nil
}

// released returns nil if nothing is held for any job.
func (r *rig) released(ctx context.Context) error {
	if reply, err := r.site.Control().Pins(ctx, &pb.PinsRequest{}); err != nil || len(reply.Pins) > 0 {
		return errors.Join(err, fmt.Errorf("pins remain: %v", reply.GetPins()))
	}
	if reply, err := r.source().Holds(ctx, &pb.Empty{}); err != nil || len(reply.Holds) > idleHolds {
		return errors.Join(err, fmt.Errorf("the source holds %v", reply.GetHolds()))
	}
	return nil
}

// awaitReclaiming waits until each catalog node has been down to its idle trees,
// and the stores keep nothing. Snapshots go on, so the nodes needn't get there
// together.
func (r *rig) awaitReclaiming(ctx context.Context) error {
	untidy := maps.Clone(r.catalogs)
	return r.await(ctx, healTimeout, func(ctx context.Context) (failures error) {
		for name, node := range untidy {
			if report, err := node.Status(ctx, &pb.Empty{}); err != nil || report.Catalogs[0].Snapshots > idleTrees {
				failures = errors.Join(failures, err, fmt.Errorf("%s keeps too many trees: %v", name, report.GetCatalogs()))
			} else {
				delete(untidy, name)
			}
		}
		return errors.Join(failures, r.storesEmptied(ctx))
	})
}

func (r *rig) storesEmptied(ctx context.Context) error {
	for name, store := range r.stores {
		if report, err := store.Status(ctx, &pb.Empty{}); err != nil || report.KeptBytes > 0 || report.UsedBytes > storeCapacity {
			return errors.Join(err, fmt.Errorf("%s uses %d bytes, and keeps %d for pins", name, report.GetUsedBytes(), report.GetKeptBytes()))
		}
	}
	return nil
}
