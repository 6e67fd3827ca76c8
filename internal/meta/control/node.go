// Package control is the destination's agreed state, on top of package quorum:
// the head, the pins and the members. It serves pb.Control.
package control

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// The keys of the state. docs/formats/control.md gives their values.
const (
	idKey         = "id"
	headKey       = "head"
	siteKey       = "site"
	restoreKey    = "restore"
	seenKey       = "seen"
	heardKey      = "heard"
	vouchedKey    = "vouched"
	agreedKey     = "agreed"
	passedKey     = "passed"
	replacedKey   = "replaced"
	nextKey       = "next"
	pinPrefix     = "pin/"
	answeredKey   = "answered"
	untoldKey     = "untold"
	amnesiaKey    = "amnesia"
	confirmedKey  = quorum.Quiet + "confirmed"
	droppedKey    = quorum.Quiet + "dropped"
	votersFromKey = quorum.Quiet + "votersfrom"
	lossKey       = quorum.Quiet + "loss"
	lostUntilKey  = quorum.Quiet + "lostuntil"
	waysKey       = quorum.Quiet + "ways"
	calledKey     = quorum.Quiet + "called"
	allStoresKey  = quorum.Quiet + "allstores"
	custodyKey    = quorum.Quiet + "custody"
	catalogSetKey = quorum.Quiet + "catalogset"
	keeperKey     = quorum.Quiet + "keeper"
	waitKey       = quorum.Quiet + "wait"
	expectedKey   = quorum.Quiet + "expected"
	uptimeKey     = quorum.Quiet + "uptime"
	aliveKey      = quorum.Quiet + "alive"
	stopJudgedKey = quorum.Quiet + "stopjudged"
	leadKey       = quorum.Quiet + "lead"
	doubtKey      = quorum.Quiet + "doubt"
	forgottenKey  = quorum.Quiet + "forgotten"
	renewPrefix   = quorum.Quiet + "renewed/"
	endedPrefix   = quorum.Quiet + "ended/"
	usePrefix     = quorum.Quiet + "use/"
	jobPrefix     = quorum.Quiet + "job/"

	unwitnessedPrefix = "unwitnessed/"
	commonNamePrefix  = quorum.Quiet + "name/"
	userNamePrefix    = quorum.Quiet + "username/"
	spentPrefix       = quorum.Quiet + "spent/"
	promisedPrefix    = "promised/"
	ownedPrefix       = quorum.Quiet + "owned/"
)

// ErrConflict means that the state was not what the caller expected. Read it
// again.
var ErrConflict = errors.New("the destination's state has changed")

// Node is a catalog node's access to the state. Its calls that need a majority
// give up after quorum.CallTimeout, with the gRPC code UNAVAILABLE.
type Node struct {
	id        *wire.Identity
	member    *quorum.Member
	settings  *config.Destination
	site      *siteCopy
	enrolling chan enrolment
	granting  *semaphore.Weighted
	abandoned atomic.Pointer[[]string] // pins' ids, while this node leads
	live      atomic.Pointer[livePins] // as last read
	witnesses atomic.Pointer[[]string]
	source    atomic.Pointer[pb.SourceNews]
	trees     atomic.Pointer[Trees]
	workers   workers
	news      news
	cancel    context.CancelFunc
	done      sync.WaitGroup
}

// Start returns at once, and joins the other catalog nodes in the background.
// They can't form a cluster until this node's server is serving.
func Start(ctx context.Context, cfg *config.Config, id *wire.Identity) (*Node, error) {
	dir := filepath.Join(cfg.Node.Dir, "control")
	site, err := openSiteCopy(filepath.Join(dir, "site.json"))
	if err != nil {
		return nil, err
	}
	member, err := quorum.Start(ctx, dir, cfg, id)
	if err != nil {
		return nil, err
	}
	n := &Node{id: id, member: member, settings: cfg.Destination, site: site, granting: semaphore.NewWeighted(maxGranting), enrolling: make(chan enrolment)}
	n.live.Store(&livePins{})
	ctx, n.cancel = context.WithCancel(ctx)
	saved := n.Site()
	n.done.Go(func() { site.keep(ctx, saved) })
	n.done.Go(func() { n.followSite(ctx) })
	n.done.Go(func() { n.enrolStores(ctx) })
	n.done.Go(func() { n.Lead(ctx, n.keepTime) })
	n.done.Go(func() { n.Lead(ctx, n.keepAlive) })
	n.done.Go(func() { n.Lead(ctx, n.keepWitnesses) })
	n.done.Go(func() { n.announceMove(ctx) })
	return n, nil
}

// Register serves pb.Control and the calls between catalog nodes.
func (n *Node) Register(server *wire.Server) {
	n.member.Register(server)
	site := []pki.Role{pki.Worker, pki.Store, pki.Catalog}
	server.Register(&pb.Fleet_ServiceDesc, fleet{workers: &n.workers}, wire.Access{"Beat": {pki.Worker}, "Sum": site})
	server.Register(&pb.Control_ServiceDesc, service{n: n}, wire.Access{
		"Pin": site, "Renew": site, "Unpin": site, "Find": site, "Pins": site, "Head": site, "WatchSite": site, "ReadSite": site,
		"Jobs": {pki.Worker, pki.Catalog}, "Untie": {pki.Worker, pki.Catalog}, "Workers": {pki.Store, pki.Catalog},
		"Enrol": {pki.Store}, "Relied": {pki.Store}, "Retire": {pki.Store, pki.Catalog}, "Dismiss": {pki.Catalog}, "EnrolMirror": {pki.Catalog},
		"WatchNews": site, "Moved": {pki.Worker, pki.Catalog},
	})
}

// Close stops the node and waits for it.
func (n *Node) Close() {
	n.cancel()
	n.done.Wait()
	n.member.Close()
}

// Changed returns a channel that is closed at the next change of the State,
// renewals apart, and sometimes without one. Take it before reading the state.
func (n *Node) Changed() <-chan struct{} { return n.member.Changed() }

// Lead runs fn whenever this node leads, and cancels it when it no longer does.
// If fn returns early it runs again. Lead returns when ctx has ended and fn has
// returned. A deposed leader may not know it yet, so safety must not rest on
// there being only one.
func (n *Node) Lead(ctx context.Context, fn func(context.Context)) {
	for n.awaitLeading(ctx, true) {
		term, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			n.awaitLeading(term, false)
		}()
		fn(term)
		pause(term, nil, time.Second)
		cancel()
	}
}

// HandOver asks another catalog node to lead in this one's place.
func (n *Node) HandOver(ctx context.Context, to string) error { return n.member.HandOver(ctx, to) }

// awaitLeading reports whether ctx outlasted the wait.
func (n *Node) awaitLeading(ctx context.Context, leading bool) bool {
	for ctx.Err() == nil {
		changed := n.Changed() // before the test, so that no change is missed
		if n.member.Leading() == leading {
			return true
		}
		pause(ctx, changed, time.Second)
	}
	return false
}
