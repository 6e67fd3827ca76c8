package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
)

// senderSilence outlasts a neighbour's wait for a segment that it relays.
const senderSilence = 30 * time.Second

var errSilent = errors.New("the neighbour has stopped sending; its disk may hang")

// ownWantsLocked returns the head, what pins show and hold, and on the leader
// what the source has to send.
func (r *Replica) ownWantsLocked() tree.History {
	if r.state == nil {
		return nil
	}
	// A pin that was handed back may be another set-up's. It mustn't hide what is known under its number.
	// Nor may any tree replace one that is on its way to be the head, which nobody might then have.
	wanted := tree.History{r.state.Head, r.state.Next, r.publishing}
	var unknown []tree.Snapshot
	for _, pins := range r.state.Pins.Groups() {
		if s := pins.Snapshot; r.numberedLocked(s.Number).Same(s) {
			wanted = append(wanted, s)
		} else {
			unknown = append(unknown, s)
		}
		if pins.Hold != pins.Snapshot.Number {
			wanted = append(wanted, r.numberedLocked(pins.Hold))
		}
		for _, hold := range []uint64{pins.NextHold, pins.CopiedTo} {
			if hold != 0 {
				wanted = append(wanted, r.numberedLocked(hold))
			}
		}
	}
	return wanted.With(r.lastSync.offer()).With(r.lastSync.path()...).With(unknown...)
}

// numberedLocked finds the snapshot behind a hold, which a pin gives only by number.
func (r *Replica) numberedLocked(number uint64) tree.Snapshot {
	found, ok := r.history.Numbered(number)
	for _, n := range r.neighbours {
		if !ok {
			found, ok = n.snapshots.Numbered(number)
		}
	}
	return found
}

// wantedLocked adds the leader's wants, which are never older than its offer:
// so a node that takes the offer has first taken every pin below it.
func (r *Replica) wantedLocked(live []holdings) tree.History {
	wanted := r.ownWantsLocked()
	for _, n := range live {
		wanted = wanted.With(n.wanted...)
	}
	return wanted
}

func (r *Replica) nextStepLocked() step {
	live, known := r.liveLocked()
	if !known {
		return step{}
	}
	o := planInput{
		own: r.history, wanted: r.wantedLocked(live),
		neighbours: live, failures: r.senderFailures, sourcePath: r.lastSync.path(),
	}
	// The head may have moved on since a transfer began, but starting again might never end.
	if begun := r.unfinishedLocked(); begun.Number < o.wanted.Newest().Number {
		o.wanted = o.wanted.With(begun)
	}
	if r.mirrored != nil {
		if restoring(live) && r.history.Newest().Number > o.wanted.Newest().Number {
			return step{} // Jobs may be on its newer trees, which the voters have lost.
		}
		o.neighbours = asSuppliers(live, r.cfg.Node.Name)
	}
	if r.lastSync != nil {
		o.baseUnknown = r.lastSync.reply.BaseUnknown && r.lastSync.newest.Same(r.history.Newest())
	}
	return o.next()
}

// follow is the only task that adds to the catalog.
func (r *Replica) follow(ctx context.Context) {
	task := "bring the catalog of node " + r.cfg.Node.Name + " up to date"
	const remedy = "check the sender, and the room in node.dir; the node keeps trying"
	for failures := 0; ctx.Err() == nil; {
		var s step
		r.mu.AwaitFor(ctx, heartbeat, func() bool { s = r.nextStepLocked(); return s != step{} })
		err := r.take(ctx, s)
		r.reloadHistory()
		if err == nil {
			failures = 0
			r.failures.Note(task, remedy, nil)
			continue
		}
		// A sender that restarts or a leader that changes is no news.
		if failures++; failures > 3 && ctx.Err() == nil {
			r.failures.Note(task, remedy, err)
		}
		r.mu.AwaitFor(ctx, min(retryDelay*time.Duration(failures), 2*time.Second), func() bool { return r.nextStepLocked() != s })
	}
}

func (r *Replica) take(ctx context.Context, s step) error {
	switch damage := r.catalog.Damage(); {
	case damage != nil:
		return r.dropDamaged(damage)
	case s.rewind:
		to := r.catalog.Before(s.fetch.Number)
		slog.Warn("going back for a snapshot that this node lacks", "snapshot", s.fetch.Number, "to", to.Number)
		return r.catalog.Rollback(ctx, to)
	case s.drop:
		return r.catalog.Reclaim(ctx, func(own tree.Snapshot) bool { return own.Number != s.fetch.Number })
	case s.fetch.Number == 0:
		return nil
	}
	err := r.fetch(ctx, s)
	if errors.Is(err, transfer.ErrNoBase) && s.sender == "" {
		s.whole = true
		err = r.fetch(ctx, s)
	}
	if base := r.catalog.Before(s.fetch.Number); errors.Is(err, catalog.ErrDigest) && base.Number > 0 {
		// Either end may be at fault. If it is this one, Verify marks the damage.
		err = errors.Join(err, r.catalog.Verify(ctx, base))
	}
	return err
}

// dropDamaged waits until the head can be fetched again. Till then the catalog's
// sound parts are better than none, and the rest gives errors.
func (r *Replica) dropDamaged(damage error) error {
	r.mu.Lock()
	live, known := r.liveLocked()
	head := r.headLocked()
	supplied := slices.ContainsFunc(live, func(n holdings) bool { return n.snapshots.Has(head) }) ||
		r.lastSync != nil && r.lastSync.path().Has(head) && len(r.linkFailure.List()) == 0
	if !known || !supplied {
		r.mu.Unlock()
		return fmt.Errorf("%w; no other node has the head, and the source is out of reach", damage)
	}
	r.history = nil
	r.mu.NotifyLocked()
	r.mu.Unlock()
	slog.Error("the catalog is damaged; dropping it, to fetch it again", "error", damage)
	return r.catalog.Wipe()
}

func (r *Replica) fetch(ctx context.Context, s step) error {
	r.mu.Lock()
	from, lost := r.source, func() bool { return !r.lastSync.path().Has(s.fetch) }
	if n := r.neighbours[s.sender]; n != nil {
		from, lost = n.remote, func() bool { return !n.up }
	} else if s.sender != "" {
		r.mu.Unlock()
		return nil // it has just left the site
	}
	r.transfers.begin(r.history.Before(s.fetch.Number), s)
	r.askedSource = r.transfers.fromSource
	fresh := s.sender != "" && !r.target.Same(s.fetch)
	if fresh {
		r.target = s.fetch
	}
	r.mu.NotifyLocked()
	r.mu.Unlock()
	if fresh {
		r.files.Time(func() { saveTarget(r.cfg.Node.Dir, s.fetch) })
	}

	ctx, cancel := r.until(ctx, lost)
	defer cancel()
	pull := r.receiver.Pull
	if s.whole {
		pull = r.receiver.PullWhole
	}
	pulling, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if s.sender != "" { // The source may be held to any rate.
		go r.watchSender(pulling, s, giveUp)
	}
	err := pull(pulling, from.bulk(), s.fetch)
	if err != nil && errors.Is(context.Cause(pulling), errSilent) {
		err = errSilent
	}
	progress := r.receiver.Progress()
	r.mu.Update(func() {
		r.history = r.catalog.Snapshots()
		r.transfers.end(progress, err == nil)
		switch {
		case err == nil:
			r.senderFailures, r.diskFailures, r.starvedBy = map[string]int{}, 0, ""
		case ctx.Err() != nil:
		case errors.Is(err, errSilent):
			r.senderFailures[s.sender] += triesInTurn
		case transfer.SendersFault(err):
			r.senderFailures[s.sender]++
		default:
			r.diskFailures, r.diskFailed = r.diskFailures+1, time.Now()
		}
	})
	return err
}

// watchSender ends a transfer from a neighbour that is up but sends nothing, as when its disk
// hangs. The time doubles at each of its turns, so that a transfer that is only slow ends too.
func (r *Replica) watchSender(ctx context.Context, s step, giveUp context.CancelCauseFunc) {
	r.mu.Lock()
	limit := senderSilence << min(r.senderFailures[s.sender]/triesInTurn, 6)
	r.mu.Unlock()
	for got := int64(-1); monitor.Sleep(ctx, heartbeat); {
		silence, bytes := r.receiver.Silence(), r.receiver.Progress().Bytes
		if silence > limit {
			giveUp(errSilent)
		}
		r.noteSupply(s, silence, got >= 0 && bytes > got)
		got = bytes
	}
}

func (r *Replica) reloadHistory() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if history := r.catalog.Snapshots(); !slices.EqualFunc(history, r.history, tree.Snapshot.Same) {
		r.history = history
		r.mu.NotifyLocked()
	}
}
