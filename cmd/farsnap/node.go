package main

import (
	"github.com/spf13/cobra"

	"farsnap/internal/admin/daemon"
	"farsnap/internal/base/goruntime"
	"farsnap/internal/node"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "node",
		Short: "Run a catalog or store node of the destination",
		Long: `Run the daemon of one of the destination's nodes. With [node.catalog] in its config
it keeps the tree and the pins; with [node.store], file contents. It may have both.`,
		Example: "  farsnap node --config catalog-0.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := loadConfig()
			if err != nil {
				return err
			}
			node.LimitMemory(cfg)
			if cfg.Node != nil && cfg.Node.Catalog != nil {
				goruntime.KeepSpare()
			}
			return daemon.Run(cmd.Context(), daemon.Node, cfg, node.Run)
		},
	})
}
