// Readers measures a source of several machines: its cold rate, the stall when one fails, and how a cap is shared.
//
// The machines are real daemons with the directory driver, each on cores of its own. This process plays the stores'
// end of the link, and compares each block with its file instead of writing it, since one disk would be the limit.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/console"
	"farsnap/internal/store/link"
)

var (
	program  = flag.String("farsnap", "farsnap", "the `binary` to measure")
	machines = flag.Int("machines", 3, "of the source")
	cores    = flag.Int("cores", 2, "of each machine")
	stores   = flag.Int("stores", 4, "that are played")
	emulated = flag.Bool("link", false, "go through the emulated link of 10 Gb/s and 60 ms")
	limit    = flag.String("cap", "", "the link_rate, such as 1Gbit")
	fault    = flag.String("fault", "", "kill or pause the taker half way")
	lasts    = flag.Duration("for", 4*time.Second, "how long it measures")
)

const (
	fileBytes = 1 << 30 // far more than the processor's caches
	waiters   = 8       // for each user, so that some are with any machine that fails
	warmUp    = 2 * time.Second
)

// depths is how many blocks each of two users keeps asked for, for each machine. Their shares should be equal all the same.
var depths = [2]int{3000, 1000}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	dir, err := os.MkdirTemp("", "farsnap-readers-")
	if err == nil {
		err = errors.Join(run(ctx, dir), os.RemoveAll(dir))
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir string) (err error) {
	data, top := make([]byte, fileBytes), filepath.Join(dir, "copies", "1")
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32())}).Read(data)
	if err := errors.Join(os.MkdirAll(top, 0o755), os.WriteFile(top+"/data", data, 0o644), lab.FinishCopy(top)); err != nil {
		return err
	}
	c, err := lab.Create(filepath.Join(dir, "lab"), lab.Options{
		Directory: &config.Directory{Follow: dir + "/copies/*"}, Readers: *machines - 1, Catalogs: 1, Stores: 1,
		RTT: config.Duration(60 * time.Millisecond), Rate: 10e9 / 8, Program: *program,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Down()) }()
	head, err := start(ctx, c)
	if err != nil {
		return err
	}
	l := &load{data: data, stub: tree.Stub{Ino: tree.Root + 1, Version: head.Version(), Size: fileBytes}}
	for range *stores {
		store, err := connect(c)
		if err != nil {
			return err
		}
		defer store.Close()
		l.stores = append(l.stores, store)
	}
	return l.measure(ctx, c)
}

// start returns the head once every machine serves it. The rest of the lab, and this process, get the cores that are left.
func start(ctx context.Context, c *lab.Cluster) (head tree.Snapshot, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var free unix.CPUSet
	err = unix.SchedGetaffinity(0, &free)
	names, _ := c.Names(lab.Sources)
	if free.Count() <= len(names)**cores {
		return head, fmt.Errorf("there are only %d cores", free.Count())
	}
	for _, name := range names {
		var own unix.CPUSet
		for core := 0; own.Count() < *cores; core++ {
			if free.IsSet(core) {
				own.Set(core)
				free.Clear(core)
			}
		}
		err = errors.Join(err, unix.SchedSetaffinity(0, &own), c.Start(ctx, name))
	}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = errors.Join(err, unix.SchedSetaffinity(thread.PID, &free))
	}
	if err = errors.Join(err, c.Start(ctx, lab.All), c.AwaitSnapshot(ctx, 1)); err == nil && *limit != "" {
		err = c.Program().Run(ctx, c.SourceConfig(), nil, "limit", "--link", *limit)
	}
	cfg, unread := config.Load(c.SourceConfig())
	if err = errors.Join(err, unread); err != nil {
		return head, err
	}
	taker, err := console.Dial(cfg)
	if err != nil {
		return head, err
	}
	defer taker.Close()
	for ; ; monitor.Sleep(ctx, 100*time.Millisecond) {
		report, err := taker.Report(ctx)
		if !slices.ContainsFunc(report.GetMachines(), func(m *pb.MachineReport) bool { return m.Newest == 0 }) {
			return report.GetNewest().Tree(), err
		}
	}
}

func connect(c *lab.Cluster) (*link.Client, error) {
	names, _ := c.Names(lab.Sources)
	var addresses []string
	for _, name := range names {
		cfg, err := config.Load(c.Config(name))
		if err != nil {
			return nil, err
		} else if *emulated {
			cfg.Source.Listen = cfg.Source.Advertise
		}
		addresses = append(addresses, cfg.Source.Listen)
	}
	cfg, err := config.Load(c.Config("store-0"))
	if err != nil {
		return nil, err
	} else if *emulated {
		addresses[0] = cfg.Destination.Source
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return nil, err
	}
	store, err := link.Dial(id, addresses[0], cfg.Destination.Name, *stores)
	return store, errors.Join(err, store.SetMachines(addresses))
}

// load reads the file round and round.
type load struct {
	data   []byte
	stub   tree.Stub
	stores []*link.Client
	next   atomic.Int64

	mu sync.Mutex
	tally
}

type tally struct {
	bytes   [len(depths)]float64
	wrong   int
	longest time.Duration // of the waited reads
}

// fetch asks for the next block, and again when it has come.
func (l *load) fetch(class pb.Class, user int) {
	index, began := l.next.Add(1)%(fileBytes/block.Size), time.Now()
	store := l.stores[int(index/16)%len(l.stores)]
	account := (&pb.Pin{Name: "job"}).AccountOf(uint32(1 + user))
	store.Fetch(block.ID{Stub: l.stub, Index: index}, class, account, func(frame block.Frame, err error) {
		var got []byte
		if err == nil {
			got, _ = frame.Contents(nil)
		}
		right := bytes.Equal(got, l.data[index*block.Size:][:block.Size])
		l.mu.Lock()
		if l.bytes[user] += block.Size; !right {
			l.wrong++
		}
		if class == pb.Class_CLASS_WAITED {
			l.longest = max(l.longest, time.Since(began))
		}
		l.mu.Unlock()
		if class == pb.Class_CLASS_WAITED {
			time.AfterFunc(100*time.Millisecond, func() { l.fetch(class, user) })
		} else {
			l.fetch(class, user)
		}
	})
}

func (l *load) take() (t tally) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t, l.tally = l.tally, tally{wrong: l.wrong}
	return t
}

func (l *load) measure(ctx context.Context, c *lab.Cluster) error {
	monitor.Sleep(ctx, warmUp/2)
	for user, depth := range depths {
		for range waiters {
			l.fetch(pb.Class_CLASS_WAITED, user)
		}
		for range depth * *machines {
			l.fetch(pb.Class_CLASS_AHEAD, user)
		}
	}
	monitor.Sleep(ctx, warmUp)
	l.take()
	began, busy := time.Now(), cpuSeconds(c)
	if monitor.Sleep(ctx, *lasts/2); *fault != "" {
		if _, err := c.Strike(ctx, lab.Harm(*fault), lab.Source); err != nil {
			return err
		}
	}
	monitor.Sleep(ctx, *lasts/2)
	t, seconds := l.take(), time.Since(began).Seconds()
	total := t.bytes[0] + t.bytes[1]
	fmt.Printf("%d machines: %.2f Gb/s, first user %.0f%%, slowest waited read %.2f s, wrong %d", *machines, total*8/1e9/seconds, 100*t.bytes[0]/total, t.longest.Seconds(), t.wrong)
	if *fault == "" {
		fmt.Printf(", %.1f cores", (cpuSeconds(c)-busy)/seconds)
	}
	fmt.Println()
	return ctx.Err()
}

func cpuSeconds(c *lab.Cluster) (sum float64) {
	names, _ := c.Names(lab.Sources)
	for _, name := range names {
		if p, err := procfs.NewProc(c.PID(name)); err == nil {
			stat, _ := p.Stat()
			sum += stat.CPUTime()
		}
	}
	return sum
}
