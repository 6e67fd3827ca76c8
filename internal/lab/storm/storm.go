// Package storm runs the burst-start benchmark on separate machines. Every machine
// runs Play with the same options, and finds its role by its number. Each takes the
// same fixed steps, with a barrier after each. The source's machine also coordinates:
// it holds the barriers, sets the start time and writes the report.
//
// The first run seeds the catalogs and saves their disks. A run ends by measuring the network.
// Every run starts from a copy of those disks, read into the page cache. Each machine first
// fills its free memory with page cache, since a virtual machine gets fresh memory slowly.
// A machine that is missing at the start is an error, unless --tolerate allows it. One that
// goes later loses its workers, and the exit status is 1.
package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// Options describe a burst on separate machines. Those in JSON must be equal on all.
type Options struct {
	// Prefix and a machine's number make its host name or address.
	Prefix                    string
	Port                      int // the first of those that each machine uses
	Source                    int
	Catalogs, Stores, Workers Machines
	Mounts                    int // on each worker machine
	Clients                   int // library clients on each, in place of the mounts

	// Plan needs no DiffSnapshot. Zero Workers means all the mounts.
	Plan workload.Plan
	burst.Jobs
	LookAhead     bool
	Peers         bool // agents have peer_listen
	CacheSize     config.Size
	StoreCapacity config.Size
	Settings      []string // further config keys, as SECTION.KEY=VALUE
	// RTT and Rate, if either is set, put the emulated link before the source.
	RTT  config.Duration
	Rate config.Rate

	Program lab.Program
	// Seeder makes the disks of the source and the catalog nodes, which Program then opens.
	Seeder   lab.Program
	Reseed   bool // even if its disks are saved
	SeedOnly bool

	Touch    time.Duration // the most to spend on filling the page cache
	Floor    bool          // measure the network, even if its figures are saved
	Profile  bool
	Wait     time.Duration // for a machine that is absent or silent
	Tolerate int           // store and worker machines that may be missing at the start
	Timeout  time.Duration // of the seed, and of a burst
	Name     string        // of the report's files

	Index     int       `json:"-"` // this machine's number
	Dir       string    `json:"-"` // for its disks, which stay between runs
	Out       string    `json:"-"` // for the report
	Authority string    `json:"-"` // a directory with a CA, the same on all machines
	Progress  io.Writer `json:"-"`
}

// Ports, counted from Options.Port.
const (
	daemonPort = iota
	consensusPort
	linkPort
	barrierPort
	floorPort
	statusPort
	firstPeerPort
)

// maxMachine bounds the machines' numbers.
const maxMachine = 9999

// Machines are numbers, written like "4-17,65-106".
type Machines []int

// Set implements pflag.Value.
func (m *Machines) Set(text string) error {
	*m = nil
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(strings.TrimSpace(part), "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || last < first || len(*m)+last-first > maxMachine || last > maxMachine {
			return fmt.Errorf("write machines like 4-17,65-106, with numbers up to %d", maxMachine)
		}
		for n := first; n <= last; n++ {
			*m = append(*m, n)
		}
	}
	return nil
}

func (m Machines) String() string {
	var parts []string
	for i, first := 0, 0; i < len(m); i++ {
		if i+1 < len(m) && m[i+1] == m[i]+1 {
			continue
		}
		part := strconv.Itoa(m[first])
		if i > first {
			part += "-" + strconv.Itoa(m[i])
		}
		parts, first = append(parts, part), i+1
	}
	return strings.Join(parts, ",")
}

// Type implements pflag.Value.
func (*Machines) Type() string { return "ranges" }

// The roles, which are also the kinds of their processes.
const (
	source  = "source"
	catalog = "catalog"
	store   = "store"
	worker  = "worker"
)

var roles = []string{source, catalog, store, worker}

func (o *Options) with(role string) Machines {
	return map[string]Machines{source: {o.Source}, catalog: o.Catalogs, store: o.Stores, worker: o.Workers}[role]
}

func (o *Options) all() Machines {
	return slices.Concat(Machines{o.Source}, o.Catalogs, o.Stores, o.Workers)
}

// roleOf returns a machine's role and its place among those with it, or "".
func (o *Options) roleOf(machine int) (string, int) {
	for _, role := range roles {
		if i := slices.Index(o.with(role), machine); i >= 0 {
			return role, i
		}
	}
	return "", 0
}

// hasTree reports whether a role's disk holds the tree. No run can do without those.
func hasTree(role string) bool { return role == source || role == catalog }

// workersOn returns the range of a machine's workers.
func (o *Options) workersOn(machine int) (first, count int) {
	role, i := o.roleOf(machine)
	if role != worker {
		return 0, 0
	}
	each := o.workersEach()
	return i * each, min(each, o.Plan.Workers-i*each)
}

// hostOf names a worker's machine.
func (o *Options) hostOf(worker int) string { return o.host(o.Workers[worker/o.workersEach()]) }

func (o *Options) workersEach() int { return cmp.Or(o.Clients, o.Mounts) }

func (o *Options) host(machine int) string { return o.Prefix + strconv.Itoa(machine) }

func (o *Options) address(machine, port int) string {
	return net.JoinHostPort(o.host(machine), strconv.Itoa(o.Port+port))
}

// listen is on all interfaces, unless one machine stands for several by its loopback
// addresses.
func (o *Options) listen(port int) string {
	if net.ParseIP(o.host(o.Index)).IsLoopback() {
		return o.address(o.Index, port)
	}
	return ":" + strconv.Itoa(o.Port+port)
}

func (o *Options) emulatesLink() bool { return o.RTT != 0 || o.Rate != 0 }

// check refuses what can't work, and fills in the defaults.
func (o *Options) check() error {
	if o.SeedOnly {
		o.Stores, o.Workers, o.Plan.Workers = nil, nil, 1
	} else if o.Plan.Workers == 0 {
		o.Plan.Workers = len(o.Workers) * o.workersEach()
	}
	switch all := o.all(); {
	case len(slices.Compact(slices.Sorted(slices.Values(all)))) != len(all):
		return errors.New("a machine has two roles; give each range machines of its own")
	case o.Wait < time.Second || o.Timeout <= 0:
		return errors.New("--wait must be a second or more, and --timeout above zero; leave them out for the defaults")
	case o.Mounts < 1 || o.Port < 1 || o.Mounts > 65535-firstPeerPort-o.Port:
		return errors.New("a worker machine needs at least one mount, and a port for each; check --mounts and --port")
	case o.Clients < 0:
		return errors.New("--clients can't be negative; leave it out for mounts")
	case o.SeedOnly:
	case o.Clients > 0 && o.Plan.Variant.HasFaults():
		return errors.New("the faults hit agents, so they need mounts; leave out --clients")
	case len(o.Stores) == 0 || len(o.Workers) == 0:
		return errors.New("a burst needs stores and workers; give --stores and --worker-machines")
	case o.Plan.Workers > len(o.Workers)*o.workersEach():
		return fmt.Errorf("%d workers don't fit %d machines of %d; lower --workers", o.Plan.Workers, len(o.Workers), o.workersEach())
	case o.Plan.Variant == workload.Real:
		return errors.New("the real variant runs on one machine only; use `farsnap lab burst`")
	case len(o.Stores) < o.Plan.Variant.Racks():
		return fmt.Errorf("each rack needs a store; have at least %d", o.Plan.Variant.Racks())
	case o.Plan.Variant.HasFaults() && (len(o.Catalogs) < 3 || len(o.Stores) < 2):
		return errors.New("the faults would leave no site; have at least 3 catalog nodes and 2 stores")
	}
	if err := o.Check(o.Clients); err != nil {
		return err
	}
	if _, err := o.Plan.Model(); err != nil {
		return err
	}
	o.Workers = o.Workers[:min(len(o.Workers), (o.Plan.Workers+o.workersEach()-1)/o.workersEach())]
	_, err := parseSettings(o.Settings)
	return err
}

// Play plays this machine's part in one run, and ends its processes. Only the source's
// machine gets a report, which may come with an error. Every machine, also one without
// a role, returns only when the run is over, so that a script can go on to the next.
func Play(ctx context.Context, o Options) (*Report, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	role, rank := o.roleOf(o.Index)
	if role == "" {
		return nil, standBy(ctx, &o)
	}
	m := &machine{Options: &o, role: role, rank: rank, head: 1}
	if role != source {
		return nil, m.play(ctx)
	}
	b, err := listenBarrier(&o)
	if err != nil {
		return nil, err
	}
	played := make(chan error, 1)
	go func() { played <- m.play(ctx) }()
	report, err := (&coordinator{Options: &o, barrier: b}).run(ctx)
	b.close(err)
	if own := <-played; err == nil {
		err = own
	}
	if report != nil {
		err = errors.Join(err, report.Err())
	}
	return report, err
}
