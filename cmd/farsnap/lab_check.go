package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/lab"
	"farsnap/internal/lab/check"
)

const defaultCheckRate = 1000

func init() {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Test every promise while a lab's processes, disks and network fail",
		Long: `Start a lab, and break it while clients pin, browse and read. Then judge what they got
against the source's snapshots. The exit status is 1 if a check fails, and the run's
directory then stays. Without root, mounts and some faults are left out.`,
		Example: "  farsnap lab check\n  farsnap lab check --source btrfs --seed 7 --for 20m --json",
		Args:    cobra.NoArgs,
	}
	var o check.Options
	flags := cmd.Flags()
	flags.StringVar(&o.Source, "source", "synthetic", "synthetic; or btrfs or directory, on a loop device; or zfs, in a pool on a file")
	quiet := flags.Bool("quiet", false, "don't print each fault")
	flags.Uint64Var(&o.Seed, "seed", 0, "of the tree, the faults and the clients (default: a new one)")
	flags.DurationVar(&o.For, "for", 2*time.Minute, "how long faults go on; each kind comes at least once")
	flags.StringSliceVar(&o.Faults, "faults", nil, "only these of "+strings.Join(check.FaultNames(), ", "))
	flags.BoolVar(&o.Small, "small", false, "for a slow machine: one node of each kind, and only the faults that they survive")
	flags.IntVar(&o.Stores, "stores", 3, "store nodes, on three racks; the fault most-stores needs six")
	flags.IntVar(&o.Readers, "readers", 0, "further source machines; the fault handover needs one")
	cmd.MarkFlagsMutuallyExclusive("small", "stores")
	flags.IntVar(&o.Rate, "rate", defaultCheckRate, "calls a second of each client, at most")
	flags.StringVar(&o.Parent, "dir", os.TempDir(), "where to make the run's directory")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !slices.Contains(check.Sources, o.Source) {
			return usageError{fmt.Errorf("--source %q is unknown; say synthetic, btrfs, directory or zfs", o.Source)}
		} else if o.Rate <= 0 {
			return usageError{fmt.Errorf("--rate %d would check nothing; give a number above zero", o.Rate)}
		} else if o.Program, err = os.Executable(); err != nil {
			return err
		}
		if o.Seed == 0 {
			o.Seed = uint64(rand.Uint32())
		}
		o.Progress = cmd.ErrOrStderr()
		if *quiet {
			o.Progress = io.Discard
		}
		result, err := check.Run(cmd.Context(), o)
		return reportVerdict(report, result, err)
	}
	cmd.AddCommand(newCheckRecord(), newCheckJudge(), newCheckCrowd())
	labCommand.AddCommand(cmd)
}

func reportVerdict(report reporter, result *check.Report, err error) error {
	if err == nil {
		err = report(result, result.Print)
	}
	if err == nil && !result.Passed {
		return exitCode(1)
	}
	return err
}

func newCheckRecord() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record FILE",
		Short: "Run clients on one worker of a deployment, and record what they get",
		Long: `Run clients with a worker's config, and write what they asked and got to a new file. The
source must be synthetic, and take a snapshot every few seconds. End all faults before
the time is up: each client must then read a new view within two minutes.`,
		Example: "  farsnap lab check record --config worker.toml --for 10m w17.record",
		Args:    cobra.ExactArgs(1),
	}
	var o check.Clients
	host, _ := os.Hostname()
	flags := cmd.Flags()
	lasts := flags.Duration("for", 5*time.Minute, "how long to record; 0 means until SIGINT or SIGTERM")
	flags.StringVar(&o.Name, "name", host, "of this worker, in the verdict")
	flags.IntVar(&o.Mounts, "mounts", 2, "clients that use mounts, which need the agent and root")
	flags.IntVar(&o.Library, "library", 2, "clients that use the library")
	flags.BoolVar(&o.Crowd, "crowd", false, "join a burst with all other such clients every 20 s, instead of walking at random")
	flags.IntVar(&o.Rate, "rate", defaultCheckRate, "calls a second of each client, at most")
	flags.Uint64Var(&o.Seed, "seed", 0, "of the clients' choices (default: a new one)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		if *lasts > 0 {
			time.AfterFunc(*lasts, cancel)
		}
		if o.Seed == 0 {
			o.Seed = rand.Uint64()
		}
		return check.Record(ctx, cfg, o, args[0])
	}
	return cmd
}

// newCheckCrowd is the process that `lab check` starts for each burst.
func newCheckCrowd() *cobra.Command {
	cmd := &cobra.Command{Use: "crowd LAB FILE", Hidden: true, Args: cobra.ExactArgs(2)}
	var o check.Crowd
	cmd.Flags().Uint64Var(&o.Program, "program", 0, "which order the crowd reads")
	cmd.Flags().BoolVar(&o.LookAhead, "look-ahead", false, "for all of its views")
	cmd.Flags().StringVar(&o.Pin, "pin", "", "for all of its views")
	late := cmd.Flags().Bool("late", false, "hold some members back until standard input ends")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *late {
			o.Late = cmd.InOrStdin()
		}
		cluster, err := lab.Open(args[0])
		if err != nil {
			return err
		}
		return o.Run(cmd.Context(), cluster, args[1], cmd.OutOrStdout())
	}
	return cmd
}

func newCheckJudge() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "judge --files N --seed S FILE...",
		Short:   "Judge records against a synthetic source",
		Example: "  farsnap lab check judge --files 100k --seed 1 */*.record",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	files := flags.String("files", "", "source.synthetic.files")
	seed := flags.Uint64("seed", 0, "source.synthetic.seed")
	skew := flags.Duration("skew", 200*time.Millisecond, "how far the workers' clocks may differ")
	_ = cmd.MarkFlagRequired("files") // The flag exists.
	report := reports(cmd)
	cmd.RunE = func(_ *cobra.Command, records []string) error {
		count, err := lab.ParseCount(*files)
		if err != nil {
			return err
		}
		truth, err := check.SyntheticTruth(count, *seed)
		if err != nil {
			return err
		}
		result, err := check.Judge(records, truth, *skew)
		return reportVerdict(report, result, err)
	}
	return cmd
}
