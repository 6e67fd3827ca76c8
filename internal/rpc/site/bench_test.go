package site_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	// machineRate is so low that it, and not the CPU, limits what a machine sends.
	machineRate     = 16e6
	sharedFiles     = 1500
	checkpointBytes = 32 << 20
	smallCache      = 32 << 20
	proxyVariable   = "FARSNAP_TEST_PROXIES"
)

// TestMain can be the process that holds the proxies, whose CPU time isn't the workers'.
func TestMain(m *testing.M) {
	if os.Getenv(proxyVariable) == "" {
		os.Exit(m.Run())
	}
	for in := bufio.NewReader(os.Stdin); ; {
		var target string
		var options wan.Options
		if _, err := fmt.Fscanln(in, &target, &options.Rate, &options.RTT); err != nil {
			return
		}
		link, err := wan.Listen("127.0.0.1:0", target, options)
		if err != nil {
			panic(err)
		}
		fmt.Println(link.Addr())
	}
}

// storm is a lab with each store behind a proxy, and workers in this process.
type storm struct {
	*testing.B
	*lab.Cluster
	truth   synthetic.Tree
	proxy   func(target string, options wan.Options) string
	scout   *view.View // prepares a run
	workers []*view.View
	hosts   []*view.Host
	site    *site.Site // the last
}

// soundBut returns the links of so many stores, which are sound but for store-0's.
func soundBut(first wan.Options, stores int) []wan.Options {
	return append([]wan.Options{first}, slices.Repeat([]wan.Options{{Rate: machineRate}}, stores-1)...)
}

// newStorm has a store for each link.
func newStorm(b *testing.B, links []wan.Options, workers int, cacheBytes int64) *storm {
	spec := synthetic.Spec{Files: 1e6, Seed: 1}
	model, err := synthetic.New(spec)
	require.NoError(b, err)
	s := &storm{B: b, truth: model.At(0), proxy: startProxies(b)}
	s.Cluster, err = lab.Create(labtest.Dir(b), lab.Options{
		Synthetic: &config.Synthetic{Files: spec.Files, Seed: spec.Seed}, Interval: config.Duration(time.Hour),
		RTT: config.Duration(10 * time.Millisecond), Catalogs: 1, Stores: len(links), StoreCapacity: 1 << 30, Program: labtest.Program(b),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, s.Down()) })
	for i, link := range links {
		cfg, err := config.Load(s.Config(fmt.Sprint("store-", i)))
		require.NoError(b, err)
		cfg.Node.Advertise = s.proxy(cfg.Node.Listen, link)
		require.NoError(b, cfg.Save(cfg.Path))
	}
	require.NoError(b, s.Start(b.Context(), lab.All))
	require.NoError(b, s.AwaitSnapshot(b.Context(), 1))
	cfg, err := config.Load(s.WorkerConfig(0))
	require.NoError(b, err)
	for range 1 + workers {
		s.addWorker(cfg, cacheBytes)
	}
	s.scout, s.workers, s.hosts = s.workers[0], s.workers[1:], s.hosts[1:]
	return s
}

func startProxies(b *testing.B) func(string, wan.Options) string {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), proxyVariable+"=1"), os.Stderr
	in, err := cmd.StdinPipe()
	require.NoError(b, err)
	out, err := cmd.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, cmd.Start())
	b.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	return func(target string, options wan.Options) (address string) {
		fmt.Fprintln(in, target, options.Rate, int64(options.RTT))
		_, err := fmt.Fscanln(out, &address)
		require.NoError(b, err)
		return address
	}
}

func (s *storm) addWorker(cfg *config.Config, cacheBytes int64) {
	var err error
	s.site, err = site.FromConfig(cfg)
	require.NoError(s, err)
	s.Cleanup(s.site.Close)
	host := view.NewHost(s.site, cacheBytes)
	s.hosts = append(s.hosts, host)
	leases, err := lease.NewManager(s.site, "")
	require.NoError(s, err)
	s.Cleanup(leases.Close)
	l, err := leases.Acquire(s.Context(), lease.Request{Name: fmt.Sprint("job-", len(s.workers)/5), Owner: lease.OwnerOf(uint32(os.Getuid()))})
	require.NoError(s, err)
	v, err := host.Open(s.Context(), l, view.Options{LookAhead: true})
	require.NoError(s, err)
	s.Cleanup(v.Close)
	s.workers = append(s.workers, v)
}

// befriend has the workers pass on feeds, each behind a proxy. The first has the link
// `first`, and stops serving when quit is called.
func (s *storm) befriend(first wan.Options) (quit func()) {
	for i, worker := range slices.Backward(s.hosts) {
		listener, err := wire.Listen("listen", "127.0.0.1:0")
		require.NoError(s, err)
		link := wan.Options{Rate: machineRate}
		if i == 0 {
			link = first
		}
		address := s.proxy(listener.Addr().String(), link)
		var ctx context.Context
		ctx, quit = context.WithCancel(s.Context())
		s.Cleanup(quit)
		server := s.site.Identity().NewServer()
		worker.Feeds().Offer(address, 2*checkpointBytes)
		worker.Feeds().Register(server)
		go func() { _ = server.Serve(ctx, listener) }()
	}
	return quit
}

// file is the start of a file, as the site and the model have it.
type file struct {
	entry  tree.Entry
	want   *synthetic.Entry
	length int64
}

func (s *storm) file(path string) file {
	want, err := s.truth.Lookup(path)
	require.NoError(s, err)
	entry := s.scout.Root()
	for name := range strings.SplitSeq(path, "/") {
		entry, err = s.scout.Lookup(s.Context(), entry.Ino, name)
		require.NoError(s, err)
	}
	return file{entry, &want, min(entry.Size, checkpointBytes)}
}

func (s *storm) sharedSet() (files []file) {
	for _, read := range s.truth.SharedReads()[:sharedFiles] {
		files = append(files, s.file(read.Path))
	}
	return files
}

// hydrate returns once the files have both their copies, and their order is known.
func (s *storm) hydrate(files []file) {
	var ids []block.ID
	for _, f := range files {
		ids = block.Span(ids, f.entry.Stub(), 0, f.length+16<<20)
	}
	_, err := s.site.Hydrate(s.Context(), site.Ask{Job: "warm"}, ids)
	require.NoError(s, err)
	for _, f := range files {
		f.length = min(f.length, 1)
		require.NoError(s, f.read(s.Context(), s.scout, make([]byte, 1)))
	}
	for before := int64(-1); before != s.sum((*pb.StoreReport).GetPeerBytes); time.Sleep(time.Second) {
		before = s.sum((*pb.StoreReport).GetPeerBytes)
	}
}

// sum adds up a figure of every store but the first, which may be down.
func (s *storm) sum(figure func(*pb.StoreReport) int64) (total int64) {
	for _, m := range s.site.Latest().Stores {
		if m.Name != "store-0" {
			report, err := s.site.Store(m.Address).Status(s.Context(), &pb.Empty{})
			require.NoError(s, err)
			total += figure(report)
		}
	}
	return total
}

func (f file) read(ctx context.Context, v *view.View, buffer []byte) error {
	for offset := int64(0); offset < f.length; {
		n, err := v.ReadAt(ctx, &f.entry, buffer, offset)
		if err != nil {
			return err
		} else if n == 0 || !f.want.Has(buffer[:n], offset) {
			return fmt.Errorf("%q at %d: %w", f.want.Name, offset, io.ErrUnexpectedEOF)
		}
		offset += int64(n)
	}
	return nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// run has every worker read and check the files, one at a time, and returns the slowest's seconds.
func (s *storm) run(files []file) float64 {
	link, err := s.Link(s.Context(), lab.LinkStats)
	require.NoError(s, err)
	served, cpu, started := s.sum((*pb.StoreReport).GetServedBytes), cpuTime(), time.Now()
	hedges := site.Hedges()
	seconds := make([]float64, len(s.workers))
	var group errgroup.Group
	for i, v := range s.workers {
		group.Go(func() error {
			buffer := make([]byte, 256<<10)
			for _, f := range files {
				if err := f.read(s.Context(), v, buffer); err != nil {
					return err
				}
			}
			seconds[i] = time.Since(started).Seconds()
			return nil
		})
	}
	require.NoError(s, group.Wait())
	slices.Sort(seconds)
	s.ReportMetric(0, "ns/op")
	s.ReportMetric((site.Hedges()-hedges)/float64(len(seconds)), "hedges/worker")
	s.ReportMetric(seconds[len(seconds)/2], "median-s")
	s.ReportMetric(seconds[len(seconds)-1], "slowest-s")
	s.ReportMetric((cpuTime()-cpu).Seconds()/float64(len(seconds)), "cpu-s/worker")
	if others := s.Options.Stores - 1; others > 0 {
		s.ReportMetric(float64(s.sum((*pb.StoreReport).GetServedBytes)-served)/1e6/float64(others), "MB/store")
	}
	after, err := s.Link(s.Context(), lab.LinkStats)
	require.NoError(s, err)
	s.ReportMetric(float64(after.BytesToDestination-link.BytesToDestination)/1e6, "WAN-MB")
	return seconds[len(seconds)-1]
}

// BenchmarkOneBadStore reads the shared set from eight stores, which are the limit.
// A store is paused or killed two seconds in. Run it with -benchtime 1x.
func BenchmarkOneBadStore(b *testing.B) {
	sound := wan.Options{Rate: machineRate}
	for _, c := range []struct {
		name  string
		link  wan.Options
		fault func(*lab.Cluster, string) error
	}{
		{"none", sound, nil},
		{"quarter", wan.Options{Rate: machineRate / 4}, nil},
		{"tenth", wan.Options{Rate: machineRate / 10}, nil},
		{"delayed", wan.Options{Rate: machineRate, RTT: 400 * time.Millisecond}, nil},
		{"paused", sound, (*lab.Cluster).Pause},
		{"killed", sound, (*lab.Cluster).Kill},
	} {
		for _, state := range []string{"warm", "cold"} {
			b.Run(state+"/"+c.name, func(b *testing.B) {
				s := newStorm(b, soundBut(c.link, 8), 48, smallCache)
				files := s.sharedSet()
				if state == "warm" {
					s.hydrate(files)
				}
				if c.fault != nil {
					time.AfterFunc(2*time.Second, func() { _ = c.fault(s.Cluster, "store-0") })
				}
				s.run(files)
			})
		}
	}
}

// BenchmarkStall reads hydrated blocks from four stores, whose links are idle or full. One store
// pauses three times, and then for good or dies. It reports the longest read before the first pause,
// and after. Run it with -benchtime 1x.
func BenchmarkStall(b *testing.B) {
	for load, readers := range map[string]int{"calm": 1, "crowded": 32} {
		for how, fault := range map[string]func(*lab.Cluster, string) error{"paused": (*lab.Cluster).Pause, "killed": (*lab.Cluster).Kill} {
			b.Run(load+"/"+how, func(b *testing.B) {
				s := newStorm(b, soundBut(wan.Options{Rate: machineRate}, 4), 1, smallCache)
				f := s.file(synthetic.BigRandom)
				s.hydrate([]file{f})
				ids := block.Span(nil, f.entry.Stub(), 0, f.length)
				var mu sync.Mutex
				var longest time.Duration
				report := func(name string) {
					mu.Lock()
					defer mu.Unlock()
					b.ReportMetric(longest.Seconds(), name)
				}
				var done atomic.Bool
				var group errgroup.Group
				for range readers {
					group.Go(func() (err error) {
						for err == nil && !done.Load() {
							began := time.Now()
							_, err = s.site.Read(b.Context(), site.Ask{Class: pb.Class_CLASS_WAITED}, ids[rand.N(len(ids)):][:1], func(block.Frame) {})
							mu.Lock()
							longest = max(longest, time.Since(began))
							mu.Unlock()
						}
						return err
					})
				}
				time.Sleep(3 * time.Second)
				report("sound-s")
				for range 3 {
					require.NoError(b, s.Pause("store-0"))
					time.Sleep(3 * time.Second)
					require.NoError(b, s.Resume("store-0"))
					time.Sleep(time.Second)
				}
				require.NoError(b, fault(s.Cluster, "store-0"))
				time.Sleep(5 * time.Second)
				done.Store(true)
				require.NoError(b, group.Wait())
				report("longest-s")
			})
		}
	}
}

// BenchmarkFanOut has all workers read the same hydrated data from two stores, with
// and without feeds through the workers. Run it with -benchtime 1x.
func BenchmarkFanOut(b *testing.B) {
	sound := wan.Options{Rate: machineRate}
	for _, perStore := range []int{1, 2, 4, 8, 23, 92} {
		for _, data := range []string{"shared", "checkpoint"} {
			for _, design := range []string{"stores", "workers", "one-slow", "one-quits"} {
				if perStore != 23 && strings.HasPrefix(design, "one-") {
					continue
				}
				b.Run(fmt.Sprintf("%d/%s/%s", perStore, data, design), func(b *testing.B) {
					s := newStorm(b, soundBut(sound, 2), 2*perStore, smallCache)
					files := []file{s.file("big/random.bin")}
					if data == "shared" {
						files = s.sharedSet()
					}
					s.hydrate(files)
					switch design {
					case "workers":
						s.befriend(sound)
					case "one-slow":
						s.befriend(wan.Options{Rate: machineRate / 10})
					case "one-quits":
						time.AfterFunc(time.Second, s.befriend(sound))
					}
					s.run(files)
				})
			}
		}
	}
}
