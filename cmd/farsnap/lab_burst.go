package main

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

func init() {
	cmd := &cobra.Command{
		Use:   "burst --files N --workers N",
		Short: "Measure how long a burst of jobs takes to start",
		Long: `Measure how long a burst of jobs takes to start, on a lab of its own unless given
one. Every listing and byte is checked. A wrong answer or a failed worker ends with
status 1.`,
		Example: "  farsnap lab burst --files 20000 --workers 10\n  farsnap lab burst --files 50M --workers 300 --look-ahead --json",
		Args:    cobra.NoArgs,
	}
	options, flags := burstDefaults(), cmd.Flags()
	planFlags(flags, &options.Plan)
	flags.Lookup("seed").Usage += " (default: a new one)"
	setDiff, program := variantFlags(flags, &options.Plan), programFlag(flags)
	flags.StringVar(&options.Plan.Env, "env", "", "the `directory` of the real variant's Python environment, with bin/python3")
	script := flags.String("script", "", "the Python `code` that the real variant runs (default: import numpy, scipy, pandas, scikit-learn and matplotlib)")
	flags.BoolVar(&options.LookAhead, "look-ahead", false, "have every job ask for look-ahead")
	flags.BoolVar(&options.Keep, "keep", false, "keep the shared set beforehand")
	flags.BoolVar(&options.Warm, "warm", false, "warm the shared set beforehand")
	flags.IntVar(&options.Mounts, "mounts", 0, "workers that are kernel mounts, each with its own agent; the rest are library clients")
	burstJobFlags(flags, &options.Jobs)
	flags.IntVar(&options.Processes, "processes", 0, "to spread the library clients over (default: one for every two cores)")
	flags.Var(&options.CacheSize, "cache", "of each worker (default: an equal part of a quarter of the free memory, 256 MiB at most)")
	flags.Var(&options.Lab.DiskCache, "disk-cache", "that each mount's agent keeps on disk (default: none)")
	flags.Var(&options.Lab.PoolAfter, "pool-after", "from a job's start until its workers pool those caches (default 30s)")
	flags.BoolVar(&options.Kill, "kill", false, "kill a store and the leading catalog node at the peak")
	fault := flags.String("fault", "", "the faults variant's only one, as HARM:ROLE with kill, pause, slow or cut, and "+strings.Join(burst.Roles, ", "))
	flags.DurationVar(&options.Timeout, "timeout", options.Timeout, "after which workers that aren't ready have failed")
	flags.Var(&options.Lab.RTT, "rtt", "the link's round trip")
	flags.Var(&options.Lab.Rate, "rate", "the link's rate each way")
	flags.IntVar(&options.Lab.Catalogs, "catalogs", options.Lab.Catalogs, "catalog nodes: 1, 3 or 5")
	flags.IntVar(&options.Lab.Readers, "readers", 0, "further source machines, which serve reads")
	flags.IntVar(&options.Lab.Mirrors, "mirrors", 0, "further catalog nodes, which serve listings and don't vote")
	flags.IntVar(&options.Lab.Stores, "stores", options.Lab.Stores, "store nodes")
	flags.IntVar(&options.Lab.Copies, "copies", options.Lab.Copies, "copies of hydrated contents: 1 or 2")
	flags.BoolVar(&options.Lab.Neighbours, "neighbours", options.Lab.Neighbours, "have the mounts' agents pass popular contents to each other")
	flags.Var(&options.Lab.StoreCapacity, "store-capacity", "of each store (default: 30 GB in all, or half of the free disk)")
	flags.StringVar(&options.Dir, "dir", "", "the `directory` in which to make the lab (default: the temporary one)")
	flags.StringVar(&options.Btrfs, "btrfs", "", "write the tree to a new subvolume in this `directory`, and use that as the source")
	flags.StringVar(&options.SnapshotsBy, "snapshots-by", "", "with --btrfs, use the command driver and this `program`, whose first arguments are the subvolume and a folder")
	flags.StringVar(&options.ZFS, "zfs", "", "write the tree to a new child of this `dataset`, and use that as the source")
	flags.BoolVar(&options.Guarded, "guarded", false, "put the tree below a directory that only one group may enter")
	flags.StringVar(&options.Cluster, "cluster", "", "use the running lab in this `directory`, with its files, seed and diff")
	cmd.MarkFlagsOneRequired("files", "cluster", "env")
	for _, ownLab := range []string{"files", "seed", "rtt", "rate", "catalogs", "stores", "copies", "neighbours", "store-capacity", "disk-cache", "pool-after", "btrfs", "zfs", "guarded", "users"} {
		cmd.MarkFlagsMutuallyExclusive("cluster", ownLab)
	}
	cmd.MarkFlagsMutuallyExclusive("guarded", "users")
	cmd.MarkFlagsMutuallyExclusive("keep", "warm")
	cmd.MarkFlagsMutuallyExclusive("keep", "cluster")
	cmd.MarkFlagsMutuallyExclusive("btrfs", "zfs", "guarded")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !flags.Changed("seed") {
			options.Plan.Seed = uint64(rand.Uint32())
		}
		if options.SnapshotsBy != "" && options.Btrfs == "" {
			return errors.New("--snapshots-by needs --btrfs")
		}
		setDiff()
		if !flags.Changed("stores") {
			options.Lab.Stores = max(options.Lab.Stores, options.Plan.Variant.Racks())
		}
		if plan := &options.Plan; plan.Variant == workload.Real {
			// It has no synthetic files, but every plan has a namespace.
			plan.Files, plan.Script = 1000, cmp.Or(*script, workload.Imports)
		} else if plan.Env != "" || *script != "" {
			return usageError{errors.New("--env and --script need --variant real")}
		}
		found, err := lab.FindProgram(*program)
		if err != nil {
			return err
		}
		if *fault != "" {
			if options.Fault, err = lab.ParseFault(*fault, burst.Roles); err != nil {
				return usageError{err}
			} else if options.Fault.Role == lab.Reader && options.Lab.Readers == 0 && options.Cluster == "" {
				return usageError{errors.New("that fault needs --readers")}
			}
		}
		options.Lab.Program, options.Lab.Foreign = string(found), *program != ""
		return runBurst(cmd, options, report)
	}
	cmd.AddCommand(newBurstMachine(), newBurstAuthority(), newBurstWork(), newBurstMerge(), newBurstWrite(), &cobra.Command{
		Use: burst.ChildVerb, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return burst.Child(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	labCommand.AddCommand(cmd)
}

func burstDefaults() *burst.Options {
	return &burst.Options{
		Timeout: time.Hour,
		Lab:     lab.Options{RTT: config.Duration(60 * time.Millisecond), Rate: 10e9 / 8, Catalogs: 3, Stores: 3, Copies: 2, Neighbours: true},
	}
}

func runBurst(cmd *cobra.Command, options *burst.Options, report reporter) error {
	options.Progress = cmd.ErrOrStderr()
	result, err := burst.Run(cmd.Context(), *options)
	if result == nil {
		return err
	}
	return errors.Join(err, report(result, result.Print))
}

// count is a flag such as 50M.
type count int64

func (c *count) Set(text string) error {
	n, err := lab.ParseCount(text)
	*c = count(n)
	return err
}

func (c *count) String() string { return strconv.FormatInt(int64(*c), 10) }
func (*count) Type() string     { return "count" }

func namespaceFlags(flags *pflag.FlagSet, plan *workload.Plan) {
	flags.Var((*count)(&plan.Files), "files", "in the namespace, such as 20000 or 50M")
	flags.Uint64Var(&plan.Seed, "seed", 0, "of the namespace and the workload")
}

func planFlags(flags *pflag.FlagSet, plan *workload.Plan) {
	namespaceFlags(flags, plan)
	flags.IntVar(&plan.Workers, "workers", 10, "in the whole burst, five to a job")
	paceFlags(flags, plan)
}

// variantFlags returns what fills in the default diff, once the flags are read.
func variantFlags(flags *pflag.FlagSet, plan *workload.Plan) (setDiff func()) {
	flags.Var((*count)(&plan.Diff), "diff", "files that change in the snapshot shipped meanwhile; 0 ships none (default 6% of the files)")
	flags.Var(&plan.Variant, "variant", "mixed, similar, again, real, checkpoint, faults, rack, shard or epochs (default: the plain burst)")
	flags.Uint64Var(&plan.Draw, "draw", 0, "another `number` gives the jobs other slices and files of the same namespace")
	plan.CheckpointSize, plan.OtherReads, plan.EpochSize = 1e9, 1e6, 4e9
	flags.Var((*config.Size)(&plan.EpochSize), "epoch-size", "how much of its slice each job of the epochs variant reads")
	flags.Var((*config.Size)(&plan.CheckpointSize), "checkpoint-size", "about that of the checkpoint variant's file")
	flags.Var((*count)(&plan.OtherReads), "other-reads", "small files that are read between the again variant's bursts")
	return func() {
		if !flags.Changed("diff") {
			plan.Diff = max(plan.Files*6/100, 1)
		}
	}
}

func burstJobFlags(flags *pflag.FlagSet, jobs *burst.Jobs) {
	flags.BoolVar(&jobs.Run, "run", false, "take the mounts' views from the run verb")
	flags.IntVar(&jobs.Users, "users", 0, "deal the jobs to this many ordinary users, who must be able to reach the directory and the program (default: all are root's)")
}

func programFlag(flags *pflag.FlagSet) *string {
	return flags.String("program", "", "the farsnap `binary` to measure, of any release (default: this one)")
}

func paceFlags(flags *pflag.FlagSet, plan *workload.Plan) {
	flags.IntVar(&plan.Threads, "threads", 1, "with which each worker reads the shared files")
	flags.DurationVar(&plan.Spread, "spread", 0, "launch the jobs evenly over this time")
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func newBurstWork() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "work --files N --seed S --workers N --first N --count N --start TIME",
		Short: "Run one machine's workers of a burst, and print their result as JSON",
		Long: `Run one machine's workers of a burst against a running site with a synthetic
source, and print their result as JSON for merge. Machines don't talk to each other,
so their clocks must agree.

For the example, give the source [source.synthetic] with files = 50_000_000, seed = 7
and changes = [3_000_000], and an interval longer than the run. Each config needs a
running agent. At the start time, run "farsnap snapshot --wait" at the source: its
number is the --diff-snapshot. Then merge all the files. The report has only the
workers' side, and streams_stopped_early says if --stream was too short. The pins,
named burst-*, stay until they lapse.`,
		Example: `  farsnap lab burst work --files 50M --seed 7 --workers 1500 --first 32 --count 2 \
    --configs a.toml,b.toml --mount-dir /mnt/burst --look-ahead \
    --start 1800000000 --stream 60s --diff-snapshot 2 > 32.json`,
		Args: cobra.NoArgs,
	}
	var team burst.Team
	flags := cmd.Flags()
	planFlags(flags, &team.Plan)
	flags.IntVar(&team.First, "first", 0, "the number of this machine's first worker, from 0")
	flags.IntVar(&team.Count, "count", 0, "this machine's workers (default: the rest)")
	start := flags.Int64("start", 0, "when the burst starts, in Unix `seconds` (default: now, for a burst on one machine)")
	stream := flags.Duration("stream", 0, "stream at least until this long after the start; set it beyond the slowest job")
	timeout := flags.Duration("timeout", time.Hour, "after which workers that aren't ready have failed")
	flags.Uint64Var(&team.Plan.DiffSnapshot, "diff-snapshot", 0, "the `number` of the snapshot that will be taken at the start (default: none)")
	flags.StringSliceVar(&team.Configs, "configs", nil, "a worker's config `files`: one for each worker, or one for all")
	flags.StringVar(&team.MountDir, "mount-dir", "", "mount below this `directory` through the configs' agents (default: be library clients)")
	flags.BoolVar(&team.LookAhead, "look-ahead", false, "ask for look-ahead")
	flags.Var(&team.CacheSize, "cache", "of each library client (default 256 MiB)")
	flags.StringSliceVar(&team.Paths, "paths", nil, "instead of configs, `directories` that already show the tree: one for each worker, or one for all")
	flags.TextVar(&team.Snapshot, "snapshot", team.Snapshot, "the `UUID` of the snapshot at those paths; all zeros is the first")
	flags.Var((*config.Size)(&team.Plan.MaxSize), "max-size", "that the tree was written with, if it came from write")
	requireFlags(cmd, "files", "seed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if team.Program, err = lab.FindProgram(""); err != nil {
			return err
		}
		team.Count = cmp.Or(team.Count, team.Plan.Workers-team.First)
		at := time.Now()
		if *start != 0 {
			at = time.Unix(*start, 0)
		}
		result, err := team.Work(cmd.Context(), at, *stream, *timeout, cmd.ErrOrStderr())
		if result == nil {
			return err
		}
		return errors.Join(result.Err(), err, printJSON(cmd.OutOrStdout(), result))
	}
	return cmd
}

func newBurstMerge() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Make one report of the results that work printed",
		Example: "  farsnap lab burst merge results/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	report := reports(cmd)
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		results, err := workload.ReadResults(paths)
		if err != nil {
			return err
		}
		merged, err := workload.Merge(results)
		if err != nil {
			return err
		}
		return errors.Join(merged.Err(), report(merged, merged.Print))
	}
	return cmd
}

func newBurstWrite() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "write DIR --files N --seed S",
		Short:   "Write a synthetic tree into an empty directory, for another system to serve",
		Example: "  farsnap lab burst write /srv/tree --files 20000 --seed 7 --max-size 5MiB",
		Args:    cobra.ExactArgs(1),
	}
	plan := workload.Plan{Workers: 1, Threads: 1}
	namespaceFlags(cmd.Flags(), &plan)
	cmd.Flags().Var((*config.Size)(&plan.MaxSize), "max-size", "cut longer files to this, over 4 MiB; with 0, a file takes 2.3 MB on average")
	requireFlags(cmd, "files", "seed", "max-size")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		model, err := plan.Model()
		if err != nil {
			return err
		}
		return model.At(0).Write(cmd.Context(), args[0])
	}
	return cmd
}
