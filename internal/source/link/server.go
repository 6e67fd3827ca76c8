package link

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

const (
	tick = 50 * time.Millisecond
	// linkSlack and storeSlack are the queueing that the link's window and each
	// store's aim for. A store's is looser, so that it binds only when the store
	// or its own path is the bottleneck, and the fair queue decides otherwise.
	linkSlack, storeSlack = 1.0 / 6, 0.75
)

// Server is the source's end of the link.
type Server struct {
	// IsLost reports whether a destination's stores may be told that a stub, which open didn't find, is gone.
	// It may be replaced before the server is in use.
	IsLost func(destination string, stub tree.Stub) bool
	// PathOf names a file whose reads hang, or returns "". It may be replaced likewise.
	PathOf func(tree.Stub) string
	// StillMatch reports whether a block that was sent may stand in for one whose audience it had then. It may be replaced likewise.
	StillMatch func(first, other sent.Block) bool
	// Vouches reports whether this machine may say that a block is gone or can't be read, and
	// MayLimit why the operator can't change its settings. They may be replaced likewise.
	Vouches  func(context.Context) bool
	MayLimit func() error
	// InputsPercent is config.Source.InputsPercent. It may be set likewise.
	InputsPercent int

	files       *files
	sent        *sent.Memory
	cores       block.Cores
	waitedCores block.Cores     // a line apart, for blocks that a reader waits for
	ctx         context.Context // ends with Run
	cancel      context.CancelFunc
	readers     sync.WaitGroup
	idleReaders chan *run
	usualRead   readTime
	roomy       atomic.Bool // the link would carry more

	events   events
	rush     rush
	treeTime atomic.Int64 // see TreeTime

	mu         sync.Mutex
	sessions   map[uint64]*session
	queue      *fair.Flow[*request]
	queued     int                      // blocks in it, or postponed
	waiting    [len(shareWeights)]int   // requests in it, by share
	postponed  list.List                // oldest first
	streamed   map[streamKey][]*request // those of streams
	weights    map[string]float64
	allowances allowances
	squeezed   time.Duration // see ageStreamsLocked
	slowness   float64       // the same
	wasFull    bool          // the same
	treeSent   bool          // in this second
	window     window
	loss       lossMeter
	meter      rateMeter
	probe      probe
	load       // without that of stalled stores

	hung             map[tree.Stub]*hungFile
	aside            int        // their reads
	started          []*request // the other running reads, each of which has a slot
	starting         []*request // those of the dispatch under way
	lastRead         time.Time  // when one last succeeded
	readBytes        int64
	diskUse          diskUse
	linkCap, readCap rateCap
	capTimer         *time.Timer
	ledger           ledger
}

// service keeps the gRPC methods out of Server's API.
type service struct {
	pb.UnimplementedLinkServer
	*Server
}

// NewServer returns a server that reads files through open, which gives
// driver.ErrGone if no held snapshot has the stub. After any error but that and
// driver.ErrUnreadable, a read is tried again. The rates are caps in bytes a second
// on the link and on reads; zero is none.
func NewServer(open func(context.Context, tree.Stub) (driver.Reader, error), linkRate, readRate int64) *Server {
	s := &Server{
		files: newFiles(open), sent: sent.NewMemory(), cores: block.NewCores(), waitedCores: block.NewCores(), idleReaders: make(chan *run),
		sessions: map[uint64]*session{}, weights: map[string]float64{}, streamed: map[streamKey][]*request{},
		queue: fair.New[*request](shareCredit, userCredit, jobCredit, partCredit), allowances: newAllowances(),
		window: newWindow(linkSlack, minWindow), linkCap: rateCap{rate: linkRate}, readCap: rateCap{rate: readRate},
		ledger: newLedger(), IsLost: func(string, tree.Stub) bool { return true }, PathOf: func(tree.Stub) string { return "" },
		hung: map[tree.Stub]*hungFile{},
	}
	s.Vouches, s.MayLimit = func(context.Context) bool { return true }, func() error { return nil }
	s.StillMatch = func(_, _ sent.Block) bool { return true }
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.capTimer = time.AfterFunc(time.Hour, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dispatchLocked()
	})
	return s
}

// Register adds the Link service.
func (s *Server) Register(server *wire.Server) {
	server.Register(&pb.Link_ServiceDesc, service{Server: s}, wire.Access{
		"Ask": {pki.Store}, "Carry": {pki.Store}, "Sound": {pki.Store}, "Limit": {pki.Source}, "Sent": {pki.Source},
	})
}

// Sound implements pb.LinkServer.
func (service) Sound(_ context.Context, sounding *pb.LinkSounding) (*pb.LinkSounding, error) {
	return sounding, nil
}

// Run does the server's housekeeping until ctx ends. It then ends all sessions,
// waits briefly for the running reads and closes all files.
func (s *Server) Run(ctx context.Context) {
	ticks, seconds, prunes := time.Tick(tick), time.Tick(time.Second), time.Tick(10*time.Second)
	for last := time.Now(); ; {
		select {
		case now := <-ticks:
			s.mu.Lock()
			s.checkLossLocked(now)
			s.retryLocked(now)
			s.setAsideHungLocked(now)
			s.giveUpIfStuckLocked(now)
			s.diskUse.tick()
			s.roomy.Store(s.window.roomy && s.linkCap.rate == 0)
			for _, session := range s.sessions {
				s.checkStallLocked(session, now)
				session.usualInFlight += (session.inFlight - session.usualInFlight) / 4
				session.unpark()
			}
			s.dispatchLocked()
			s.mu.Unlock()
		case now := <-seconds:
			s.files.closeIdle(now.Add(-fileIdleTime))
			s.measure(now)
			s.mu.Lock()
			s.allowances.refill(time.Second)
			s.ageStreamsLocked(time.Second, s.ledger.rate())
			s.meterLocked(now.Sub(last))
			if s.treeSent || s.busyLocked(shareTree) {
				s.treeTime.Add(int64(now.Sub(last)))
			}
			last, s.treeSent = now, false
			s.reweighLocked()
			s.mu.Unlock()
		case <-prunes:
			s.mu.Lock()
			s.queue.Prune()
			s.mu.Unlock()
		case <-ctx.Done():
			s.mu.Lock()
			s.cancel()
			s.capTimer.Stop()
			s.mu.Unlock()
			s.endReaders()
			s.CloseFiles()
			return
		}
	}
}

// CloseFiles closes the cached files, so that a released snapshot's space is
// freed. One that is being read is closed when the read ends.
func (s *Server) CloseFiles() { s.files.closeAll() }

// TreeTime returns the sum of the seconds in which part of a tree was sent, or waited for the link.
func (s *Server) TreeTime() time.Duration { return time.Duration(s.treeTime.Load()) }

// PaceTree waits until it is the tree's turn to send that many bytes.
func (s *Server) PaceTree(ctx context.Context, bytes int) error {
	r := &request{class: pb.Class_CLASS_TREE, cost: int64(bytes), granted: make(chan struct{})}
	s.mu.Lock()
	s.enqueueLocked(r, s.flow(shareTree), time.Now())
	s.dispatchLocked()
	s.mu.Unlock()
	select {
	case <-r.granted:
		return nil
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-r.granted:
		return nil
	default:
		s.dequeueLocked(r)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.ctx.Err()
}
