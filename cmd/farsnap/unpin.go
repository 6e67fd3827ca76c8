package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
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
		Use:   "unpin NAME... | --all | --host HOST | --abandoned",
		Short: "End pins, so that the source can let their snapshots go",
		Long: `End pins, so that the source can let their snapshots go. Only a pin's owner or
root may, and root gives another user's as @USER/NAME. A worker that asks for the
name afterwards gets an error, until pin starts the name afresh.

--host and --abandoned clear up after dead workers. For root they take every user's
pins. Without --all they spare those that are in use, or kept by pin --for.`,
		Example: "  farsnap unpin job-42\n  farsnap unpin --all --user ada --unrenewed 1h\n  farsnap unpin --host 'spot-*'",
	}
	flags := cmd.Flags()
	byID := flags.Bool("id", false, "the arguments are pins' ids, which no later pin of that name shares")
	var chosen pinChoice
	flags.BoolVar(&chosen.all, "all", false, "end all of your pins, those of running jobs too")
	flags.StringArrayVar(&chosen.hosts, "host", nil, "end the pins that were made on this `host`, which may be a glob; may be repeated")
	flags.BoolVar(&chosen.abandoned, "abandoned", false, "end the pins without a name that their workers have stopped renewing")
	flags.StringVar(&chosen.user, "user", "", "with those, for root: only this `user`'s pins")
	flags.Var(&chosen.unrenewed, "unrenewed", "with those: only the pins that no job has used for this long, and that pin --for doesn't keep")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		chosen.onlyUnused = flags.Changed("unrenewed")
		for _, host := range chosen.hosts {
			if _, err := path.Match(host, ""); err != nil || host == "" {
				return fmt.Errorf("--host %.80q is neither a host's name nor a glob such as 'gpu-*'", host)
			}
		}
		switch {
		case chosen.many() == (len(args) > 0):
			return errors.New("give either the names of pins or --all, --host or --abandoned")
		case flags.Changed("user") && chosen.user == "":
			return errors.New("--user is empty; check the variable that it comes from")
		case !chosen.many() && (chosen.user != "" || chosen.onlyUnused):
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
		if chosen.many() {
			return u.many(cmd.Context(), chosen, cmd.OutOrStdout())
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

// pinChoice is the flags that choose many pins.
type pinChoice struct {
	all, abandoned bool
	hosts          []string
	user           string
	unrenewed      config.Duration
	onlyUnused     bool // --unrenewed was given, maybe as 0s
}

func (c pinChoice) many() bool { return c.all || c.byWorker() }

func (c pinChoice) byWorker() bool { return c.abandoned || len(c.hosts) > 0 }

// matches judges only a pin's worker.
func (c pinChoice) matches(pin *pb.Pin) bool {
	madeThere := func(host string) bool {
		matched, _ := path.Match(host, pin.Owner.GetHost()) // The pattern has been checked.
		return matched
	}
	return (len(c.hosts) == 0 || slices.ContainsFunc(c.hosts, madeThere)) && (!c.abandoned || pin.IsAbandoned(pin.IdleSeconds))
}

// many ends pins by id, so that a call which is repeated ends none that was made since.
func (u unpinner) many(ctx context.Context, c pinChoice, out io.Writer) (err error) {
	uid, everybody := u.caller.Uid, u.caller.Uid == 0 && c.user == "" && c.byWorker()
	if c.user != "" {
		if uid, err = lease.LookupUser(c.user); err != nil {
			return err
		}
	}
	unrenewed := time.Duration(c.unrenewed)
	if !c.all || c.abandoned || c.onlyUnused {
		unrenewed = max(unrenewed, time.Nanosecond) // The site knows how long a pin in use can go without a renewal.
	}
	listed, err := lease.List(ctx, u.control)
	if err != nil {
		return agent.Plain(err)
	}
	request, spared := &pb.UnpinRequest{Caller: u.caller, UnrenewedNanos: int64(unrenewed)}, 0
	for _, pin := range listed {
		switch {
		case !everybody && pin.Owner.GetUid() != uid || !c.matches(pin):
		case unrenewed > 0 && (time.Duration(pin.IdleSeconds)*time.Second < unrenewed || pin.Kept()):
			spared++
		default:
			request.Ids = append(request.Ids, pin.Id)
		}
	}
	late, err := lease.UnpinMany(ctx, u.control, request)
	if err != nil {
		return agent.Plain(err)
	}
	fmt.Fprintln(out, "ended", english.Plural(len(request.Ids)-late, "pin", ""))
	if spared += late; spared > 0 && !c.all && !c.onlyUnused {
		fmt.Fprintf(out, "spared %d that --for keeps, or that were in use in the last two minutes or so; --all ends those too\n", spared)
	}
	return nil
}
