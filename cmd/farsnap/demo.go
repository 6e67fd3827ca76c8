package main

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

func init() {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start both sites on this machine, run a small burst of jobs, and clean up",
		Long: `Start both sites on this machine, with an emulated 60 ms link between them, run a
small burst of jobs while a diff is shipped, and clean up. It needs no root.`,
		Example: "  farsnap demo",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options := burstDefaults()
		options.Plan = workload.Plan{Files: 250_000, Diff: 15_000, Seed: uint64(rand.Uint32()), Workers: 15, Threads: 1}
		options.LookAhead, options.Timeout = true, 100*time.Second
		options.CacheSize, options.Lab.StoreCapacity = 64<<20, 1<<30
		if err := burst.CanMount(); err != nil {
			cmd.PrintErrf("Can't mount here (%v), so all workers are library clients.\n", err)
		} else {
			options.Mounts = 5
		}
		return runBurst(cmd, options, report)
	}
	root.AddCommand(cmd)
}
