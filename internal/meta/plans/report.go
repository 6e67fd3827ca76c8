package plans

import (
	"cmp"
	"maps"
	"slices"

	"farsnap/internal/rpc/pb"
)

// maxReported bounds a node's report.
const maxReported = 100

// Report describes the plans that have askers, those with the most first. pb.Redact hides their paths and sizes.
func (s *Service) Report() (reports []*pb.PlanReport) {
	s.mu.Lock()
	plans := slices.Collect(maps.Values(s.plans))
	s.mu.Unlock()
	reports = s.setReports()
	for _, p := range plans {
		if r := p.report(); r != nil {
			reports = append(reports, r)
		}
	}
	slices.SortFunc(reports, func(a, b *pb.PlanReport) int { return cmp.Compare(b.Askers, a.Askers) })
	return reports[:min(len(reports), maxReported)]
}

func (p *plan) report() *pb.PlanReport {
	p.Lock()
	defer p.Unlock()
	if len(p.askers) == 0 || p.listing == nil {
		return nil
	}
	users := map[uint32]bool{}
	for _, a := range p.askers {
		users[a.user] = true
	}
	return &pb.PlanReport{
		Path: []byte(p.listing.path), Snapshot: p.snapshot.Number, Users: slices.Sorted(maps.Keys(users)), Askers: int64(len(p.askers)),
		OneUser: !p.severalUsers, AskedBytes: p.askedBytes, LandedBytes: p.landedBytes, WireBytes: p.wireBytes,
	}
}
