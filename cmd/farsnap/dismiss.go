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
	cmd := &cobra.Command{
		Use:   "dismiss SNAPSHOT | --witnesses | --names | --stores",
		Short: "Stop waiting for what a restore may have lost",
		Long: `A worker that has seen a newer snapshot than the head makes all new pins wait, since the
destination may have been restored. If the worker has that number from another site, run
this on a catalog node. "farsnap status" names the worker and the number.

After all catalog nodes have restarted, new pins wait until the stores or the source have
shown whether they were restored. --witnesses ends that wait. If they were, jobs may then
get an older snapshot than they have seen. Named pins must then be claimed.

After a restore that nothing vouches for, a name is made only with "farsnap pin --afresh",
for a pin lifetime. --names ends that. Give it once no job from before the restore will
ask for its name again, since that job would get a second tree.

If every node has lost its disk, reads of evacuated files wait for a store that may still
have them. --stores says that no such store is left, so those reads fail.`,
		Example: "  farsnap dismiss 81234",
	}
	request := &pb.DismissRequest{}
	cmd.Flags().BoolVar(&request.Witnesses, "witnesses", false, "go on after a restart without the stores and the source that it waits for")
	cmd.Flags().BoolVar(&request.Names, "names", false, "let jobs make pin names again after a restore")
	cmd.Flags().BoolVar(&request.Stores, "stores", false, "give up the stores that haven't come back since a wipe")
	cmd.MarkFlagsMutuallyExclusive("witnesses", "names", "stores")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if request.Witnesses || request.Names || request.Stores {
			return cobra.NoArgs(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(args) > 0 {
			if request.Snapshot, err = strconv.ParseUint(args[0], 10, 64); err != nil {
				return usageError{fmt.Errorf("%q is not a snapshot's number; give the one that `farsnap status` names", args[0])}
			}
		}
		s, err := loadSite()
		if err != nil {
			return err
		}
		defer s.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
		defer cancel()
		defer sayIfWaiting(cmd)()
		_, err = s.Control().Dismiss(wire.SayWhoAsks(ctx), request)
		return agent.Plain(err)
	}
	root.AddCommand(cmd)
}
