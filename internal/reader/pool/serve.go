package pool

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// maxServing bounds the calls that a worker serves at once, however many share its pins.
const maxServing = 64

// Memory is about the most that a pool takes.
const Memory = maxGiving + maxServing*callBytes

var (
	errNoView = status.Error(codes.NotFound, "this worker has no view of that pin")
	errBusy   = status.Error(codes.ResourceExhausted, "this worker is busy, or has sent its share")

	sentBytes     = counter("sent_bytes", "Bytes that this worker sent to others on its pins, from its disks or to theirs.")
	failedCalls   = counter("failed_calls", "Times that another worker failed or was late, and was then left alone for a while.")
	refusedBlocks = counter("refused_blocks", "Blocks from other workers that had no valid signature of a store.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_pool_" + name + "_total", Help: help})
}

type service struct {
	pb.UnimplementedPoolServer
	*Pool
}

// Register serves p to other workers, who reach the server at that address.
func (p *Pool) Register(server *wire.Server, address string) {
	server.Register(&pb.Pool_ServiceDesc, service{Pool: p}, wire.Access{"Get": {pki.Worker}, "Put": {pki.Worker}})
	p.address.Store(&address)
}

// serve runs a call, if the worker is in that pin's pool and isn't busy.
func (s service) serve(pin string, call func(*Member) error) error {
	s.mu.Lock()
	m := s.members[pin]
	s.mu.Unlock()
	defer s.serving.Add(-1)
	if s.serving.Add(1) > maxServing {
		return errBusy
	} else if m == nil {
		return errNoView
	}
	return call(m)
}

func (s service) Get(r *pb.PoolRequest, stream pb.Pool_GetServer) error {
	ids, err := pb.RequestedIDs(r.Ids)
	if err != nil {
		return err
	}
	ids, _ = cut(ids)
	return s.serve(r.Pin, func(m *Member) error {
		if m.credit.Load() <= 0 {
			return errBusy
		}
		signed, lacking := s.cache.GetSigned(m.job, ids, wire.Buffers())
		m.credit.Add(-int64(signed.Len()))
		sentBytes.Add(float64(signed.Len()))
		wanted := slices.DeleteFunc(lacking, func(id block.ID) bool { return !s.cache.Wants(m.job, id) })
		return stream.SendMsg(wire.Gathered{Message: &pb.PoolBlocks{Wanted: block.PackIDs(wanted)}, Field: signedField, Pieces: signed})
	})
}

func (s service) Put(stream pb.Pool_PutServer) error {
	var r pb.PoolBlocks
	lent := &wire.Lent{Message: &r, Field: signedField}
	defer lent.Release()
	if err := stream.RecvMsg(lent); err != nil {
		return err
	}
	return s.serve(r.Pin, func(m *Member) error {
		s.eachProven(lent.Bytes, func(frame block.Frame, proof []byte) { s.cache.PutSigned(m.job, frame, proof) })
		return stream.SendAndClose(&pb.Empty{})
	})
}
