// Package sources finds the source's machines for a node, and the one among them that takes snapshots.
//
// It asks them all every second, and remembers them in node.dir. Its answers are only hints: a machine
// that no longer takes snapshots refuses whatever only the taker may do.
package sources

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	file   = "source-machines.json"
	format = 1

	askInterval = time.Second
	askTimeout  = 5 * time.Second
)

// Machines is what is known of the source.
type Machines struct {
	// Taker is the address of the machine that takes snapshots.
	Taker string
	// All has the addresses of those that serve reads, with the taker's.
	All []string
	// Several is false of a source without source.advertise. Its address is then destination.source.
	Several bool
}

// record is the file in node.dir.
type record struct {
	Source   string             `json:"source"` // destination.source; with another, the list may be another source's
	Machines *pb.SourceMachines `json:"machines"`
}

// Finder follows the source's machines.
type Finder struct {
	id         *wire.Identity
	seed, path string

	mu     monitor.Monitor
	known  *pb.SourceMachines
	claims map[string]uint64 // the reign of each machine that, by its last answer, takes snapshots
	silent map[string]bool
	// tenure ends when the taker changes.
	tenure    context.Context
	endTenure context.CancelFunc
}

// Open returns a finder that knows what the node last did. The caller must Run it to learn more.
func Open(cfg *config.Config, id *wire.Identity) *Finder {
	f := &Finder{id: id, seed: cfg.Destination.Source, path: filepath.Join(cfg.Node.Dir, file), known: &pb.SourceMachines{}, claims: map[string]uint64{}, silent: map[string]bool{}}
	f.tenure, f.endTenure = context.WithCancel(context.Background())
	var kept record
	if durable.Load(f.path, format, &kept) == nil && kept.Source == f.seed && kept.Machines != nil { // Otherwise that one is asked.
		f.known = kept.Machines
	}
	return f
}

// Machines returns what is known now.
func (f *Finder) Machines() Machines {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machinesLocked()
}

func (f *Finder) machinesLocked() Machines {
	m := Machines{Taker: cmp.Or(f.known.Taker, f.seed), Several: f.known.Taker != ""}
	m.All = []string{m.Taker}
	for _, machine := range f.known.Machines {
		m.All = append(m.All, machine.Address)
	}
	slices.Sort(m.All)
	m.All = slices.Compact(m.All)
	return m
}

// Silent returns the machines that didn't answer the last call, and whether any did.
func (f *Finder) Silent() (addresses []string, others bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := f.machinesLocked().All
	addresses = slices.DeleteFunc(slices.Clone(all), func(address string) bool { return !f.silent[address] })
	return addresses, len(addresses) < len(all)
}

// Dialer makes a TCP connection.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// DialTaker returns a connection that moves to each new taker.
func (f *Finder) DialTaker(tcp Dialer) (*grpc.ClientConn, error) {
	var last atomic.Pointer[func() bool] // gRPC has closed that socket by the time it dials again.
	return f.id.Dial(f.seed, pki.Source, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		f.mu.Lock()
		address, tenure := f.machinesLocked().Taker, f.tenure
		f.mu.Unlock()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(tenure, cancel)()
		conn, err := tcp(ctx, address)
		if err != nil {
			return nil, err
		}
		if forget := last.Swap(new(context.AfterFunc(tenure, func() { _ = conn.Close() }))); forget != nil {
			(*forget)()
		}
		return conn, nil
	}))
}

// Run calls changed with each change of the machines, until ctx ends.
func (f *Finder) Run(ctx context.Context, changed func(Machines)) {
	for last := f.Machines(); ctx.Err() == nil; {
		var askers sync.WaitGroup
		asking, stop := context.WithCancel(ctx)
		for _, address := range f.toAsk(last) {
			askers.Go(func() { f.ask(asking, address, func() bool { return monitor.Sleep(asking, askInterval) }) })
		}
		var now Machines
		var known *pb.SourceMachines
		if f.mu.Await(ctx, func() bool {
			now, known = f.machinesLocked(), f.known
			return now.Taker != last.Taker || now.Several != last.Several || !slices.Equal(now.All, last.All)
		}) {
			slog.Info("the source's machines have changed", "taker", now.Taker, "all", now.All)
			changed(now)
			f.save(known)
		}
		stop()
		askers.Wait()
		last = now
	}
}

// Ask is for a program that doesn't Run the finder. It asks each machine once.
func (f *Finder) Ask(ctx context.Context) Machines {
	var askers sync.WaitGroup
	for _, address := range f.toAsk(f.Machines()) {
		askers.Go(func() { f.ask(ctx, address, func() bool { return false }) })
	}
	askers.Wait()
	return f.Machines()
}

func (f *Finder) toAsk(m Machines) []string {
	if slices.Contains(m.All, f.seed) {
		return m.All
	}
	return append(slices.Clone(m.All), f.seed)
}

// saving orders the writes of a node that has two roles, and so two finders.
var saving sync.Mutex

func (f *Finder) save(known *pb.SourceMachines) {
	saving.Lock()
	defer saving.Unlock()
	if err := durable.Save(f.path, format, record{f.seed, known}); err != nil {
		slog.Warn("can't record the source's machines, so a restart needs the one at destination.source; check node.dir", "error", err)
	}
}

func (f *Finder) ask(ctx context.Context, address string, again func() bool) {
	conn, err := f.id.Dial(address, pki.Source)
	if err != nil {
		return // Whoever uses the address reports that.
	}
	defer conn.Close()
	for ok := true; ok; ok = again() {
		call, cancel := context.WithTimeout(ctx, askTimeout)
		answer, _ := pb.NewMachinesClient(conn).List(call, &pb.Empty{}) // likewise
		cancel()
		if ctx.Err() == nil {
			f.mu.Update(func() { f.hearLocked(address, answer) })
		}
	}
}

// hearLocked takes a machine's answer, or nil for none. A taker's own word counts unless a later one answers
// too, since reigns are numbered afresh after a loss of the second place. A reader's counts only if it is news.
func (f *Finder) hearLocked(address string, answer *pb.SourceMachines) {
	delete(f.claims, address)
	f.silent[address] = answer == nil
	asked := f.toAsk(f.machinesLocked())
	outranked := slices.ContainsFunc(asked, func(other string) bool {
		reign, claims := f.claims[other]
		return claims && (!answer.GetTakes() || reign > answer.Reign)
	})
	if answer.GetTakes() {
		f.claims[address] = answer.Reign
	}
	if !outranked && (answer.GetTakes() || answer.GetReign() > f.known.Reign) {
		taker := f.machinesLocked().Taker
		if f.known = answer; f.machinesLocked().Taker != taker {
			f.endTenure()
			f.tenure, f.endTenure = context.WithCancel(context.Background())
		}
	}
}
