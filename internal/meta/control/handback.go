package control

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// testimony is a store's copy on its way into the state.
type testimony struct {
	who    string
	header *pb.WitnessHeader
	all    *pb.WitnessPage
	brief  bool // it has only the header, and says nothing of any pin
	ours   bool // it isn't known to be another site's
	newest bool // it is ours, and from a later state than any that this one includes
}

// prevails reports whether the copy may end pins and open them. At any other time a store's
// word only adds what was lost, so that one store can't undo what the site has done.
func (t *testimony) prevails(tx *quorum.Tx) bool { return t.newest && unvouched(tx) }

// hearStore takes the header of a store's copy as evidence, and reports whether its pages may be too.
func (n *Node) hearStore(ctx context.Context, from *testimony) (news bool, err error) {
	header, theirs := from.header, from.header.Custody
	err = n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		custody := getCustody(tx)
		from.ours = len(custody.KnownAs) == 0 || len(theirs.GetKnownAs()) == 0 || bytes.Equal(custody.KnownAs, theirs.KnownAs)
		known := from.ours && covers(custody.Lineage, header.Revision)
		from.newest = from.ours && theirs != nil && header.Revision > newestOf(custody.Lineage)
		if from.newest && len(theirs.KnownAs) > 0 && dismissed(tx, header.Head) { // The site has got there itself since the backup.
			restore := getRestore(tx)
			restore.Dismissed = slices.DeleteFunc(restore.Dismissed, func(mark uint64) bool { return mark == header.Head })
			tx.Put(restoreKey, restore)
			return false, nil
		}
		if news = !known && !dismissed(tx, header.Head); news && from.ours {
			passRevision(tx, header.Revision)
		}
		if news && (from.newest || len(custody.Lineage) == 0) {
			takeInAmnesia(tx, header.Amnesia)
		}
		if news && from.newest {
			takeInWays(tx, header.Ways)
		}
		if seen := header.Head; news {
			if from.ours {
				notePromise(tx, theirs.GetKnownAs(), header.Confirmed)
			}
			if seen <= getNext(tx).Number {
				seen = 0
			}
			n.witness(tx, seen, from.who, from.ours && theirs != nil)
			noteSeen(tx, from)
		}
		return true, nil
	})
	return news, err
}

// takeIn brings the state up to a store's copy. It renews nothing. The lineage comes last, so
// that the next leader does it all again if this one stops half way.
func (n *Node) takeIn(ctx context.Context, from *testimony) error {
	for pins := range slices.Chunk(from.all.Pins, batch) {
		if err := checkRenewal(pins); err != nil {
			return err
		}
	}
	state, err := n.State(ctx)
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return inBatches(ctx, n, from.ended(state.Pins.List()), from.drop) },
		func() error { return n.putBackAll(ctx, from) },
		func() error { return inBatches(ctx, n, slices.Collect(maps.Keys(from.all.Names)), from.endName) },
		func() error { return n.takeInRules(ctx, from) },
		func() error { return n.takeInSpent(ctx, from.all.Spent) },
		func() error { return inBatches(ctx, n, slices.Collect(maps.Keys(from.all.Jobs)), from.tieAgain) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return n.takeInCustody(ctx, from)
}

func (n *Node) takeInCustody(ctx context.Context, from *testimony) error {
	theirs := from.header.Custody
	if !from.ours || theirs == nil {
		return nil
	}
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		custody := getCustody(tx)
		// A brief copy adds nothing to the lineage, so an older whole one prevails after it, but not in this.
		if from.prevails(tx) && from.header.Revision > getInt(tx, votersFromKey) {
			custody.Voters, custody.NextVoters = theirs.Voters, theirs.NextVoters
			putInt(tx, votersFromKey, from.header.Revision)
		}
		if len(custody.KnownAs) == 0 {
			setKnownAs(tx, custody, theirs.KnownAs)
		}
		if !from.brief {
			past := slices.DeleteFunc(slices.Clone(theirs.Lineage), func(s *pb.Span) bool { return s.Last > from.header.Revision })
			custody.Lineage = extended(custody.Lineage, past...)
		}
		tx.Put(custodyKey, custody)
		return nil
	})
}

func inBatches[T any](ctx context.Context, n *Node, all []T, fn func(*quorum.Tx, T)) error {
	for some := range slices.Chunk(all, batch) {
		if err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, one := range some {
				fn(tx, one)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// ended returns the ids of the live pins that the copy's state once had, and has no more.
func (t *testimony) ended(live []*pb.Pin) (ids []string) {
	kept := map[string]bool{}
	for _, pin := range t.all.Pins {
		kept[pin.Id] = true
	}
	for _, pin := range live {
		if !kept[pin.Id] && hasHad(t.header.Custody.GetLineage(), pin) {
			ids = append(ids, pin.Id)
		}
	}
	return ids
}

// drop removes a pin that has ended since the backup. It leaves no record of the end: a pin that
// was being made as the copy was read looks the same, and a later copy or its agent then brings it back.
func (t *testimony) drop(tx *quorum.Tx, id string) {
	if pin := getPin(tx, id); pin != nil && t.prevails(tx) {
		remove(tx, pin)
	}
}

// putBackAll takes pins of one name in different transactions, since none sees its own writes.
func (n *Node) putBackAll(ctx context.Context, from *testimony) error {
	for pins := from.all.Pins; len(pins) > 0; {
		var now, later []*pb.Pin
		taken := map[string]bool{}
		for _, pin := range pins {
			if key := nameKey(pin.Owner.GetUid(), pin.Name); pin.Name != "" && taken[key] {
				later = append(later, pin)
			} else {
				now, taken[key] = append(now, pin), true
			}
		}
		if err := inBatches(ctx, n, now, func(tx *quorum.Tx, pin *pb.Pin) {
			if from.putBack(tx, pin) {
				n.witness(tx, 0, from.who, true)
			}
		}); err != nil {
			return err
		}
		pins = later
	}
	return nil
}

// putBack adds one of a store's pins, and reports whether that was lost. One whose name a
// pin with a better claim has is left to its agents, and a pin that loses its name here lapses.
func (t *testimony) putBack(tx *quorum.Tx, pin *pb.Pin) (lost bool) {
	if live := getPin(tx, pin.Id); live != nil {
		if (pin.Claimed > live.Claimed || pin.Chosen > live.Chosen || pin.LaterLost > live.LaterLost) && t.prevails(tx) {
			live.Claimed, live.Chosen, live.LaterLost = max(live.Claimed, pin.Claimed), max(live.Chosen, pin.Chosen), max(live.LaterLost, pin.LaterLost)
			tx.Put(pinPrefix+live.Id, live)
		}
		if pin.Changed > live.Changed && (t.prevails(tx) || !pin.Shared()) {
			live.Sharing, live.LifetimeNanos, live.Changed = pin.Sharing, pin.LifetimeNanos, pin.Changed
			addPin(tx, live, lastOfName(tx, live) == live.Id)
		}
		return false
	}
	if ended := getEnded(tx, pin.Id); ended != nil && ended.Name != pin.Name && pin.Name != "" && lastOfName(tx, pin) == "" {
		putNamed(tx, nameKey(pin.Owner.GetUid(), pin.Name), &pb.NamedPin{Id: pin.Id, Revision: pin.Revision}) // It was ended by its id while it was lost.
	}
	if hasEnded(tx, pin.Id, pin.Revision) || !t.prevails(tx) && nameOutlived(tx, pin) {
		return false
	}
	rival := getPin(tx, lastOfName(tx, pin))
	if rival == nil || rival.Revision < pin.Revision && t.ours && !isOwn(tx, rival) && !sameOrigin(pin, rival) ||
		rival.Revision < pin.Revision && sameOrigin(pin, rival) && succeeds(tx, pin, rival) {
		addPin(tx, atOwnHold(pin), true)
	} else if pin.Kept() && isSlurmName(pin.Name) && t.prevails(tx) { // A later job has taken its name.
		addPin(tx, atOwnHold(pin), false)
	}
	return true
}

// endName takes in a name whose pin has ended, unless a later pin has had it.
func (t *testimony) endName(tx *quorum.Tx, key string) {
	ended := t.all.Names[key]
	if !isNameKey(key) || len(key) > maxNameKeyBytes || checkID(ended.GetId()) != nil {
		return
	}
	last := getNamed(tx, key)
	if live := getPin(tx, last.Id); live != nil {
		if !t.prevails(tx) || live.Id != ended.Id {
			return
		}
		end(tx, live, false)
	} else if last.Id != ended.Id && last.Revision >= ended.Revision || getPin(tx, ended.Id) != nil {
		return
	}
	if last.Id != ended.Id {
		tx.Put(key, ended) // Without a mark: there may be all of them.
	}
	if name, common := strings.CutPrefix(key, commonNamePrefix); common && !isSlurmName(name) && getEnded(tx, ended.Id) == nil {
		// A site-wide name is forgotten with the record of its pin.
		tx.Put(endedPrefix+ended.Id, &pb.EndedPin{Name: name, Revision: ended.Revision, UptimeNanos: int64(uptime(tx))})
	}
}

// tieAgain puts back the tie of a job that has none: to a live pin, and after a restore
// to an ended one too. Slurm's sweep removes those whose jobs have finished.
func (t *testimony) tieAgain(tx *quorum.Tx, job string) {
	if id := t.all.Jobs[job]; idOfJob(tx, job) == "" && (getPin(tx, id) != nil || t.ours && getRestore(tx).UntilUptimeNanos != 0) {
		putTie(tx, job, id)
	}
}

// nameOutlived reports that a pin which isn't live has ended, by what has become of its name.
func nameOutlived(tx *quorum.Tx, pin *pb.Pin) bool {
	if pin.Name == "" {
		return false
	}
	last := getNamed(tx, nameKey(pin.Owner.GetUid(), pin.Name))
	return last.Id == pin.Id || last.Revision > pin.Revision && hasHad(getCustody(tx).Lineage, pin) && getPin(tx, last.Id) == nil
}

// atOwnHold returns a lost pin as it was made. If it has been evacuated since, the
// source no longer has that hold, and asks for the evacuation to be repeated.
func atOwnHold(pin *pb.Pin) *pb.Pin {
	pin = proto.CloneOf(pin)
	pin.Hold, pin.NextHold, pin.IdleSeconds, pin.Use, pin.Joined = pin.Snapshot.Number, 0, 0, 0, len(pin.Subtree) > 0
	pin.WholeMove, pin.KeptWhole, pin.FirstCopied, pin.FirstCopies, pin.CopiedTo = 0, false, false, nil, 0
	pin.Move, pin.Moved, pin.Abandoned, pin.Unclaimed, pin.Overdue, pin.LapsesInSeconds = 0, 0, nil, false, false, 0
	return pin
}

// handedBack is the Changed of a pin that is known only on an agent's word.
const handedBack = -1

// takeBack adds a pin that an agent has and the destination has lost. The agent can't know
// whether it is still shared, so it is private until a store says otherwise.
//
// If another pin has its name, only one tree stays under it. A pin of an earlier state, which
// may be another set-up's, gives way. Otherwise the older pin goes if it had ended before the
// newer was made; and if not, the newer was made only for want of it, and goes unless it has
// the same snapshot, or its owner has asked for it despite the restore.
func takeBack(tx *quorum.Tx, pin *pb.Pin) {
	if pin = atOwnHold(pin); pin.Shared() {
		pin.Sharing = pb.Sharing_SHARING_PRIVATE
	}
	pin.Changed, pin.Claimed = handedBack, revision(tx)
	outdate(pin, getNamed(tx, nameKey(pin.Owner.GetUid(), pin.Name)).Lost)
	rival := getPin(tx, lastOfName(tx, pin))
	if rival == nil {
		addPin(tx, pin, true)
		return
	}
	winner, loser := rival, pin
	if pin.Revision < rival.Revision {
		winner, loser = pin, rival
	}
	switch same := sameOrigin(pin, rival); {
	case same && succeeds(tx, loser, winner):
		winner, loser = loser, winner
	case pin.Snapshot.Tree().Same(rival.Snapshot.Tree()):
		addPin(tx, pin, false)
		return
	case madeOnItsOwnersWord(tx, rival):
		winner, loser = rival, pin
	case !same && !isOwn(tx, winner): // The other is this state's, or that of a later one.
		winner, loser = loser, winner
	}
	slog.Warn("after a restore two pins have one name; ending one, so its views go stale", "name", pin.Name,
		"kept_snapshot", winner.Snapshot.Number, "ended_snapshot", loser.Snapshot.Number, "ended_id", loser.Id)
	end(tx, loser, false)
	if winner == pin {
		addPin(tx, pin, true)
	}
}

// succeeds reports whether newer started its name afresh after older, or a pin later still, had ended.
func succeeds(tx *quorum.Tx, newer, older *pb.Pin) bool {
	replaced := getEnded(tx, newer.Replaces)
	return newer.Replaces != "" && newer.Replaces != older.Replaces && (replaced == nil || replaced.Revision >= older.Revision)
}
