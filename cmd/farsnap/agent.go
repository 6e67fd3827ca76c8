package main

import (
	"github.com/spf13/cobra"

	"farsnap/internal/base/daemon"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/mounts"
)

func init() {
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Serve a worker's views (a daemon)",
		Long: `Serve a worker's views to its users. It runs as root.

Mounts outlive the agent: after a crash or SIGTERM their readers wait, and the
next agent carries on with them. --stop is the way to end them all.`,
		Example: "  farsnap agent --config /etc/farsnap/farsnap.toml\n  farsnap agent --stop",
		Args:    cobra.NoArgs,
	}
	stop := cmd.Flags().Bool("stop", false, "end the running or dead agent's processes and all its mounts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		if *stop {
			return agent.Stop(cmd.Context(), cfg)
		}
		// Otherwise an ordinary user would be told of the real agent's status port.
		if err := mounts.Check(); cfg.Agent != nil && err != nil {
			return err
		}
		return daemon.Run(cmd.Context(), daemon.Agent, cfg, agent.Run)
	}
	root.AddCommand(cmd)
}
