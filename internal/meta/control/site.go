package control

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	siteFormat = 1
	// siteTrust is how long a copy counts as current. It outlasts an election.
	siteTrust = 5 * time.Second
)

// siteCopy is this node's own copy of the site, with which readers find the
// stores while there is no majority.
type siteCopy struct {
	path string

	mu      sync.Mutex
	site    *pb.Site  // immutable; nil if there is none yet
	read    time.Time // when a majority last confirmed it
	waiting bool      // for the stores
	changed chan struct{}

	slowDisks func() []string // unless nil
}

func openSiteCopy(path string) (*siteCopy, error) {
	c := &siteCopy{path: path, site: &pb.Site{}, changed: make(chan struct{})}
	err := durable.Load(path, siteFormat, c.site)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		c.site, err = nil, nil
	}
	return c, err
}

func (c *siteCopy) get() (*pb.Site, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.site, c.changed
}

// set takes what a majority has. Unless those nodes speak for the site, the copy is unconfirmed, so its readers look for others.
func (c *siteCopy) set(site *pb.Site, speaks, waiting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read, c.waiting = time.Now(), waiting; !speaks {
		c.read = time.Time{}
	}
	if !proto.Equal(c.site, site) {
		close(c.changed)
		c.site, c.changed = site, make(chan struct{})
	}
}

// confirmed is false to a worker while the stores are awaited, since they may have gone on with other
// nodes. A store must stay, and enrol, to settle that.
func (c *siteCopy) confirmed(toStore bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.read) < siteTrust && (toStore || !c.waiting)
}

// KnowSlowDisks has those who watch the site told which voters' disks lag.
func (n *Node) KnowSlowDisks(addresses func() []string) {
	n.site.mu.Lock()
	defer n.site.mu.Unlock()
	n.site.slowDisks = addresses
}

func (c *siteCopy) slow() []string {
	c.mu.Lock()
	addresses := c.slowDisks
	c.mu.Unlock()
	if addresses == nil {
		return nil
	}
	return addresses()
}

// keep saves each change. It runs by itself, since the disk may hang.
func (c *siteCopy) keep(ctx context.Context, saved *pb.Site) {
	for running := true; ; {
		site, changed := c.get()
		if site != saved {
			if err := durable.Save(c.path, siteFormat, site); err != nil {
				slog.Warn("could not save the list of nodes; after a restart this node will need a majority to learn it", "error", err)
			}
			saved = site
		}
		if !running {
			return
		}
		running = pause(ctx, changed, time.Minute)
	}
}

// Site returns this node's own copy, without waiting. It is nil until the node
// has first served. The caller must not change it.
func (n *Node) Site() *pb.Site {
	site, _ := n.site.get()
	return site
}

// followInterval spares a burst of pins, each of which is a change, as many reads
// of the site.
const followInterval = 20 * time.Millisecond

func (n *Node) followSite(ctx context.Context) {
	for ctx.Err() == nil {
		changed := n.Changed()
		var site *pb.Site
		var news *pb.News
		var speaks, waiting bool
		var voters []string
		if n.member.Do(ctx, func(tx *quorum.Tx) error {
			site, speaks, waiting = n.getSite(tx), !replaced(tx), tx.Get(waitKey, &pb.Problem{})
			news, voters = getNews(tx), getCustody(tx).Voters
			return nil
		}) == nil {
			n.site.set(site, speaks, waiting)
			news.LastFound = n.source.Load().GetLastFound()
			n.news.set(news)
			n.witnesses.Store(&voters)
			pause(ctx, nil, followInterval)
			pause(ctx, changed, time.Second) // These reads also show that the node is in touch.
		}
	}
}

func (s service) ReadSite(ctx context.Context, _ *pb.Empty) (site *pb.Site, err error) {
	err = s.n.member.Do(ctx, func(tx *quorum.Tx) error { site = s.n.getSite(tx); return checkReplaced(tx) })
	return site, err
}

func (s service) WatchSite(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.Site]) error {
	defer s.n.workers.add(stream.Context())()
	var sent *pb.Site
	var wereSlow []string
	for waited, doubted := false, false; ; waited = true {
		doubt := !s.n.site.confirmed(pki.HasRole(wire.Caller(stream.Context()), pki.Store))
		slow := s.n.site.slow()
		switch site, changed := s.n.site.get(); {
		case s.n.member.Retired() || site == nil && waited:
			return quorum.ErrUnavailable // another node knows better
		case site != sent || site != nil && (doubt != doubted || !slices.Equal(slow, wereSlow)):
			message := proto.CloneOf(site)
			message.Unconfirmed, message.SlowDisks = doubt, slow
			if err := stream.Send(message); err != nil {
				return err
			}
			sent, doubted, wereSlow = site, doubt, slow
		case !pause(stream.Context(), changed, time.Second):
			return stream.Context().Err()
		}
	}
}
