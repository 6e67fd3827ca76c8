package quorum

import (
	"context"
	"errors"
	"log/slog"
	"time"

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
			if member.ID == e.MemberID() || !e.leading() && id != e.Lead() || !m.isRevoked(e.ctx, member.PeerURLs[0]) {
				continue
			}
			ctx, cancel := context.WithTimeout(e.ctx, stepTimeout)
			var err error
			if id == e.Lead() {
				err = e.MoveLeader(ctx, id, uint64(e.MemberID()))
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

func (m *Member) isRevoked(ctx context.Context, peerURL string) bool {
	err := m.greet(ctx, peerURL)
	// The error may be about our own certificate.
	return errors.Is(err, wire.ErrRevoked) && !m.id.Revocations().Has(m.id.Certificate())
}
