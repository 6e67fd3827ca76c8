package main

import (
	"github.com/spf13/cobra"

	"farsnap/internal/worker/agent"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "unmount PATH",
		Short: "Take away a view that mount made, even a busy one",
		Long: `Take away a view that mount made, even a busy one. A pin without a name ends
with it. A named pin lasts until unpin.`,
		Example: "  farsnap unmount ~/ashford",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := loadConfig()
			if err != nil {
				return err
			}
			return agent.Unmount(cmd.Context(), cfg, args[0])
		},
	})
}
