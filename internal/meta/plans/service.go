// Package plans brings subtrees into the stores for look-ahead, once for the site.
//
// A catalog node has one plan for each subtree and snapshot that views are asking it for. The plan lists the subtree
// once, and asks the stores for each block once. Askers that may read the same files, and whose jobs open the
// same kinds, share an order. Each call of an asker buys the next batches of that, with its budget and in its job's name.
//
// A data set is too large for that, and its jobs don't take it into memory. Its plan (set.go) walks the subtree twice, to
// find the set and to fetch it, and goes as fast as those jobs keep waiting for its files.
//
// Nothing here is needed for a right answer, and nothing is saved. Askers renew their leases, so if
// a node dies they make the plan again on the next, where what has landed costs them nothing.
package plans

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	// leaseTime is how long an asker may be silent.
	leaseTime = 10 * time.Second
	// maxWait is the longest that Ask waits for news, well within a caller's timeout.
	maxWait = time.Second
	// roomBytes is the memory of a node's plans. An environment of 45,000 files takes 12 MB.
	roomBytes = 384 << 20
	// setRoomBytes is that of its data sets, which mustn't keep a job from starting. One takes 0.3 to 8 MB.
	setRoomBytes = 128 << 20
	// leastCost is what a plan or an asker counts beside its files.
	leastCost = 16 << 10
)

var (
	errNoRoom   = status.Error(codes.ResourceExhausted, "this node has no room for more of the user's plans just now")
	errEnded    = status.Error(codes.Aborted, "the plan has ended; ask again")
	errStopping = status.Error(codes.Unavailable, "the node is stopping")
)

// Tree is what a plan needs of a catalog.Reader.
type Tree interface {
	Stat(tree.Ino) (tree.Entry, error)
	Path(tree.Ino) (string, error)
	List(dir tree.Ino, after string, fn func(name []byte, a *tree.Attr) bool) error
	Close()
}

// Stores is what a plan needs of a site.Site, which keeps its calls within the stores' credits.
type Stores interface {
	Hydrate(context.Context, site.Ask, []block.ID) (site.Outcome, error)
	Spare(context.Context) int64
}

// Service implements pb.PlansServer.
type Service struct {
	pb.UnimplementedPlansServer
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup // those that read a tree
	open    func(tree.Version) (Tree, error)
	stores  Stores
	cores   *semaphore.Weighted // half of them may list and sort
	room    room
	line    *line

	setCore *semaphore.Weighted
	setRoom room
	spare   spare

	mu       sync.Mutex // is taken after a plan's
	plans    map[subtree]*plan
	sets     map[setKey]*setPlan
	covering map[uint64]*setPlan // by asker
}

type subtree struct {
	snapshot tree.Version
	dir      tree.Ino
	yields   bool // A job that is starting must never wait for such a plan's batches.
}

func subtreeOf(a *pb.PlanAsker) subtree {
	return subtree{a.GetSnapshot().Tree(), tree.Ino(a.GetDir()), a.GetYields()}
}

// New returns a service without plans, which works until ctx ends or it is closed.
func New(ctx context.Context, open func(tree.Version) (Tree, error), stores Stores) *Service {
	s := &Service{open: open, stores: stores, line: newLine(), plans: map[subtree]*plan{}, room: room{free: roomBytes, taken: map[uint32]int64{}}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.cores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2)
	s.sets, s.covering, s.setCore = map[setKey]*setPlan{}, map[uint64]*setPlan{}, semaphore.NewWeighted(1)
	s.setRoom, s.spare = room{free: setRoomBytes, taken: map[uint32]int64{}}, spare{stores: stores, promised: map[uint32]int64{}}
	return s
}

// Close ends all plans, and returns once none reads a tree.
func (s *Service) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
}

// Register serves s.
func (s *Service) Register(server *wire.Server) {
	workers := []pki.Role{pki.Worker}
	server.Register(&pb.Plans_ServiceDesc, s, wire.Access{"Prepare": workers, "Ask": workers, "Cover": workers, "Leave": workers})
}

// Prepare implements pb.PlansServer.
func (s *Service) Prepare(_ context.Context, a *pb.PlanAsker) (*pb.Empty, error) {
	_, err := s.start(a)
	return &pb.Empty{}, err
}

// Ask implements pb.PlansServer.
func (s *Service) Ask(ctx context.Context, r *pb.PlanRequest) (*pb.PlanReply, error) {
	p := s.find(r.Asker)
	if r.Wish != nil {
		var err error
		if p, err = s.start(r.Asker); err != nil {
			return nil, err
		}
		if err := p.join(ctx, r.Asker, r.Wish); err != nil {
			return nil, err
		}
	}
	if p == nil {
		return &pb.PlanReply{}, nil
	}
	return p.answer(ctx, r), nil
}

// Leave implements pb.PlansServer.
func (s *Service) Leave(_ context.Context, a *pb.PlanAsker) (*pb.Empty, error) {
	if p := s.find(a); p != nil {
		p.Update(func() { p.dismissLocked(p.askers[a.Id]) })
	}
	if p, _ := s.setOf(&pb.CoverRequest{Asker: a}); p != nil {
		p.dismiss(a.Id)
	}
	return &pb.Empty{}, nil
}

func (s *Service) find(a *pb.PlanAsker) *plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plans[subtreeOf(a)]
}

// start returns the plan of an asker's subtree, and begins to list that if there was none.
func (s *Service) start(a *pb.PlanAsker) (*plan, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := subtreeOf(a)
	switch p := s.plans[at]; {
	case s.ctx.Err() != nil:
		return nil, errStopping
	case p != nil:
		return p, nil
	case !s.room.admits(a.GetUser()):
		return nil, errNoRoom
	}
	p := newPlan(s, at, a.GetUser())
	s.plans[at] = p
	s.running.Go(p.list)
	return p, nil
}

func (s *Service) forget(p *plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.plans, p.subtree)
}

// compute runs a listing or a sort, which will take some of a user's room, once a core is free.
func (s *Service) compute(ctx context.Context, user uint32, work func() error) error {
	if err := s.cores.Acquire(ctx, 1); err != nil {
		return errEnded
	}
	defer s.cores.Release(1)
	if !s.room.admits(user) {
		return errNoRoom
	}
	return work()
}
