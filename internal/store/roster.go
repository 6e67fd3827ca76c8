package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// earlierOwners is how many stores that may still hold blocks from before a
// change are asked, beside the regular holders.
const earlierOwners = 2

// roster is one immutable state of the site's stores. The zero value is a site
// that hasn't been heard from.
type roster struct {
	site     *pb.Site
	members  []member // as ring numbers them
	ring     place.Ring
	retiring bool // this store is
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
	dismiss       context.CancelFunc

	run     atomic.Uint64 // as last greeted; zero before that
	settled atomic.Bool   // it has offered this store all that it should
	slow    atomic.Bool   // it has been silent since its last greeting
	offered atomic.Uint64 // the run that has been offered all that it should have
	owed    atomic.Bool   // a second copy has failed to reach it since

	mu        sync.Mutex
	up        context.Context // ends when a greeting fails
	down      context.CancelFunc
	downSince time.Time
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

// above returns the first live owner that precedes this store in a block's order.
func (r *roster) above(id block.ID) *peer {
	best := r.ring.Best(id, func(i int) bool {
		m := r.members[i]
		return m.peer == nil || !m.retiring && !m.lost(0)
	})
	if best < 0 {
		return nil
	}
	return r.members[best].peer
}

// likely returns the other stores that may well have a block: those that hold
// its copies, the retiring, and the first that haven't finished handing over.
func (r *roster) likely(id block.ID) (peers []*peer) {
	regular, earlier := max(int(r.site.GetCopies()), 2), earlierOwners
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
		case earlier > 0 && !m.settled.Load() && !m.lost(0):
			earlier--
		default:
			continue
		}
		peers = append(peers, m.peer)
	}
	return peers
}

// anywhere stands in for likely when every other store is to be asked.
func (r *roster) anywhere() func(block.ID) []*peer {
	others := r.others()
	return func(block.ID) []*peer { return others }
}

// holders returns the other stores that should have a block.
func (r *roster) holders(id block.ID, lostAfter time.Duration) (peers []*peer) {
	copies := max(r.site.GetCopies(), 1)
	for _, i := range r.ring.Order(id) {
		m := r.members[i]
		if m.retiring || m.peer != nil && m.lost(lostAfter) {
			continue
		}
		if m.peer != nil {
			peers = append(peers, m.peer)
		}
		if copies--; copies == 0 {
			break
		}
	}
	return peers
}

// whileUp returns a context that also ends when the store is found to be down.
func (p *peer) whileUp(ctx context.Context) (context.Context, context.CancelFunc) {
	p.mu.Lock()
	up := p.up
	p.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(up, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// lost reports whether the store has been down for at least that long.
func (p *peer) lost(after time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.downSince.IsZero() && time.Since(p.downSince) >= after
}

func (p *peer) setUp(ctx context.Context, up bool) {
	p.slow.Store(!up)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !up && p.downSince.IsZero() {
		p.downSince = time.Now()
		p.down()
	} else if up && (p.up == nil || !p.downSince.IsZero()) {
		p.downSince = time.Time{}
		p.up, p.down = context.WithCancel(ctx)
	}
}

// run is never zero, and changes whenever this store may have lost blocks that it
// didn't mean to: at a restart, and on damage. The others then offer theirs again.
func (s *Store) run() uint64 { return s.firstRun + 2*uint64(s.disk.Stats().Damaged) }

// greet follows another store's health until ctx ends.
func (s *Store) greet(ctx context.Context, p *peer) {
	for ok := true; ok; ok = monitor.Sleep(ctx, s.timing.tick) {
		attempt, cancel := context.WithTimeout(ctx, referralPatience)
		greeting, err := p.client.Greet(attempt, &pb.Empty{})
		cancel()
		if p.setUp(ctx, err == nil); err == nil {
			p.run.Store(greeting.Run)
			p.settled.Store(slices.Contains(greeting.Settled, s.run()))
		}
	}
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
		s.roster.Store(s.arrange(ctx, site, &tasks))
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
// retired stays out until it is restarted.
func (s *Store) listed() bool {
	r := s.roster.Load()
	return r.retiring || slices.ContainsFunc(r.site.GetStores(), func(m *pb.Member) bool {
		return m.Name == s.name && m.Address == s.address
	})
}

func (s *Store) enrol(ctx context.Context) {
	for ok := true; ok && !s.listed(); ok = monitor.Sleep(ctx, s.timing.tick) {
		_, err := s.site.Control().Enrol(ctx, &pb.Member{Name: s.name, Address: s.address})
		s.setTrouble(ctx, "enrol", "check node.name and this node's certificate", err)
	}
}

func (s *Store) arrange(ctx context.Context, site *pb.Site, tasks *sync.WaitGroup) *roster {
	old := s.roster.Load()
	r, gone := &roster{site: site, retiring: old.retiring}, old.others()
	var names []string
	for _, m := range site.Stores {
		var p *peer
		if i := slices.IndexFunc(gone, func(p *peer) bool { return p.name == m.Name && p.address == m.Address }); i >= 0 {
			p = gone[i]
			gone = slices.Delete(gone, i, i+1)
		} else if m.Name == s.name {
			r.retiring = r.retiring || m.Retiring // A lagging catalog node can't undo it.
		} else {
			ctx, dismiss := context.WithCancel(ctx)
			p = &peer{name: m.Name, address: m.Address, client: s.site.Store(m.Address), direct: pb.NewStoreClient(s.id.Direct(m.Address, pki.Store)), dismiss: dismiss}
			p.setUp(ctx, true)
			tasks.Go(func() { s.greet(ctx, p) })
		}
		names, r.members = append(names, m.Name), append(r.members, member{p, m.Retiring})
	}
	for _, p := range gone {
		p.dismiss()
	}
	r.ring = place.NewRing(names)
	return r
}
