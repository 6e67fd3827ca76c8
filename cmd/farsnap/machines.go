package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/status"
	"farsnap/internal/source/console"
)

func init() {
	cmd := &cobra.Command{Use: "machines", Short: "List the source's machines (at the source)", Example: "  farsnap machines", Args: cobra.NoArgs}
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		reply, err := client.Report(ctx)
		if err != nil {
			return err
		}
		machines := console.ListMachines(reply)
		return report(machines, func(w io.Writer) {
			for _, m := range machines {
				fmt.Fprintln(w, status.MachineText(m))
			}
			if len(machines) == 0 {
				fmt.Fprintln(w, "This machine knows of no others.")
			}
		})
	})
	cmd.AddCommand(&cobra.Command{
		Use: "remove ADDRESS", Short: "Forget a machine that is gone for good", Example: "  farsnap machines remove source-c:7400", Args: cobra.ExactArgs(1),
		RunE: atSource(func(ctx context.Context, client *console.Client, args []string) error {
			return client.RemoveMachine(ctx, args[0])
		}),
	})
	root.AddCommand(cmd)
}
