package store

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/admit"
	"farsnap/internal/store/disk"
)

const (
	maxJobLength = 1024
)

type service struct {
	pb.UnimplementedStoreServer
	s *Store
}

// Register adds the Store and Feed services to a server.
func (s *Store) Register(server *wire.Server) {
	stores := []pki.Role{pki.Store}
	nodes := []pki.Role{pki.Store, pki.Catalog}
	all := []pki.Role{pki.Worker, pki.Store, pki.Catalog}
	s.feeds.Register(server)
	server.ReportStuck(s.stuck)
	server.Register(&pb.Marks_ServiceDesc, marksService{s: s}, wire.Access{"Mark": {pki.Catalog}, "State": {pki.Catalog}})
	server.Register(&pb.Store_ServiceDesc, service{s: s}, wire.Access{
		"Read": all, "Hydrate": all, "Evict": all, "Holdings": all, "Verify": all, "Status": all, "MakeWay": all,
		"Keep": nodes, "Release": {pki.Catalog}, "Spare": {pki.Catalog}, "Heartbeat": stores, "Put": stores, "Drop": stores, "Digests": stores, "Recheck": stores,
	})
}

// isMeant refuses a call for a store whose address this one has taken.
func (v service) isMeant(store string) error {
	if store != "" && store != v.s.name {
		return status.Errorf(codes.NotFound, "store %q now has the address of store %q", v.s.name, store)
	}
	return nil
}

func (v service) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	v.s.reading.Add(1)
	defer v.s.reading.Add(-1)
	return v.serve(request, stream, true)
}

func (v service) Hydrate(request *pb.BlockRequest, stream pb.Store_HydrateServer) error {
	return v.serve(request, stream, false)
}

// debtor has one credit for its prefetch.
type debtor struct {
	connection net.Addr
	job        string
}

func (v service) serve(request *pb.BlockRequest, stream pb.Store_ReadServer, withFrames bool) error {
	ids, err := pb.RequestedIDs(request.Ids)
	if err := cmp.Or(err, v.isMeant(request.Store), v.s.hung(request)); err != nil {
		return err
	}
	if request.Checked && v.s.roster.Load().retiring {
		return v.s.errRetiring()
	}
	if request.Class < pb.Class_CLASS_BACKGROUND || request.Class > pb.Class_CLASS_WAITED || len(request.Job) > maxJobLength {
		return status.Errorf(codes.InvalidArgument, "a request for blocks needs a class of reads, and a job name of at most %d bytes", maxJobLength)
	}
	forwarded := pki.HasRole(wire.Caller(stream.Context()), pki.Store)
	doubted := forwarded && withFrames && v.s.recheck.doubts(ids)
	lane := laneOf(request, withFrames, forwarded)
	if lane == admit.Prefetch {
		defer v.s.bank.Lend(debtor{wire.ConnectionOf(stream.Context()), request.Job}, len(ids))()
	}
	prove := v.s.id.Prove
	if request.Digests {
		prove = v.s.digested.of
	}
	c := v.s.newCall(request.Class, request.Job, func(r *pb.Reply) error {
		if lane == admit.Prefetch || lane == admit.Begun {
			r.Fields().Credit = int32(v.s.bank.Credit())
		}
		if forwarded && r.Bytes > 0 && (doubted || v.s.recheck.doubts(ids)) { // Some may have come from another store meanwhile.
			r.Fields().Unchecked = true
		}
		if request.Signed {
			if err := r.Prove(prove); err != nil {
				return err
			}
		}
		return stream.SendMsg(r)
	})
	c.withFrames, c.hydratedOnly, c.checked = withFrames, request.HydratedOnly, request.Checked && !withFrames
	c.arriving = request.Arriving && request.HydratedOnly
	if !request.Signed { // Workers pass on what is signed, so that must be whole.
		c.part = block.Part{Skip: int(request.PartSkip), Length: int(request.PartLength)}
	}
	c.forwarded, c.lane, c.passedOver = forwarded, lane, request.PassedOver
	c.shared = c.forwarded && request.Shared
	return c.run(stream.Context(), ids)
}

// Evict reports the most that any one store dropped, which is exact when the
// blocks were sent to their owner.
func (v service) Evict(ctx context.Context, request *pb.BlockRequest) (*pb.BlockReply, error) {
	most, err := v.Drop(ctx, request)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, p := range v.s.roster.Load().others() {
		calls.Go(func() {
			ctx, cancel := p.whileUp(ctx)
			defer cancel()
			_ = site.Persist(ctx, site.ReportPatience, func() error { // The caller then asks what is left.
				dropped, err := p.client.Drop(ctx, request)
				mu.Lock()
				defer mu.Unlock()
				most.DoneBytes = max(most.DoneBytes, dropped.GetDoneBytes())
				return err
			})
		})
	}
	calls.Wait()
	return most, nil
}

func (v service) Drop(_ context.Context, request *pb.BlockRequest) (*pb.BlockReply, error) {
	ids, err := pb.RequestedIDs(request.Ids)
	dropped := &pb.BlockReply{}
	for _, id := range v.s.disk.Remove(v.s.uncovered(slices.Clone(ids))) {
		dropped.DoneBytes += int64(id.Len())
	}
	for _, id := range ids {
		v.s.hot.forget(id)
	}
	return dropped, err
}

func (v service) Put(stream pb.Store_PutServer) error {
	request := &pb.StoreFrames{}
	lent := &wire.Lent{Message: request, Field: pb.FramesField}
	defer lent.Release()
	if err := stream.RecvMsg(lent); err != nil {
		return err
	}
	request.Frames = lent.Bytes
	priority := disk.Spare
	if request.Retiring { // It sends few puts at a time, and each would otherwise wait behind all queued fetches.
		priority = disk.Waited
	} else if request.Fresh {
		priority = disk.Second
	}
	err := v.s.put(request, priority)
	for request.Thin && status.Code(err) == codes.ResourceExhausted {
		if v.s.link.Backlogged() && v.s.link.Answers(stream.Context()) {
			// The disk evicts as fast as it can write, whoever's frames it takes. Thinning would only add to its work.
			request.Thin, request.IfRoom, err = false, false, nil
		} else {
			// Second copies may take the room first, so this goes on while there is more to drop.
			request.Thin, err = v.s.repair.thin(stream.Context(), 2*int64(len(request.Frames)))
			// Fetches may take it every time, so beside those the frames evict as they do.
			request.IfRoom = !request.Thin || !v.s.repair.fetching()
		}
		if err = cmp.Or(err, stream.Context().Err()); err == nil {
			err = v.s.put(request, priority)
		}
	}
	if err != nil {
		return err
	}
	return stream.SendAndClose(&pb.Empty{})
}

// put keeps none of the request's memory.
func (s *Store) put(request *pb.StoreFrames, priority disk.Priority) error {
	frames, err := parseFrames(request.Frames)
	if err != nil || len(frames) > pb.MaxCallBlocks {
		return status.Error(codes.InvalidArgument, "the copies are damaged or too many")
	}
	if request.Unchecked {
		defer s.recheck.take(frames...)()
	}
	results := make(chan error, len(frames))
	done := func(err error) { results <- err }
	jobs := slices.Concat(request.Jobs, make([]uint32, len(frames)))
	putIfRoom := s.disk.PutIfRoom
	if request.Moving {
		putIfRoom = s.disk.PutMoved
	}
	for i, frame := range frames {
		switch {
		case s.reads(frame.ID()):
			done(nil)
		case !request.IfRoom:
			s.disk.Put(frame, jobs[i], priority, done)
		case !putIfRoom(frame, jobs[i], priority, done):
			err = status.Error(codes.ResourceExhausted, "the store is full")
			done(nil)
		}
	}
	for range frames {
		if failed := <-results; failed != nil {
			err = status.Error(codes.Unavailable, failed.Error())
		}
	}
	for i, frame := range frames {
		if s.reclaimer.suspects.note(frame.ID()); i < len(request.Shared) && request.Shared[i] {
			s.noteUse(frame.ID(), disk.Several)
		}
	}
	if err == nil {
		s.endFlights(frames)
	}
	s.counts.add(peerBytes, len(request.Frames))
	return err
}

// parseFrames returns the frames up to the first that is damaged.
func parseFrames(rest []byte) (frames []block.Frame, err error) {
	for len(rest) > 0 {
		var frame block.Frame
		if frame, rest, err = block.Parse(rest); err != nil {
			break
		}
		frames = append(frames, frame)
	}
	return frames, err
}

func (v service) Keep(request *pb.KeepRequest, stream pb.Store_KeepServer) error {
	ids, err := pb.RequestedIDs(request.Ids)
	if err := cmp.Or(err, v.isMeant(request.Store)); err != nil {
		return err
	}
	claim, err := disk.NewClaim(request.Pins)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := v.s.checkNoBetterPlace(request); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if v.s.evacuation.shedding.Load().has(claim, ids) {
		return status.Errorf(codes.Unavailable, "store %q is giving up its copies of those blocks", v.s.name)
	}
	if request.OnlyLook {
		return stream.Send(&pb.BlockReply{Missing: block.PackIDs(v.s.disk.Unlabelled(claim, ids))})
	}
	if request.UnlessLagging && v.s.givesWay() && len(v.s.disk.Unlabelled(claim, ids)) > 0 {
		return status.Errorf(codes.Aborted, "the disk of store %q lags the others", v.s.name)
	}
	terms := disk.Terms{PastUserShare: request.Repair, Trusting: request.Trusting}
	err = v.s.evacuation.keep(stream.Context(), claim, terms, request.Holder, ids, func(r *pb.Reply) error { return stream.SendMsg(r) })
	if errors.Is(err, disk.ErrDiskShare) {
		return status.Errorf(codes.ResourceExhausted, "store %q: %v", v.s.name, err)
	} else if errors.Is(err, disk.ErrUserShare) {
		return status.Errorf(codes.OutOfRange, "store %q: %v", v.s.name, err)
	}
	// A caller with an old list of the machines could undo a repair. This is checked after
	// labelling, so that the repair which follows any later change sees the new labels.
	if err == nil && request.Revision != 0 && request.Revision != v.s.roster.Load().site.GetRevision() {
		return status.Errorf(codes.Unavailable, "store %q has another list of the stores", v.s.name)
	}
	return err
}

func (v service) Release(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	v.s.evacuation.releaseUnneeded(ctx)
	return &pb.Empty{}, nil
}

func (v service) Verify(request *pb.StoreAuditRequest, stream pb.Store_VerifyServer) error {
	err := v.s.auditor.verifyAll(stream.Context(), request, stream.Send)
	if err == nil {
		v.s.disk.NoteVerified()
	}
	return err
}

func (v service) Status(context.Context, *pb.Empty) (*pb.StoreReport, error) {
	return v.s.Report(), nil
}
