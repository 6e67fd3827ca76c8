package source

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
)

// A destination is a name and a site's id. A site whose name another had first gets a suffix,
// so that neither speaks for the other. That includes a site that has lost its id with all
// its disks, which can't be told from another.

func goesBy(name, own string, site []byte) bool {
	return name == own || name == pb.SecondName(own, site)
}

// siteLocked returns the id of the site that has that name, if it is known.
func (s *daemon) siteLocked(name string) []byte {
	if site := s.ledger.Destinations[name].GetSite(); len(site) > 0 || s.contacts[name] == nil {
		return site
	}
	return s.contacts[name].site
}

// findLocked returns the name of a site that calls itself own.
func (s *daemon) findLocked(own string, site []byte) (string, bool) {
	for _, name := range slices.Concat(slices.Collect(maps.Keys(s.ledger.Destinations)), slices.Collect(maps.Keys(s.contacts))) {
		if len(site) > 0 && goesBy(name, own, site) && bytes.Equal(s.siteLocked(name), site) {
			return name, true
		}
	}
	return "", false
}

// nameLocked returns the name under which the source knows a caller.
func (s *daemon) nameLocked(req *pb.SyncRequest) string {
	if name, known := s.findLocked(req.Destination, req.Site); known {
		return name
	}
	for _, text := range req.Roll { // After a loss of the roll, a second site may be the first to call.
		e := ledger.ParseEntry(text)
		if len(e.Site) > 0 && bytes.Equal(e.Site, req.Site) && goesBy(e.Name, req.Destination, req.Site) && len(s.siteLocked(e.Name)) == 0 {
			return e.Name
		}
	}
	if len(req.Site) == 0 || len(s.siteLocked(req.Destination)) == 0 {
		return req.Destination
	}
	return pb.SecondName(req.Destination, req.Site)
}

// callGap is longer than a destination takes from one call to the next. After silentGap, even a starved one has called.
const callGap, silentGap = time.Second, 3 * time.Second

// outlasts reports whether a site has gone on calling beside the caller of that term, which then isn't that site with its state lost.
func (c *contact) outlasts(term uint64) bool {
	return c != nil && c.rival == term && !c.rivalSince.IsZero() && c.heard.Sub(c.rivalSince) > pollLimit
}

// awaitNamesake keeps a caller without an id waiting until the site of its name has outlasted it, or fallen silent.
// The caller can't take back what it is told of that site's pins, so without either its call runs out, and the next waits on.
func (s *daemon) awaitNamesake(ctx context.Context, req *pb.SyncRequest) {
	var first *contact
	s.mu.Update(func() {
		if first = s.contacts[req.Destination]; first != nil && (first.rival != req.Term || first.rivalSince.IsZero()) {
			first.rival, first.rivalSince = req.Term, time.Now()
		}
	})
	for known := first == nil; !known && ctx.Err() == nil; {
		known = s.mu.AwaitFor(ctx, callGap/4, func() bool {
			return first.outlasts(req.Term) || first.open == 0 && time.Since(first.left) > silentGap
		})
	}
}

// greetLocked answers a site that has yet to learn its id. It may be any, so no page changes.
// Meanwhile it can have the head of the site that has its name, which stays held.
func (s *daemon) greetLocked(req *pb.SyncRequest) *pb.SyncReply {
	if s.contacts[req.Destination].outlasts(req.Term) { // It needn't wait for that site's stores.
		return &pb.SyncReply{Roll: req.Roll}
	}
	d := s.ledger.Destinations[req.Destination]
	reply := &pb.SyncReply{
		Claimed: s.claimedLocked(req.Destination), Roll: req.Roll,
		Acknowledged: d.GetAcknowledged().GetNumber(), NewestPin: d.GetNewestPin(),
	}
	if reply.Acknowledged > 0 && !d.Retired && s.history.Has(d.Acknowledged.Tree()) {
		reply.Offer, reply.BaseUnknown = d.Acknowledged, !s.history.Has(pb.History(req.Catalog).Newest())
		reply.Path = pb.FromHistory(s.pathLocked(&pb.DestinationLedger{Acknowledged: d.Acknowledged, Needs: d.Needs}, req))
	}
	return reply
}

// predecessorLocked names the page that tells a site whether it was wiped or restored: its own,
// unless it has no snapshot yet and may be another that had its name. A page may lack a head that the site has.
func (s *daemon) predecessorLocked(name string, c *contact) string {
	d := s.ledger.Destinations[name]
	if c.Head.Number > 0 || d.GetAcknowledged().GetNumber() > 0 || s.ledger.Destinations[c.calls].GetRetired() || s.contacts[c.calls].outlasts(c.term) {
		return name
	}
	return c.calls
}

// replacedLocked reports whether a destination is silent while another site calls by its name,
// as after all of its disks were wiped. Its holds stay, but nobody waits for it. Two that have
// called side by side are two sites.
func (s *daemon) replacedLocked(name string) bool {
	var last time.Time
	if c := s.contacts[name]; c != nil && c.calling() {
		return false
	} else if c != nil {
		last = c.heard
	} else if s.ledger.Destinations[name].GetHasNamesake() {
		return false
	}
	for other, c := range s.contacts {
		if other != name && goesBy(name, c.calls, s.siteLocked(name)) && c.calling() && c.met.After(last) {
			return true
		}
	}
	return false
}

// hasNamesakeLocked reports whether a site has called since another of its name first did.
func (s *daemon) hasNamesakeLocked(c *contact) bool {
	for _, other := range s.contacts {
		if other != c && other.calls == c.calls && other.heard.After(c.met) && c.heard.After(other.met) {
			return true
		}
	}
	return false
}

// claimedLocked reports whether a site has had that name. An empty catalog node then waits for its stores to say which site it is.
func (s *daemon) claimedLocked(name string) bool {
	return len(s.siteLocked(name)) > 0
}
