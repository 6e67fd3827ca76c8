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

func TestAnAgentsWordServesOnlyTheJobsThatHadThePin(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	const own, tied, other = "slurm/1001/kestrel/7", "slurm/1001/kestrel/8", "slurm/1001/kestrel/9"
	const shell = "shell-0123456789ab"
	backedUp := n.granted(&pb.PinRequest{Name: "backed-up", Job: tied})
	restore := n.backUpWith(stores[0])
	lost, jobs, shells := n.pin("lost"), n.granted(&pb.PinRequest{Name: own, Job: pb.JobOf(own, 100)}), n.granted(&pb.PinRequest{Name: shell, Shell: true})
	n.makeAgain("backed-up") // No worker reports that pin.
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "lost", Caller: alice}))
	restore()
	n.publish(1, 2)
	n.awaitVouched()
	require.Empty(t, n.renew(backedUp, lost, jobs, shells))

	for _, name := range []string{"backed-up", "lost"} {
		for _, request := range []*pb.PinRequest{
			{Name: name}, {Name: name, Afresh: true}, {Name: name, Job: other}, {Like: name, Name: "copy", DespiteRestore: true},
		} {
			n.requireRefused(request, pb.IsUnclaimed)
		}
		n.requireRefused(&pb.PinRequest{Name: name, Afresh: true, DespiteRestore: true}, "farsnap unpin")
	}
	n.requireRefused(&pb.PinRequest{Name: own, Job: pb.JobOf(own, uint64(jobs.CreatedUnix+1))}, pb.IsUnclaimed)
	require.Equal(t, jobs.Id, n.granted(&pb.PinRequest{Name: own, Job: pb.JobOf(own, 100)}).Id)
	require.Equal(t, backedUp.Id, n.granted(&pb.PinRequest{Name: "backed-up", Job: tied}).Id)
	require.Equal(t, shells.Id, n.pin(shell).Id)
	require.ElementsMatch(t, []string{"backed-up", "lost"}, n.unclaimed())
	require.Empty(t, n.renew(backedUp, lost), "their views go on")

	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "lost", Caller: alice}))
	require.EqualValues(t, 2, n.granted(&pb.PinRequest{Name: "lost", Afresh: true, DespiteRestore: true}).Snapshot.Number)
}
