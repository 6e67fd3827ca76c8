package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

// makeAgain ends a name, and starts it afresh on snapshot 2.
func (n *testNode) makeAgain(name string) *pb.Pin {
	require.NoError(n.c.t, n.unpin(&pb.UnpinRequest{Name: name, Caller: alice}))
	n.publish(1, 2)
	return n.granted(&pb.PinRequest{Name: name, Afresh: true})
}

func TestAClaimSaysWhichPinItMeans(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	subtree := []byte("a")
	earlier := n.granted(&pb.PinRequest{Name: "job", Subtree: subtree})
	restore := n.backUpWith(stores[0])
	later := n.makeAgain("job")
	restore()
	n.publish(1, 2)
	n.awaitVouched()
	for _, claim := range []string{later.Id, "2", later.Snapshot.Tree().UUID.String(), "job"} {
		n.requireRefused(&pb.PinRequest{Name: "job", Claim: claim, Subtree: subtree}, "on snapshot 1")
	}
	n.requireRefused(&pb.PinRequest{Name: "job", Claim: "1"}, `subtree "/a"`)
	require.Equal(t, []string{"job"}, n.unclaimed())

	for _, claim := range []string{earlier.Id, "1", earlier.Snapshot.Tree().UUID.String()} {
		require.Equal(t, earlier.Id, n.granted(&pb.PinRequest{Name: "job", Claim: claim, Subtree: subtree}).Id)
	}
	n.requireRefused(&pb.PinRequest{Name: "job", Claim: later.Id}, "on snapshot 1")
	n.requireRefused(&pb.PinRequest{Name: "@1001/job", Owner: bob, Claim: "2"}, "only that user or root")
}

func TestASlurmJobClaimsNoPinOfAnEarlierJobWithItsID(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	const name = "slurm/1001/kestrel/7"
	n.granted(&pb.PinRequest{Name: name, Job: pb.JobOf(name, 100)})
	_, err := retry(n.c.ctx, n.rpc.Untie, &pb.UntieRequest{Jobs: []string{pb.JobOf(name, 100)}})
	require.NoError(t, err)
	n.backUpWith(stores[0])()
	n.awaitVouched()
	n.requireRefused(&pb.PinRequest{Name: name, Job: pb.JobOf(name, 200)}, pb.IsUnclaimed)
}

func TestAnAgentsWordOpensNoNameThatHadALaterPin(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ backedUp, staleFirst bool }{
		"in the backup, renewed first": {true, true}, "in the backup, renewed last": {true, false},
		"handed back first": {false, true}, "handed back last": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 1)
			if c.backedUp {
				n.pin("job")
			}
			restore := n.backUpWith(stores[0])
			earlier := n.pin("job")
			later := n.makeAgain("job")
			restore()
			n.publish(1, 2)
			n.awaitVouched()
			report := func() {
				_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{Shown: []*pb.Pin{later}})
				require.NoError(t, err)
			}
			if c.staleFirst {
				require.Empty(t, n.renew(earlier))
			}
			report()
			require.Empty(t, n.renew(earlier), "its own views go on")
			n.requireRefused(&pb.PinRequest{Name: "job"}, "a later pin")
			require.Equal(t, []string{"job"}, n.unclaimed())

			n.granted(&pb.PinRequest{Name: "job", Claim: "1"})
			report()
			require.Equal(t, earlier.Id, n.pin("job").Id)
		})
	}
}
