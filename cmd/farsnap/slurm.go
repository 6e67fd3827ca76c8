package main

import (
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/daemon"
	"farsnap/internal/worker/slurm"
)

func init() {
	cmd := &cobra.Command{Use: "slurm", Short: "The commands behind the Slurm integration", Hidden: true}
	cmd.AddCommand(slurmAttachCommand(), slurmSweepCommand())
	root.AddCommand(cmd)
}

func slurmAttachCommand() *cobra.Command {
	var options slurm.Options
	cmd := &cobra.Command{
		Use:     "attach --at PATH",
		Short:   "Give a job step its view; the SPANK plug-in runs this",
		Example: "  # in plugstack.conf\n  required /usr/local/lib/farsnap.so /usr/bin/farsnap slurm attach --at /data",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return slurm.Attach(cmd.Context(), loadConfig, options, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&options.At, "at", "", "the `directory` at which jobs see the tree")
	cmd.Flags().DurationVar(&options.StartTimeout, "start-timeout", time.Minute, "how long a step waits for its view")
	cmd.Flags().DurationVar(&options.ReadTimeout, "read-timeout", 30*time.Minute, "how long a read waits before it ends its job; 0 is for ever")
	return cmd
}

func slurmSweepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sweep",
		Short:   "Keep the pins of queued jobs, and end those of finished ones",
		Example: "  farsnap slurm sweep --config worker.toml",
		Args:    cobra.NoArgs,
	}
	var options slurm.SweepOptions
	cmd.Flags().DurationVar(&options.HeldFor, "held-for", time.Hour, "how long the stores protect the inputs of a job that stays held")
	cmd.Flags().DurationVar(&options.Interval, "interval", 30*time.Second, "the time between sweeps")
	cmd.Flags().BoolVar(&options.Tend, "warm", true, "serve --farsnap-warm and --farsnap-fresh; give --warm=false for each of a site's trees but the first")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		if err := daemon.SetUpLog(); err != nil {
			return err
		}
		defer daemon.IgnoreHangUps()()
		return slurm.Sweep(cmd.Context(), cfg, options)
	}
	return cmd
}
