package link

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	storelink "farsnap/internal/store/link"
)

const gigabit = 125_000_000

// bench is a site of stores behind a 60 ms link, and a disk that takes 1 ms.
type bench struct {
	*rig
	b       *testing.B
	rate    int64
	clients []*storelink.Client
	files   atomic.Int64
}

func newBench(b *testing.B, rate int64, stores int) *bench {
	r := &bench{rig: newRig(b, wan.Options{RTT: 60 * time.Millisecond, Rate: rate}), b: b, rate: rate}
	r.latency = time.Millisecond
	connections := 0
	for range stores {
		r.clients = append(r.clients, r.dial(r.wan.Addr(), stores))
		connections += 1 + min(40, max(8, 128/stores))
	}
	corpus()
	r.eventually(func(report *pb.LinkReport) bool { return int(report.Connections) == connections })
	return r
}

// owner spreads files in stripes of 8 MiB.
func (r *bench) owner(id block.ID) *storelink.Client {
	return r.clients[(int(id.Stub.Ino)+int(id.Index/32))%len(r.clients)]
}

func (r *bench) timeFetch(class pb.Class, job string, ids []block.ID) time.Duration {
	var all sync.WaitGroup
	all.Add(len(ids))
	start := time.Now()
	for _, id := range ids {
		r.owner(id).Fetch(id, class, job, func(_ block.Frame, err error) {
			if err != nil {
				r.Error(err)
			}
			all.Done()
		})
	}
	all.Wait()
	return time.Since(start)
}

// stream keeps that many blocks of an endless file requested, and counts the bytes that come.
func (r *bench) stream(c func(block.ID) *storelink.Client, class pb.Class, job string, depth int) *atomic.Int64 {
	var index, got atomic.Int64
	ino := int(r.files.Add(1))
	var next func(block.Frame, error)
	next = func(frame block.Frame, _ error) {
		got.Add(int64(len(frame)))
		id := blockOf(noise, ino, 1<<50, 16+index.Add(1))
		c(id).Fetch(id, class, job, next)
	}
	for range depth {
		next(nil, nil)
	}
	return &got
}

// chain reads small files one after another for d, and reports their latencies.
func (r *bench) chain(d time.Duration) {
	var took []time.Duration
	for start := time.Now(); time.Since(start) < d; {
		took = append(took, r.timeFetch(waited, "chain", []block.ID{blockOf(text, len(took), 4096, 0)}))
	}
	r.percentiles("small", took)
}

func (r *bench) percentiles(name string, took []time.Duration) {
	slices.Sort(took)
	r.b.ReportMetric(took[len(took)/2].Seconds()*1e3, name+"-p50-ms")
	r.b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, name+"-p99-ms")
}

// during reports the part of the link that work kept useful, and the CPU that the
// source, the link and the stores used together.
func (r *bench) during(work func()) {
	raw := func() (n int64) {
		for _, class := range r.server.Report().Classes {
			n += class.RawBytes
		}
		return n
	}
	bytes, cpu, start := raw(), cpuTime(r), time.Now()
	work()
	moved := float64(raw() - bytes)
	r.b.ReportMetric(100*moved/float64(r.rate)/time.Since(start).Seconds(), "%link")
	r.b.ReportMetric((cpuTime(r)-cpu).Seconds()/moved*1e9, "cpu-s/GB")
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkOneSmallFile(b *testing.B) {
	r := newBench(b, 10*gigabit, 3)
	for b.Loop() {
		r.chain(3 * time.Second)
	}
}

func BenchmarkManySmallFiles(b *testing.B) {
	r := newBench(b, 10*gigabit, 3)
	for b.Loop() {
		r.during(func() { r.timeFetch(background, "job", smallFiles(text, 40_000)) })
	}
}

func BenchmarkLargeFile(b *testing.B) {
	for _, c := range []struct {
		name         string
		kind, stores int
	}{{"noise", noise, 1}, {"noise", noise, 3}, {"noise", noise, 64}, {"text", text, 3}} {
		b.Run(fmt.Sprintf("%s/stores=%d", c.name, c.stores), func(b *testing.B) {
			r := newBench(b, 10*gigabit, c.stores)
			for b.Loop() {
				r.during(func() { r.timeFetch(ahead, "job", fileBlocks(c.kind, 1, 8e9)) })
			}
		})
	}
}

// BenchmarkFullLink has four jobs of unequal weight stream, with no cap set,
// while small files are read.
func BenchmarkFullLink(b *testing.B) {
	for _, megabits := range []int64{100, 1000, 10_000} {
		b.Run(fmt.Sprintf("%dMbit", megabits), func(b *testing.B) {
			r := newBench(b, megabits*gigabit/1000, 3)
			r.limit(&pb.LinkLimits{Weights: map[string]float64{"1": 1, "2": 2, "3": 3, "4": 4}})
			var got [4]*atomic.Int64
			for i := range got {
				got[i] = r.stream(r.owner, ahead, fmt.Sprint(i+1), 1024)
			}
			time.Sleep(time.Second + 200<<20*time.Second/time.Duration(r.rate))
			for b.Loop() {
				r.shares(got, 12*time.Second)
			}
		})
	}
}

// shares reads small files for d, and reports how far four streams are from weights 1 to 4.
func (r *bench) shares(got [4]*atomic.Int64, d time.Duration) {
	for _, bytes := range got {
		bytes.Store(0)
	}
	r.during(func() { r.chain(d) })
	total, worst := got[0].Load()+got[1].Load()+got[2].Load()+got[3].Load(), 0.0
	for i, bytes := range got {
		worst = max(worst, math.Abs(float64(bytes.Load())/float64(total)/(float64(i+1)/10)-1))
	}
	r.b.ReportMetric(100*worst, "%share-error")
}

// BenchmarkSlowDisks has the same streams go to disks that together take half of the
// link's rate, in syncs of uneven length.
func BenchmarkSlowDisks(b *testing.B) {
	const depth, syncBlocks = 1024, 32
	r := newBench(b, 10*gigabit, 3)
	r.limit(&pb.LinkLimits{Weights: map[string]float64{"1": 1, "2": 2, "3": 3, "4": 4}})
	mean := syncBlocks * block.Size * time.Second / time.Duration(r.rate/6)
	var got [4]*atomic.Int64
	for job := range got {
		got[job] = new(atomic.Int64)
	}
	for _, c := range r.clients {
		arrived := make(chan int, len(got)*depth)
		fetch := func(job int) {
			id := blockOf(noise, job, 1<<50, 16+r.files.Add(1))
			c.Fetch(id, ahead, fmt.Sprint(job+1), func(block.Frame, error) { c.AddBacklog(block.Size); arrived <- job })
		}
		for i := range cap(arrived) {
			fetch(i % len(got))
		}
		go func() {
			for turn := 0; ; turn++ {
				select {
				case job := <-arrived:
					if turn%syncBlocks == 0 {
						time.Sleep(mean * time.Duration([]int{1, 1, 1, 1, 6}[turn/syncBlocks%5]) / 2)
					}
					c.AddBacklog(-block.Size)
					got[job].Add(block.Size)
					fetch(job)
				case <-b.Context().Done():
					return
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	for b.Loop() {
		r.shares(got, 6*time.Second)
	}
}

// BenchmarkStorm starts 300 jobs of five first reads each, and a tree transfer of
// 100 MB, on a link that 50 jobs already fill.
func BenchmarkStorm(b *testing.B) {
	r := newBench(b, 10*gigabit, 3)
	for job := range 50 {
		r.stream(r.owner, []pb.Class{ahead, waited}[job%2], fmt.Sprint("old", job), 64)
	}
	time.Sleep(3 * time.Second)
	for b.Loop() {
		var all sync.WaitGroup
		took := make([]time.Duration, 1500)
		for worker := range took {
			ids := fileBlocks(noise, int(r.files.Add(1)), 1<<30)[:16]
			job := fmt.Sprint("new", (int(ids[0].Stub.Ino)-1)/5)
			all.Go(func() { took[worker] = r.timeFetch(waited, job, ids) })
		}
		all.Go(func() {
			start := time.Now()
			for range 100 {
				_ = r.server.PaceTree(context.Background(), 1e6)
			}
			b.ReportMetric(time.Since(start).Seconds()*1e3, "tree-ms")
		})
		r.during(func() { r.chain(5 * time.Second) })
		all.Wait()
		r.percentiles("first-read", took)
	}
}

// BenchmarkSlowStore has a fourth store stream through a path of its own of 200 Mb/s.
func BenchmarkSlowStore(b *testing.B) {
	r := newBench(b, 10*gigabit, 3)
	path, err := wan.Listen("127.0.0.1:0", r.wan.Addr(), wan.Options{Rate: gigabit / 5})
	require.NoError(b, err)
	defer path.Close()
	slow := r.dial(path.Addr(), 4)
	r.stream(func(block.ID) *storelink.Client { return slow }, waited, "job", 1024)
	time.Sleep(time.Second)
	r.stream(r.owner, ahead, "job", 1024)
	for b.Loop() {
		r.during(func() { r.chain(8 * time.Second) })
	}
}
