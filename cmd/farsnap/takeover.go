package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

func init() {
	cmd := &cobra.Command{
		Use:   "takeover DESTINATION",
		Short: "Replicate to a destination whose history has diverged (at the source)",
		Long: `Make this source continue the history of a destination with which it has no snapshot
in common. The source copies the destination's catalog, scans its own file system
in full, and sends the difference as the next snapshot. Running jobs keep their
trees and what is hydrated, and get errors for files that they hadn't read.

It also takes back a destination that was retired. If two sets of catalog nodes have
spoken for a destination, it chooses the one that is calling now.`,
		Example: "  farsnap takeover kestrel",
		Args:    cobra.ExactArgs(1),
	}
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, args []string) error {
		if _, err := client.TakeOver(ctx, &pb.DestinationRequest{Name: args[0]}); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "replicating to %q\n", args[0])
		return nil
	})
	root.AddCommand(cmd)
}
