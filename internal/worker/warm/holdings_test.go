package warm

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

const blocksEach = 3

func stubOf(ino tree.Ino) tree.Stub {
	return tree.Stub{Ino: ino, Version: tree.Version{Number: 1}, Size: blocksEach * block.Size}
}

// shakyStore has every file. Its nth list breaks off after lasts(n) blocks.
type shakyStore struct {
	pb.UnimplementedStoreServer
	calls atomic.Int64
	lasts func(call int64) int64
}

func (s *shakyStore) Holdings(request *pb.HoldingsRequest, stream pb.Store_HoldingsServer) error {
	left, ino := s.lasts(s.calls.Add(1)), tree.Ino(0)
	for _, step := range request.InodeSteps {
		ino += tree.Ino(step)
		for index := range int64(blocksEach) {
			if left--; left < 0 {
				return status.Error(codes.Unavailable, "connection reset by peer")
			}
			if err := stream.Send(&pb.HoldingsReply{Ids: block.ID{Stub: stubOf(ino), Index: index}.Append(nil)}); err != nil {
				return err
			}
		}
	}
	return nil
}

type fixedSite struct {
	pb.UnimplementedControlServer
	site *pb.Site
}

func (f fixedSite) WatchSite(_ *pb.Empty, stream pb.Control_WatchSiteServer) error {
	return stream.Send(f.site)
}

// auditShaky audits ten files on a site of one such store.
func auditShaky(t *testing.T, doubtEnds func() time.Time, lasts func(call int64) int64) (Report, error) {
	ca := wiretest.NewSite(t)
	store, catalog := ca.Identity(pki.Store).NewServer(), ca.Identity(pki.Catalog).NewServer()
	store.Register(&pb.Store_ServiceDesc, &shakyStore{lasts: lasts}, wire.Access{"Holdings": {pki.Worker}})
	address, _ := ca.Serve(store)
	catalog.Register(&pb.Control_ServiceDesc, fixedSite{site: &pb.Site{Stores: []*pb.Member{{Name: "shaky", Address: address}}}}, wire.Access{"WatchSite": {pki.Worker}})
	address, _ = ca.Serve(catalog)
	s, err := site.Connect(ca.Identity(pki.Worker), []string{address})
	require.NoError(t, err)
	defer s.Close()

	var files []file
	for ino := range tree.Ino(10) {
		files = append(files, file{stub: stubOf(ino + 1), bytes: blocksEach * block.Size})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	a := &auditor{callPool: &callPool{ctx: ctx}, site: s, totals: &tally{}, doubtEnds: doubtEnds}
	err = a.do(files)
	return a.totals.report(), err
}

func TestAStoresListGoesOnWhereItBrokeOff(t *testing.T) {
	t.Parallel()
	report, err := auditShaky(t, nil, func(call int64) int64 { return call % (2 * blocksEach) })
	require.NoError(t, err)
	assert.Zero(t, report.MissingBytes)
	assert.Empty(t, report.SilentStores)
}

func TestOnlyAWarmWaitsForAStoreThatStaysSilent(t *testing.T) {
	t.Parallel()
	late := func(call int64) int64 { return call / 15 * 1000 }
	report, err := auditShaky(t, func() time.Time { return time.Now().Add(time.Hour) }, late)
	require.NoError(t, err)
	assert.Zero(t, report.MissingBytes)
	assert.Empty(t, report.SilentStores)

	for _, doubtEnds := range []func() time.Time{nil, func() time.Time { return time.Time{} }} {
		report, err = auditShaky(t, doubtEnds, late)
		require.ErrorContains(t, err, "no store answers")
		assert.Equal(t, []string{"shaky"}, report.SilentStores)
	}
}
