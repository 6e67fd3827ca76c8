package link_test

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
)

// BenchmarkColdStream has a library client read 2 GB through three stores that keep two
// copies. It reports each role's CPU seconds for a GB, the second copies included.
func BenchmarkColdStream(b *testing.B) {
	const size, rate = 2e9, 1.25e9
	for _, c := range []struct{ name, path string }{{"noise", synthetic.BigRandom}, {"text", synthetic.BigText}} {
		b.Run(c.name, func(b *testing.B) {
			spec := synthetic.Spec{Files: 1_000_000, Seed: uint64(time.Now().UnixNano()) % 1e6}
			model, err := synthetic.New(spec)
			require.NoError(b, err)
			want, err := model.At(0).Lookup(c.path)
			require.NoError(b, err)
			l := labtest.Up(b, lab.Options{
				Synthetic: &config.Synthetic{Files: spec.Files, Seed: spec.Seed},
				RTT:       config.Duration(60 * time.Millisecond), Rate: rate, Catalogs: 1, Copies: 2, Interval: config.Duration(time.Hour),
			})
			fsys, err := client.Open(b.Context(), l.WorkerConfig(0), client.Options{})
			require.NoError(b, err)
			defer fsys.Close()
			file, err := fsys.Open(c.path)
			require.NoError(b, err)
			time.Sleep(2 * time.Second) // The stores connect, and learn of each other.

			usage := func() map[string]float64 {
				self, err := procfs.NewProc(os.Getpid())
				require.NoError(b, err)
				stat, err := self.Stat()
				require.NoError(b, err)
				return map[string]float64{
					"source": cpuOf(b, l.Cluster, lab.Source), "wan": cpuOf(b, l.Cluster, "link"), "stores": cpuOf(b, l.Cluster, "store-0", "store-1", "store-2"),
					"reader": stat.CPUTime(),
				}
			}
			before, start, buffer := usage(), time.Now(), make([]byte, 1e6)
			for at := int64(0); at < size; at += int64(len(buffer)) {
				_, err := io.ReadFull(file, buffer)
				require.NoError(b, err)
				require.True(b, want.Has(buffer, at))
			}
			b.ReportMetric(100*size/rate/time.Since(start).Seconds(), "%link")
			time.Sleep(6 * time.Second) // The second copies rest while there are reads.
			for role, seconds := range usage() {
				b.ReportMetric((seconds-before[role])/size*1e9, role+"-s/GB")
			}
		})
	}
}
