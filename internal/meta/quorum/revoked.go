package quorum

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/wire"
)

const revocationInterval = 2 * time.Second

// dropRevoked takes the votes of members whose certificates are revoked, until e
// stops. Our peer port refuses them, but etcd also dials out, and can't check a
// revocation list when it does. Their seats stay, as while a member restarts.
func (m *Member) dropRevoked(e *etcd) {
	for ; e.ctx.Err() == nil; monitor.Sleep(e.ctx, revocationInterval) {
		if m.id.Revocations().Len() == 0 {
			continue
		}
		for _, member := range e.Cluster().Members() {
			id := uint64(member.ID)
			if member.ID == e.MemberID() || !e.leading() && id != e.Lead() || !m.isRevoked(e, member) {
				continue
			}
			ctx, cancel := context.WithTimeout(e.ctx, stepTimeout)
			var err error
			if id == e.Lead() {
				err = e.depose(ctx, id)
			} else {
				err = m.reconfigure(ctx, func(ctx context.Context, e *etcd) error {
					_, err := e.RemoveMember(ctx, id)
					return err
				})
			}
			cancel()
			slog.Info("turning away a catalog node whose certificate is revoked", "node", member.Name, "error", err)
		}
	}
}

// depose asks a leader to hand over to e. If it doesn't, e calls an election that the others
// heed though they still hear from it. A random part of the wait keeps two from calling at once.
func (e *etcd) depose(ctx context.Context, leader uint64) error {
	ctx, cancel := context.WithTimeout(ctx, revocationInterval+rand.N(revocationInterval))
	defer cancel()
	if err := e.MoveLeader(ctx, leader, uint64(e.MemberID())); err == nil || e.Lead() != leader {
		return err
	}
	return e.callElection()
}

// isRevoked judges a member by the certificate that it presents now. If it takes no new
// connection, those that etcd has may still work, so it is judged by the last that it presented.
func (m *Member) isRevoked(e *etcd, member *membership.Member) bool {
	err, list := m.greet(e.ctx, member.PeerURLs[0]), m.id.Revocations()
	if err == nil || list.Has(m.id.Certificate()) { // The error may be about our own certificate.
		return false
	}
	last, _ := e.callers.Load(member.Name)
	known, _ := last.(caller)
	return errors.Is(err, wire.ErrRevoked) || known.id == member.ID && list.Has(known.certificate)
}

// caller is the member behind a request to our peer port.
type caller struct {
	id          types.ID
	certificate *x509.Certificate
}

// noteCaller remembers a member's certificate. Each one dials us for its streams, and does so
// again as soon as we drop them for a certificate that it has replaced.
func (e *etcd) noteCaller(r *http.Request) {
	id, _ := types.IDFromString(r.Header.Get("X-Server-From"))
	if member := e.Cluster().Member(id); member != nil {
		e.callers.Store(member.Name, caller{id, r.TLS.PeerCertificates[0]})
	}
}
