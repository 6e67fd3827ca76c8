package control

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/meta/pinset"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// Report is this node's part of `farsnap status`. Without a majority it takes
// quorum.CallTimeout, and says what to start.
func (n *Node) Report(ctx context.Context) *pb.ControlReport {
	surveyed := make(chan *pb.ControlReport, 1)
	go func() { surveyed <- n.member.Report(ctx) }()
	var (
		head     *pb.Snapshot
		pins     int
		restore  *pb.Restore
		now      time.Duration
		waiting  *pb.Problem
		lossy    []string // jobs
		refusals []*pb.Problem
	)
	err := n.withPins(ctx, func(tx *quorum.Tx, live pinset.Set) {
		head, pins, restore, now = pb.FromSnapshot(getHead(tx)), live.Len(), getRestore(tx), uptime(tx)
		if waiting = (&pb.Problem{}); !tx.Get(waitKey, waiting) {
			waiting = nil
		}
		if replaced(tx) {
			waiting = replacedProblem
		} else if waiting == nil && getInt(tx, untoldKey) != 0 {
			waiting = &pb.Problem{
				What:   "the catalog nodes began empty, and too few stores have answered to show whether they were wiped; named pins wait",
				Remedy: "start the stores; `farsnap dismiss --witnesses` on a catalog node goes on without them",
			}
		} else if waiting == nil && namesInDoubt(tx) {
			waiting = &pb.Problem{
				What:   "the catalog nodes have just started, and may lack pins until the stores or the source have answered",
				Remedy: "wait a few seconds; if this lasts, start the stores and the source",
			}
		}
		var unclaimed []*pb.Pin
		amnesia := getAmnesia(tx)
		lossy = nil
		for _, pin := range live.List() {
			if pin.LostFiles && pin.Hold > pin.Snapshot.GetNumber() { // The source names the others.
				lossy = append(lossy, pin.Job())
			}
			if isUnclaimed(pin, amnesia) {
				unclaimed = append(unclaimed, pin)
			}
		}
		refusals = append(n.room().problems(tx, live), n.amnesiaProblems(tx, unclaimed)...)
		refusals = append(refusals, n.abandonedProblems(live)...)
	})
	report := <-surveyed
	problem := func(what, remedy string) {
		report.Problems = append(report.Problems, &pb.Problem{What: what, Remedy: remedy})
	}
	if err != nil {
		if len(report.Problems) == 0 {
			problem("the catalog nodes all answer, but have no majority yet",
				"if this lasts, check that no node's disk hangs, and that each can reach the others' node.catalog.peer_advertise")
		}
		return report
	}
	report.Available, report.Head, report.Pins = true, head, int64(pins)
	report.Witnesses = n.Witnesses()
	report.Problems = append(report.Problems, refusals...)
	if len(lossy) > 0 {
		problem(fmt.Sprintf("%d pins, such as %q, have lost files: their holds were broken before the stores had them", len(lossy), lossy[0]),
			"restart those jobs on new pins if they fail, and end the old ones")
	}
	if waiting != nil {
		report.Problems = append(report.Problems, waiting)
	}
	if restore.Seen > head.GetNumber() {
		remedy := "let it reach the source; it catches up by itself"
		if news := n.source.Load(); !news.GetUnreachable() && news.GetNewest().GetNumber() > 0 && news.Newest.Number < restore.Seen {
			remedy = fmt.Sprintf("the source's newest is only %d, so if this lasts, run `farsnap snapshot` there, after publishing a new copy if it follows a directory", news.Newest.Number)
		}
		if restore.Witness != theSource {
			remedy += fmt.Sprintf("; if that number is from another site, run `farsnap dismiss %d` on a catalog node", restore.Seen)
		}
		problem(fmt.Sprintf("the destination is back at snapshot %d, and %s has seen %d; new pins wait", head.GetNumber(), restore.Witness, restore.Seen),
			remedy)
	} else if restore.UntilUptimeNanos != 0 {
		problem(fmt.Sprintf("the destination may have lost pins, so the source keeps every held snapshot for another %s, "+
			"except new ones that no pin shows, and evacuated ones if it runs short of room",
			max(0, time.Duration(restore.UntilUptimeNanos)-now).Round(time.Second)),
			"start every worker that has a view, so that its agent hands its pins back")
	}
	return report
}
