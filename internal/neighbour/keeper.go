package neighbour

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"farsnap/internal/block"
	"farsnap/internal/lru"
	"farsnap/internal/monitor"
	"farsnap/internal/pki"
	"farsnap/internal/site"
	"farsnap/internal/wire"
	"farsnap/internal/wire/pb"
)

const (
	// cacheBytes is apart from the views' cache, where a worker's own reads would push
	// out what it keeps for others. A group holds groupSize times as much.
	cacheBytes    = 64 << 20
	frameOverhead = 256
	// maxCallBytes bounds the contents that one call waits for, and so holds.
	maxCallBytes = 16 << 20
	maxFlights   = 1 << 14
	replyBytes   = 512 << 10
)

var servedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_neighbour_served_bytes_total", Help: "Bytes of frames that this worker sent to its neighbours.",
})

// keeper serves the blocks that this worker looks after.
type keeper struct {
	pb.UnimplementedStoreServer
	site *site.Site
	ctx  context.Context // of the flights, which outlast the call that starts them

	mu      sync.Mutex
	flights map[block.ID]*flight
	cache   *lru.Sized[block.ID, *flight] // of those that landed with a frame
}

// flight is one read of a block from the stores.
type flight struct {
	landed chan struct{}
	frame  block.Frame // nil if they didn't send it
}

// Serve makes this worker a neighbour, which others reach at address, until ctx ends.
func Serve(ctx context.Context, s *site.Site, listener net.Listener, address string) error {
	k := &keeper{site: s, ctx: ctx, flights: map[block.ID]*flight{}}
	k.cache = lru.NewSized[block.ID](func(f *flight) int64 { return int64(len(f.frame)) + frameOverhead })
	server := s.Identity().NewServer()
	server.Register(&pb.Store_ServiceDesc, k, wire.Access{"Read": {pki.Worker}})
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(ctx, listener) })
	tasks.Go(func() error {
		for ok := true; ok; ok = monitor.Sleep(ctx, attendInterval) {
			if err := s.Attend(ctx, address); status.Code(err) == codes.InvalidArgument {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

// Read implements pb.StoreServer, with frames and heartbeats only.
func (k *keeper) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	ids, err := block.UnpackIDs(request.Ids)
	if err != nil {
		return status.Error(codes.InvalidArgument, "the request names a block that no file can have")
	}
	for len(ids) > 0 && err == nil {
		n := 0
		for size := 0; n < len(ids) && size < maxCallBytes; n++ {
			size += ids[n].Len() + frameOverhead
		}
		err = send(stream, k.join(request.Job, ids[:n]))
		ids = ids[n:]
	}
	return err
}

// join returns the blocks' flights, and starts those that are lacking and have room.
func (k *keeper) join(job string, ids []block.ID) (flights []*flight) {
	var started []block.ID
	mine := map[block.ID]*flight{}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, id := range ids {
		f, found := k.cache.Get(id)
		if !found {
			f, found = k.flights[id]
		}
		if !found && len(k.flights) >= maxFlights {
			continue
		} else if !found {
			f = &flight{landed: make(chan struct{})}
			k.flights[id], mine[id], started = f, f, append(started, id)
		}
		flights = append(flights, f)
	}
	if len(started) > 0 {
		go func() {
			_, _ = k.site.ReadStores(k.ctx, site.Ask{Job: job, HydratedOnly: true}, started, func(frame block.Frame) {
				k.land(frame.ID(), mine[frame.ID()], bytes.Clone(frame))
			})
			for id, f := range mine {
				k.land(id, f, nil)
			}
		}()
	}
	return flights
}

// land ends a flight, unless it has ended.
func (k *keeper) land(id block.ID, f *flight, frame block.Frame) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.flights[id] != f {
		return
	}
	delete(k.flights, id)
	f.frame = frame
	close(f.landed)
	if frame != nil {
		k.cache.Add(id, f)
		k.cache.Trim(cacheBytes)
	}
}

// send sends the flights' frames, in order.
func send(stream pb.Store_ReadServer, flights []*flight) error {
	beat := time.NewTicker(pb.Heartbeat)
	defer beat.Stop()
	var out reply
	for len(flights) > 0 {
		select {
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		case <-flights[0].landed:
			out.frames = append(out.frames, mem.SliceBuffer(flights[0].frame))
			out.bytes += len(flights[0].frame)
			if flights = flights[1:]; out.bytes < replyBytes && len(flights) > 0 {
				continue
			}
		case <-beat.C:
		}
		servedBytes.Add(float64(out.bytes))
		if err := stream.SendMsg(out); err != nil {
			return err
		}
		out = reply{}
	}
	return nil
}

// reply is a pb.BlockReply with nothing but frames, which are sent from where they lie.
type reply struct {
	frames mem.BufferSlice
	bytes  int
}

// Buffers implements wire.Encoded.
func (r reply) Buffers() mem.BufferSlice {
	header := protowire.AppendVarint(protowire.AppendTag(nil, pb.FramesField, protowire.BytesType), uint64(r.bytes))
	return append(mem.BufferSlice{mem.SliceBuffer(header)}, r.frames...)
}
