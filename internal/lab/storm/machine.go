package storm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
	"farsnap/internal/lab/workload"
)

// maxSkew is how far a machine's clock may seem from the coordinator's, with the time
// that a message takes, before the report says so.
const maxSkew = 300 * time.Millisecond

// machine is one machine's part.
type machine struct {
	*Options
	role    string
	rank    int
	cluster *lab.Cluster
	member  *member
	head    uint64 // the applied snapshot, or the one that this round applies
	// touched waits for fillPageCache.
	touched func() (float64, error)
	// troubled says that this machine's logs belong in the report.
	troubled bool
}

// result is what one machine saw of a round.
type result struct {
	Workers *workload.Result `json:",omitempty"`
	Usage   burst.Usages
	Asked   burst.Asked `json:",omitzero"` // a node's
	Samples []Sample
	Touched float64
	// Problems spoil the run, and Notes don't.
	Problems, Notes []string `json:",omitempty"`

	// The source's alone.
	DiffSeconds *workload.Seconds `json:",omitempty"`
	LinkBytes   map[string]int64  `json:",omitempty"`
	Shared      synthetic.Traffic `json:",omitzero"`
}

func (o *Options) hash() string {
	text, _ := json.Marshal(o) // It has nothing that JSON refuses.
	return fmt.Sprintf("%016x", xxh3.Hash(text))
}

func (m *machine) play(ctx context.Context) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	hello := arrival{Step: arrived, Machine: m.Index, Options: m.hash(), SavedID: m.savedID()}
	if m.member, err = join(ctx, m.Options, hello, fail); err != nil {
		return err
	}
	defer m.member.Close()
	if err = m.steps(ctx); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		m.member.send(arrival{Error: err.Error()})
		if m.cluster != nil {
			err = errors.Join(err, m.cluster.Stop(lab.All))
		}
	}
	return err
}

func (m *machine) steps(ctx context.Context) error {
	// Until it is accepted, a machine leaves its directory alone: another run may use it.
	welcome, err := m.member.next(ctx)
	if err != nil {
		return err
	}
	m.touched = sync.OnceValues(func() (float64, error) { return fillPageCache(ctx, m.Dir, m.Touch) })
	if err := m.clear(); err != nil {
		return err
	}
	if !hasTree(m.role) || welcome.SeedID == "" {
		go func() { _, _ = m.touched() }() // The first round asks again.
	}
	if m.role == source && m.emulatesLink() {
		link, err := wan.Listen(m.listen(linkPort), m.listen(daemonPort), wan.Options{RTT: time.Duration(m.RTT), Rate: int64(m.Rate)})
		if err != nil {
			return err
		}
		defer link.Close()
	}
	if welcome.SeedID != "" {
		if err := m.seed(ctx, welcome.SeedID); err != nil {
			return err
		}
	}
	if m.SeedOnly {
		return nil
	}
	if err := m.use(m.Program, m.Settings); err != nil {
		return err
	}
	for i, plan := range m.Plan.Rounds() {
		if err := m.reset(i == 0, plan.Variant == workload.Again); err != nil {
			return err
		}
		if err := m.round(ctx, plan); err != nil {
			return err
		}
	}
	return m.finish(ctx)
}

// clear ends whatever a run that was cut short has left, and empties the disks.
func (m *machine) clear() error {
	left, err := lab.Part(m.Dir, m.Program, lab.Started(m.Dir))
	if err != nil {
		return err
	}
	if err := left.Stop(lab.All); err != nil {
		return err
	}
	for _, sub := range []string{"data", "logs", "run"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.Dir, sub)))
	}
	return err
}

// use makes a program the one that this machine's processes run.
func (m *machine) use(program lab.Program, settings []string) (err error) {
	if m.cluster, err = lab.Part(m.Dir, program, m.names()); err != nil {
		return err
	}
	return m.writeConfigs(settings)
}

func (m *machine) ownConfig() string { return m.cluster.Config(m.names()[0]) }

// seed takes the first snapshot to every catalog node, and saves the disks. No store
// takes part, so any number can join later.
func (m *machine) seed(ctx context.Context, id string) error {
	if hasTree(m.role) {
		if err := m.use(m.Seeder, nil); err != nil {
			return err
		}
		if err := m.cluster.Start(ctx, lab.All); err != nil {
			return err
		}
		_, err := m.cluster.AwaitStatus(ctx, m.ownConfig(), func(s *lab.Status) bool {
			return s.Head.Number > 0 && (m.role == source || s.Serves(len(m.Catalogs), 0))
		})
		if err != nil {
			return err
		}
	}
	if _, err := m.member.pass(ctx, arrival{Step: seeded}); err != nil {
		return err
	}
	if hasTree(m.role) {
		if err := m.cluster.Terminate(lab.All); err != nil {
			return err
		}
		if err := m.save(id); err != nil {
			return err
		}
	}
	_, err := m.member.pass(ctx, arrival{Step: saved})
	return err
}

// reset leaves stopped what a round must find fresh.
func (m *machine) reset(first, restart bool) error {
	switch {
	case first && hasTree(m.role):
		return m.restore()
	case !first && m.role == worker:
		return m.cluster.Wipe(lab.All)
	case restart:
		return m.cluster.Terminate(lab.All)
	}
	return nil
}

// start brings up the site and then the agents, and learns the applied snapshot.
func (m *machine) start(ctx context.Context) error {
	if _, err := m.member.pass(ctx, arrival{Step: stopped}); err != nil {
		return err
	}
	restarts := m.role == source && m.cluster.PID(m.names()[0]) == 0
	if m.role != worker {
		if err := m.cluster.Start(ctx, lab.All); err != nil {
			return err
		}
	}
	go func() { _, _ = m.touched() }() // The round asks again.
	up, err := m.member.pass(ctx, arrival{Step: nodesUp})
	if err != nil {
		return err
	}
	// This ends before the barrier does, so that the error says what status showed.
	limited, cancel := context.WithTimeoutCause(ctx, m.Wait, errors.New("the site doesn't serve"))
	defer cancel()
	serves := arrival{Step: siteServes, Head: m.head}
	if restarts {
		serves.Head, err = burst.AwaitSource(limited, m.cluster, m.head)
	} else if m.role == catalog && m.rank == 0 {
		stores := slices.DeleteFunc(up.Present, func(machine int) bool { return !slices.Contains(m.Stores, machine) })
		var status lab.Status
		status, err = m.cluster.AwaitStatus(limited, m.ownConfig(), func(s *lab.Status) bool { return s.Serves(len(m.Catalogs), len(stores)) })
		serves.Leader = status.Leader()
	}
	if err != nil {
		return err
	}
	site, err := m.member.pass(ctx, serves)
	if err != nil {
		return err
	}
	m.head = site.Head
	if m.role == catalog && m.rank == 0 {
		return burst.AwaitPins(ctx, m.cluster, m.ownConfig())
	}
	return m.cluster.Start(ctx, lab.Workers)
}

// finish ends the processes, and measures the network if the coordinator says so.
func (m *machine) finish(ctx context.Context) error {
	files := m.attachments(ctx)
	if err := m.cluster.Stop(lab.All); err != nil {
		return err
	}
	server, err := serveFloor(m.listen(floorPort))
	if err != nil {
		return err
	}
	defer server.Close()
	last, err := m.member.pass(ctx, arrival{Step: down, Files: files})
	if err != nil || !last.Floor {
		return err
	}
	rate, err := m.measureFloor(ctx, last.Present)
	if err != nil {
		return err
	}
	_, err = m.member.pass(ctx, arrival{Step: measured, Rate: rate})
	return err
}
