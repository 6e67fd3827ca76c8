package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:   "unpin NAME... | --all",
		Short: "End pins, so that the source can let their snapshots go",
		Long: `End pins, so that the source can let their snapshots go. Only a pin's owner or
root may, and root gives another user's as @USER/NAME. A worker that asks for the
name afterwards gets an error, until pin starts the name afresh.`,
		Example: "  farsnap unpin job-42\n  farsnap unpin --all --user ada --unrenewed 1h",
	}
	flags := cmd.Flags()
	byID := flags.Bool("id", false, "the arguments are pins' ids, which no later pin of that name shares")
	all := flags.Bool("all", false, "end all of your pins, those of running jobs too")
	user := flags.String("user", "", "with --all, for root: end this `user`'s pins instead")
	var unrenewed config.Duration
	flags.Var(&unrenewed, "unrenewed", "with --all: only the pins that no job has used for this long")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		switch {
		case *all == (len(args) > 0):
			return errors.New("give either the names of pins or --all")
		case !*all && (*user != "" || unrenewed != 0):
			return errors.New("--user and --unrenewed go with --all; give one pin of another user as @USER/NAME")
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		defer sayIfWaiting(cmd)()
		u := unpinner{pb.NewControlClient(conn), lease.OwnerOf(uint32(os.Getuid()))}
		if *all {
			count, err := u.all(cmd.Context(), *user, time.Duration(unrenewed))
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "ended", english.Plural(count, "pin", ""))
			}
			return err
		}
		for _, arg := range args {
			err = errors.Join(err, u.one(cmd.Context(), arg, *byID))
		}
		return err
	}
	root.AddCommand(cmd)
}

type unpinner struct {
	control pb.ControlClient
	caller  *pb.Owner
}

func (u unpinner) one(ctx context.Context, arg string, isID bool) (err error) {
	request := &pb.UnpinRequest{Caller: u.caller}
	if isID {
		if parsed, err := uuid.Parse(arg); err == nil { // The site knows only one spelling.
			arg = parsed.String()
		}
		request.Id, err = arg, u.checkID(ctx, arg)
	} else {
		request.Name, err = lease.ResolveName(arg)
	}
	if err != nil {
		return err
	}
	_, err = u.control.Unpin(ctx, request)
	return agent.Plain(err)
}

// checkID refuses a name or a mistyped id, which the site would take for a pin that has ended.
// Jobs' pins have UUIDs, but those that the site makes itself don't.
func (u unpinner) checkID(ctx context.Context, id string) error {
	if uuid.Validate(id) == nil {
		return nil
	}
	listed, err := lease.List(ctx, u.control)
	if err == nil && !slices.ContainsFunc(listed, func(pin *pb.Pin) bool { return pin.Id == id }) {
		return fmt.Errorf("no pin has the id %.80q; `farsnap pins` lists them, and for a name leave out --id", id)
	}
	return agent.Plain(err)
}

// all ends pins by id, so that a call which is repeated ends none that was made since.
func (u unpinner) all(ctx context.Context, user string, unrenewed time.Duration) (count int, err error) {
	uid := u.caller.Uid
	if user != "" {
		if uid, err = lease.LookupUser(user); err != nil {
			return 0, err
		}
	}
	listed, err := lease.List(ctx, u.control)
	request := &pb.UnpinRequest{Caller: u.caller, UnrenewedNanos: int64(unrenewed)}
	for _, pin := range listed {
		if pin.Owner.GetUid() == uid && time.Duration(pin.IdleSeconds)*time.Second >= unrenewed {
			request.Ids = append(request.Ids, pin.Id)
		}
	}
	var reply *pb.UnpinReply
	if len(request.Ids) > 0 {
		reply, err = u.control.Unpin(ctx, request)
	}
	return len(request.Ids) - len(reply.GetSpared()), agent.Plain(err)
}
