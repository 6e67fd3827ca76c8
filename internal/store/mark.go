package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Eviction waits coverTimeout for the leader. After a failure it goes by the marks alone for coverRest.
const coverTimeout, coverRest = 500 * time.Millisecond, 5 * time.Second

type marksService struct {
	pb.UnimplementedMarksServer
	s *Store
}

func (m marksService) Mark(request *pb.BlockRequest, stream pb.Marks_MarkServer) error {
	ids, err := pb.RequestedIDs(request.Ids)
	outage := false // What a full store would evict can't be fetched again.
	for err = cmp.Or(err, service{s: m.s}.isMeant(request.Store), m.s.hung(request)); err == nil; {
		if ids = m.s.disk.Mark(ids); len(ids) == 0 {
			break
		} else if request.HydratedOnly {
			return stream.Send(&pb.BlockReply{Gone: block.PackIDs(ids)})
		} else if outage {
			return status.Errorf(codes.Unavailable, "store %q is full, and evicts nothing until the source answers", m.s.name)
		}
		outage = !m.s.link.Answers(stream.Context())
		var lacking []block.ID
		lacking, err = m.s.obtainFor(stream.Context(), request.Job, outage, ids, func(r *pb.Reply) error { return stream.SendMsg(r) })
		ids, err = slices.DeleteFunc(ids, func(id block.ID) bool { return slices.Contains(lacking, id) }), cmp.Or(err, stream.Context().Err())
	}
	return err
}

func (m marksService) State(context.Context, *pb.Empty) (*pb.MarkState, error) {
	stats := m.s.disk.Stats()
	state := &pb.MarkState{Run: m.s.firstRun + uint64(stats.Doubts+m.s.disk.MarksMissed()), RoomBytes: stats.RuleRoom, SlackBytes: stats.RuleSlack(), ShedBytes: stats.Shed}
	for _, d := range m.s.disk.Parts() {
		if d.Out != nil {
			state.AbsentBytes += d.RuleRoom
		} else {
			state.ShortBytes += d.RuleShortage()
		}
	}
	return state, nil
}

// coverage asks the leader what the rules cover.
type coverage struct {
	rules  atomic.Pointer[pb.RulesClient] // nil until the store is connected
	failed atomic.Pointer[time.Time]
}

// of returns the files of those blocks that a rule covers. In doubt, that is all of them.
func (c *coverage) of(ids []block.ID) map[tree.Stub]bool {
	var files []block.ID
	covered := map[tree.Stub]bool{}
	for _, id := range ids {
		if _, seen := covered[id.Stub]; !seen {
			files, covered[id.Stub] = append(files, id), false
		}
	}
	for some := range slices.Chunk(files, pb.MaxCallBlocks) {
		for _, id := range c.ask(some) {
			covered[id.Stub] = true
		}
	}
	return covered
}

func (c *coverage) ask(files []block.ID) []block.ID {
	rules, failed := c.rules.Load(), c.failed.Load()
	if rules == nil || failed != nil && time.Since(*failed) < coverRest {
		return files
	}
	ctx, cancel := context.WithTimeout(context.Background(), coverTimeout)
	defer cancel()
	reply, err := (*rules).Cover(ctx, &pb.RuledFiles{Ids: block.PackIDs(files)})
	covered, damage := block.UnpackIDs(reply.GetIds())
	if err != nil || damage != nil {
		c.failed.Store(new(time.Now()))
		return files
	}
	return covered
}

// covered is disk.Options.Covered. It leaves out the blocks that belong on other stores, and are there.
func (s *Store) covered(ids []block.ID) []block.ID {
	if r := s.roster.Load(); r.known() && !r.retiring {
		ids = r.layout(0).withoutThoseAtHome(ids)
	}
	files := s.coverage.of(ids)
	return slices.DeleteFunc(ids, func(id block.ID) bool { return !files[id.Stub] })
}

// withoutThoseAtHome asks the holders, since one that answers pings may have no disk, or no room.
func (l *layout) withoutThoseAtHome(ids []block.ID) []block.ID {
	home, shares := map[block.ID]bool{}, map[*peer][]block.ID{}
	for _, id := range ids {
		if g := place.GroupOf(id); l.elsewhere(g) {
			for _, p := range l.copiesOf(g) {
				home[id], shares[p] = true, append(shares[p], id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), coverTimeout)
	defer cancel()
	for p, share := range shares {
		has, _, _ := p.has(ctx, share, false)
		for _, id := range share {
			home[id] = home[id] && has[id] && !p.failing.Load()
		}
	}
	return slices.DeleteFunc(ids, func(id block.ID) bool { return home[id] })
}

// doubled is disk.Options.Doubled.
func (s *Store) doubled(ids []block.ID) []block.ID {
	ctx, cancel := context.WithTimeout(context.Background(), coverTimeout)
	defer cancel()
	return s.roster.Load().onTheirOwners(ctx, ids, false)
}

// uncovered returns those of the blocks that may be dropped for all that the rules care.
func (s *commons) uncovered(ids []block.ID) []block.ID {
	files := s.coverage.of(slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		use, _ := s.disk.Has(id)
		return !use.Marked()
	}))
	return slices.DeleteFunc(ids, func(id block.ID) bool { return files[id.Stub] })
}

// Mark hydrates the blocks at an account's cost, and marks them on as many stores as the site has copies, or as answer.
// With hydratedOnly it fetches nothing, marks what those stores have, and returns what none has as lost.
func (rs Remote) Mark(ctx context.Context, account string, ids []block.ID, hydratedOnly bool) (Shortfall, error) {
	current, err := rs.Site.Current(ctx)
	if err != nil {
		return Shortfall{}, err
	}
	p := newPlacer(rs.Site, current, nil)
	p.marking, p.hydratedOnly, p.wanted = account, hydratedOnly, int(max(current.Copies, 1))
	placed, err := p.keep(ctx, ids, false)
	return Shortfall{Lost: placed.gone, Unreadable: placed.failed, Astray: placed.astray}, err
}

// MarkState asks one store.
func (rs Remote) MarkState(ctx context.Context, address string) (*pb.MarkState, error) {
	return rs.Site.Marks(address).State(ctx, &pb.Empty{})
}
