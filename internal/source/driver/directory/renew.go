package directory

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/source/driver"
)

// A release that was killed or has failed may go on behind ssh, and hit whichever snapshot has its name by then.
// The holds are renewed again and again meanwhile, since a command's failure can't be told from "held already".

const fastestRenewal, slowestRenewal = 500 * time.Millisecond, time.Minute

// RenewHolds implements driver.Sharer.
func (d *Driver) RenewHolds(ctx context.Context) {
	if len(d.config.Hold) == 0 {
		d.noteUnheld()
	}
	var known string
	var since, due, retry time.Time
	for len(d.config.Hold) > 0 && monitor.Sleep(ctx, fastestRenewal) {
		if began := time.Now(); began.After(retry) {
			d.holdUnheld(ctx)
			retry = time.Now().Add(min(time.Since(began), slowestRenewal))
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

// noteUnheld records that no command holds what an earlier run adopted, so that a later command knows itself to be new.
func (d *Driver) noteUnheld() {
	for _, h := range d.state.get().Holds {
		if h.HeldBy != d.commandID() {
			d.state.amend(edit(&h, func(h *hold) { h.HeldBy = d.commandID() }))
		}
	}
}

// holdRefusal is a failure of holdUnheld's command.
type holdRefusal struct {
	at  time.Time
	err error
}

// holdUnheld runs the hold command where the site may have no hold: the command is new, or a release may have hit that snapshot.
func (d *Driver) holdUnheld(ctx context.Context) {
	for _, listed := range d.state.get().Holds {
		if last, failed := d.refusals.Load(listed.Manifest); !listed.Ready || listed.Replaced || listed.HeldBy == d.commandID() ||
			failed && time.Since(last.(holdRefusal).at) < slowestRenewal {
			continue
		}
		d.releasing.Lock()
		if h, err := d.find(listed.UUID); err == nil && h.HeldBy != d.commandID() && d.check(h) == nil {
			if err := d.holdAgain(ctx, h); err != nil {
				d.refusals.Store(h.Manifest, holdRefusal{time.Now(), err})
			}
		}
		d.releasing.Unlock()
	}
}

// unheldProblems names a snapshot that the present command has never held. Any other failure may only mean "held already".
func (d *Driver) unheldProblems() []driver.Problem {
	for _, h := range d.state.get().Holds {
		if last, failed := d.refusals.Load(h.Manifest); failed && h.HeldBy != 0 && h.HeldBy != d.commandID() {
			const public = "the source's new hold command fails, so the site may delete a snapshot that jobs need"
			return []driver.Problem{{
				What: fmt.Sprintf("%s: %v", public, last.(holdRefusal).err), Public: public,
				Remedy: "make source.directory.hold succeed, also on a snapshot that is held already; it is tried each minute",
			}}
		}
	}
	return nil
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
			_ = d.holdInTime(ctx, h)
			_ = d.checkHit(h, !d.accounted.Load()) // The next renewal has its new name.
		}
		d.releasing.Unlock()
	}
}
