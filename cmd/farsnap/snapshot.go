package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

func init() {
	cmd := &cobra.Command{
		Use:   "snapshot",
		Short: "Take a snapshot now (at the source)",
		Long: `Take a snapshot now, and return once the source has read its changes. A source that
follows the site's own snapshots adopts the newest of those instead.`,
		Example: "  farsnap snapshot --wait",
		Args:    cobra.NoArgs,
	}
	wait := cmd.Flags().Bool("wait", false, "return when the destination has applied it")
	allowOlder := cmd.Flags().Bool("allow-older", false, "adopt the site's newest snapshot even if jobs have seen a newer one")
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		reply, err := client.Take(ctx, &pb.TakeRequest{Wait: *wait, AllowOlder: *allowOlder})
		if err != nil {
			return err
		}
		return reportSnapshot(report, reply.Snapshot.Tree(), *wait)
	})
	root.AddCommand(cmd)
}

func reportSnapshot(report reporter, s tree.Snapshot, applied bool) error {
	result := struct {
		Number  uint64    `json:"number"`
		UUID    string    `json:"uuid"`
		Taken   time.Time `json:"taken"`
		Entries int64     `json:"entries"`
		Applied bool      `json:"applied"`
	}{s.Number, s.UUID.String(), s.Taken.UTC(), s.Entries, applied}
	return report(result, func(w io.Writer) {
		state := "taken"
		if applied {
			state = "applied"
		}
		fmt.Fprintf(w, "snapshot %d is %s: %d entries, as of %s\n", s.Number, state, s.Entries, s.Taken.Format(time.DateTime))
	})
}
