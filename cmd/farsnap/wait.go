package main

import (
	"errors"
	"strconv"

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
	var number uint64
	// The library's own numbers are octal after a zero.
	cmd.Flags().Func("snapshot", "the snapshot's `number` (default: the source's newest)", func(text string) (err error) {
		if number, err = strconv.ParseUint(text, 10, 64); err != nil {
			return errors.New("give a number, such as 42")
		}
		return nil
	})
	timeout := cmd.Flags().Duration("timeout", 0, "fail after this long (default: never)")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		head, err := replica.WaitFor(cmd.Context(), conn, number, *timeout)
		if err != nil {
			return err
		}
		return reportSnapshot(report, head, true)
	}
	root.AddCommand(cmd)
}
