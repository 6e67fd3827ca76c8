package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/boot"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
)

// earlierOwners is how many stores that may still hold blocks from before a
// change are asked, beside the regular holders.
const earlierOwners = 2

// diskPatience allows for a busy disk that has to read all the blocks of a call.
const diskPatience = 3 * time.Minute

// roster is one immutable state of the site's stores. The zero value is a site
// that hasn't been heard from.
type roster struct {
	site     *pb.Site
	members  []member // as ring numbers them
	ring     place.Ring
	unlisted []*peer   // that the catalog nodes have forgotten
	retiring bool      // this store is
	grew     time.Time // when this run last saw a store join
}

type member struct {
	*peer    // nil for this store
	retiring bool
}

// peer is what this store knows of another.
type peer struct {
	name, address string
	client        pb.StoreClient
	direct        pb.StoreClient
	health        *site.Peer

	run     atomic.Uint64 // as last heard; zero before that
	settled atomic.Bool   // it has offered this store all that it should
	offered atomic.Uint64 // the run that has been offered all that it should have
	owed    atomic.Bool   // a second copy has failed to reach it since
	slow    atomic.Bool   // the last fresh block's copy was late

	unlinked     atomic.Bool               // it can't reach the source
	failing      atomic.Bool               // it lists blocks that it may not be able to read
	regrouped    atomic.Bool               // see pb.StoreHeartbeat
	directFailed atomic.Pointer[time.Time] // see directRest
	// displaced is since when another store has answered at its address.
	displaced atomic.Pointer[time.Time]

	talk
	writing
}

func (r *roster) known() bool { return r.site != nil }

func (r *roster) others() (others []*peer) {
	for _, m := range r.members {
		if m.peer != nil {
			others = append(others, m.peer)
		}
	}
	return others
}

// above returns the first live owner that precedes this store in a block's order. None precedes a store
// that its own roster lacks: others may already rank it first, and would forward its requests back.
func (r *roster) above(id block.ID) *peer {
	if !slices.ContainsFunc(r.members, func(m member) bool { return m.peer == nil }) {
		return nil
	}
	return r.first(id, func(m member) bool { return m.peer == nil || m.active() })
}

func (s *Store) owns(id block.ID) bool {
	r := s.roster.Load()
	return r.site.GetCopies() < 2 || r.above(id) == nil
}

// first returns the first store in a block's order that is usable, or nil for none or this one.
func (r *roster) first(id block.ID, usable func(member) bool) *peer {
	if best := r.ring.Best(id, func(i int) bool { return usable(r.members[i]) }); best >= 0 {
		return r.members[best].peer
	}
	return nil
}

// active reports whether this is another store, which is up and is to stay.
func (m member) active() bool { return m.peer != nil && !m.retiring && !m.lost(0) }

// likely returns the other stores that may well have a block: those that hold its copies, the retiring,
// and the first that haven't finished handing over. The second in the order is among them even if it
// is too near the first to hold a copy, since it was the owner until that one joined.
func (r *roster) likely(id block.ID) (peers []*peer) {
	peers = r.formerHolders(id)
	regular, earlier, second := 2, earlierOwners, r.ring.Holders(id, r.takesCopies(0))[1]
	for _, i := range r.ring.Order(id) {
		m := r.members[i]
		switch {
		case m.peer == nil:
			regular--
			continue
		case m.retiring:
		case regular > 0:
			if !m.lost(0) {
				regular--
			}
		case i == second:
		case earlier > 0 && !m.settled.Load() && !m.lost(0):
			earlier--
		default:
			continue
		}
		if !slices.Contains(peers, m.peer) {
			peers = append(peers, m.peer)
		}
	}
	return peers
}

// holders returns the other stores that should have a block.
func (r *roster) holders(id block.ID, lostAfter time.Duration) (peers []*peer) {
	for n, i := range r.ring.Holders(id, r.takesCopies(lostAfter)) {
		if i >= 0 && r.members[i].peer != nil && (n == 0 || r.site.GetCopies() > 1) {
			peers = append(peers, r.members[i].peer)
		}
	}
	return peers
}

// takesCopies passes the members that are to stay, and haven't been down for that long.
func (r *roster) takesCopies(lostAfter time.Duration) func(member int) bool {
	return func(i int) bool {
		m := r.members[i]
		return !m.retiring && (m.peer == nil || !m.lost(lostAfter))
	}
}

// whileUp returns a context that also ends when the store is found to be down.
func (p *peer) whileUp(ctx context.Context) (_ context.Context, done func()) {
	return p.health.WhileUp(ctx)
}

// whileAnswering is whileUp for a call that waits for nothing but the store's disk, which may hang.
func (p *peer) whileAnswering(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(ctx, diskPatience)
	ctx, unwatch := p.whileUp(ctx)
	return ctx, func() { unwatch(); cancel() }
}

// lost reports whether the store has been down for at least that long.
func (p *peer) lost(after time.Duration) bool {
	since := p.displaced.Load()
	return p.health.DownFor(after) || since != nil && time.Since(*since) >= after
}

// followSite keeps the roster current, and this store on it.
func (s *Store) followSite(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var enrolling atomic.Bool
	for revision := int64(-1); ; {
		site, err := s.site.Next(ctx, revision)
		if err != nil {
			return
		}
		revision = site.Revision
		s.roster.Store(s.arrange(site))
		if s.roster.Load().retiring {
			s.stopStaying()
		}
		s.link.SetStores(len(site.Stores))
		if !s.listed() && enrolling.CompareAndSwap(false, true) {
			tasks.Go(func() {
				defer enrolling.Store(false)
				s.enrol(ctx)
			})
		}
	}
}

// listed reports whether the site needs no word from this store. One that was
// retired stays out until it is restarted. One that is still retiring reminds a site that has forgotten.
func (s *commons) listed() bool {
	r := s.roster.Load()
	return r.retiring && slices.Contains(r.site.GetRetired(), s.name) || slices.ContainsFunc(r.site.GetStores(), func(m *pb.Member) bool {
		return m.Name == s.name && m.Address == s.address && m.Machine == s.machine && m.Rack == s.rack && m.Boot == boot.ID() &&
			m.Protocol == pb.Protocol && m.Retiring == r.retiring
	})
}

// leftOut reports whether the site lists another store under this one's name. This one mustn't speak for that.
func (s *commons) leftOut(r *roster) bool {
	return slices.ContainsFunc(r.site.GetStores(), func(m *pb.Member) bool { return m.Name == s.name && m.Address != s.address })
}

func (s *Store) enrol(ctx context.Context) {
	for ctx.Err() == nil && !s.listed() {
		err := s.findTwin(ctx)
		if err == nil {
			_, err = s.site.Control().Enrol(ctx, s.member())
		}
		s.setTrouble(ctx, "enrol", "check node.name and this node's certificate", err)
		monitor.Sleep(ctx, s.timing.tick)
	}
}

func (s *commons) member() *pb.Member {
	return &pb.Member{Name: s.name, Address: s.address, Machine: s.machine, Rack: s.rack, Boot: boot.ID(), Protocol: pb.Protocol, Retiring: s.roster.Load().retiring, Mended: s.recheck.mended.Load()}
}

// twin is another running store with this one's name, which waits to enrol.
type twin struct {
	address string
	heard   time.Time
}

// findTwin fails while the site lists another running store under this one's name. They would
// otherwise take the name from each other, and with it the copies that each holds.
func (s *Store) findTwin(ctx context.Context) error {
	for _, m := range s.roster.Load().site.GetStores() {
		if m.Name == s.name {
			ctx, done := s.site.StorePeer(m.Address).WhileUp(ctx)
			_, err := s.site.Store(m.Address).Heartbeat(ctx, &pb.StoreHeartbeat{Name: s.name, Store: s.name, Run: s.firstRun, Address: s.address})
			if done(); status.Code(err) == codes.AlreadyExists {
				return err
			}
		}
	}
	return nil
}

func (s *Store) arrange(site *pb.Site) *roster {
	old := s.roster.Load()
	r, known := &roster{site: site, retiring: old.retiring}, old.others()
	if r.grew = old.grew; old.known() && len(site.Stores) > len(old.members) {
		r.grew = time.Now()
	}
	for _, m := range site.Stores {
		var p *peer
		if i := slices.IndexFunc(known, func(p *peer) bool { return p.name == m.Name && p.address == m.Address }); i >= 0 {
			p = known[i]
		} else if m.Name == s.name {
			r.retiring = r.retiring || m.Retiring // A lagging catalog node can't undo it.
		} else {
			p = s.newPeer(m.Name, m.Address)
		}
		r.members = append(r.members, member{p, m.Retiring})
	}
	r.ring = pb.RingOf(site.Stores)
	for _, u := range s.known.update(site, s.name) {
		r.unlisted = append(r.unlisted, s.newPeer(u.Name, u.Address))
	}
	return r
}

func (s *Store) newPeer(name, address string) *peer {
	return &peer{
		name: name, address: address,
		client: s.site.Store(address), direct: pb.NewStoreClient(s.id.Direct(address, pki.Store)), health: s.site.StorePeer(address),
	}
}
