package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

func init() {
	cmd := &cobra.Command{
		Use:   "holds",
		Short: "Show the snapshots that the source keeps, for whom, and at what cost",
		Long: `Show each snapshot that the source holds. SIZE is the space that it keeps, alone or with other
holds, and FREES is what releasing it alone would free; both need the file system's accounting.`,
		Example: "  farsnap holds --json",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		reply, err := client.Holds(ctx, &pb.Empty{})
		if err != nil {
			return err
		}
		holds := console.ListHolds(reply)
		return report(holds, holds.Print)
	})
	cmd.AddCommand(holdsBreak(), holdsRetire())
	root.AddCommand(cmd)
}

func holdsBreak() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "break [SNAPSHOT...]",
		Short: "Give up held snapshots, though jobs may need them",
		Long: `Release the snapshots with those numbers or UUIDs, or else the oldest. The jobs that
pin them go on reading what is hydrated or unchanged, and get errors for the rest.
The source's newest snapshot always stays.`,
		Example: "  farsnap holds break --dry-run\n  farsnap holds break 17 18",
	}
	req := &pb.BreakRequest{}
	cmd.Flags().BoolVar(&req.All, "all", false, "every hold but the newest")
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "only show what would go, and which jobs it would hurt")
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, args []string) error {
		req.Snapshots = args
		reply, err := client.Break(ctx, req)
		if err != nil {
			return err
		}
		holds := console.ListHolds(reply)
		return report(holds, func(w io.Writer) { printReleased(w, holds, req.DryRun) })
	})
	return cmd
}

func holdsRetire() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "retire DESTINATION",
		Short:   "Stop replicating to a destination, and free all that was held for it",
		Example: "  farsnap holds retire kestrel",
		Args:    cobra.ExactArgs(1),
	}
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, args []string) error {
		reply, err := client.Forget(ctx, &pb.DestinationRequest{Name: args[0]})
		if err != nil {
			return err
		}
		holds := console.ListHolds(reply)
		return report(holds, func(w io.Writer) {
			fmt.Fprintf(w, "Destination %q is retired; `farsnap takeover` takes it back.\n", args[0])
			printReleased(w, holds, false)
		})
	})
	return cmd
}

func printReleased(w io.Writer, holds console.HoldList, dryRun bool) {
	switch {
	case len(holds) == 0:
		fmt.Fprintln(w, "Nothing to release.")
		return
	case dryRun:
		fmt.Fprintln(w, "This would release:")
	default:
		fmt.Fprintln(w, "Released:")
	}
	holds.Print(w)
	holds.PrintHurt(w)
}
