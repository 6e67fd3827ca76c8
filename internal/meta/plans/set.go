package plans

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/access"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// All that a data set's plan does is paid for by its jobs' misses, so its cost follows the time that it can save them.
const (
	// Each miss lets it count so many entries.
	entriesPerMiss = 2048
	// It begins to fetch after one miss for each filesPerMiss files of the set. Each further one then buys as many,
	// and each file that a job opens buys one, which keeps the plan's lead over a job that goes by name.
	filesPerMiss = 256
	// carriedBytes is what an asker may keep of what it has bought, beyond its latest call. So a plan rests when its jobs do.
	carriedBytes = 64 << 20
	// setCost is the memory of a census and a cursor.
	setCost = 256 << 10
)

// setKey is what jobs must have in common to share a data set's plan. The stores merge the fetches of different users.
type setKey struct {
	subtree
	user      uint32
	rights    string
	onlyCount bool
}

// setPlan brings a data set into the stores, in the link's lowest class. It has no list of files, so the set may be of any size.
type setPlan struct {
	service *Service
	setKey
	reader access.User
	ctx    context.Context // ends with the last asker
	cancel context.CancelFunc

	monitor.Monitor // guards the rest, with its askers
	askers          map[uint64]*setAsker
	misses          int64 // of all askers, past and present
	err             error // why it has stopped
	claim           *claim
	stage           pb.CoverReply_Stage
	path            string
	all             selection.Point
	set             selection.DataSet
	cold, room      int64
	out             int // batches

	askedBytes, landedBytes, wireBytes int64
}

type setAsker struct {
	job           string
	lapse         *time.Timer
	misses, opens int64 // as it last said
	credit        int64 // files
	pulled, wire  int64
}

// Cover implements pb.PlansServer.
func (s *Service) Cover(_ context.Context, r *pb.CoverRequest) (*pb.CoverReply, error) {
	p, err := s.setOf(r)
	if p == nil {
		return &pb.CoverReply{}, err
	}
	return p.hear(r)
}

// setOf returns the asker's plan, or that of its wish, which it begins if there was none.
func (s *Service) setOf(r *pb.CoverRequest) (*setPlan, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.covering[r.Asker.GetId()]; p != nil || r.Wish == nil {
		return p, nil
	}
	key := setKey{subtreeOf(r.Asker), r.Asker.GetUser(), fmt.Sprint(r.Wish.Uid, r.Wish.Gids), r.Wish.OnlyCount}
	switch p := s.sets[key]; {
	case s.ctx.Err() != nil:
		return nil, errStopping
	case !s.setRoom.admits(key.user):
		return nil, errNoRoom
	case p != nil:
		return p, nil
	}
	p := &setPlan{service: s, setKey: key, reader: access.User{UID: r.Wish.Uid, GIDs: r.Wish.Gids}, askers: map[uint64]*setAsker{}}
	p.stage, p.claim = pb.CoverReply_COUNTING, s.setRoom.claim(key.user)
	p.claim.grow(setCost)
	p.ctx, p.cancel = context.WithCancel(s.ctx)
	s.sets[key] = p
	s.running.Go(func() { p.run(r.Wish.Missed[:min(len(r.Wish.Missed), pb.MaxCoverSample)]) })
	return p, nil
}

// hear takes an asker's counts. They only rise, so a call that comes twice or late buys nothing.
func (p *setPlan) hear(r *pb.CoverRequest) (*pb.CoverReply, error) {
	p.Lock()
	defer p.Unlock()
	defer p.NotifyLocked()
	if p.ctx.Err() != nil {
		return &pb.CoverReply{}, nil
	}
	a := p.askerLocked(r.Asker)
	misses, opens := max(r.Misses-a.misses, 0), max(r.Opens-a.opens, 0)
	a.misses, a.opens, p.misses = a.misses+misses, a.opens+opens, p.misses+misses
	carried := max(carriedBytes/max(p.set.Bytes/max(p.set.Files, 1), 1), 1)
	a.credit = min(a.credit, carried) + misses*filesPerMiss + opens
	reply := &pb.CoverReply{
		Stage: p.stage, Path: []byte(p.path), Files: p.set.Files, Bytes: p.set.Bytes, ColdBytes: p.cold, AllBytes: p.all.Bytes,
		RoomBytes: p.room, PulledBytes: a.pulled, PulledWireBytes: a.wire,
	}
	if p.stage == pb.CoverReply_COUNTING {
		reply.Files, reply.Bytes = p.all.Files, p.all.Bytes
	}
	if p.err != nil {
		p.dismissLocked(r.Asker.GetId())
		return nil, p.err
	}
	return reply, nil
}

// askerLocked begins or renews a lease.
func (p *setPlan) askerLocked(m *pb.PlanAsker) *setAsker {
	id, s := m.GetId(), p.service
	if a := p.askers[id]; a != nil {
		a.lapse.Reset(leaseTime)
		return a
	}
	p.askers[id] = &setAsker{job: m.GetJob(), lapse: time.AfterFunc(leaseTime, func() { p.dismiss(id) })}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.covering[id] = p
	return p.askers[id]
}

func (p *setPlan) dismiss(id uint64) { p.Update(func() { p.dismissLocked(id) }) }

// dismissLocked ends a lease, and with the last one the plan and its batches.
func (p *setPlan) dismissLocked(id uint64) {
	a, s := p.askers[id], p.service
	if a == nil {
		return
	}
	a.lapse.Stop()
	delete(p.askers, id)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.covering, id)
	if len(p.askers) == 0 {
		p.cancel()
		p.claim.release()
		delete(s.sets, p.setKey)
	}
}

func (p *setPlan) run(missed []uint64) {
	census, err := p.count(missed)
	if err == nil && !p.onlyCount {
		err = p.fetch(newCursor(p.dir, p.reader, census.Takes))
	}
	p.Update(func() {
		if p.stage = pb.CoverReply_DONE; err != nil {
			p.err = status.Error(codes.Unavailable, err.Error()) // Another node may have the snapshot, or a better disk.
		}
	})
}

// inTree does a moment's work on the snapshot. All data sets of a node share one core.
func (p *setPlan) inTree(work func(Tree) error) error {
	if err := p.service.setCore.Acquire(p.ctx, 1); err != nil {
		return err
	}
	defer p.service.setCore.Release(1)
	t, err := p.service.open(p.snapshot)
	if err != nil {
		return err
	}
	defer t.Close()
	return work(t)
}

func (p *setPlan) step(c *cursor) (files []selection.File, err error) {
	err = p.inTree(func(t Tree) (err error) {
		files, err = c.step(t, stepEntries)
		return err
	})
	return files, err
}

// count finds the set, and how much of it is cold.
func (p *setPlan) count(missed []uint64) (*selection.Census, error) {
	var top tree.Entry
	var path string
	sample := make([]tree.Entry, len(missed))
	err := p.inTree(func(t Tree) (err error) {
		if top, err = t.Stat(p.dir); err == nil {
			path, err = t.Path(p.dir)
		}
		for i := 0; i < len(missed) && err == nil; i++ {
			sample[i], err = t.Stat(tree.Ino(missed[i]))
		}
		return err
	})
	census := selection.NewCensus(sample)
	if err != nil || !top.IsDir() || !p.reader.MayOpen(&top.Attr) {
		return census, err
	}
	c := newCursor(p.dir, p.reader, census.Takes)
	for looked := int64(0); !c.ended(); looked += stepEntries {
		p.Await(p.ctx, func() bool {
			p.path, p.all = path, census.Point
			return looked < p.misses*entriesPerMiss
		})
		files, err := p.step(c)
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			census.Add(f)
		}
	}
	set := census.DataSet()
	cold := int64(float64(set.Bytes) * p.coldShare(set.Probes))
	room, _ := p.service.spare.promise(p.ctx, p.user, 0, 0)
	set.Probes = nil
	p.Update(func() { p.stage, p.all, p.set, p.cold, p.room = pb.CoverReply_COUNTED, census.Point, set, cold, room })
	return census, nil
}

func (p *setPlan) report() *pb.PlanReport {
	p.Lock()
	defer p.Unlock()
	if len(p.askers) == 0 || p.stage != pb.CoverReply_FETCHING {
		return nil
	}
	return &pb.PlanReport{
		Path: []byte(p.path), Snapshot: p.snapshot.Number, Users: []uint32{p.user}, Askers: int64(len(p.askers)),
		OneUser: true, AskedBytes: p.askedBytes, LandedBytes: p.landedBytes, WireBytes: p.wireBytes,
	}
}

func (s *Service) setReports() (reports []*pb.PlanReport) {
	s.mu.Lock()
	sets := slices.Collect(maps.Values(s.sets))
	s.mu.Unlock()
	for _, p := range sets {
		if r := p.report(); r != nil {
			reports = append(reports, r)
		}
	}
	return reports
}
