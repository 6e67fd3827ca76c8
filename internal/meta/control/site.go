package control

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

const siteFormat = 1

// siteCopy is this node's own copy of the site, with which readers find the
// stores while there is no majority.
type siteCopy struct {
	path string

	mu      sync.Mutex
	site    *pb.Site // immutable; nil if there is none yet
	changed chan struct{}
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

// set has one caller at a time.
func (c *siteCopy) set(site *pb.Site) {
	if old, _ := c.get(); proto.Equal(old, site) {
		return
	}
	if err := durable.Save(c.path, siteFormat, site); err != nil {
		slog.Warn("could not save the list of nodes; after a restart this node will need a majority to learn it", "error", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.changed)
	c.site, c.changed = site, make(chan struct{})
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
		if n.member.Do(ctx, func(tx *quorum.Tx) error { site = n.getSite(tx); return nil }) == nil {
			n.site.set(site)
			pause(ctx, nil, followInterval)
			pause(ctx, changed, time.Minute)
		}
	}
}

func (s service) WatchSite(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.Site]) error {
	defer s.n.workers.add(stream.Context())()
	var sent *pb.Site
	for waited := false; ; waited = true {
		switch site, changed := s.n.site.get(); {
		case s.n.member.Retired() || site == nil && waited:
			return quorum.ErrUnavailable // another node knows better
		case site != sent:
			if err := stream.Send(site); err != nil {
				return err
			}
			sent = site
		case !pause(stream.Context(), changed, quorum.CallTimeout):
			return stream.Context().Err()
		}
	}
}
