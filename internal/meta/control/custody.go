package control

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// Catalog nodes that have all restarted can't tell whether their disks are old. So the
// leader keeps a copy of the state on some stores, and there is one rule:
//
//	A head, and anything that changes what a name means, is confirmed once most of the
//	voting stores have it. After a restart nothing is granted until most of them have been heard.
//
// Only an intact copy counts, so a store that was wiped or restored too is no witness. voters.go
// chooses who votes. When exactly half are down, the other half go on alone. Any change of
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
		doubtTries(tx)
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
