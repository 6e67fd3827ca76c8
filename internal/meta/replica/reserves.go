package replica

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// This is the leader's work with the reserves: see reserve.go. appoint.go chooses them.

// reservePatience is how long a snapshot waits for a reserve, and how long one may be silent or failing unremarked.
const reservePatience = 10 * time.Second

func listedReserves(state *control.State) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(state.Eligible), func(m *pb.Member) bool { return !slices.Contains(state.Reserves, m.Name) })
}

func (o *syncResult) catalogCopy() pb.CatalogCopy {
	if o == nil {
		return pb.CatalogCopy_CATALOG_COPY_UNKNOWN
	}
	return o.reply.CatalogCopy
}

func (r *Replica) needsReservesLocked() bool {
	return r.lastSync.catalogCopy() == pb.CatalogCopy_CATALOG_COPY_LACKING && len(r.state.Eligible) > 0
}

func (r *Replica) lacksPinnedLocked() bool {
	return slices.ContainsFunc(r.state.Pins, func(pin *pb.Pin) bool { return !r.history.Has(pin.Snapshot.Tree()) })
}

func (r *Replica) pinnedLocked(s tree.Snapshot) bool {
	return slices.ContainsFunc(r.state.Pins, func(pin *pb.Pin) bool { return pin.Snapshot.Tree().Same(s) })
}

func (r *Replica) reservedLocked(s tree.Snapshot) bool { return r.anyHasLocked(r.state.Reserves, s) }

func (r *Replica) anyHasLocked(reserves []string, s tree.Snapshot) bool {
	return slices.ContainsFunc(reserves, func(name string) bool { n := r.reserves[name]; return n != nil && n.up && n.snapshots.Has(s) })
}

// awaitReserves gives a reserve time to get the offer before any pin can. It reports whether none
// did. If they lagged the last time, it waits only once one has caught up.
func (r *Replica) awaitReserves(ctx context.Context, head, offer tree.Snapshot, lagged bool) (lag bool) {
	inTime := r.mu.AwaitFor(ctx, reservePatience, func() bool {
		lag = lagged && !r.reservedLocked(head)
		return lag || !r.needsReservesLocked() || r.reservedLocked(offer)
	})
	return lag || !inTime
}

// loan is what one reserve could give back to the site.
type loan struct {
	name      string
	all, lost tree.History
}

const lenderPrefix = "the reserve on "

// lenderLocked names a reserve as a sender, which mustn't be taken for the catalog node beside it.
func (r *Replica) lenderLocked(store string) string {
	if r.neighbours[store] != nil {
		return lenderPrefix + store
	}
	return store
}

// loanLocked finds a reserve with a pinned tree that no voter has. After a restore the later trees count too,
// up to the last that was shown: an evacuated pin needs the one that it had moved to, which it has forgotten.
func (r *Replica) loanLocked() (best loan) {
	live, known := r.liveLocked()
	if !known || !r.leading {
		return loan{}
	}
	for _, name := range r.state.Reserves {
		n := r.reserves[name]
		if n == nil || !n.up {
			continue
		}
		l, afterPin := loan{name: r.lenderLocked(name), all: n.snapshots}, false
		for _, s := range n.snapshots {
			pinned := r.pinnedLocked(s)
			wanted := pinned || afterPin && !r.state.Complete && s.Number <= max(r.state.Head.Number, r.state.Seen)
			if wanted && !r.history.Has(s) && !slices.ContainsFunc(live, func(n holdings) bool { return n.snapshots.Has(s) }) {
				l.lost = append(l.lost, s)
			}
			afterPin = afterPin || pinned
		}
		if len(l.lost) > 0 && (best.name == "" || r.senderFailures[l.name]/triesInTurn < r.senderFailures[best.name]/triesInTurn) {
			best = l
		}
	}
	return best
}

// verdict returns what the source has said of those trees, if it was asked about them.
func (o *syncResult) verdict(trees tree.History) (owns, disowns bool) {
	asked := o != nil && slices.ContainsFunc(o.reserved, trees.Has)
	return asked && o.reply.OwnsReserved, asked && !o.reply.OwnsReserved
}

// rivalsHeadLocked reports whether the head has a lost pinned tree's number, or a lower one than an older tree,
// which would follow it as the head. The source must then move the head on first, which a recovery would interrupt.
func (r *Replica) rivalsHeadLocked(l loan) bool {
	head := r.state.Head
	return head.Number > 0 && !l.all.Has(head) && slices.ContainsFunc(l.lost, func(s tree.Snapshot) bool {
		return s.Number == head.Number && s.UUID != head.UUID && r.pinnedLocked(s) || s.Number > head.Number && s.Taken.Before(head.Taken)
	})
}

// hasPlaceLocked is false while the head or a pin has a tree's number for another snapshot.
func (r *Replica) hasPlaceLocked(s tree.Snapshot) bool {
	other, taken := r.history.Numbered(s.Number)
	return !taken || other.UUID == s.UUID || !other.Same(r.state.Head) && !r.pinnedLocked(other)
}

// grantedLocked is the loan once the source has shown that it isn't from another set-up.
func (r *Replica) grantedLocked() loan {
	l := r.loanLocked()
	if owns, _ := r.lastSync.verdict(l.all); !owns || r.rivalsHeadLocked(l) {
		return loan{}
	}
	return l
}

// borrowingLocked reports whether the source had better wait for trees than list them again.
func (r *Replica) borrowingLocked() bool {
	l := r.loanLocked()
	_, disowns := r.lastSync.verdict(l.all)
	return slices.ContainsFunc(l.lost, r.hasPlaceLocked) && !disowns && !r.rivalsHeadLocked(l) && r.senderFailures[l.name] < triesInTurn
}

// mayBeReservedLocked keeps a pin from ending for want of its tree. One that the source has listed again needn't wait for silent reserves.
func (r *Replica) mayBeReservedLocked(pin *pb.Pin) bool {
	want := pin.Snapshot.Tree()
	listed, _ := r.lastSync.path().Numbered(want.Number)
	// A wiped state learns of its reserves only from the stores, which have as long to return as agents do.
	wiped := !r.state.Complete && !bytes.Equal(pin.Site, r.state.Origin) && r.lastSync.catalogCopy() == pb.CatalogCopy_CATALOG_COPY_LACKING
	if wiped && listed.UUID != want.UUID && !r.reservedLocked(want) {
		return true
	}
	return slices.ContainsFunc(r.state.Reserves, func(name string) bool {
		n := r.reserves[name]
		if n == nil || !n.up {
			return listed.UUID != want.UUID
		}
		_, disowns := r.lastSync.verdict(n.snapshots)
		return n.snapshots.Has(want) && !disowns
	})
}

func (r *Replica) reserveProblemsLocked() (problems []*pb.Problem) {
	if r.state == nil {
		return nil
	}
	for _, name := range r.state.Reserves {
		switch n := r.reserves[name]; {
		case n != nil && n.up:
			problems = append(problems, n.problems...)
		case n == nil && r.lacksPinnedLocked() || n != nil && time.Since(n.lastUp) > reservePatience:
			problems = append(problems, &pb.Problem{
				What:   fmt.Sprintf("store %q should keep the pinned trees, since the source has no copy of its catalog, and doesn't answer for them", name),
				Remedy: "start or upgrade it, and see its log; if its disk is lost, run `farsnap retire --dead`",
			})
		}
	}
	return problems
}
