package main

import (
	"os"

	"github.com/spf13/cobra"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:   "unpin NAME",
		Short: "End a pin, so that the source can let its snapshot go",
		Long: `End a pin, so that the source can let its snapshot go. Only its owner or root
may. A worker that asks for the name afterwards gets an error, until pin starts
the name afresh.`,
		Example: "  farsnap unpin job-42",
		Args:    cobra.ExactArgs(1),
	}
	byID := cmd.Flags().Bool("id", false, "the argument is a pin's id, which no later pin of that name shares")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		request := &pb.UnpinRequest{Name: args[0], Caller: lease.OwnerOf(uint32(os.Getuid()))}
		if *byID {
			request.Id, request.Name = args[0], ""
		}
		defer sayIfWaiting(cmd)()
		_, err = pb.NewControlClient(conn).Unpin(cmd.Context(), request)
		return agent.Plain(err)
	}
	root.AddCommand(cmd)
}
