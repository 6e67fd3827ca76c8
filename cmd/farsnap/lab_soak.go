package main

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/lab"
	"farsnap/internal/lab/soak"
)

func init() {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Keep a lab's link full with streams, while its source changes and its machines fail",
		Long: `Start a lab whose stores are too small, and keep its link full with streaming jobs. Each
period's row has the link's use, the jobs' waits and the daemons' memory. Every byte is
checked. A wrong answer, a failed job or a long wait ends with status 1.`,
		Example: "  farsnap lab soak\n  farsnap lab soak --for 2m --period 20s --faults pause:store --json",
		Args:    cobra.NoArgs,
	}
	o, flags := soak.Options{Files: 1e6, Lab: burstDefaults().Lab}, cmd.Flags()
	o.Lab.Rate, o.Lab.StoreCapacity = 800e6/8, 1e9
	flags.Var((*count)(&o.Files), "files", "in the namespace")
	flags.Uint64Var(&o.Seed, "seed", 0, "of the namespace and the jobs (default: a new one)")
	flags.IntVar(&o.Jobs, "jobs", 300, "that stream at any time")
	flags.IntVar(&o.Mounts, "mounts", 16, "jobs that use kernel mounts, eight to an agent; the rest are library clients")
	flags.DurationVar(&o.For, "for", 30*time.Minute, "how long the jobs stream")
	flags.DurationVar(&o.Period, "period", time.Minute, "of the report's rows; a job lasts two, and each has two snapshots")
	faults := flags.StringSlice("faults", nil, "in turn, each HARM:ROLE with kill, pause, slow or cut, and "+strings.Join(soak.Roles, ", ")+`; "" for none (default: all)`)
	flags.Var(&o.Lab.RTT, "rtt", "the link's round trip")
	flags.Var(&o.Lab.Rate, "rate", "the link's rate each way")
	flags.IntVar(&o.Lab.Stores, "stores", 4, "store nodes")
	flags.Var(&o.Lab.StoreCapacity, "store-capacity", "of each store")
	flags.StringVar(&o.Dir, "dir", "", "the `directory` in which to make the lab (default: the temporary one)")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !flags.Changed("seed") {
			o.Seed = uint64(rand.Uint32())
		}
		if !flags.Changed("faults") {
			o.Faults = soak.AllFaults(o.Mounts > 0)
		}
		for _, text := range *faults {
			fault, err := lab.ParseFault(text, soak.Roles)
			if err != nil {
				return usageError{err}
			}
			o.Faults = append(o.Faults, fault)
		}
		slog.SetLogLoggerLevel(slog.LevelError) // Each library client would tell of each fault.
		o.Progress = cmd.ErrOrStderr()
		result, err := soak.Run(cmd.Context(), o)
		if result == nil {
			return err
		}
		return errors.Join(err, report(result, result.Print))
	}
	labCommand.AddCommand(cmd)
}
