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
func TestOnlyAConfirmedLeaderListsTheMembers(t *testing.T) {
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
	var leader *testNode
	c.eventually(func(t *assert.CollectT) {
		for _, n := range c.nodes {
			if n.member.Leading() {
				leader = n
			}
			assert.Equal(t, n.member.Leading(), lists(n))
		}
		assert.NotNil(t, leader)
	})
	for _, n := range c.nodes {
		if n != leader {
			n.stop()
		}
	}
	assert.False(t, lists(leader), "it may have been deposed")
}
