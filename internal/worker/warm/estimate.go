package warm

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// assumedRate is 10 Gbit/s. An idle link doesn't show what it could carry.
	assumedRate = 1_250_000_000
	// statusWait bounds a question whose answer the task can do without.
	statusWait = time.Second
	// makeWayWait allows for a store's look at the pins.
	makeWayWait, makeWayPoll = 10 * time.Second, 10 * time.Millisecond
)

// Estimate is a Report with the time that a warm would take.
type Estimate struct {
	Report
	Rate        int64   `json:"bytes_per_second"`
	WarmSeconds float64 `json:"warm_seconds"`
}

// Estimate times the missing bytes at a rate. Zero means the operator's lower cap
// at the source, or 10 Gbit/s without one.
func (r Report) Estimate(ctx context.Context, destination grpc.ClientConnInterface, rate int64) Estimate {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	status, _ := pb.NewReplicaClient(destination).Status(ctx, &pb.Empty{}) // The result says which rate it used.
	link := status.GetSource().GetLink()
	if rate <= 0 {
		for _, limit := range []int64{link.GetLimits().GetLinkBytesPerSecond(), link.GetLimits().GetReadBytesPerSecond()} {
			if limit > 0 && (rate <= 0 || limit < rate) {
				rate = limit
			}
		}
	}
	if rate <= 0 {
		rate = assumedRate
	}
	e := Estimate{Report: r, Rate: rate}
	if r.MissingBytes > 0 {
		e.WarmSeconds = float64(r.MissingBytes)/float64(rate) + float64(link.GetBaseRoundTripMicros())/1e6
	}
	return e
}

// Print writes the estimate for people.
func (e Estimate) Print(w io.Writer) {
	e.printFound(w)
	if e.MissingBytes == 0 {
		fmt.Fprintln(w, "nothing is missing")
		return
	}
	fmt.Fprintf(w, "%s is missing, about %v at %v\n", size(e.MissingBytes), span(e.WarmSeconds), config.Rate(e.Rate))
}

// measureRoom adds up what the stores can hold beside their evacuated data.
func (t *Task) measureRoom(ctx context.Context, totals *tally) error {
	current, err := t.Site.Current(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	rooms := make([]int64, len(current.Stores))
	var calls errgroup.Group
	for i, store := range current.Stores {
		calls.Go(func() error {
			report, err := site.Inquire(ctx, site.ReportPatience, t.Site.Store(store.Address).Status)
			if !store.Retiring {
				rooms[i] = report.GetUsableBytes() - report.GetKeptBytes()
			}
			return err
		})
	}
	// A store that is down holds nothing for now.
	_ = calls.Wait()
	var total, up int64
	for _, room := range rooms {
		total, up = total+room, up+min(max(room, 0), 1)
	}
	totals.update(func(r *Report) { r.RoomBytes = total / max(min(int64(current.Copies), up), 1) })
	return nil
}

// needsWay reports whether a warm fits only if the stores give up what they spare of ended jobs, which is at most half.
// One that finds its files hydrated, as most repeats do, needs no room.
func (r Report) needsWay() bool {
	return r.Counted && r.RoomBytes/2 < r.Bytes && r.Bytes <= r.RoomBytes && r.MissingBytes > r.RoomBytes/16
}

// makeWay tells the stores, if that comes to be so before ctx ends.
func (t *Task) makeWay(ctx context.Context, totals *tally) {
	for !totals.report().needsWay() {
		if !monitor.Sleep(ctx, makeWayPoll) {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, makeWayWait)
	defer cancel()
	var calls sync.WaitGroup
	for _, store := range t.Site.Latest().Staying() {
		calls.Go(func() { _, _ = site.Inquire(ctx, site.ReportPatience, t.Site.Store(store.Address).MakeWay) }) // The warm's audit shows what a failure has cost.
	}
	calls.Wait()
}
