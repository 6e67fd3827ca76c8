package main

import (
	"github.com/spf13/cobra"

	"farsnap/internal/meta/replica"
)

func init() {
	cmd := &cobra.Command{
		Use:   "wait",
		Short: "Wait until a snapshot is applied (at the destination)",
		Long: `Return once a snapshot, or a later one, is applied at the destination. Without
--snapshot that is the source's newest, so the source must be reachable.`,
		Example: "  farsnap wait --snapshot 42 --timeout 10m",
		Args:    cobra.NoArgs,
	}
	number := cmd.Flags().Uint64("snapshot", 0, "the snapshot's number (default: the source's newest)")
	timeout := cmd.Flags().Duration("timeout", 0, "fail after this long (default: never)")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		head, err := replica.WaitFor(cmd.Context(), conn, *number, *timeout)
		if err != nil {
			return err
		}
		return reportSnapshot(report, head, true)
	}
	root.AddCommand(cmd)
}
