package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
)

var labCommand = &cobra.Command{Use: "lab", Short: "Run both sites on this machine, behind an emulated link"}

func init() {
	labCommand.AddCommand(
		newLabUp(),
		newLabLink(),
		labVerb("down DIR", "End a lab's processes and mounts, and delete its data", "down /tmp/lab", 1,
			func(_ context.Context, c *lab.Cluster, _ []string) error { return c.Down() }),
		labFault("kill", "Send SIGKILL to a process", (*lab.Cluster).Kill),
		labFault("pause", "Freeze a process", (*lab.Cluster).Pause),
		labFault("resume", "Wake a frozen process", (*lab.Cluster).Resume),
		labFault("wipe", "Kill a process and empty its disk", (*lab.Cluster).Wipe),
		labDisk("lose-disk", "Destroy one disk of a running store", (*lab.Cluster).LoseDisk),
		labDisk("replace-disk", "Give a running store an empty disk in place of one", (*lab.Cluster).ReplaceDisk),
		labVerb("start DIR WHO", "Start a process again, and return when it serves", "start /tmp/lab all", 2,
			func(ctx context.Context, c *lab.Cluster, args []string) error { return c.Start(ctx, args[0]) }),
	)
	root.AddCommand(labCommand)
}

// labVerb makes a verb whose first argument is a lab's directory.
func labVerb(use, short, example string, arguments int, run func(ctx context.Context, c *lab.Cluster, rest []string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: "  farsnap lab " + example, Args: cobra.ExactArgs(arguments),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := lab.Open(args[0])
			if err != nil {
				return err
			}
			return run(cmd.Context(), c, args[1:])
		},
	}
}

func labFault(verb, short string, do func(*lab.Cluster, string) error) *cobra.Command {
	cmd := labVerb(verb+" DIR WHO", short, verb+" /tmp/lab store-0", 2,
		func(_ context.Context, c *lab.Cluster, args []string) error { return do(c, args[0]) })
	cmd.Long = short + ". WHO is source, reader-N, sources (both kinds), catalog-N, store-N, worker-N, destination (all catalog and store nodes) or all."
	return cmd
}

func labDisk(verb, short string, do func(*lab.Cluster, string, int) error) *cobra.Command {
	return labVerb(verb+" DIR STORE N", short, verb+" /tmp/lab store-0 2", 3, func(_ context.Context, c *lab.Cluster, args []string) error {
		number, err := strconv.Atoi(args[1])
		if err != nil {
			return usageError{fmt.Errorf("%q is no disk's number; count from 0", args[1])}
		}
		return do(c, args[0], number)
	})
}

func newLabLink() *cobra.Command {
	var report reporter
	cmd := labVerb("link DIR cut|heal|stats", "Cut or heal the emulated link, or print its byte counts as JSON", "link /tmp/lab cut", 2,
		func(ctx context.Context, c *lab.Cluster, args []string) error {
			switch action := lab.LinkAction(args[0]); action {
			case "serve": // The lab starts its link's process with this.
				return c.ServeLink(ctx)
			case lab.LinkCut, lab.LinkHeal, lab.LinkStats:
				stats, err := c.Link(ctx, action)
				if err != nil {
					return err
				}
				return report(stats, func(w io.Writer) {
					if action == lab.LinkStats {
						_ = printJSON(w, stats)
					}
				})
			}
			return fmt.Errorf("the link can't %q; say cut, heal or stats", args[0])
		})
	report = reports(cmd)
	return cmd
}

func newLabUp() *cobra.Command {
	options := lab.Options{RTT: config.Duration(60 * time.Millisecond), Rate: 10e9 / 8}
	cmd := &cobra.Command{
		Use:     "up DIR --source btrfs:SUBVOLUME|zfs:DATASET|directory:GLOB|synthetic:FILES",
		Short:   "Start both sites, and return when the first snapshot is applied",
		Example: "  farsnap lab up /tmp/lab --source synthetic:1M\n  farsnap run --config /tmp/lab/worker-0.toml --at /mnt -- ls /mnt",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Annotations = map[string]string{overridable: ""}
	flags := cmd.Flags()
	source := flags.String("source", "", "the file system to replicate")
	seed := flags.Uint64("seed", 0, "of a synthetic source (default: a new one)")
	changes := flags.Int64Slice("changes", nil, "entries that each snapshot of a synthetic source changes; the last figure repeats")
	follow := flags.String("follow", "", "adopt the snapshots that match this `glob`, of absolute paths on btrfs and of names on ZFS, instead of taking any")
	flags.Var(&options.RTT, "rtt", "the link's round trip")
	flags.Var(&options.Rate, "rate", "the link's rate each way")
	flags.IntVar(&options.Readers, "readers", 0, "further source machines, which serve reads")
	flags.IntVar(&options.Catalogs, "catalogs", 3, "catalog nodes: 1, 3 or 5")
	flags.IntVar(&options.Mirrors, "mirrors", 0, "further catalog nodes, which serve listings and don't vote")
	flags.IntVar(&options.Stores, "stores", 3, "store nodes")
	flags.IntVar(&options.Disks, "disks", 0, "of each store, as directories (default: only node.dir)")
	flags.IntVar(&options.Workers, "workers", 2, "workers, each with an agent; none for a user who can't mount")
	flags.IntVar(&options.Copies, "copies", 2, "copies of hydrated contents: 1 or 2")
	flags.BoolVar(&options.AcceptOneCopy, "accept-one-copy", false, "evacuate even if there is only one store")
	flags.Var(&options.StoreCapacity, "store-capacity", "of each store (default: 30 GB in all, or half of the free disk)")
	flags.Var(&options.DiskCache, "disk-cache", "that each agent keeps on disk (default: none)")
	flags.Var(&options.PoolAfter, "pool-after", "from a job's start until its workers pool those caches (default 30s)")
	flags.Var(&options.Interval, "interval", "between snapshots (default 5m)")
	flags.Var(&options.FreshInterval, "fresh-interval", "the least time between those that jobs ask for with --fresh (default 30s)")
	flags.Var(&options.HoldBudget, "hold-budget", "space that held snapshots may take at the source (default: half of what the live tree leaves)")
	flags.Var(&options.PinLifetime, "pin-lifetime", "of a pin that nobody renews (default 24h)")
	flags.BoolVar(&options.Neighbours, "neighbours", true, "have the agents pass popular contents to each other")
	flags.BoolVar(&options.LookAhead, "look-ahead", false, "turn look-ahead on for the site")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := options.SetSource(*source, *seed); err != nil {
			return usageError{err}
		}
		if options.Synthetic != nil {
			options.Synthetic.Changes = *changes
		} else if flags.Changed("changes") || flags.Changed("seed") {
			return usageError{errors.New("--changes and --seed need a synthetic source")}
		}
		if options.Btrfs != nil {
			options.Btrfs.Follow = *follow
		} else if options.ZFS != nil {
			options.ZFS.Follow = *follow
		} else if *follow != "" {
			return usageError{errors.New("--follow needs a btrfs or zfs source")}
		}
		if options.Disks < 0 || options.Disks > config.MaxDisks {
			return usageError{fmt.Errorf("a store can have up to %d disks; check --disks", config.MaxDisks)}
		}
		if options.Stores < 1 {
			return usageError{errors.New("a lab needs at least one store; check --stores")}
		}
		if err := burst.CanMount(); err != nil && !flags.Changed("workers") {
			cmd.PrintErrf("Can't mount here (%v), so the lab has no agents. Use catalog-0.toml for commands, and worker-0.toml for the Go package.\n", err)
			options.Workers = 0
		}
		started := time.Now()
		defer time.AfterFunc(10*time.Second, func() { sayWhyNoSnapshot(cmd, args[0]) }).Stop()
		c, err := lab.Up(cmd.Context(), args[0], options)
		if err != nil {
			return err
		}
		seconds, page := time.Since(started).Seconds(), c.StatusURL("catalog-0")
		return report(map[string]any{"dir": c.Dir, "seconds": seconds, "source_config": c.SourceConfig(), "worker_config": c.WorkerConfig(0), "status_page": page}, func(w io.Writer) {
			fmt.Fprintf(w, "Both sites are up after %.1f s. The source's config is %s, and a worker's is %s.\n", seconds, c.SourceConfig(), c.WorkerConfig(0))
			fmt.Fprintln(w, "The status page is at", page)
		})
	}
	return cmd
}

// sayWhyNoSnapshot prints the problems of a lab's source. A long first scan is none.
func sayWhyNoSnapshot(cmd *cobra.Command, dir string) {
	cfg, err := config.Load((&lab.Cluster{Dir: dir}).SourceConfig())
	if err != nil {
		return
	}
	reporter, err := status.Connect(cfg)
	if err != nil {
		return
	}
	defer reporter.Close()
	for _, p := range reporter.Report(cmd.Context()).Problems {
		cmd.PrintErrln("farsnap: still waiting for the first snapshot:", printable.Line(p.What+"; "+p.Remedy))
	}
}
