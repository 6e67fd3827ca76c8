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
	root.AddCommand(setsPause(true, "replication is paused; reads go on", "replication was already paused", &cobra.Command{
		Use:   "pause",
		Short: "Take no new snapshots until resume; reads go on (at the source)",
		Long: `Take or adopt no new snapshot until resume, even after a restart. One that was
already taken is still applied. Jobs start on the head and read as usual.`,
		Example: "  farsnap pause",
	}), setsPause(false, "replication has resumed", "replication wasn't paused", &cobra.Command{
		Use:     "resume",
		Short:   "End a pause, and take a snapshot at once (at the source)",
		Example: "  farsnap resume",
	}))
}

func setsPause(paused bool, changed, unchanged string, cmd *cobra.Command) *cobra.Command {
	report := reports(cmd)
	cmd.Args = cobra.NoArgs
	cmd.RunE = atSource(func(ctx context.Context, client *console.Client, _ []string) error {
		reply, err := client.Pause(ctx, &pb.PauseRequest{Paused: paused})
		if err != nil {
			return err
		}
		text := unchanged
		if reply.Changed {
			text = changed
		}
		return report(map[string]bool{"paused": paused, "changed": reply.Changed}, func(w io.Writer) { fmt.Fprintln(w, text) })
	})
	return cmd
}
