package control

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A starting etcd member takes its id from the first list that it gets. An old list
// would give it the id, and so the vote, of the member that it replaces.
func TestOnlyAVoterThatAMajorityConfirmsListsTheMembers(t *testing.T) {
	t.Parallel()
	t.Run("the leader is left", func(t *testing.T) { leaveOneToList(t, true) })
	t.Run("a follower is left", func(t *testing.T) { leaveOneToList(t, false) })
}

func leaveOneToList(t *testing.T, leading bool) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	id, err := wire.LoadIdentity(c.nodes[0].cfg.TLS)
	require.NoError(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: id.ClientTLS(pki.Catalog), DisableKeepAlives: true}}
	lists := func(n *testNode) bool {
		reply, err := client.Get("https://" + n.cfg.Node.Catalog.PeerAdvertise + "/members")
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.StatusCode == http.StatusOK
	}
	var left *testNode
	c.eventually(func(t *assert.CollectT) {
		for _, n := range c.nodes {
			if n.member.Leading() == leading {
				left = n
			}
			assert.True(t, lists(n))
		}
		assert.NotNil(t, left)
	})
	for _, n := range c.nodes {
		if n != left {
			n.stop()
		}
	}
	assert.False(t, lists(left), "the others may have gone on without it")
}
