package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pace"
)

// Every stream crosses every disk, so the slowest sets the site's cold rate. One that lags its peers
// therefore gets only the writes that no other can take. It goes on serving what it has.

// harmlessWait is the wait for a write that read-ahead hides.
const harmlessWait = 400 * time.Millisecond

var errLags = errors.New("the disk lags")

// watchPaces does no I/O. It compares each disk with the other stores, and with the rest of this one, which
// counts as one more. Otherwise a slow machine's many disks would vouch for each other.
func (s *Set) watchPaces(ctx context.Context, otherStores func() []pace.Pace) {
	for monitor.Sleep(ctx, watchTick) {
		var disks []*Disk
		var latest, steady, others []pace.Pace
		for _, b := range s.bays {
			if d := b.disk(forReads); d != nil {
				now, lately := d.gauge.tick()
				disks, latest, steady = append(disks, d), append(latest, now), append(steady, lately)
			}
		}
		s.pace.Store(new(pace.Typical(steady)))
		if otherStores != nil {
			others = otherStores()
		}
		for i, d := range disks {
			rest := pace.Typical(slices.Concat(steady[:i], steady[i+1:]))
			s.judge(d, latest[i], pace.Typical(append(slices.Clip(others), rest)))
		}
	}
}

func (s *Set) judge(d *Disk, own, peers pace.Pace) {
	if d.lags() {
		own = d.probedPace(own)
	}
	lagging := d.verdict.Observe(own, peers, watchTick, time.Now())
	if lagging == d.lags() {
		return
	}
	if !lagging {
		d.lag.Store(nil)
		slog.Info("a disk keeps up again", "dir", d.dir)
		return
	}
	why := fmt.Errorf("it wrote %s/s and writes waited %v for it, against %v for the others",
		config.Size(maxBatchBytes/own.Cost.Seconds()), own.Wait.Round(10*time.Millisecond), peers.Wait.Round(100*time.Microsecond))
	d.probed.Store(int64(own.Cost))
	d.lag.Store(&why)
	slog.Warn("a disk lags the others, so new blocks go round it; mend or replace it", "dir", d.dir, "why", why)
	if slices.ContainsFunc(s.bays, (*bay).keepsUp) { // Set.put takes them there.
		for _, l := range d.lanes {
			answer(l.drain(), errLags)
		}
	}
}

// probedPace takes the better of a laggard's probes and its other work, of which it may have little or none.
func (d *Disk) probedPace(work pace.Pace) pace.Pace {
	probed := time.Duration(d.probed.Load())
	if work.Cost > 0 && work.Cost < probed {
		return work
	}
	return pace.Pace{Cost: probed, Wait: probed}
}

func (d *Disk) lags() bool { return d.lag.Load() != nil }

// keepsUp reports whether the disk takes writes, and doesn't lag.
func (d *Disk) keepsUp() bool { return d.WriteFailure() == nil && !d.lags() }

func (b *bay) keepsUp() bool {
	d := b.disk(forWrites)
	return d != nil && d.keepsUp()
}

// Lags reports whether some disk lags, and none keeps up.
func (s *Set) Lags() bool {
	lags := func(b *bay) bool {
		d := b.disk(forReads)
		return d != nil && d.lags()
	}
	return slices.ContainsFunc(s.bays, lags) && !slices.ContainsFunc(s.bays, (*bay).keepsUp)
}

// Pace returns that of the typical disk, for the other stores to compare theirs with.
func (s *Set) Pace() pace.Pace {
	if p := s.pace.Load(); p != nil {
		return *p
	}
	return pace.Pace{}
}
