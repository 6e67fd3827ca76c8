package link

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// Each machine of a source has a Server of its own. The stores spread every job's blocks over them all,
// so the same fair queue on each divides the whole link as one would. Only the caps and the allowances are split.

// Part is one machine's share of what all have together.
type Part struct {
	Link, Read float64 // of each cap
	Machines   int     // among which the allowances are divided
}

// SetPart changes the server's share, which is at first the whole.
func (s *Server) SetPart(p Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.linkCap.others, s.readCap.others, s.allowances.machines = 1-p.Link, 1-p.Read, int64(p.Machines)
}

// Load returns the settings, the bytes sent, and whether any request is queued just now.
func (s *Server) Load() *pb.MachineLoad {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := &pb.MachineLoad{Limits: s.limitsLocked(), Hungry: s.backloggedLocked()}
	load.Chosen = &pb.LinkLimits{LinkBytesPerSecond: s.linkCap.chosen, ReadBytesPerSecond: s.readCap.chosen, Weights: load.Limits.Weights}
	for _, class := range s.ledger.classes {
		load.WireBytes, load.RawBytes = load.WireBytes+class.wire, load.RawBytes+class.raw
	}
	return load
}

// Adopt replaces the settings with another machine's.
func (s *Server) Adopt(limits *pb.LinkLimits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if proto.Equal(limits, s.limitsLocked()) {
		return
	}
	s.weights = map[string]float64{}
	maps.Copy(s.weights, limits.Weights)
	s.linkCap.set(limits.GetLinkBytesPerSecond())
	s.readCap.set(limits.GetReadBytesPerSecond())
	s.reweighLocked()
	s.dispatchLocked()
}

// AddReport adds another machine's figures to a report.
func AddReport(sum, other *pb.LinkReport) {
	sum.Classes, sum.Jobs = addUses(sum.Classes, other.GetClasses()), addUses(sum.Jobs, other.GetJobs())
	slices.SortFunc(sum.Jobs, busiestFirst)
	sum.Stores, sum.OldestWaitingMillis = max(sum.Stores, other.GetStores()), max(sum.OldestWaitingMillis, other.GetOldestWaitingMillis())
	sum.Connections += other.GetConnections()
	sum.BytesPerSecond += other.GetBytesPerSecond()
	sum.WindowBytes += other.GetWindowBytes()
	sum.InFlightBytes += other.GetInFlightBytes()
}

func addUses(sum, others []*pb.LinkUse) []*pb.LinkUse {
	listed := map[owner]*pb.LinkUse{}
	for _, u := range sum {
		listed[owner{u.Uid, u.Name}] = u
	}
	for _, other := range others {
		u := listed[owner{other.Uid, other.Name}]
		if u == nil {
			sum = append(sum, proto.CloneOf(other))
			continue
		}
		u.RawBytes += other.RawBytes
		u.ReferredBytes += other.ReferredBytes
		u.WireBytes += other.WireBytes
		u.WireBytesPerSecond += other.WireBytesPerSecond
		u.QueuedRequests += other.QueuedRequests
		u.QueuedBytes += other.QueuedBytes
	}
	return sum
}

func busiestFirst(a, b *pb.LinkUse) int {
	return cmp.Or(cmp.Compare(b.WireBytesPerSecond, a.WireBytesPerSecond), cmp.Compare(b.WireBytes, a.WireBytes), cmp.Compare(a.Name, b.Name))
}
