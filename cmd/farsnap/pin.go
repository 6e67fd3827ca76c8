package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:   "pin NAME",
		Short: "Pin the newest snapshot under a name, for jobs to join",
		Long: `Pin the newest snapshot under a name, for jobs to join with --pin. A name that
has ended starts afresh. A live one stays on its snapshot.

Each user has their own names. After --share, others can join with --pin @USER/NAME.

After a restore that the stores can't vouch for, the destination doesn't know which names
were made or ended since the backup. Take a pin back with --claim and the snapshot that
its jobs last had, or start the name on the newest snapshot with --afresh.`,
		Example: "  farsnap pin job-42 --subtree projects/vision",
		Args: func(cmd *cobra.Command, args []string) error {
			if claim := cmd.Flag("claim"); claim.Changed && (len(args) == 0 || claim.Value.String() == "") {
				return errors.New("a claim needs both the name and the snapshot that its jobs last had: `farsnap pin NAME --claim SNAPSHOT`")
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
	}
	subtrees := cmd.Flags().StringArray("subtree", nil, "pin only this `directory` of the tree; may be given several times")
	share := cmd.Flags().Bool("share", false, "let every user join the pin; --share=false takes that back")
	claim := cmd.Flags().String("claim", "", "after a restore, take the pin back if it has this `snapshot` (number or UUID) and --subtree, or this id")
	afresh := cmd.Flags().Bool("afresh", false, "make the name even after a restore, and end its unclaimed pin")
	cmd.MarkFlagsMutuallyExclusive("claim", "afresh")
	maxAge, report := maxAgeFlag(cmd), reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfigOnceServed()
		if err != nil {
			return err
		}
		defer sayIfWaiting(cmd)()
		request := &pb.ViewRequest{Pin: args[0], Subtree: []byte(tree.JoinSubtrees(*subtrees...)), MaxAgeNanos: int64(*maxAge), Claim: *claim, DespiteRestore: *afresh}
		if *share {
			request.Sharing = pb.Sharing_SHARING_SHARED
		} else if cmd.Flags().Changed("share") {
			request.Sharing = pb.Sharing_SHARING_PRIVATE
		}
		pin, err := agent.Pin(cmd.Context(), cfg, request)
		if err != nil {
			return err
		}
		return report(agent.ReportPin(pin), func(w io.Writer) {
			fmt.Fprintf(w, "%q pins snapshot %d\n", pin.Name, pin.Snapshot.GetNumber())
			if pin.Shared() {
				fmt.Fprintf(w, "any user can join it with --pin @%s/%s\n", pin.Owner.GetUser(), pin.Name)
			}
		})
	}
	root.AddCommand(cmd)
}
