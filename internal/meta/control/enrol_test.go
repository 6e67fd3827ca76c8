package control

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// silentAddress is that of a store which never answers, so the leader seldom calls it again.
func silentAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestWaitingStoresAreEnrolledAtOnceAndRefusedAlone(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	address := silentAddress(t)
	var calls []enrolment
	for i := range wire.MaxStores + 1 {
		// An answer that nobody takes holds the node up, so it can't have begun a second transaction.
		calls = append(calls, enrolment{&pb.Member{Name: fmt.Sprint("store-", i), Address: address}, make(chan error)})
	}
	calls = append(calls, enrolment{&pb.Member{Name: "store-0", Address: address, Rack: "moved"}, make(chan error)})
	var site *pb.Site
	var answers []error
	require.NoError(t, settle(func() error {
		queued := &Node{member: n.member, settings: n.settings, enrolling: make(chan enrolment, len(calls))}
		for _, call := range calls {
			queued.enrolling <- call
		}
		ctx, stop := context.WithCancel(n.c.ctx)
		defer stop()
		var enrolling sync.WaitGroup
		enrolling.Go(func() { queued.enrolStores(ctx) })
		answers = []error{<-calls[0].done}
		n.do(func(tx *quorum.Tx) { site = n.storedSite(tx) })
		for _, call := range calls[1:] {
			answers = append(answers, <-call.done)
		}
		stop()
		enrolling.Wait() // Not deferred: an answer that nobody takes would hold it up.
		return answers[0]
	}))
	for i, err := range answers {
		if i == wire.MaxStores {
			requireRefusal(t, err, codes.ResourceExhausted, "retire one first")
		} else {
			require.NoError(t, err)
		}
	}
	require.Len(t, site.Stores, wire.MaxStores)
	require.Equal(t, "moved", site.Stores[0].Rack)
}
