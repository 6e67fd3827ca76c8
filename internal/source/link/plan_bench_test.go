package link_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// BenchmarkPlans has USERS users ask for the plans of ENVS similar environments at once, while a job reads cold files
// of another, one by one. It reports when the plans ended, how long those reads took, and the CPU of the source and of the stores.
func BenchmarkPlans(b *testing.B) {
	files, envs := int64(setting(b, "FILES", 5_000_000)), setting(b, "ENVS", 6)
	users := setting(b, "USERS", 1)
	f := newFillLab(b, files)
	stores := f.stores()
	cold := slices.DeleteFunc(blocksOf(f.files(fmt.Sprint(synthetic.SharedSet, "-", synthetic.Programs)), block.SharedFile), func(id block.ID) bool {
		return id.Stub.Size > 64<<10
	})
	blocks := float64(envs * len(blocksOf(f.files(synthetic.SharedSet), block.SharedFile)))
	source, stored, start := cpuOf(b, f.Cluster, lab.Source), cpuOf(b, f.Cluster, stores...), time.Now()
	ended := make([]float64, envs)
	plans, running := errgroup.WithContext(b.Context())
	for i := range envs {
		plans.Go(func() error {
			defer func() { ended[i] = time.Since(start).Seconds() }()
			return f.followPlan(running, uint32(1+i%users), fmt.Sprint(synthetic.SharedSet, "-", i+2))
		})
	}
	waits := make(chan []float64)
	go func() { waits <- f.readInTurn(running, cold) }()
	require.NoError(b, plans.Wait())
	slices.Sort(ended)
	b.ReportMetric(ended[0], "first-s")
	b.ReportMetric(ended[(envs-1)/2], "median-s")
	b.ReportMetric(ended[envs-1], "last-s")
	millis := <-waits
	slices.Sort(millis)
	b.ReportMetric(millis[len(millis)/2], "read-p50-ms")
	b.ReportMetric(millis[len(millis)*99/100], "read-p99-ms")
	b.ReportMetric((cpuOf(b, f.Cluster, lab.Source)-source)/blocks*1e6, "source-µs/block")
	b.ReportMetric((cpuOf(b, f.Cluster, stores...)-stored)/blocks*1e6, "stores-µs/block")
}

// followPlan asks as a view with an ample budget would.
func (f *firstSeconds) followPlan(ctx context.Context, user uint32, dir string) error {
	top, err := f.model.At(0).Lookup(dir)
	if err != nil {
		return err
	}
	asker := &pb.PlanAsker{Snapshot: pb.FromVersion(f.first), Dir: uint64(top.Ino), Id: 1, User: user, Job: fmt.Sprint(user, ":", dir)}
	request := &pb.PlanRequest{Asker: asker, Wish: &pb.PlanWish{Uid: user, Followers: 4}, Known: &pb.PlanState{Wanted: pb.MaxPlanGrant}}
	for !request.Known.Settled || request.Known.Wanted > 0 {
		request.Grant = request.Known.Wanted
		reply, err := f.site.Plans().Ask(ctx, request)
		if err != nil {
			return err
		} else if reply.State != nil {
			request.Known = reply.State
		}
	}
	return nil
}

// readInTurn returns the milliseconds that each read took, until ctx ends.
func (f *firstSeconds) readInTurn(ctx context.Context, ids []block.ID) (millis []float64) {
	for i := 0; ctx.Err() == nil; i++ {
		began := time.Now()
		_, _ = f.site.Read(f.b.Context(), site.Ask{Class: pb.Class_CLASS_WAITED, Job: "0:reader"}, ids[i*997%len(ids):][:1], func(block.Frame) {})
		millis = append(millis, time.Since(began).Seconds()*1000)
	}
	return millis
}
