package transfer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var sentBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_transfer_sent_bytes_total", Help: "Bytes of tree segments sent.",
})

// Sender serves the differences between a catalog's snapshots.
type Sender struct {
	pb.UnimplementedTransferServer
	catalog *catalog.Catalog
	pace    func(ctx context.Context, bytes int) error
	relay   *Receiver
	workers *semaphore.Weighted
	sent    atomic.Int64
}

// NewSender returns a sender that calls pace, unless it is nil, before it sends
// each segment.
func NewSender(c *catalog.Catalog, pace func(ctx context.Context, bytes int) error) *Sender {
	return &Sender{catalog: c, pace: pace, workers: semaphore.NewWeighted(int64(catalog.Workers()))}
}

// Relay has s pass on the segments of a snapshot that r, a receiver of the same
// catalog, is still pulling. Call it before serving.
func (s *Sender) Relay(r *Receiver) { s.relay = r }

// Register serves s to those roles.
func (s *Sender) Register(server *wire.Server, roles ...pki.Role) {
	server.Register(&pb.Transfer_ServiceDesc, s, wire.Access{"Segment": roles})
}

// Sent returns the bytes of all the segments that s has sent.
func (s *Sender) Sent() int64 { return s.sent.Load() }

// Segment implements pb.TransferServer.
func (s *Sender) Segment(ctx context.Context, req *pb.SegmentRequest) (*pb.SegmentReply, error) {
	q := requestOf(req)
	if !isBound(q.Lo) || !isBound(q.Hi) || q.from.Number >= q.to.Number {
		return nil, status.Error(codes.InvalidArgument, "a transfer needs a key range and two snapshots in rising order")
	}
	var segment []byte
	var err error
	if s.relay != nil {
		segment = s.relay.await(ctx, q)
	}
	if segment == nil {
		segment, err = s.build(ctx, q)
	}
	if err == nil && s.pace != nil {
		err = s.pace(ctx, len(segment))
	}
	switch {
	case errors.Is(err, catalog.ErrNoSnapshot) && lists(s.catalog, q.to) && q.from.Number != 0 && !lists(s.catalog, q.from):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	s.sent.Add(int64(len(segment)))
	sentBytes.Add(float64(len(segment)))
	return &pb.SegmentReply{Segment: segment}, nil
}

func lists(c *catalog.Catalog, s tree.Snapshot) bool {
	return slices.ContainsFunc(c.Snapshots(), s.Same)
}

func (s *Sender) build(ctx context.Context, q request) ([]byte, error) {
	if err := s.workers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.workers.Release(1)

	// The first answer of a large transfer has only splits, so that the receiver
	// fans out at once.
	covered, splits := q.Range, [][]byte(nil)
	if len(q.Lo) == 0 && len(q.Hi) == 0 {
		all, err := s.catalog.Splits(q.from, q.to, q.Range)
		if err != nil {
			return nil, err
		}
		if len(all) > 1 {
			covered.Hi, splits = firstKey, append([][]byte{firstKey}, all...)
		}
	}

	memory := spareColumns.Get().(*[columnCount][]byte)
	var c columns
	for i := range memory {
		c.data[i] = memory[i][:0]
	}
	defer func() { *memory = c.data; spareColumns.Put(memory) }()
	var next []byte
	size := 0
	err := s.catalog.Diff(ctx, q.from, q.to, covered, func(key, value []byte) bool {
		if size >= segmentBytes {
			next = bytes.Clone(key)
			return false
		}
		size += len(key) + len(value)
		c.add(key, value)
		return true
	})
	if err == nil && next != nil {
		splits, err = s.catalog.Splits(q.from, q.to, catalog.Range{Lo: next, Hi: q.Hi})
		splits = append([][]byte{next}, splits...)
	}
	if err != nil {
		return nil, err
	}
	return seal(q.id(), &c, splits), nil
}
