// Package lab runs both sites on one machine, as separate processes with the
// emulated link between them. A lab lives in one directory:
//
//	lab.json    its options and addresses
//	NAME.toml   each process's config
//	certs/      the CA and the keys
//	data/NAME/  each process's disk
//	logs/, run/ each process's output and process id
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
)

const labFormat = 1

// Names of the processes that a lab has one of.
const (
	Source = "source"
	Link   = "link"
)

// Reader is the kind of the source's further machines.
const Reader = "reader"

// Options describe a lab. Exactly one of Btrfs, ZFS, Directory, Command and Synthetic is set.
// RTT and Rate have no defaults; other zero values mean the product's own.
type Options struct {
	Btrfs     *config.Btrfs
	ZFS       *config.ZFS
	Directory *config.Directory
	Command   *config.Command `json:",omitempty"`
	Synthetic *config.Synthetic

	RTT  config.Duration
	Rate config.Rate

	Catalogs, Stores int // default 3
	Readers          int // further source machines, beside the one that takes snapshots at first
	Racks            int // over which the nodes are spread; zero: none is named
	Mirrors          int // further catalog nodes, numbered after those that vote
	Workers          int // agents; a lab without any still has worker-0.toml
	Disks            int // of each store, as directories; default: only node.dir
	Copies           int
	StoreCapacity    config.Size // of each; default: a share of the free disk, 30 GB in all at most
	StoreCache       config.Size
	CatalogCache     config.Size
	AgentCache       config.Size
	DiskCache        config.Size // of each agent; default: none

	Interval        config.Duration
	FreshInterval   config.Duration
	HoldBudget      config.Size
	MaxPins         int
	PinLifetime     config.Duration
	ReclaimInterval config.Duration
	PoolAfter       config.Duration
	AcceptOneCopy   bool
	LookAhead       bool
	Neighbours      bool // agents pass popular contents to each other
	Cuttable        bool // each process has a cgroup, for CutOff

	// Program is the farsnap binary. The default is the running one.
	Program string `json:"-"`
	// Foreign says that Program may be of another release, whose protocol the lab
	// doesn't speak. Start then returns once a process listens.
	Foreign bool `json:"-"`
}

// Cluster is a lab on disk, whether or not its processes run.
type Cluster struct {
	Dir     string `json:"-"`
	Options Options
	// Host is a loopback address of this lab alone, so that nobody takes the port of
	// a process that has been killed.
	Host      string
	FirstPort int
	Cgroup    string `json:",omitempty"` // the directory that has those of its processes

	part []string // if not nil, the only processes
}

// Part returns one machine's part in a lab that spans several. The caller writes
// the configs of its processes.
func Part(dir string, program Program, names []string) (*Cluster, error) {
	c := &Cluster{Dir: dir, Options: Options{Program: string(program), Foreign: true}, part: append([]string{}, names...)}
	return c, c.makeDirs()
}

// Started returns the processes that have ever been started in dir.
func Started(dir string) (names []string) {
	files, _ := os.ReadDir(filepath.Join(dir, "run"))
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".pid"); ok {
			names = append(names, name)
		}
	}
	return names
}

func (c *Cluster) makeDirs() error {
	for _, sub := range []string{"data", "logs", "run"} {
		if err := os.MkdirAll(filepath.Join(c.Dir, sub), 0o755); err != nil {
			return err
		}
	}
	return nil
}

// Up starts a new lab in dir, and returns once the first snapshot is applied.
func Up(ctx context.Context, dir string, options Options) (*Cluster, error) {
	c, err := Create(dir, options)
	if err != nil {
		return nil, err
	}
	if err = c.Start(ctx, All); err == nil {
		err = c.AwaitSnapshot(ctx, 1)
	}
	if err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// Create writes a new lab's files, and starts nothing.
func Create(dir string, options Options) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if old, err := Open(dir); err == nil && old.running() {
		return nil, fmt.Errorf("a lab is running in %s; end it with `farsnap lab down`, or choose another directory", dir)
	} else if used, _ := os.ReadDir(filepath.Join(dir, "data")); len(used) > 0 {
		return nil, fmt.Errorf("%s already holds data; choose another directory, or end its lab with `farsnap lab down`", dir)
	}
	options.Catalogs, options.Stores = cmp.Or(options.Catalogs, 3), cmp.Or(options.Stores, 3)
	if !slices.Contains([]int{1, 3, 5}, options.Catalogs) || options.Mirrors < 0 || options.Stores < 0 || options.Workers < 0 {
		return nil, errors.New("a lab has 1, 3 or 5 catalog nodes, at least one store, and any number of mirrors and workers; check those flags")
	}
	if options.Readers < 0 || options.Readers > maxReaders || options.Readers > 0 && (options.Btrfs != nil || options.ZFS != nil || options.Command != nil) {
		return nil, fmt.Errorf("a lab has up to %d readers, and only with a directory or synthetic source; check --readers", maxReaders)
	}
	if options.DiskCache != 0 && options.DiskCache < config.MinCapacity {
		return nil, fmt.Errorf("--disk-cache is only %v; give at least %v", options.DiskCache, config.Size(config.MinCapacity))
	}
	if err := options.checkUnheld(context.Background()); err != nil {
		return nil, err
	}
	options.prepareDirectory()
	c := &Cluster{
		Dir: dir, Options: options, FirstPort: 20000 + rand.IntN(8000),
		Host: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)),
	}
	if options.Cuttable {
		if c.Cgroup, err = newCgroup(c.Host); err != nil {
			return nil, err
		}
	}
	if err := c.makeDirs(); err != nil {
		return nil, err
	}
	if err := c.writeConfigs(); err != nil {
		return nil, err
	}
	return c, durable.Save(filepath.Join(dir, "lab.json"), labFormat, c)
}

// Open returns the lab in dir.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	err = durable.Load(filepath.Join(dir, "lab.json"), labFormat, c)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no lab in %s; start one with `farsnap lab up`", dir)
	} else if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("%w; run this as the user who started the lab", err)
	}
	return c, err
}

// Groups of processes, which may stand where a name does.
const (
	Destination = "destination" // the catalog and store nodes
	Sources     = "sources"     // all of the source's machines
	Workers     = "workers"
	All         = "all"
)

func numbered(kind string, n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf("%s-%d", kind, i)
	}
	return names
}

// KindOf returns a process's name without its number.
func KindOf(name string) string {
	kind, _, _ := strings.Cut(name, "-")
	return kind
}

// Names returns the processes that who stands for.
func (c *Cluster) Names(who string) ([]string, error) {
	nodes := slices.Concat(numbered("catalog", c.Options.Catalogs+c.Options.Mirrors), numbered("store", c.Options.Stores))
	all := slices.Concat([]string{Link}, c.sources(), nodes, numbered("worker", c.Options.Workers))
	if c.part != nil {
		all = c.part
		nodes = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == Source || KindOf(name) == "worker" })
	}
	switch {
	case who == Workers:
		return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return KindOf(name) != "worker" }), nil
	case who == Sources:
		return c.sources(), nil
	case who == All:
		return all, nil
	case who == Destination:
		return nodes, nil
	case slices.Contains(all, who):
		return []string{who}, nil
	}
	return nil, fmt.Errorf("this lab has no %q; name one of %s, or %s", who, strings.Join(all[min(1, len(all)):], ", "), Destination)
}

// Config returns the path of a process's config.
func (c *Cluster) Config(name string) string { return filepath.Join(c.Dir, name+".toml") }

// SourceConfig returns the path of the source's config.
func (c *Cluster) SourceConfig() string { return c.Config(Source) }

// WorkerConfig returns the path of a worker's config, counting from 0.
func (c *Cluster) WorkerConfig(n int) string { return c.Config(fmt.Sprintf("worker-%d", n)) }

// Data returns the directory that is a process's disk.
func (c *Cluster) Data(name string) string { return filepath.Join(c.Dir, "data", name) }

// Log returns the path of a process's output.
func (c *Cluster) Log(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

// pollInterval is how often a lab looks at a process that it waits for.
const pollInterval = 20 * time.Millisecond
