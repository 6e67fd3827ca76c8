package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/monitor"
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
	wait := cmd.Flags().Bool("wait", false, "return when every destination has applied it")
	site := cmd.Flags().String("site", "", "with --wait, wait only for the destination of this `name`")
	allowOlder := cmd.Flags().Bool("allow-older", false, "adopt the site's newest snapshot even if jobs have seen a newer one")
	report := reports(cmd)
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		if cmd.Flags().Changed("site") && (*site == "" || !*wait) {
			return usageError{errors.New("--site needs a destination's name, and --wait")}
		}
		ctx, done := context.WithCancel(ctx)
		defer done()
		if *wait {
			go sayWhichSite(ctx, cmd, client, *site)
		}
		reply, err := client.Take(ctx, &pb.TakeRequest{Wait: *wait, AllowOlder: *allowOlder, Destination: *site})
		if err != nil {
			return err
		}
		return reportSnapshot(report, reply.Snapshot.Tree(), *wait)
	})
	root.AddCommand(cmd)
}

// sayWhichSite names the destinations that a long wait is for, and again when those change.
func sayWhichSite(ctx context.Context, cmd *cobra.Command, client *console.Client, only string) {
	for said := ""; monitor.Sleep(ctx, 5*time.Second); {
		report, err := client.SourceClient.Report(ctx, &pb.SourceReportRequest{})
		if err != nil { // The wait fails too, and says why.
			continue
		}
		if whom := awaitedSites(report.Destinations, only); whom != said && whom != "" && ctx.Err() == nil {
			said = whom
			cmd.PrintErrln("farsnap: still waiting for", whom)
		}
	}
}

func awaitedSites(all []*pb.DestinationReport, only string) string {
	var names []string
	for _, d := range all {
		if d.Awaited && (only == "" || d.Name == only) {
			names = append(names, strconv.Quote(d.Name))
		}
	}
	whom := "destination " + strings.Join(names, " and ")
	switch {
	case len(all) == 0:
		return "a destination, since none has called yet"
	case len(names) == 0:
		return ""
	case only == "" && len(all) > 1:
		return whom + "; `farsnap status` may say why, and --site NAME waits for only one"
	}
	return whom + "; `farsnap status` may say why"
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
