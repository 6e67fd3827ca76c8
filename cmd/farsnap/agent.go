package main

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"farsnap/internal/admin/daemon"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/mounts"
)

func init() {
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Serve a worker's views (a daemon)",
		Long: `Serve a worker's views to its users. It runs as root.

Mounts outlive the agent: after a crash or SIGTERM their readers wait, and the
next agent carries on with them. --stop is the way to end them all.

The cache in agent.disk.dirs outlives it too. Before giving a machine back, run
--stop with --erase-cache. An agent that still runs would fill the cache again.`,
		Example: "  farsnap agent --config /etc/farsnap/farsnap.toml\n  farsnap agent --stop",
		Args:    cobra.NoArgs,
	}
	stop := cmd.Flags().Bool("stop", false, "end the running or dead agent's processes and all its mounts")
	erase := cmd.Flags().Bool("erase-cache", false, "delete the contents that this worker has cached on its disks")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		if *stop {
			err = agent.Stop(cmd.Context(), cfg)
		}
		if *erase {
			bytes, failure := agent.EraseCache(cfg)
			if err = errors.Join(err, failure); failure == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Erased %s.\n", humanize.IBytes(uint64(bytes)))
			}
		}
		if *stop || *erase {
			return err
		}
		// Otherwise an ordinary user would be told of the real agent's status port.
		if err := mounts.Check(); cfg.Agent != nil && err != nil {
			return err
		}
		return daemon.Run(cmd.Context(), daemon.Agent, cfg, agent.Run)
	}
	root.AddCommand(cmd)
}
