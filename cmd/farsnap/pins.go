package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:     "pins",
		Short:   "List who pins which snapshot, oldest first",
		Example: "  farsnap pins --json",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		defer sayIfWaiting(cmd)()
		listed, err := lease.List(cmd.Context(), pb.NewControlClient(conn))
		if err != nil {
			return agent.Plain(err)
		}
		slices.SortStableFunc(listed, func(a, b *pb.Pin) int { return cmp.Compare(a.CreatedUnix, b.CreatedUnix) })
		pins := []agent.PinReport{}
		for _, pin := range listed {
			pins = append(pins, agent.ReportPin(pin))
		}
		return report(pins, func(w io.Writer) { printPins(w, pins) })
	}
	root.AddCommand(cmd)
}

func printPins(w io.Writer, pins []agent.PinReport) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	unclaimed := false
	fmt.Fprintln(table, "NAME\tSNAPSHOT\tOWNER\tAGE\tUNRENEWED\tSUBTREE\tID\tSHARED\tSTATE\tENDS")
	for _, p := range pins {
		subtree := strconv.Quote("/" + p.Subtree)
		if p.SubtreeHidden {
			subtree = "(hidden)"
		} else if p.Subtrees != nil {
			subtree = tree.JoinSubtrees(p.Subtrees...).Quoted()
		}
		state := "live"
		if p.Unclaimed {
			state, unclaimed = "unclaimed", true
		} else if p.Overdue {
			state = "overdue"
		}
		fmt.Fprintf(table, "%q\t%d\t%q\t%v\t%v\t%s\t%s\t%t\t%s\t%s\n", p.Name, p.Snapshot.Number, p.User+"@"+p.Host,
			time.Duration(p.AgeSeconds)*time.Second, time.Duration(p.IdleSeconds)*time.Second, subtree, p.ID, p.Shared, state, endOf(p))
	}
	table.Flush()
	if unclaimed {
		fmt.Fprintln(w, "\nUnclaimed pins are from before a restore. If one has the snapshot that its jobs last had, take it back with\n"+
			"`farsnap pin NAME --claim SNAPSHOT`. Or unpin it, and start its name anew with `farsnap pin --afresh NAME`.")
	}
}

func endOf(p agent.PinReport) string {
	left := time.Duration(p.LapsesInSeconds) * time.Second
	switch {
	case p.Name == "" && p.IdleSeconds < pb.AbandonedSeconds:
		return "with its view"
	case strings.HasPrefix(p.Name, pb.SlurmPrefix) && p.IdleSeconds < pb.AbandonedSeconds:
		return "with its job"
	}
	return fmt.Sprintf("in %s (%s), unless used", config.Duration(left).Rough(), time.Now().Add(left).Format("2006-01-02 15:04"))
}

// dialDestination reaches the catalog nodes with whatever config this machine has.
func dialDestination() (*agent.Conn, error) {
	cfg, err := loadConfigOnceServed()
	if err != nil {
		return nil, err
	}
	return agent.Destination(cfg)
}
