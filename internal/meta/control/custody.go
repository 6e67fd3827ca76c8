package control

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// Catalog nodes that have all restarted can't tell whether their disks are old. So the
// leader keeps a copy of the state on every store, and there is one rule:
//
//	A head, and anything that changes what a name means, is confirmed once most of the
//	voting stores have it. After a restart nothing is granted until most of them have been heard.
//
// Only an intact copy counts, so a store that was wiped or restored too is no witness. All
// stores vote, except that when exactly half are down, the other half go on alone. Any change of
// the voters is first written to at least half of the old ones, so most of those always include
// one that knows of it.
//
// Pins without a name aren't waited for. Only their agents can ask for them, and hand them back.

// maxSpans bounds the lineage, which gains a span with each restart of all nodes.
const maxSpans = 64

func getCustody(tx *quorum.Tx) *pb.Custody {
	custody := &pb.Custody{}
	tx.Get(custodyKey, custody)
	custody.ProtoReflect().SetUnknown(nil) // A leader's first record thus clears the fields of earlier releases.
	return custody
}

// revision rises with every change, across restores too. The quorum's own does that by the clock,
// which may have been put back since, so the state's runs ahead of it as far as the stores' copies need.
func revision(tx *quorum.Tx) int64 { return tx.Revision() + getInt(tx, leadKey) }

// thisSpan is what the state has had since its founding, or since its revision last leapt.
func thisSpan(tx *quorum.Tx) *pb.Span {
	return &pb.Span{Epoch: tx.Founded().UnixMicro() + getInt(tx, leadKey), Last: revision(tx)}
}

// passRevision makes all revisions from now on later than a copy's.
func passRevision(tx *quorum.Tx, theirs int64) {
	if behind := theirs - thisSpan(tx).Epoch; behind >= 0 {
		putInt(tx, leadKey, getInt(tx, leadKey)+behind+1)
	}
}

// covers reports whether a lineage includes what happened at a revision.
func covers(lineage []*pb.Span, revision int64) bool {
	return len(lineage) == maxSpans && revision < lineage[0].Epoch ||
		slices.ContainsFunc(lineage, func(s *pb.Span) bool { return s.Epoch <= revision && revision <= s.Last })
}

// hasHad reports whether a state with that lineage has known a pin. One without an origin is from before any lineage.
func hasHad(lineage []*pb.Span, pin *pb.Pin) bool {
	return covers(lineage, pin.Revision) || len(pin.Site) == 0 && pin.Revision < newestOf(lineage)
}

func newestOf(lineage []*pb.Span) int64 {
	if len(lineage) == 0 {
		return 0
	}
	return lineage[len(lineage)-1].Last
}

// extended returns a lineage that also has more.
func extended(lineage []*pb.Span, more ...*pb.Span) []*pb.Span {
	all := slices.Concat(lineage, more)
	slices.SortFunc(all, func(a, b *pb.Span) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.Last, a.Last)) })
	all = slices.CompactFunc(all, func(a, b *pb.Span) bool { return a.Epoch == b.Epoch })
	return all[max(len(all)-maxSpans, 0):]
}

// tally is how many of some stores pass a test, less how many don't.
func tally(stores []string, test func(string) bool) (lead int) {
	for _, name := range stores {
		if lead--; test(name) {
			lead += 2
		}
	}
	return lead
}

// confirms reports whether a change is safe once those stores have it. A site without stores has nobody to wait for.
func confirms(c *pb.Custody, has func(string) bool) bool {
	if len(c.NextVoters) > 0 {
		return tally(c.Voters, has) >= 0 && tally(c.NextVoters, has) > 0
	}
	return len(c.Voters) == 0 || tally(c.Voters, has) > 0
}

// recalls reports whether those stores together have all that was ever confirmed.
func recalls(c *pb.Custody, intact func(string) bool) bool {
	return tally(c.Voters, intact) > 0 && (len(c.NextVoters) == 0 || tally(c.NextVoters, intact) > 0)
}

// nextVoters returns who should vote in place of the voters, or nil. It begins no change
// that can't be finished, since a restart would then wait for both sets.
func nextVoters(voters, listed []string, well func(string) bool) []string {
	next := listed
	if tally(listed, well) == 0 {
		next = slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return !well(name) })
	}
	if len(next) == 0 || slices.Equal(next, voters) || !confirms(&pb.Custody{Voters: voters, NextVoters: next}, well) {
		return nil
	}
	return next
}

// dropVoter follows the word that nothing more will come from a store.
func dropVoter(tx *quorum.Tx, name string) {
	custody := getCustody(tx)
	if unvouched(tx) && slices.Contains(custody.Voters, name) {
		putInt(tx, droppedKey, getInt(tx, droppedKey)+1) // Most of those that are left needn't have all that was confirmed.
	}
	retired := func(voter string) bool { return voter == name }
	custody.Voters, custody.NextVoters = slices.DeleteFunc(custody.Voters, retired), slices.DeleteFunc(custody.NextVoters, retired)
	tx.Put(custodyKey, custody)
}

// awaitHandedOver holds a retiring store's last word until the voters have gone on without it. Its
// copy stays intact, and would otherwise help to vouch for a state that still counts it.
func (n *Node) awaitHandedOver(ctx context.Context, name string) error {
	return n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		site, custody := n.storedSite(tx), getCustody(tx)
		i, listed := findStore(site, name)
		return !listed || !site.Stores[i].Retiring || !slices.Contains(slices.Concat(custody.Voters, custody.NextVoters), name), nil
	})
}

// unvouched reports that the state may be an old one, whose witnesses are yet to be heard.
// Wiped nodes look like a new site until somebody has shown the loss, and have no head till then.
func unvouched(tx *quorum.Tx) bool {
	return !inEpoch(tx, vouchedKey) && (getRestore(tx).UntilUptimeNanos != 0 || tx.Roster().Refounded && getInt(tx, heardKey) != 0)
}

func inEpoch(tx *quorum.Tx, key string) bool { return getInt(tx, key) == tx.Founded().UnixMicro() }

// setInEpoch writes only a change.
func setInEpoch(tx *quorum.Tx, key string, so bool) {
	if was := inEpoch(tx, key); so && !was {
		putInt(tx, key, tx.Founded().UnixMicro())
	} else if was && !so {
		tx.Delete(key)
	}
}

// markUnwitnessed notes that a key has changed. The leader clears the mark once that is confirmed.
func markUnwitnessed(tx *quorum.Tx, key string) {
	tx.Put(unwitnessedPrefix+key, wrapperspb.UInt64(rand.Uint64()))
}

func unwitnessed(tx *quorum.Tx, key string) bool {
	return tx.Get(unwitnessedPrefix+key, &wrapperspb.UInt64Value{})
}
