package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/warm"
)

const (
	// One user's orders take up to maxOrderBytes of agent.dir. Past either limit, those that have been idle for longest end.
	maxOrderBytes    = 2 << 30
	maxOrdersPerUser = view.MaxOrders
	// So many of them look lines up at once. All together would crowd other users' reads out of the agent.
	maxLookingOrders = 2
	// Orders leave free so much of that disk, or one part in spareDiskShare if that is less.
	spareDisk, spareDiskShare = 1 << 30, 20
)

// orders are the lists that jobs have given, which lie in one directory.
type orders struct {
	dir   string
	turns sync.Map // by user, a *semaphore.Weighted of maxLookingOrders

	mu     sync.Mutex
	byUser map[uint32][]*givenOrder
}

// givenOrder is a view.List that is counted against its user.
type givenOrder struct {
	*warm.Order
	all  *orders
	user uint32
	// These are guarded by all.mu.
	bytes   int64
	running *view.Order // nil while the list is coming
}

func (g *givenOrder) Close() {
	g.Order.Close()
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	g.forgetLocked()
}

func (g *givenOrder) forgetLocked() {
	byUser := g.all.byUser
	if byUser[g.user] = slices.DeleteFunc(byUser[g.user], func(other *givenOrder) bool { return other == g }); len(byUser[g.user]) == 0 {
		delete(byUser, g.user)
	}
}

// newOrder takes over the spool, and a view in which to look its lines up. That is another than the mount's,
// whose policies would take them for the job's.
func (a *agent) newOrder(lookups *view.View, spool *warm.Spool) *givenOrder {
	g := &givenOrder{all: &a.orders, user: spool.Head.User.UID}
	turns, _ := a.orders.turns.LoadOrStore(g.user, semaphore.NewWeighted(maxLookingOrders))
	g.Order = warm.NewOrder(a.site, lookups, spool, turns.(*semaphore.Weighted))
	a.orders.mu.Lock()
	defer a.orders.mu.Unlock()
	a.orders.byUser[g.user] = append(a.orders.byUser[g.user], g)
	return g
}

// grow notes the list's size, and ends others of its user's to make room.
func (g *givenOrder) grow(bytes int64) error {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	for g.bytes = bytes; ; {
		var total int64
		var running []*givenOrder
		for _, other := range g.all.byUser[g.user] {
			if total += other.bytes; other.running != nil {
				running = append(running, other)
			}
		}
		if total <= maxOrderBytes && len(g.all.byUser[g.user]) <= maxOrdersPerUser {
			return nil
		} else if len(running) == 0 {
			return warm.ErrLongOrder
		}
		idlest := slices.MinFunc(running, func(x, y *givenOrder) int { return x.running.Used().Compare(y.running.Used()) })
		idlest.running.Drop()
		idlest.forgetLocked()
	}
}

func (g *givenOrder) run(m *mounted, spool *warm.Spool) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	g.bytes, g.running = spool.Bytes(), m.view.Order(g, spool.Head.Account)
}

func (o *orders) checkDisk() error {
	var disk unix.Statfs_t
	if err := unix.Statfs(o.dir, &disk); err != nil {
		return fmt.Errorf("agent.dir: %w", err)
	} else if size := uint64(disk.Bsize); disk.Bavail*size < min(spareDisk, disk.Blocks*size/spareDiskShare) {
		return errors.New("this worker's agent.dir is too full to keep the list; root can free space there")
	}
	return nil
}

// resumeOrders takes up those of the views that have been resumed, and removes the others. Each finds its job's place as after a jump.
func (a *agent) resumeOrders(dir string) {
	a.orders.dir, a.orders.byUser = dir, map[uint32][]*givenOrder{}
	files, _ := os.ReadDir(dir) // The first order makes it.
	for _, file := range files {
		spool, err := warm.OpenSpool(filepath.Join(dir, file.Name()))
		if err != nil {
			slog.Warn("a job goes on without its order", "error", err)
			continue
		}
		if m, _ := a.findUse(func(m *mounted, _ *use) bool { return m.id == spool.Head.View }); m == nil {
			spool.Close()
		} else {
			a.newOrder(a.host.Reopen(m.lease, view.Options{}, m.view.Root()), spool).run(m, spool)
		}
	}
}

// viewToOrder returns a view that the caller could read through: one of their jobs', or a `mount`.
func (a *agent) viewToOrder(id string, caller *local.Caller) (*mounted, error) {
	m, _ := a.findUse(func(m *mounted, u *use) bool { return m.id == id && (u.isMount() || u.checkOwner(caller) == nil) })
	if m == nil {
		return nil, errors.New("the list lies in a view that is another user's, or that this config's agent doesn't serve; use the config that mounted it")
	}
	return m, nil
}

// Order takes a list for a view.
func (w *warmer) Order(stream pb.Warmer_OrderServer) error {
	ctx, a := stream.Context(), w.agent
	caller := local.CallerOf(ctx)
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	done, err := w.takeTurn(ctx, turnKey{uid: caller.UID, orders: true})
	if err != nil {
		return err
	}
	defer done()
	m, err := a.viewToOrder(first.View, caller)
	if err != nil {
		return err
	}
	lookups, err := a.enter(ctx, caller, m.lease, view.Options{})
	if err != nil {
		return err
	}
	head := warm.SpoolHead{View: m.id, User: userOf(caller), Account: lookups.view.Account(), SourcePath: first.SourcePath}
	if caller.UID == 0 { // Root acts for the view's user.
		head.Account = m.view.Account()
	}
	spool, err := warm.NewSpool(a.orders.dir, head)
	if err != nil {
		lookups.view.Close()
		return err
	}
	g := a.newOrder(lookups.view, spool)
	report, err := g.receive(stream, spool)
	if err != nil {
		g.Close()
		return err
	}
	g.run(m, spool)
	text, _ := json.Marshal(report)
	return stream.SendAndClose(&pb.WarmProgress{Report: text})
}

func (g *givenOrder) receive(stream pb.Warmer_OrderServer, spool *warm.Spool) (warm.Report, error) {
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return g.Check(stream.Context())
		} else if err == nil {
			err = errors.Join(g.all.checkDisk(), spool.Add(part.Targets), g.grow(spool.Bytes()))
		}
		if err != nil {
			return warm.Report{}, err
		}
	}
}

// Order gives a view the list of what its job will read, and returns once the agent has all of it.
func Order(ctx context.Context, cfg *config.Config, targets *warm.Targets, sourcePath string) (r warm.Report, err error) {
	part, err := warm.NextUntil(ctx, targets.Next)
	if err != nil {
		return r, err
	}
	id, err := targets.ViewOf(part[0])
	if err != nil {
		return r, err
	}
	c, err := Dial(cfg)
	if err != nil {
		return r, err
	}
	defer c.Close() // An error thus ends the call, and the agent drops what it has got.
	stream, err := pb.NewWarmerClient(c.conn).Order(ctx)
	if err != nil {
		return r, Plain(err)
	}
	_ = stream.Send(&pb.WarmOrder{View: id, SourcePath: []byte(sourcePath)}) // CloseAndRecv tells why a Send has failed.
	for err == nil && stream.Send(&pb.WarmOrder{Targets: part}) == nil {
		part, err = warm.NextUntil(ctx, targets.Next)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return r, err
	}
	reply, err := stream.CloseAndRecv()
	if err != nil {
		return r, Plain(err)
	}
	return r, json.Unmarshal(reply.Report, &r)
}
