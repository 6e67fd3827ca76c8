package wire

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
)

// parties are the certificates that the two ends of a connection presented.
type parties struct{ own, peer *x509.Certificate }

// guardedConn lies below TLS, and is closed if either end's certificate is
// revoked.
type guardedConn struct {
	net.Conn
	id *Identity
}

// admit starts to guard the connection. It checks the list under the lock, so
// that a revocation during the handshake isn't missed.
func (c *guardedConn) admit(state tls.ConnectionState) error {
	p := parties{c.id.Certificate(), state.PeerCertificates[0]}
	c.id.mu.Lock()
	defer c.id.mu.Unlock()
	if err := c.id.refuse(p.own, p.peer); err != nil {
		return err
	}
	c.id.conns[c] = p
	return nil
}

func (c *guardedConn) Close() error {
	c.id.mu.Lock()
	delete(c.id.conns, c)
	c.id.mu.Unlock()
	return c.Conn.Close()
}

func (id *Identity) closeRevoked() {
	var doomed []*guardedConn
	id.mu.Lock()
	for c, p := range id.conns {
		if id.refuse(p.own, p.peer) != nil {
			doomed = append(doomed, c)
		}
	}
	id.mu.Unlock()
	for _, c := range doomed {
		_ = c.Close()
	}
	if len(doomed) > 0 {
		slog.Info("closed the connections of revoked certificates", "connections", len(doomed))
	}
}

// Secure puts mutual TLS on a listener, for a server other than a Server. It
// admits every role.
func (id *Identity) Secure(listener net.Listener) net.Listener { return secureListener{listener, id} }

type secureListener struct {
	net.Listener
	id *Identity
}

func (l secureListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	guarded, config := &guardedConn{Conn: conn, id: l.id}, l.id.serverTLS()
	config.VerifyConnection = guarded.admit
	return tls.Server(guarded, config), nil
}
