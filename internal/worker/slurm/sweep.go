package slurm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// sweepTimeout bounds one sweep. The next one takes up what is left.
	sweepTimeout = time.Minute
	maxInterval  = time.Minute
)

// SweepOptions are the administrator's choices.
type SweepOptions struct {
	Interval time.Duration
	Tend     bool          // get waiting jobs their fresh snapshots and inputs
	HeldFor  time.Duration // how long a job that stays held keeps its inputs protected
}

// Sweep renews the pins that jobs in the queue have or ask for, and ends the others
// of jobs that have left it, at every interval until ctx ends. It keeps no state but a
// cache, so it catches up after any outage, and several may run at once.
func Sweep(ctx context.Context, cfg *config.Config, options SweepOptions) error {
	if os.Geteuid() != 0 {
		return errors.New("only root is sure to see every job; run this as root")
	}
	if options.Interval <= 0 || options.Interval > maxInterval {
		return fmt.Errorf("--interval must be above 0 and at most %v, or `unpin --unrenewed` could take waiting jobs' pins for unused", maxInterval)
	}
	s, err := site.FromConfig(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	var tending sync.WaitGroup
	defer tending.Wait()
	if options.Tend {
		tending.Go(func() { tend(ctx, cfg, s, options) })
	}
	for known, h := (submissions{}), (&heirs{}); ctx.Err() == nil; {
		if err := sweep(ctx, s, known, h); err != nil && ctx.Err() == nil {
			slog.Warn("can't sweep the pins of Slurm jobs; trying again", "error", err)
		}
		monitor.Sleep(ctx, options.Interval)
	}
	return nil
}

func sweep(life context.Context, s *site.Site, known submissions, h *heirs) error {
	ctx, cancel := context.WithTimeout(life, sweepTimeout)
	defer cancel()
	// The queue is listed last. A job is in it before it gets a pin, so one that is
	// missing from it has finished. The pins come first, so that a later tie changes a pin's Use.
	listed, err := lease.List(ctx, s.Control())
	if err != nil {
		return err
	}
	jobs, err := s.Control().Jobs(ctx, &pb.Empty{})
	if err != nil {
		return err
	}
	cluster, stateDir, err := readConfig(ctx)
	if err != nil {
		return err
	}
	queue, err := readQueue(ctx)
	if err != nil {
		return err
	}
	unfinished := map[string]bool{} // jobs, by their own pins' names
	untied := map[string]queued{}
	for _, job := range queue {
		unfinished[job.pin], unfinished[runPinName(job.pin, job.restarts)], untied[job.pin] = true, true, job
	}
	over := func(name string) bool { return isJobPin(name, cluster) && !unfinished[name] }
	needed, untie := map[string]bool{}, &pb.UntieRequest{} // pins, by id
	tied := map[string]bool{}                              // with those of jobs that have finished since the last sweep
	for job, id := range jobs.PinIds {
		tied[id] = true
		if own, _ := pb.SplitJob(job); over(own) {
			untie.Jobs = append(untie.Jobs, job)
		} else if unfinished[own] {
			needed[id] = true
			delete(untied, own)
		}
	}
	named, mayWant := known.wanted(ctx, stateDir, untied, listed)
	maps.DeleteFunc(untied, func(own string, _ queued) bool { return !known[own].unknown })
	inherited := h.of(time.Now(), stateDir, listed, func(pin *pb.Pin) bool { return !over(pin.Name) || tied[pin.Id] || named[pin.Id] }, untied)
	// Pins are renewed at every sweep, so that none passes for unused. That seldom writes anything.
	var renew []*pb.Pin
	unpin := &pb.UnpinRequest{Caller: lease.OwnerOf(0), Uses: map[string]uint64{}}
	for _, pin := range listed {
		switch {
		case unfinished[pin.Name] || needed[pin.Id] || named[pin.Id] || over(pin.Name) && inherited(pin):
			renew = append(renew, pin)
		case over(pin.Name) && !pin.Kept():
			unpin.Ids, unpin.Uses[pin.Id] = append(unpin.Ids, pin.Id), pin.Use
		case mayWant[pin.Id]:
			renew = append(renew, pin)
		}
	}
	for some := range slices.Chunk(renew, pb.PinsAtOnce) {
		if _, err := s.Control().Renew(ctx, &pb.RenewRequest{Pins: some, Listed: true}); err != nil {
			return err
		}
	}
	if _, err := lease.UnpinMany(ctx, s.Control(), unpin); err != nil {
		return err
	}
	_, err = s.Control().Untie(ctx, untie)
	return err
}
