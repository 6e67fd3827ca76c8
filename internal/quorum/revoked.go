package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"net/url"
	"time"

	"farsnap/internal/monitor"
	"farsnap/internal/pki"
	"farsnap/internal/wire"
)

const revocationInterval = 2 * time.Second

// cutRevoked keeps raft's messages from going to or coming from members whose
// certificates are revoked, until e stops. Our peer port refuses such a member,
// but etcd also dials out, and has no way to check a revocation list when it does.
func (m *Member) cutRevoked(e *etcd) {
	dialer := tls.Dialer{Config: m.id.ClientTLS(pki.Catalog)}
	for ; e.ctx.Err() == nil; monitor.Sleep(e.ctx, revocationInterval) {
		if m.id.Revocations().Len() == 0 {
			continue
		}
		for _, member := range e.Cluster().Members() {
			address, err := url.Parse(member.PeerURLs[0])
			if err != nil || member.ID == e.MemberID() {
				continue
			}
			ctx, cancel := context.WithTimeout(e.ctx, revocationInterval)
			conn, err := dialer.DialContext(ctx, "tcp", address.Host)
			cancel()
			if err == nil {
				_ = conn.Close()
				e.MendPeer(member.ID)
			} else if errors.Is(err, wire.ErrRevoked) {
				e.CutPeer(member.ID)
			}
		}
	}
}
