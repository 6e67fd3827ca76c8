package slurm

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

// sweepTimeout bounds one sweep. The next one takes up what is left.
const sweepTimeout = time.Minute

// Sweep ends the pins of jobs that have left the queue, and renews those that jobs
// in it have or ask for, at every interval until ctx ends. It keeps no state but a
// cache, so it catches up after any outage, and several may run at once.
func Sweep(ctx context.Context, cfg *config.Config, interval time.Duration) error {
	if os.Geteuid() != 0 {
		return errors.New("only root is sure to see every job; run this as root")
	}
	s, err := site.FromConfig(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	for known := (submissions{}); ctx.Err() == nil; {
		if err := sweep(ctx, s, known); err != nil && ctx.Err() == nil {
			slog.Warn("can't sweep the pins of Slurm jobs; trying again", "error", err)
		}
		monitor.Sleep(ctx, interval)
	}
	return nil
}

func sweep(ctx context.Context, s *site.Site, known submissions) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	current, err := s.Current(ctx)
	if err != nil {
		return err
	}
	// The queue is listed last. A job is in it before it gets a pin, so one that is
	// missing from it has finished.
	jobs, err := s.Control().Jobs(ctx, &pb.Empty{})
	if err != nil {
		return err
	}
	listed, err := s.Control().Pins(ctx, &pb.Empty{})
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
	unfinished, needed := map[string]bool{}, map[string]bool{} // jobs by their own pins' names; pins by id
	untied := map[string]queued{}
	for _, job := range queue {
		if jobs.PinIds[job.pin] == "" {
			untied[job.pin] = job
		}
		for _, name := range []string{job.pin, runPinName(job.pin, job.restarts)} {
			unfinished[name], needed[jobs.PinIds[name]] = true, true
		}
	}
	over := func(name string) bool { return isJobPin(name, cluster) && !unfinished[name] }
	shortestLife := min(current.PinLifetimeMillis, cmp.Or(current.IdleLimitMillis, current.PinLifetimeMillis))
	renew, unpin := &pb.RenewRequest{}, &pb.UnpinRequest{Caller: lease.OwnerOf(0)}
	var unused []*pb.Pin
	for _, pin := range listed.Pins {
		switch {
		case over(pin.Name):
			unpin.Ids = append(unpin.Ids, pin.Id)
		case pin.IdleSeconds*1000 < shortestLife/4:
		case unfinished[pin.Name] || needed[pin.Id]:
			renew.Pins = append(renew.Pins, pin)
		case pin.Name != "":
			unused = append(unused, pin)
		}
	}
	if renew.Pins = append(renew.Pins, known.wanted(ctx, stateDir, untied, unused)...); len(renew.Pins) > 0 {
		if _, err := s.Control().Renew(ctx, renew); err != nil {
			return err
		}
	}
	if len(unpin.Ids) > 0 {
		if _, err := s.Control().Unpin(ctx, unpin); err != nil {
			return err
		}
	}
	untie := &pb.UntieRequest{}
	for name := range jobs.PinIds {
		if over(name) {
			untie.Jobs = append(untie.Jobs, name)
		}
	}
	_, err = s.Control().Untie(ctx, untie)
	return err
}
