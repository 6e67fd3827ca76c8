package control

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func TestFollowingTheChangesGivesWhatReadingAllDoes(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	random := rand.New(rand.NewPCG(3, 4))
	var following pager
	for step := range 80 {
		name := fmt.Sprint("job-", random.IntN(6))
		job := "slurm/1001/c/" + name
		switch random.IntN(6) { // Refusals are as good as changes here.
		case 0:
			_, _ = n.tryPin(&pb.PinRequest{Name: name, Job: job, Afresh: true})
		case 1:
			_, _ = n.tryPin(&pb.PinRequest{Name: name, Afresh: true, Sharing: shared})
		case 2:
			n.pin("")
		case 3:
			_ = n.unpin(&pb.UnpinRequest{Name: name, Caller: alice, Withdraw: step%3 == 0})
		case 4:
			_, _ = retry(n.c.ctx, n.rpc.Untie, &pb.UntieRequest{Jobs: []string{job}})
		case 5:
			_ = n.trimNames(n.c.ctx, 3)
		}
		var changes, all reading
		var fresh pager
		n.do(func(tx *quorum.Tx) { changes, all = following.read(tx), fresh.read(tx) })
		require.NoError(t, errors.Join(following.apply(changes), fresh.apply(all)))
		require.Empty(t, maps.Collect(following.pages.since(fresh.pages)), "step %d", step)
		require.Equal(t, fresh.marks, following.marks)
		require.Equal(t, slices.Sorted(maps.Keys(all.pins)), ids(n.state().Pins.List()...))
		require.LessOrEqual(t, len(changes.pins), 1, "only what has changed is read")
	}
}

func TestMorePinsAreListedThanFitInAMessage(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	var all []string
	for i := range pb.PinsAtOnce + 1 {
		all = append(all, fmt.Sprintf("%05d", i))
	}
	require.NoError(t, settle(func() error {
		return inBatches(n.c.ctx, n.Node, all, func(tx *quorum.Tx, id string) { tx.Put(pinPrefix+id, &pb.Pin{Id: id}) })
	}))
	require.Equal(t, all, ids(n.pins().Pins...))
	var found *pb.PinsReply
	require.NoError(t, settle(func() (err error) { found, err = pb.FindPins(n.c.ctx, n.rpc.Pins, append(all, "ended")); return err }))
	require.Equal(t, all, ids(found.Pins...))
}
