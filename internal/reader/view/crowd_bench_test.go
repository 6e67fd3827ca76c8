package view_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/site"
)

var (
	listers       = flag.Int("listers", 1500, "workers of BenchmarkCrowdOfListings")
	listingStores = flag.Int("listing-stores", 56, "its stores")
	ownOrders     = flag.Bool("own-orders", false, "each of its jobs looks up the shared files in another order")
)

// machines measures some processes of a lab.
type machines struct {
	b           *testing.B
	role        string
	processes   []procfs.Proc
	spent, sent []float64
}

func (b *browser) machines(bench *testing.B, role string, n int) *machines {
	m := &machines{b: bench, role: role, spent: make([]float64, n), sent: make([]float64, n)}
	for i := range n {
		p, err := procfs.NewProc(b.lab.PID(fmt.Sprint(role, "-", i)))
		require.NoError(b, err)
		m.processes = append(m.processes, p)
	}
	return m
}

// report gives the most CPU time and bytes of any of them since the last call.
func (m *machines) report(to func(float64, string)) {
	var seconds, megabytes float64
	for i, p := range m.processes {
		stat, err := p.Stat()
		require.NoError(m.b, err)
		io, err := p.IO()
		require.NoError(m.b, err)
		seconds, m.spent[i] = max(seconds, stat.CPUTime()-m.spent[i]), stat.CPUTime()
		megabytes, m.sent[i] = max(megabytes, float64(io.WChar)/1e6-m.sent[i]), float64(io.WChar)/1e6
	}
	to(seconds, m.role+"-cpu-s")
	to(megabytes, m.role+"-MB")
}

// BenchmarkCrowdOfListings has workers list their shares at once, and then look up the shared files. With 32
// cores, the three catalog nodes get 8 each. Run it with -benchtime 1x -listed-files 50000000.
func BenchmarkCrowdOfListings(b *testing.B) {
	lab := browseWith(b, *listedFiles, 3, *listingStores)
	nodes, stores := lab.machines(b, "catalog", 3), lab.machines(b, "store", *listingStores)
	if runtime.NumCPU() >= 32 {
		for i, node := range nodes.processes {
			require.NoError(b, exec.Command("taskset", "-apc", fmt.Sprint(8*i, "-", 8*i+7), fmt.Sprint(node.PID)).Run())
		}
	}
	all, reads, random := lab.truth.Slices(), lab.truth.SharedReads(), rand.New(rand.NewPCG(5, 6))
	popularity := rand.NewZipf(random, 1.001, 1, uint64(len(all)-1))
	var shares []string
	var sites []*site.Site
	for range *listers / synthetic.Shares {
		for _, share := range all[popularity.Uint64()].Shares {
			shares, sites = append(shares, share), append(sites, lab.lab.Site())
		}
	}
	time.Sleep(5 * time.Second) // for the last node to finish its seed, and the runtimes to notice their cores
	defer func() { b.Logf("pages that each node has loaded: %v", lab.loaded()) }()
	for _, name := range []string{"cold", "again"} {
		b.Run(name, func(b *testing.B) {
			var entries, calls, bytes atomic.Int64
			var running sync.WaitGroup
			nodes.report(b.ReportMetric)
			stores.report(b.ReportMetric)
			seconds, start := make([]float64, len(shares)), time.Now()
			for i := range shares {
				running.Go(func() {
					v, err := view.NewHost(sites[i], 512<<20).Open(b.Context(), lab.lease, view.Options{})
					if !assert.NoError(b, err) {
						return
					}
					defer v.Close()
					entries.Add(lab.walk(v, shares[i], tree.NamesOnly, func(*tree.Entry) {}))
					seconds[i] = time.Since(start).Seconds()
					first := 0
					if *ownOrders {
						first = i / synthetic.Shares * synthetic.Shares * len(reads) / len(shares)
					}
					lab.start(v, reads[first:])
					lab.start(v, reads[:first])
					calls.Add(v.ListStats().Calls)
					bytes.Add(v.ListStats().Bytes)
				})
			}
			running.Wait()
			slices.Sort(seconds)
			b.ReportMetric(seconds[len(shares)/2], "p50-s")
			b.ReportMetric(seconds[len(shares)*99/100], "p99-s")
			nodes.report(b.ReportMetric)
			stores.report(b.ReportMetric)
			b.ReportMetric(float64(entries.Load())/1e6, "M-entries")
			b.ReportMetric(float64(bytes.Load())/1e6, "MB")
			b.ReportMetric(float64(calls.Load())/float64(len(shares)), "calls/worker")
		})
	}
}
