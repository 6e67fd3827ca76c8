package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"farsnap/internal/source/console"
)

func init() {
	cmd := &cobra.Command{
		Use:   "handover",
		Short: "Make this source machine the one that takes snapshots",
		Long: `Make this machine the one that takes snapshots and owns the holds. Its daemon must be
running. The one that did so until now may be up, paused or dead: it can no longer
publish or release anything, and goes on serving reads. Running jobs notice nothing.`,
		Example: "  farsnap handover",
		Args:    cobra.NoArgs,
	}
	first := cmd.Flags().Bool("first", false, "no machine takes snapshots, since the source is new or source.catalog_copy was lost")
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		address, err := client.Handover(ctx, *first)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s takes the snapshots\n", address)
		}
		return err
	})
	root.AddCommand(cmd)
}
