package quorum

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"farsnap/internal/rpc/pki"
)

// membersPath is where a starting member asks its peers in turn for the list of members,
// and takes the id that has its address. From a peer that lags, that would be the id of
// the voter that it replaces, whose log and votes it lacks.
const membersPath = "/members"

// servePeers hands etcd's own traffic to whichever member is running. The port
// stays open between members, so that nothing else can take it.
func (m *Member) servePeers(listener net.Listener) {
	m.peers = &http.Server{
		ReadHeaderTimeout: rafthttp.DefaultConnReadTimeout,
		IdleTimeout:       time.Minute,
		ErrorLog:          log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch e, _ := m.current(); {
			case !pki.HasRole(r.TLS.PeerCertificates[0], pki.Catalog):
				http.Error(w, "this port is for catalog nodes", http.StatusUnauthorized)
			case e == nil:
				http.Error(w, "etcd is not running", http.StatusServiceUnavailable)
			case r.URL.Path == membersPath && !e.knowsMembers(r.Context()):
				http.Error(w, "this member's list may be old", http.StatusServiceUnavailable)
			default:
				e.noteCaller(r)
				e.handler.ServeHTTP(w, r)
			}
		}),
	}
	go func() { _ = m.peers.Serve(m.id.Secure(deadlineListener{listener})) }()
}

// knowsMembers reports whether e has applied all that was committed before the call. A
// follower answers too, so that a leader whose port is closed keeps nobody out.
func (e *etcd) knowsMembers(ctx context.Context) bool {
	if e.leading() {
		return e.confirmLead(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	return e.Lead() != 0 && e.voters()[e.Cfg.Name] == uint64(e.MemberID()) && e.LinearizableReadNotify(ctx) == nil
}

// deadlineListener's connections give up on a write that a paused peer doesn't
// take, as raft's long-lived streams expect.
type deadlineListener struct{ net.Listener }

type deadlineConn struct{ net.Conn }

func (l deadlineListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return deadlineConn{conn}, nil
}

func (c deadlineConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
