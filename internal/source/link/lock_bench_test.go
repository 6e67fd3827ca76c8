package link

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// BenchmarkScheduler has stores take files of 4 KiB with no network, disk or compression,
// so that on many cores the server's lock is the limit.
func BenchmarkScheduler(b *testing.B) {
	const stores, each, batch = 16, 1 << 17, 1024
	s := NewServer(new(disk).Open, 0, 0)
	s.window.size = maxWindow
	go s.Run(b.Context())
	corpus()
	var asks []*pb.LinkAsks
	for ids := range slices.Chunk(smallFiles(noise, each), batch) {
		ask := &pb.LinkAsk{Class: lookAhead, Account: fmt.Sprint(len(asks)/8, ":job"), Ids: block.PackIDs(ids)}
		for _, id := range ids {
			ask.Tickets = append(ask.Tickets, uint64(id.Stub.Ino))
		}
		asks = append(asks, &pb.LinkAsks{Asks: []*pb.LinkAsk{ask}})
	}
	var all sync.WaitGroup
	start, cpu := time.Now(), cpuTime(b)
	for store := range uint64(stores) {
		se, err := s.join(store)
		require.NoError(b, err)
		l := &lane{ctx: peer.NewContext(b.Context(), &peer.Peer{}), wake: make(chan struct{}, 1)}
		require.NoError(b, s.addLane(se, l))
		all.Go(func() {
			for asked, got := 0, 0; got < each; {
				for ; asked < each && asked < got+2*batch; asked += batch {
					assert.NoError(b, s.apply(se, asks[asked/batch]))
				}
				answers := s.takeBatch(se, l)
				if got += len(answers); answers == nil {
					<-l.wake
					continue
				}
				answers.Buffers().Free()
				assert.NoError(b, s.acknowledge(se, l))
			}
		})
	}
	all.Wait()
	b.ReportMetric(stores*each/time.Since(start).Seconds(), "files/s")
	b.ReportMetric((cpuTime(b)-cpu).Seconds()*1e6/stores/each, "cpu-µs/file")
}
