package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

var pinOutcomes = map[string]string{
	agent.Made:   "the pin was made just now\n",
	agent.Joined: "the name was live, so its pin was joined and renewed\n",
	agent.Afresh: "the name began afresh: its last pin had ended, and earlier jobs may have seen another tree\n",
}

func init() {
	cmd := &cobra.Command{
		Use:   "pin NAME",
		Short: "Pin the newest snapshot under a name, for jobs to join",
		Long: `Pin the newest snapshot under a name, for jobs to join with --pin. A name that
has ended starts afresh. A live one stays on its snapshot. A pin lapses once no job has
used it for a day, or for the time that the operator or --for has set.

Each user has their own names. After --share, others can join with --pin @USER/NAME.

After a restore that the stores can't vouch for, the destination doesn't know which names
were made or ended since the backup. Take a pin back with --claim and the snapshot that
its jobs last had, or unpin it and start the name on the newest snapshot with --afresh.`,
		Example: "  farsnap pin job-42 --subtree projects/vision\n  farsnap pin paper --like job-42 --for 30d",
		Args: func(cmd *cobra.Command, args []string) error {
			if claim := cmd.Flag("claim"); claim.Changed && (len(args) == 0 || claim.Value.String() == "") {
				return errors.New("a claim needs both the name and the snapshot that its jobs last had: `farsnap pin NAME --claim SNAPSHOT`")
			}
			if like := cmd.Flag("like"); like.Changed && like.Value.String() == "" {
				return errors.New("--like is empty; check the variable that it comes from, or give $FARSNAP_PIN_ID for a job's own pin")
			} else if like.Changed && cmd.Flag("subtree").Changed {
				return errors.New("--like gives the pin the other's subtrees; leave out --subtree")
			}
			if lifetime := cmd.Flag("for"); lifetime.Changed && lifetime.Value.String() == "0s" {
				return errors.New("--for needs a time such as 30d; `farsnap unpin` ends a pin")
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
	}
	subtrees := cmd.Flags().StringArray("subtree", nil, "pin only this `directory` of the tree; may be given several times")
	share := cmd.Flags().Bool("share", false, "let every user join the pin; --share=false takes that back")
	claim := cmd.Flags().String("claim", "", "after a restore, take the pin back if it has this `snapshot` (number or UUID) and --subtree, or this id")
	afresh := cmd.Flags().Bool("afresh", false, "make the name even after a restore, on your word that no job still uses it")
	like := cmd.Flags().String("like", "", "take the snapshot and subtrees of your live pin of this `name` or id")
	var lifetime config.Duration
	cmd.Flags().Var(&lifetime, "for", "keep the pin for this long after its last use, such as 30d")
	cmd.MarkFlagsMutuallyExclusive("claim", "afresh")
	cmd.MarkFlagsMutuallyExclusive("like", "claim")
	maxAge, freshen, report := maxAgeFlag(cmd), freshFlag(cmd), reports(cmd)
	cmd.MarkFlagsMutuallyExclusive("fresh", "claim")
	cmd.MarkFlagsMutuallyExclusive("fresh", "like")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfigOnceServed()
		if err != nil {
			return err
		}
		request := &pb.ViewRequest{Pin: args[0], Subtree: []byte(tree.JoinSubtrees(*subtrees...)), MaxAgeNanos: int64(*maxAge), Claim: *claim, DespiteRestore: *afresh}
		request.Like, request.LifetimeNanos = *like, int64(lifetime)
		if *share {
			request.Sharing = pb.Sharing_SHARING_SHARED
		} else if cmd.Flags().Changed("share") {
			request.Sharing = pb.Sharing_SHARING_PRIVATE
		}
		if err := freshen(cfg, request); err != nil {
			return err
		}
		defer sayIfWaiting(cmd)()
		grant, err := agent.Pin(cmd.Context(), cfg, request)
		if err != nil {
			return err
		}
		pin, pinned := grant.View.Pin, agent.ReportPin(grant.View.Pin)
		pinned.Outcome = grant.Outcome
		return report(pinned, func(w io.Writer) {
			fmt.Fprintf(w, "%q pins snapshot %d\n", pin.Name, pin.Snapshot.GetNumber())
			fmt.Fprint(w, pinOutcomes[grant.Outcome])
			if pin.LifetimeNanos > 0 {
				fmt.Fprintf(w, "it is kept for %s after its last use\n", config.Duration(pin.LifetimeNanos).Rough())
			}
			if pin.Shared() {
				fmt.Fprintf(w, "any user can join it with --pin @%s/%s\n", pin.Owner.GetUser(), pin.Name)
			}
		})
	}
	root.AddCommand(cmd)
}
