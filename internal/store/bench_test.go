package store

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// BenchmarkHotRead serves a shared set from memory, in calls of several sizes.
func BenchmarkHotRead(b *testing.B) {
	r := newRig(b, 1, 1, func(r *rig) { r.cache, r.timing = 1<<30, usualTiming })
	n, small, large := r.nodes[0], files(40000, 4096), files(1000, block.Size)
	r.read("a", slices.Concat(small, large))
	for range hitsToStay {
		for part := range slices.Chunk(slices.Concat(small, large), 256) {
			r.read("b", part)
		}
	}
	for _, shape := range []struct {
		name string
		ids  []block.ID
		each int
	}{{"1x4KiB", small, 1}, {"4000x4KiB", small, 4000}, {"50x256KiB", large, 50}} {
		calls := slices.Collect(slices.Chunk(shape.ids, shape.each))
		run := func(name string, caller func() func([]block.ID)) {
			b.Run(shape.name+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(shape.each * shape.ids[0].Len()))
				var turn atomic.Int64
				b.RunParallel(func(more *testing.PB) {
					for call := caller(); more.Next(); {
						call(calls[int(turn.Add(1))%len(calls)])
					}
				})
			})
		}
		run("store alone", func() func([]block.ID) {
			return func(ids []block.ID) {
				c := n.newCall(waited, "c", func(r *pb.Reply) error { r.Buffers(); return nil })
				c.withFrames = true
				assert.NoError(b, c.run(r.ctx, ids))
			}
		})
		run("with both ends of gRPC", func() func([]block.ID) {
			rpc := pb.NewStoreClient(r.ca.Dial(n.address, pki.Worker, pki.Store))
			return func(ids []block.ID) {
				stream, err := rpc.Read(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Class: waited, Job: "c"})
				if assert.NoError(b, err) {
					assert.NoError(b, receive(stream, func(*pb.BlockReply) error { return nil }))
				}
			}
		})
	}
}

// BenchmarkColdSmallFile is what the stores add to the link's round trip.
func BenchmarkColdSmallFile(b *testing.B) {
	r := newRig(b, 3, 2, func(r *rig) { r.timing = usualTiming })
	for b.Loop() {
		r.read("job", files(1, 4096))
	}
}
