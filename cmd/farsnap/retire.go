package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/meta/control"
)

func init() {
	cmd := &cobra.Command{
		Use:   "retire NODE...",
		Short: "Take catalog or store nodes out of the destination",
		Long: `Take nodes out of the destination while jobs run. Run it on a catalog node.

It returns when the nodes can be switched off: a store first hands its data to
the others, and goes on doing so if you stop waiting. A catalog node stays until
most of the others have the newest tree and each pinned one.

With --dead you vouch that their disks are lost for good. Nothing is handed over,
and catalog nodes that have no majority without them go on from what they have.
A node that still answers is refused.`,
		Example: "  farsnap retire store-7\n  farsnap retire --dead catalog-0 catalog-1",
		Args:    cobra.MinimumNArgs(1),
	}
	dead := cmd.Flags().Bool("dead", false, "the nodes' disks are lost for good")
	timeout := cmd.Flags().Duration("timeout", time.Minute, "how long to wait for the catalog nodes to agree")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		s, err := loadSite()
		if err != nil {
			return err
		}
		defer s.Close()
		progress := func(line string) { fmt.Fprintln(cmd.OutOrStdout(), line) }
		if err := control.Retire(cmd.Context(), s, names, *dead, *timeout, progress); err != nil {
			return err
		}
		return control.AwaitRetired(cmd.Context(), s, names, progress)
	}
	root.AddCommand(cmd)
}
