package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// dieJoining has the leader, which is one of those running, admit a learner that never
// starts. That takes the vote of any member with its name.
func (c *cluster) dieJoining(running []*testNode, n *testNode) {
	var leaders []pb.QuorumClient
	for _, r := range running {
		leaders = append(leaders, pb.NewQuorumClient(r.conn(pki.Catalog)))
	}
	request := &pb.AdmitRequest{
		Seat:     &pb.Seat{Name: n.cfg.Node.Name, Address: n.cfg.Node.Advertise},
		MemberId: uint64(n.cfg.Node.Name[0]), PeerUrl: "https://" + n.cfg.Node.Catalog.PeerAdvertise,
	}
	turn := 0
	require.NoError(c.t, settle(func() error {
		turn++
		_, err := leaders[turn%len(leaders)].Admit(c.ctx, request)
		return err
	}))
}

func TestTwoOfFiveNodesConfirmNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, time.Hour)
	for _, n := range c.nodes[3:] {
		n.stop()
		c.dieJoining(c.nodes[:3], n)
	}
	a := c.nodes[0]
	pin := a.pin("on-three")

	c.nodes[2].stop() // etcd still has two of its three voters
	for range 2 {
		reply, err := a.rpc.Pin(c.ctx, &pb.PinRequest{Id: "8d1f6f0e-5c1b-4c58-9d57-0c2f6f1f7a11", Owner: alice})
		require.Error(t, err, fmt.Sprint("two disks confirmed ", reply))
	}
	a.requireUnavailable()

	c.start(c.nodes[3])
	require.Contains(t, ids(a.pins().Pins...), pin.Id)
}

func TestDeadLearnersKeepNobodyOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	for range 8 {
		c.dieJoining(c.nodes[:1], c.plan())
	}
	c.start(c.plan())
}
