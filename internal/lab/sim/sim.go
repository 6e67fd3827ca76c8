// Package sim plays a burst in virtual time. Views, prefetch, feeds, reading lists and the order
// of the link's queue are the real code. Machines, stores, listings and the link are a model,
// and every frame is a hole that is charged what the real one would cost.
//
// A seed fixes the files, the jobs, their timing and the victims. It doesn't fix the order in which
// goroutines run within an instant, or the real code's random picks, so runs differ a little.
//
// It runs as a test, and the keys of -scenario are the fields of Scenario. The first of these
// takes 40 CPU-seconds, and the second 3 minutes and 6 GB:
//
//	go test ./internal/lab/sim -run TestScenario -v -args -scenario '{"Workers":376,"Stores":14,"LinkMBps":90,"Coarse":25}'
//	go test ./internal/lab/sim -run TestScenario -v -args -scenario '{"Workers":10000,"Stores":256,"Files":1250000,"Coarse":25,"SharedOnly":true}'
//
// It prints the jobs' times, and each role's calls, peers and bytes. Its p99 runs somewhat
// short: see journal/simulator.md.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/lists"
	"farsnap/internal/meta/plans"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/feed"
)

const (
	jobWorkers = 5
	// One job in lateEvery waits for the diff.
	lateEvery     = 20
	mixedPrograms = 30
	mixedThreads  = 8
	// listingSpread is the deviation of the logarithm of a listing's time.
	listingSpread = 0.5
)

// Scenario is one burst on a cold site. Times are in seconds. Zero values stand for the full storm's.
type Scenario struct {
	Seed            uint64
	Workers, Stores int
	// Files is the size of the namespace. The shared set is whole from 5 million files on.
	Files int64
	// Coarse has one small file stand for up to so many, with their bytes and CPU. That saves time and memory.
	Coarse   int
	LinkMBps float64
	Listing  float64 // the median time to join a pin and list a share
	Diff     float64 // when the late jobs launch
	Spread   float64 // over which jobs launch
	Timeout  float64

	// Slow is the part of the stores and of the workers' machines that have half the cores and network.
	Slow float64
	// Uneven gives those machines the speeds that a rented cluster's had, from a fifth of the usual to nearly twice.
	Uneven bool
	// Mounts is how many workers share a machine.
	Mounts int
	// Loaders lets a reader use several cores.
	Loaders bool

	// SharedOnly has workers stop once they have the shared files.
	SharedOnly bool
	// Mixed and Similar are the benchmark's variants. Only with Similar does a cold block cost its store any time.
	Mixed, Similar bool
	// CheckpointMB, unless zero, has all workers read one file of that size, and do nothing else.
	CheckpointMB int64
	NoLookAhead  bool
	// EqualShares ignores turns.
	EqualShares bool
	// NiceWorth is what a step of a nice value gives, where 1 is what it gives a thread that never sleeps.
	NiceWorth float64

	// Faults strike once the first worker has read that part of its files.
	StrikeAt float64
	// Each of these hits 1% of the workers.
	Die, Pause, Crawl bool
	// FrontsDie kills every view that is extending a list.
	FrontsDie, StoreDies, HomeDies, HomePauses bool
}

func (s *Scenario) setDefaults() {
	s.Mixed = s.Mixed || s.Similar
	s.SharedOnly = s.SharedOnly || s.CheckpointMB > 0
	s.Workers, s.Stores, s.Files, s.Coarse = cmp.Or(s.Workers, 1500), cmp.Or(s.Stores, 56), cmp.Or(s.Files, 5e6), cmp.Or(s.Coarse, 1)
	s.Mounts = cmp.Or(s.Mounts, mountsPerMachine)
	s.LinkMBps, s.Listing, s.Diff = cmp.Or(s.LinkMBps, 350), cmp.Or(s.Listing, 1.4), cmp.Or(s.Diff, 14)
	s.Timeout, s.StrikeAt, s.NiceWorth = cmp.Or(s.Timeout, 180), cmp.Or(s.StrikeAt, 0.3), cmp.Or(s.NiceWorth, 0.3)
}

// burst is a scenario under way.
type burst struct {
	Scenario
	*world
	start   time.Time
	workers []*worker
	struck  atomic.Bool

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Run plays a scenario. It must be called in a bubble of testing/synctest, and one at a time.
func Run(ctx context.Context, s Scenario) (*Result, error) {
	b, err := newBurst(ctx, s)
	if err != nil {
		return nil, err
	}
	defer b.close()
	for _, w := range b.workers {
		b.running.Go(w.run)
	}
	for !b.over() && b.ctx.Err() == nil {
		monitor.Sleep(b.ctx, 50*time.Millisecond)
	}
	return b.result(), nil
}

// newBurst returns a running site, whose workers have their views and haven't started.
func newBurst(ctx context.Context, s Scenario) (*burst, error) {
	s.setDefaults()
	files, err := namespaceOf(s)
	if err != nil {
		return nil, err
	}
	b := &burst{Scenario: s, start: time.Now()}
	b.ctx, b.cancel = context.WithTimeout(ctx, seconds(s.Timeout))
	b.world = newWorld(b.ctx, s, files)
	b.hire()
	b.running.Go(func() { b.wan.run(b.ctx) })
	return b, nil
}

func (b *burst) close() {
	b.cancel()
	b.running.Wait()
	for _, w := range b.workers {
		w.view.Close()
	}
	time.Sleep(time.Minute) // Calls that nobody waits for end.
	// Pooled zstd coders have channels, which the next bubble mustn't use. Two collections empty a pool.
	runtime.GC()
	runtime.GC()
}

func newWorld(ctx context.Context, s Scenario, files *namespace) *world {
	w := &world{
		files: files, frame: hole, wan: newWAN(files, s.LinkMBps*1e6), byAddress: map[string]*node{},
		listCalls: map[string]int64{}, fronts: map[*node]bool{}, padded: map[*byte][]byte{},
	}
	random := rand.New(rand.NewPCG(s.Seed, 4))
	newMachine := func(count, cpuPerByte float64) *machine {
		rate := machineRate
		if random.Float64() < s.Slow {
			count, rate = count/2, rate/2
		} else if s.Uneven {
			speed := speeds[random.IntN(len(speeds))]
			count, rate = count*min(math.Sqrt(speed), 1), rate*speed
		}
		return &machine{cpu: cores{count: count}, nic: line{rate: rate}, cpuPerByte: cpuPerByte}
	}
	for i := range catalogNodes {
		n := &node{process: newProcess(ctx, &machine{calls: line{rate: catalogCores}, nic: line{rate: machineRate}}), world: w, number: i}
		n.plans = plans.New(n.ctx, func(tree.Version) (plans.Tree, error) { return w.files, nil }, n)
		n.lists, w.catalogs = lists.New(n.HomeLists()), append(w.catalogs, n)
	}
	var places []place.Store
	for i := range s.Stores {
		n := &node{process: newProcess(ctx, newMachine(storeCores, storeCPUPerByte)), world: w, number: i, resealing: new(atomic.Bool)}
		n.packs = feed.NewRoot(n.ctx, n, n, storeAddress(i), storePackBytes, func(int) {})
		w.stores, w.byAddress[storeAddress(i)], places = append(w.stores, n), n, append(places, place.Store{Name: storeAddress(i)})
	}
	if s.Similar {
		w.wan.stores = w.stores
	}
	w.ring = place.NewRing(places)
	var m *machine
	for i := range s.Workers {
		if i%s.Mounts == 0 {
			m = newMachine(workerCores, workerCPUPerByte)
		}
		n := &node{process: newProcess(ctx, m), world: w, number: i}
		w.agents, w.byAddress[agentAddress(i)] = append(w.agents, n), n
	}
	return w
}

// agentAddress is only ever a name: nothing is dialled.
func agentAddress(i int) string {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), uint16(1+i>>8)).String()
}

// hire draws each job's program and timing.
func (b *burst) hire() {
	random := rand.New(rand.NewPCG(b.Seed, 2))
	jobs := (b.Workers + jobWorkers - 1) / jobWorkers
	for job := range jobs {
		p := plan{name: fmt.Sprintf("burst-%d-%d", b.Seed, job), threads: 1, launch: seconds(b.Spread * float64(job) / float64(jobs))}
		if job%lateEvery == 1 {
			p.launch = max(p.launch, seconds(b.Diff))
		}
		program := 0
		if b.Mixed {
			// The k-th program has about 1/k of the first one's chance.
			program, p.loads = int(math.Pow(mixedPrograms+1, random.Float64())), job%2 == 1
			if program%3 == 2 {
				p.threads = mixedThreads
			}
			if b.Similar {
				program %= mixedPrograms
			}
		}
		p.files = b.files.program(program)
		if b.CheckpointMB > 0 {
			p.files, p.launch = []*tree.Entry{ownFile(0, 0, b.CheckpointMB*1e6)}, 0
		}
		listing := b.Listing * math.Exp(listingSpread*random.NormFloat64())
		for _, n := range b.agents[job*jobWorkers : min((job+1)*jobWorkers, b.Workers)] {
			p.listing = seconds(listing * (0.8 + 0.4*random.Float64()))
			b.workers = append(b.workers, newWorker(b, n, p))
		}
	}
}

// strike brings on the faults, the first time.
func (b *burst) strike() {
	if b.struck.Swap(true) {
		return
	}
	victims := rand.New(rand.NewPCG(b.Seed, 3)).Perm(b.Workers)
	share := (b.Workers + 99) / 100
	for h, wanted := range map[health]bool{dead: b.Die, paused: b.Pause, crawling: b.Crawl} {
		for i := 0; wanted && i < share; i++ {
			b.agents[victims[(int(h)*share+i)%b.Workers]].strike(h)
		}
	}
	if b.StoreDies {
		b.stores[0].strike(dead)
	}
	if home := b.catalogs[0]; b.HomeDies {
		home.strike(dead)
	} else if b.HomePauses {
		home.strike(paused)
		home.kill() // Calls under way get no answer.
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for n, front := range b.fronts {
		if front && b.FrontsDie {
			n.strike(dead)
		}
	}
}

func (b *burst) over() bool {
	for _, w := range b.workers {
		if w.ready.Load() == 0 && w.is(well) {
			return false
		}
	}
	return true
}
