package disk

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// stream writes fresh blocks, with a bounded number outstanding, while more is true.
func stream(b *testing.B, d *Disk, size int, more func() bool) {
	spare := make(chan []byte, min(64<<20/size, 20000))
	for range cap(spare) {
		spare <- nil
	}
	for more() {
		frame := block.Seal(<-spare, fresh(1, size)[0], noise()[:size], block.Plain)
		d.Put(frame, 1, Bulk, func(err error) { assert.NoError(b, err); spare <- frame[:0] })
	}
	for range cap(spare) {
		<-spare
	}
}

// BenchmarkIntake evicts once it has written 2 GiB.
func BenchmarkIntake(b *testing.B) {
	for name, size := range map[string]int{"256KiB": block.Size, "4KiB": 4096, "1B": 1} {
		b.Run(name, func(b *testing.B) {
			d := mustOpen(b, vfs.Default, b.TempDir(), 2<<30)
			defer d.Close()
			b.SetBytes(int64(size))
			stream(b, d, size, b.Loop)
		})
	}
}

func BenchmarkUrgentWrite(b *testing.B) {
	for name, pause := range map[string]time.Duration{"idle": time.Hour, "beside 1 GB a second": 250 * time.Microsecond} {
		b.Run(name, func(b *testing.B) {
			d := mustOpen(b, vfs.Default, b.TempDir(), 2<<30)
			defer d.Close()
			ctx, cancel := context.WithCancel(b.Context())
			var bulk sync.WaitGroup
			due := time.Now()
			bulk.Go(func() {
				stream(b, d, block.Size, func() bool {
					due = due.Add(pause)
					select {
					case <-time.After(time.Until(due)):
					case <-ctx.Done():
					}
					return ctx.Err() == nil
				})
			})
			var times []time.Duration
			for b.Loop() {
				started := time.Now()
				require.NoError(b, put(d, Urgent, fresh(1, 4096)))
				times = append(times, time.Since(started))
			}
			cancel()
			bulk.Wait()
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkVersions is what a cold read of a large file pays to learn that it has no other version here.
func BenchmarkVersions(b *testing.B) {
	d := mustOpen(b, vfs.Default, b.TempDir(), 1<<30)
	defer d.Close()
	ids := fresh(200_000, 10)
	require.NoError(b, put(d, Bulk, ids))
	require.NoError(b, d.index.db.Flush())
	for i := 0; b.Loop(); i++ {
		require.Len(b, d.Versions(ids[i*7919%len(ids)].Stub.Ino), 1)
	}
}
