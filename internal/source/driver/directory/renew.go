package directory

import (
	"context"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/source/driver"
)

// A release that was killed or has failed may go on behind ssh, and hit whichever snapshot has its name by then.
// The holds are renewed again and again meanwhile, since a command's failure can't be told from "held already".

const fastestRenewal, slowestRenewal = 500 * time.Millisecond, time.Minute

// RenewHolds implements driver.Sharer.
func (d *Driver) RenewHolds(ctx context.Context) {
	var known string
	var since, due, retry time.Time
	for len(d.config.Hold) > 0 && monitor.Sleep(ctx, fastestRenewal) {
		if began := time.Now(); began.After(retry) {
			rest := d.holdUnheld(ctx)
			retry = time.Now().Add(max(rest, time.Since(began)))
		}
		late, err := d.lateReleases(ctx)
		if err != nil { // The taker reports that.
			continue
		}
		began := time.Now()
		if late != known {
			known, since, due = late, began, began
		}
		if late != "" && !began.Before(due) {
			d.renew(ctx)
			due = time.Now().Add(max(min(began.Sub(since)/4, slowestRenewal), time.Since(began)))
		}
	}
}

// commandID stands for the hold command.
func (d *Driver) commandID() uint64 { return hash(d.config.Hold) }

// holdUnheld runs the hold command where the site may have no hold: the command is new, or a release
// may have hit that snapshot. It returns how long to wait before the next try.
func (d *Driver) holdUnheld(ctx context.Context) (rest time.Duration) {
	for _, listed := range d.state.get().Holds {
		if !listed.Ready || listed.Replaced || listed.HeldBy == d.commandID() {
			continue
		}
		d.releasing.Lock()
		if h, err := d.find(listed.UUID); err == nil && h.HeldBy != d.commandID() && d.check(h) == nil {
			if d.holdAgain(ctx, h); h.HeldBy != d.commandID() {
				rest = slowestRenewal
			}
		}
		d.releasing.Unlock()
	}
	return rest
}

// lateReleases is the fence's, with this driver's own.
func (d *Driver) lateReleases(ctx context.Context) (late string, err error) {
	if d.fence != nil {
		late, err = d.fence.LateReleases(ctx)
	}
	if time.Since(d.state.get().CutShort) < driver.Lingering {
		late += "own"
	}
	return late, err
}

func (d *Driver) renew(ctx context.Context) {
	for _, listed := range d.state.get().Holds {
		d.releasing.Lock()
		if h, err := d.find(listed.UUID); err == nil && (d.fence == nil || d.fence.Confirm(ctx) == nil) && d.check(h) == nil { // This finds its present name.
			_ = run(ctx, d.config.Hold, string(h.Path))
			_ = d.checkHit(h, !d.accounted.Load()) // The next renewal has its new name.
		}
		d.releasing.Unlock()
	}
}
