package link

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	minWeight, maxWeight = 0.001, 1000
	maxWeightedJobs      = 4096
	// capBurst is how much unused time a cap makes up for, which covers late timers.
	capBurst = 20 * time.Millisecond
)

// rateCap spaces out spending. Unlike a rate.Limiter it takes refunds of any
// size, which compression makes the usual case.
type rateCap struct {
	rate   int64     // bytes a second; zero: no cap
	next   time.Time // when spending may go on
	others float64   // the part of the rate that the source's other machines have
	chosen *int64    // the rate that the operator has set, if any
}

func (c *rateCap) set(rate int64) { c.rate, c.next = rate, time.Time{} }

func (c *rateCap) choose(rate *int64) {
	if rate != nil {
		c.set(*rate)
		c.chosen = rate
	}
}

func (c *rateCap) spend(now time.Time, bytes int64) {
	if c.rate == 0 {
		return
	}
	if earliest := now.Add(-capBurst); c.next.Before(earliest) {
		c.next = earliest
	}
	c.next = c.next.Add(time.Duration(float64(bytes) / float64(c.rate) / (1 - c.others) * float64(time.Second)))
}

// Limit implements pb.LinkServer.
func (s service) Limit(ctx context.Context, change *pb.LinkLimits) (*pb.LinkLimits, error) {
	if change.GetLinkBytesPerSecond() < 0 || change.GetReadBytesPerSecond() < 0 {
		return nil, status.Error(codes.InvalidArgument, "a rate can't be negative; use 0 for no cap")
	}
	if err := s.MayLimit(); err != nil && proto.Size(change) > 0 {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	weights := maps.Clone(s.weights)
	for job, weight := range change.Weights {
		if !(weight >= minWeight && weight <= maxWeight) {
			return nil, status.Errorf(codes.InvalidArgument, "job %q can't have weight %v; give one from %v to %v", job, weight, minWeight, maxWeight)
		}
		weights[pb.LinkName(job)] = weight
		if weight == 1 {
			delete(weights, pb.LinkName(job))
		}
	}
	if len(weights) > maxWeightedJobs {
		return nil, status.Errorf(codes.InvalidArgument, "at most %d jobs can have weights; set those of ended jobs back to 1", maxWeightedJobs)
	}
	s.setChosenLocked(&pb.LinkLimits{LinkBytesPerSecond: change.LinkBytesPerSecond, ReadBytesPerSecond: change.ReadBytesPerSecond, Weights: weights})
	if proto.Size(change) > 0 {
		slog.Info("the link's limits were changed", "change", change.String(), "by", wire.Asker(ctx))
	}
	return s.limitsLocked(), nil
}

// Choose sets what the operator had set at an earlier taker. A rate that is absent stays as the config has it.
func (s *Server) Choose(chosen *pb.LinkLimits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setChosenLocked(chosen)
}

func (s *Server) setChosenLocked(chosen *pb.LinkLimits) {
	s.weights = map[string]float64{}
	maps.Copy(s.weights, chosen.Weights)
	s.reweighLocked()
	s.linkCap.choose(chosen.LinkBytesPerSecond)
	s.readCap.choose(chosen.ReadBytesPerSecond)
	s.dispatchLocked()
}

func (s *Server) weightLocked(job string) float64 {
	if weight, ok := s.weights[job]; ok {
		return weight
	}
	return 1
}

func (s *Server) limitsLocked() *pb.LinkLimits {
	return &pb.LinkLimits{LinkBytesPerSecond: new(s.linkCap.rate), ReadBytesPerSecond: new(s.readCap.rate), Weights: maps.Clone(s.weights)}
}
