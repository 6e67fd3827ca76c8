// Package wiretest gives tests certificates and servers on loopback.
package wiretest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Site is a CA that lasts for one test.
type Site struct {
	t  testing.TB
	ca *pki.Authority
}

// NewSite makes a CA.
func NewSite(t testing.TB) *Site {
	ca, err := pki.NewAuthority(t.TempDir())
	require.NoError(t, err)
	return &Site{t: t, ca: ca}
}

// Files issues a certificate.
func (s *Site) Files(name string, roles ...pki.Role) config.TLS {
	files, err := s.ca.Issue(s.t.TempDir(), name, roles...)
	require.NoError(s.t, err)
	return files
}

// Identity issues and loads a certificate with one role.
func (s *Site) Identity(role pki.Role) *wire.Identity {
	id, err := wire.LoadIdentity(s.Files(string(role), role))
	require.NoError(s.t, err)
	return id
}

// Serve runs a server until stop is called or the test ends.
func (s *Site) Serve(server *wire.Server) (address string, stop func()) {
	listener, err := wire.Listen("listen", "127.0.0.1:0")
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(s.t, server.Serve(ctx, listener))
	}()
	stop = func() { cancel(); <-done }
	s.t.Cleanup(stop)
	return listener.Addr().String(), stop
}

// Dial connects in the role `as` until the test ends.
func (s *Site) Dial(address string, as, server pki.Role) *grpc.ClientConn {
	conn, err := s.Identity(as).Dial(address, server)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// Revoke adds a certificate to the list that all of the site's identities follow.
func (s *Site) Revoke(files config.TLS) {
	cert, err := pki.ReadCertificate(files.Cert)
	require.NoError(s.t, err)
	require.NoError(s.t, s.ca.Revoke(cert))
}
