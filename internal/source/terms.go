package source

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

const (
	maxTerms = 16
	// contestEnds is longer than a leader that is running leaves between its calls.
	contestEnds = pollLimit + 2*callGap
	// deposedFor is longer than the leader of a past epoch goes on calling. A count of calls would say
	// nothing, since each caller ends the other's long poll.
	deposedFor = 2 * contestEnds
)

// terms are those of a destination's leaders. One that calls again after a later one was deposed, or leads
// catalog nodes that were replaced. Each may have let the other's pins lapse, and the source can't tell which is right.
type terms struct {
	heard         []uint64        // the last caller's last
	began, latest time.Time       // of the contest
	returns       map[int64]stint // in this contest, by epoch
	// split says that two copies of the site have run side by side, each with stores of its own.
	// Silence doesn't show which is to stay, so it doesn't end that.
	split bool
}

// stint is a time in which an epoch's leaders kept returning, with no gap of contestEnds.
type stint struct{ first, last time.Time }

// hear notes a call. Its epoch is 0 unless stores have vouched for the caller.
func (t *terms) hear(term uint64, epoch int64, now time.Time) {
	switch i := slices.Index(t.heard, term); {
	case i < 0:
		t.heard = append(t.heard[max(len(t.heard)+1-maxTerms, 0):], term)
	case i < len(t.heard)-1:
		t.heard = append(slices.Delete(t.heard, i, i+1), term)
		if !t.contested(now) {
			t.began, t.returns = now, map[int64]stint{}
		}
		if t.latest = now; epoch != 0 {
			first := t.returns[epoch].first
			if now.Sub(t.returns[epoch].last) >= contestEnds {
				first = now
			}
			t.returns[epoch] = stint{first, now}
		}
		t.split = t.split || t.rivals(now) > 1
	}
}

func (t *terms) rivals(now time.Time) (count int) {
	for _, returns := range t.returns {
		if returns.last.Sub(returns.first) > deposedFor && now.Sub(returns.last) < contestEnds {
			count++
		}
	}
	return count
}

func (t *terms) contested(now time.Time) bool { return t.split || now.Sub(t.latest) < contestEnds }

// lasting is true of a contest that is more than a deposed leader's last call.
func (t *terms) lasting(now time.Time) bool {
	return t.split || t.contested(now) && t.latest.Sub(t.began) > contestEnds
}

func (t *terms) endSplit() {
	t.split = false
	clear(t.returns)
}

// successor returns the catalog nodes to which a destination has gone on from that set, if any.
// The set may itself have heard of a move that the ledger lacks.
func successor(d *pb.DestinationLedger, set *pb.CatalogSet) *pb.CatalogSet {
	switch latest := d.GetCatalogSet(); {
	case len(set.GetAddresses()) == 0:
	case !set.HasAny(latest.GetAddresses()) && (set.Since < latest.GetSince() || set.HasAny(d.GetLeftAddresses())):
		return latest
	case set.Successor.Outranks(latest.GetSince(), d.GetLeftAddresses()):
		return set.Successor
	}
	return nil
}

func superseded(d *pb.DestinationLedger, set *pb.CatalogSet) bool { return successor(d, set) != nil }

// followSet makes a set the latest.
func followSet(d *pb.DestinationLedger, set *pb.CatalogSet) {
	if len(set.GetAddresses()) == 0 {
		return
	}
	since := max(set.Since, d.CatalogSet.GetSince(), set.Successor.GetSince())
	if superseded(d, set) {
		since++
	}
	d.LeftAddresses = set.Others(d.LeftAddresses, set.Former(), d.CatalogSet.GetAddresses(), set.Successor.GetAddresses())
	d.CatalogSet = &pb.CatalogSet{Addresses: set.Addresses, Since: since}
}

func (s *daemon) hearTermLocked(name string, c *contact, req *pb.SyncRequest, now time.Time) {
	c.catalogSet = req.CatalogSet
	epoch := req.Epoch
	if req.Unvouched {
		epoch = 0
	}
	c.terms.hear(req.Term, epoch, now)
	if superseded(s.ledger.Destinations[name], req.CatalogSet) && req.Complete && len(req.Needs) == 0 {
		c.terms.endSplit() // The earlier copy has no pin to lose, and the ledger protects the later one's.
	}
}

// chooseCallerLocked takes the operator's word that the catalog nodes which are calling are the ones to stay.
func (s *daemon) chooseCallerLocked(name string, c *contact, now time.Time) error {
	if s.contestProblemLocked(name, c) == nil {
		return nil
	}
	if c.heard.Sub(c.terms.latest) < contestEnds || now.Sub(c.heard) >= contestEnds {
		return status.Errorf(codes.FailedPrecondition, "destination %q has two sets of catalog nodes, and neither is calling alone; "+
			"run only those that are to stay, and try again in %s", name, deposedFor)
	}
	err := s.recordLocked(name, func(d *pb.DestinationLedger) { followSet(d, c.catalogSet) })
	if err == nil {
		c.terms.endSplit()
	}
	return err
}

func (s *daemon) contestProblemLocked(name string, c *contact) *pb.Problem {
	switch d := s.ledger.Destinations[name]; {
	case c.terms.lasting(time.Now()):
		return &pb.Problem{
			What: fmt.Sprintf("two sets of catalog nodes speak for destination %q, so its holds stay", name),
			Remedy: fmt.Sprintf("stop the catalog nodes that were replaced, and take their addresses out of destination.catalogs on every machine; "+
				"if this stays after that, run `farsnap takeover %s` at the source", name),
		}
	case superseded(d, c.catalogSet):
		return &pb.Problem{
			What: fmt.Sprintf("the catalog nodes that last spoke for destination %q were replaced by %q, so its holds stay", name, successor(d, c.catalogSet).Addresses),
			Remedy: fmt.Sprintf("stop %q and start the later ones; if the site has gone back to these for good, "+
				"run `farsnap takeover %s` at the source", c.catalogSet.Addresses, name),
		}
	}
	return nil
}
