package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/worker/agent"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "dismiss SNAPSHOT",
		Short: "Stop waiting for a snapshot that a worker wrongly remembers",
		Long: `A worker that has seen a newer snapshot than the head makes all new pins wait, since the
destination may have been restored. If the worker has that number from another site, run
this on a catalog node. "farsnap status" names the worker and the number.`,
		Example: "  farsnap dismiss 81234",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return usageError{fmt.Errorf("%q is not a snapshot's number; give the one that `farsnap status` names", args[0])}
			}
			s, err := loadSite()
			if err != nil {
				return err
			}
			defer s.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
			defer cancel()
			defer sayIfWaiting(cmd)()
			_, err = s.Control().Dismiss(wire.SayWhoAsks(ctx), &pb.DismissRequest{Snapshot: number})
			return agent.Plain(err)
		},
	})
}
