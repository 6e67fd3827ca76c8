package quorum

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// gate stands at a node's advertised peer address.
type gate struct {
	net.Listener
	stubborn atomic.Bool // it drops each request for the lead
}

func (n *node) behindGate() *gate {
	listener, err := wire.Listen("gate", n.cfg.Node.Catalog.PeerListen)
	require.NoError(n.t, err)
	n.closePeerPort()
	g, proxy := &gate{Listener: listener}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: n.cfg.Node.Catalog.PeerListen})
	proxy.Transport, proxy.FlushInterval = &http.Transport{TLSClientConfig: n.id.ClientTLS(pki.Catalog)}, -1
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := &http.Server{ReadHeaderTimeout: hang, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rafthttp.RaftPrefix && g.stubborn.Load() {
			body, _ := io.ReadAll(r.Body)
			var message raftpb.Message
			if proto.Unmarshal(body, &message) != nil || message.GetType() == raftpb.MsgTransferLeader {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		proxy.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(n.id.Secure(listener)) }()
	n.t.Cleanup(func() { _ = server.Close() })
	return g
}

func TestARevokedLeaderLosesItsVoteWithoutItsHelp(t *testing.T) {
	t.Parallel()
	for name, resist := range map[string]func(*gate){
		"it takes no new connection": func(g *gate) { _ = g.Close() },
		"it won't hand over":         func(g *gate) { g.stubborn.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := planNodes(t, 3)
			revoked, b, c := nodes[0], nodes[1], nodes[2]
			g := revoked.behindGate()
			startNodes(nodes...)
			for _, n := range nodes[1:] { // The revoked one never gets the list.
				go n.id.Follow(t.Context())
				require.Eventually(t, func() bool {
					e, _ := n.current()
					_, called := e.callers.Load("a")
					return called
				}, hang, retryDelay)
			}
			revoked.takeLead(b, c)
			resist(g)
			revoked.site.Revoke(revoked.cfg.TLS)
			require.Eventually(t, func() bool {
				e, _ := b.current()
				return e != nil && e.voters()["a"] == 0
			}, hang, retryDelay)
			b.put("after")
		})
	}
}
