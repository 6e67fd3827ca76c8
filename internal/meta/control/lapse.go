package control

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// Pins age by the destination's uptime: a counter that the leader raises by one
// tick after sleeping that long. No wall clock enters it, and it stands still
// while there is no majority.
const (
	ticksPerLifetime = 30
	maxTick          = time.Minute

	// The pins of `farsnap shell` outlast the shell only by the site's idle limit,
	// which must leave room for a few renewals.
	minIdleLimit = 2 * time.Minute

	// Agents and Slurm's sweep renew a pin in use every 30 s, or four times a lifetime. One
	// that has missed two renewals is taken to be out of use.
	maxRenewalGap = pb.AbandonedSeconds * time.Second

	defaultMaxLifetime = 90 * 24 * time.Hour // of destination.max_pin_lifetime

	rememberedLifetimes = 7 // how long an ended pin is remembered
	maxRemembered       = 100_000
	batch               = 200 // pins in one transaction
)

var pinsLapsed = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_pins_lapsed_total", Help: "Pins that this node has ended because nothing renewed them.",
})

func tick(lifetime time.Duration) time.Duration { return min(lifetime/ticksPerLifetime, maxTick) }

// allowance is how long a pin lasts without a renewal. The counter must pass it
// by a tick, since a renewal is stamped with a reading that may be a tick old.
func (n *Node) allowance(pin *pb.Pin) time.Duration {
	lifetime, idleLimit := time.Duration(n.settings.PinLifetime), time.Duration(n.settings.IdleLimit)
	if pin.LifetimeNanos > 0 {
		least, most := n.lifetimeLimits()
		return min(max(time.Duration(pin.LifetimeNanos), least), most)
	}
	if idleLimit > 0 && (pin.Shell || len(pin.Site) == 0 && pb.IsShellName(pin.Name)) {
		return min(lifetime, max(idleLimit, minIdleLimit))
	}
	return lifetime
}

// lifetimeLimits bounds what an owner may choose.
func (n *Node) lifetimeLimits() (least, most time.Duration) {
	usual := time.Duration(n.settings.PinLifetime)
	return min(usual, minIdleLimit), max(usual, cmp.Or(time.Duration(n.settings.MaxPinLifetime), defaultMaxLifetime))
}

func (n *Node) checkLifetime(asked time.Duration) error {
	switch least, most := n.lifetimeLimits(); {
	case asked > most:
		return invalid("--for may be %s at most here; the operator can raise destination.max_pin_lifetime", config.Duration(most).Rough())
	case asked != 0 && asked < least:
		return invalid("--for must be at least %v, or the pin could lapse between two renewals; `farsnap unpin` ends one at once", least)
	}
	return nil
}

func getInt(tx *quorum.Tx, key string) int64 {
	value := &wrapperspb.Int64Value{}
	tx.Get(key, value)
	return value.Value
}

func putInt(tx *quorum.Tx, key string, value int64) { tx.Put(key, wrapperspb.Int64(value)) }

func uptime(tx *quorum.Tx) time.Duration { return time.Duration(getInt(tx, uptimeKey)) }

func renewed(tx *quorum.Tx, id string) time.Duration {
	return time.Duration(getInt(tx, renewPrefix+id))
}

// lostUntil returns the time up to which renewals may have been lost, since the stores' copies have
// none. That is when a restore was last shown, or now if one may yet be. No pin was idle before it.
// After pin_lifetime is lowered, it may be up to one renewal ahead.
func (n *Node) lostUntil(tx *quorum.Tx) time.Duration {
	if unvouched(tx) || replaced(tx) {
		return uptime(tx)
	}
	lifetime := n.lifetime(tx)
	return max(time.Duration(getRestore(tx).UntilUptimeNanos)-lifetime-tick(lifetime), time.Duration(max(getAmnesia(tx).GetUptimeNanos(), getInt(tx, lostUntilKey))))
}

// idle is the least time that has passed since a renewal, whose stamp may have been a tick old.
// The lifetime is the leader's, by which the uptime ticks and agents renew. This node's setting may differ.
func idle(now, stamp, lifetime time.Duration) time.Duration {
	return max(0, now-stamp-tick(lifetime))
}

// unrenewedFor reports that a pin is out of use, and has been for that long.
func (n *Node) unrenewedFor(tx *quorum.Tx, id string, limit time.Duration) bool {
	lifetime := n.lifetime(tx)
	return idle(uptime(tx), max(renewed(tx, id), n.lostUntil(tx)), lifetime) >= max(limit, min(maxRenewalGap, lifetime/2))
}

// renew writes at most once a tick for a pin, however many workers share it. The stores' copies
// have no renewals, so the first after a pause also changes the pin. That shows a restore which loses it.
func (n *Node) renew(tx *quorum.Tx, pin *pb.Pin) {
	now, last := uptime(tx), renewed(tx, pin.Id)
	if last != now {
		putInt(tx, renewPrefix+pin.Id, int64(now))
	}
	if pin.Overdue || now-last > tick(time.Duration(n.settings.PinLifetime)) {
		pin.Resumed, pin.Overdue = revision(tx), false
		tx.Put(pinPrefix+pin.Id, pin)
		markUnwitnessed(tx, pinPrefix+pin.Id)
	}
}

// timeStands reports that Slurm's sweep can renew nothing. A wiped state's doubt doesn't count, since only time may end it.
func timeStands(tx *quorum.Tx) bool {
	return replaced(tx) || unvouched(tx) && tx.Roster().Refounded && getInt(tx, heardKey) != 0
}

// keepTime is the leader's work: the settings, the uptime and all that it ends.
func (n *Node) keepTime(ctx context.Context) {
	lifetime := time.Duration(n.settings.PinLifetime)
	var lapsing errgroup.Group // It may wait for the stores, and the rest mustn't.
	lapsing.SetLimit(1)
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); _ = lapsing.Wait(); n.abandoned.Store(nil) }() // Each tick has tried again.
	for next := time.Duration(0); ctx.Err() == nil; {
		var now time.Duration
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			// The target is fixed before the sleep, so a repeat or a second leader adds nothing.
			if now = uptime(tx); next > now && !timeStands(tx) {
				now = next
				putInt(tx, uptimeKey, int64(now))
			}
			takeOrigin(tx)
			former := n.lifetime(tx)
			n.editSite(tx, n.applySettings)
			n.tendRestore(tx)
			n.tendAmnesia(tx)
			// Stamps may be a whole tick of the former lifetime behind, and agents sit out the interval that they chose by it.
			if tick(former) > tick(lifetime) {
				putInt(tx, lostUntilKey, max(getInt(tx, lostUntilKey), int64(now+min(former/4, maxRenewalGap/2))))
			}
			return nil
		})
		if err != nil {
			return // Lead calls again
		}
		next = now + tick(lifetime)
		lapsing.TryGo(func() error { return n.lapse(ctx, lifetime) })
		if err := cmp.Or(n.forget(ctx, lifetime), n.trimNames(ctx, maxNames)); err != nil {
			slog.Debug("pins will be swept at the next tick", "error", err)
		}
		pause(ctx, nil, tick(lifetime))
	}
}

// lapse ends the pins that nobody has renewed for their lifetime.
func (n *Node) lapse(ctx context.Context, lifetime time.Duration) error {
	var now time.Duration
	var due []*pb.Pin
	tooOld := func(pin *pb.Pin, stamp time.Duration) bool { return stamp <= now-n.allowance(pin)-tick(lifetime) }
	err := n.withPins(ctx, func(tx *quorum.Tx, live pinset.Set) {
		now, due = uptime(tx), nil
		stamps, lost := maps.Collect(quorum.List[wrapperspb.Int64Value](tx, renewPrefix)), n.lostUntil(tx)
		var abandoned []string
		for _, pin := range live.List() {
			if stamp := max(time.Duration(stamps[pin.Id].GetValue()), lost); tooOld(pin, stamp) && (!pin.Overdue || lapseIsSeen(tx, pin)) {
				due = append(due, pin)
			} else if pin.IsAbandoned(int64(idle(now, stamp, lifetime) / time.Second)) {
				abandoned = append(abandoned, pin.Id)
			}
		}
		n.abandoned.Store(&abandoned)
	})
	if err != nil || len(due) == 0 {
		return err
	}
	if err := n.awaitFollowed(ctx); err != nil {
		return err
	}
	for some := range slices.Chunk(due, batch) {
		var lapsed []*pb.Pin
		if err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			lapsed = nil
			lost := n.lostUntil(tx)
			for _, was := range some {
				// A renewal or an unpin that has come meanwhile wins.
				switch pin := getPin(tx, was.Id); {
				case pin == nil || !tooOld(pin, max(renewed(tx, pin.Id), lost)):
				case lapseIsSeen(tx, pin):
					end(tx, pin, true)
					lapsed = append(lapsed, pin)
				default:
					pin.Overdue = true
					tx.Put(pinPrefix+pin.Id, pin)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		logLapsed(lapsed)
	}
	return nil
}

func logLapsed(pins []*pb.Pin) {
	pinsLapsed.Add(float64(len(pins)))
	for _, pin := range pins {
		slog.Info("a pin lapsed", "id", pin.Id, "name", pin.Name, "user", pin.Owner.GetUser(), "snapshot", pin.Snapshot.GetNumber())
	}
}

// forget drops the oldest records of ended pins, and with them the names of site-wide pins.
func (n *Node) forget(ctx context.Context, lifetime time.Duration) error {
	type record struct {
		id string
		*pb.EndedPin
	}
	var all []record
	var cutoff int64
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		all, cutoff = nil, int64(uptime(tx)-rememberedLifetimes*lifetime)
		for id, ended := range quorum.List[pb.EndedPin](tx, endedPrefix) {
			all = append(all, record{id, ended})
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(all, func(a, b record) int { return cmp.Compare(a.UptimeNanos, b.UptimeNanos) })
	expired, _ := slices.BinarySearchFunc(all, cutoff, func(r record, cutoff int64) int { return cmp.Compare(r.UptimeNanos, cutoff) })
	for records := range slices.Chunk(all[:max(expired, len(all)-maxRemembered)], batch) {
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			forgotten := getInt(tx, forgottenKey)
			for _, r := range records {
				forgotten = max(forgotten, r.Revision)
				tx.Delete(endedPrefix + r.id)
				if r.Name != "" && !isSlurmName(r.Name) && idAt(tx, commonNamePrefix+r.Name) == r.id {
					putNamed(tx, commonNamePrefix+r.Name, nil)
				}
			}
			putInt(tx, forgottenKey, forgotten)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
