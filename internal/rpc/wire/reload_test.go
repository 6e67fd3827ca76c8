package wire_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

func eventually(t *testing.T, check func() bool) {
	t.Helper()
	require.Eventually(t, check, 30*time.Second, 20*time.Millisecond)
}

func load(t *testing.T, files config.TLS) *wire.Identity {
	id, err := wire.LoadIdentity(files)
	require.NoError(t, err)
	go id.Follow(t.Context())
	return id
}

// unaware loads an identity that follows no revocation list, as a thief's would.
func unaware(t *testing.T, files config.TLS) *wire.Identity {
	files.Revoked = ""
	return load(t, files)
}

func contents(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return text
}

func TestHalfCopiedFilesLeaveTheOldOnesInForce(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	old, next := site.Files("old", pki.Store), site.Files("next", pki.Store)
	id := load(t, old)
	address, _ := site.Serve(id.NewServer())
	open := site.Dial(address, pki.Worker, pki.Store)
	require.NoError(t, wire.Ping(t.Context(), open))
	presented := func() string {
		peer, err := wire.Probe(t.Context(), site.Dial(address, pki.Worker, pki.Store))
		require.NoError(t, err)
		assert.LessOrEqual(t, peer.ClockOffset.Abs(), peer.RoundTrip)
		return peer.Certificate.Subject.CommonName
	}

	// Each revocation shows when the files have been read again.
	cert := contents(t, next.Cert)
	for i, partial := range [][]byte{cert[:100], cert} {
		require.NoError(t, os.WriteFile(old.Cert, partial, 0o644))
		site.Revoke(site.Files("other", pki.Worker))
		eventually(t, func() bool { return id.Revocations().Len() == i+1 })
		assert.Equal(t, "old", presented())
	}
	require.NoError(t, os.WriteFile(old.Key, contents(t, next.Key), 0o600))
	eventually(t, func() bool { return id.Certificate().Subject.CommonName == "next" })
	assert.Equal(t, "next", presented())
	peer, err := wire.Probe(t.Context(), open)
	require.NoError(t, err)
	assert.Equal(t, "old", peer.Certificate.Subject.CommonName, "the open connection lives on")
}

func TestARevokedPeerLosesItsConnections(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"client", "server"} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			site := wiretest.NewSite(t)
			files := map[string]config.TLS{"client": site.Files("client", pki.Worker), "server": site.Files("server", pki.Store)}
			ids := map[string]*wire.Identity{"client": load(t, files["client"]), "server": load(t, files["server"])}
			ids[end] = unaware(t, files[end])
			address, _ := site.Serve(ids["server"].NewServer())
			conn, err := ids["client"].Dial(address, pki.Store)
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, wire.Ping(t.Context(), conn))

			site.Revoke(files[end])
			eventually(t, func() bool { return wire.Ping(t.Context(), conn) != nil })
			assert.Never(t, func() bool { return wire.Ping(t.Context(), conn) == nil }, 500*time.Millisecond, 50*time.Millisecond)
			assert.Equal(t, end == "client", wire.Ping(t.Context(), site.Dial(address, pki.Worker, pki.Store)) == nil)
			_, err = wire.LoadIdentity(files[end])
			assert.ErrorIs(t, err, wire.ErrRevoked)
		})
	}
}

func TestAnOlderListDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	files, next := site.Files("old", pki.Store), site.Files("next", pki.Store)
	empty := contents(t, files.Revoked)
	site.Revoke(site.Files("lost", pki.Worker))
	id := load(t, files)
	require.NoError(t, os.WriteFile(files.Revoked, empty, 0o644))
	require.NoError(t, os.Rename(next.Cert, files.Cert))
	require.NoError(t, os.Rename(next.Key, files.Key))
	eventually(t, func() bool { return id.Certificate().Subject.CommonName == "next" })
	assert.Equal(t, 1, id.Revocations().Len())
}

func TestAListFromARestoredAuthorityUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ca, err := pki.NewAuthority(dir)
	require.NoError(t, err)
	issue := func(name string) (config.TLS, *x509.Certificate) {
		files, err := ca.Issue(t.TempDir(), name, pki.Worker)
		require.NoError(t, err)
		cert, err := pki.ReadCertificate(files.Cert)
		require.NoError(t, err)
		return files, cert
	}
	files, _ := issue("daemon")
	files.Kept = filepath.Join(t.TempDir(), "kept")
	_, first := issue("first")
	_, second := issue("second")
	backup := contents(t, files.Revoked)
	require.NoError(t, ca.RevokeName("first", nil, []*x509.Certificate{first}))
	id := load(t, files)
	eventually(t, func() bool { _, err := os.Stat(files.Kept); return err == nil })

	require.NoError(t, os.WriteFile(files.Revoked, backup, 0o644))
	require.NoError(t, ca.RevokeName("second", nil, nil)) // The backup knows no certificate of it.
	eventually(t, func() bool { return id.Revocations().Has(second) })
	restarted := load(t, files)
	for _, id := range []*wire.Identity{id, restarted} {
		assert.True(t, id.Revocations().Has(first))
		assert.Contains(t, fmt.Sprint(id.Problems()), "lacks the revocation of")
	}

	_, renewed := issue("first")
	assert.Contains(t, fmt.Sprint(restarted.Problems()), "append "+files.Kept+" to its ca/revoked.crl")
	require.NoError(t, os.WriteFile(files.Revoked, slices.Concat(contents(t, files.Revoked), contents(t, files.Kept)), 0o644))
	eventually(t, func() bool { return len(restarted.Problems()) == 0 })
	assert.False(t, restarted.Revocations().Has(renewed), "the remedy spares a key that is newer than the revocation")
	require.NoError(t, ca.RevokeName("third", nil, nil))
	next, err := ca.Revoked()
	require.NoError(t, err)
	assert.True(t, next.Has(first) && next.Has(second) && !next.Has(renewed), "and so do later lists")
}

func TestAListThatLacksOnlyASerialNumberIsNamed(t *testing.T) {
	t.Parallel()
	ca, err := pki.NewAuthority(t.TempDir())
	require.NoError(t, err)
	files, err := ca.Issue(t.TempDir(), "daemon", pki.Worker)
	require.NoError(t, err)
	require.NoError(t, ca.RevokeName("lost", nil, nil))
	earlier, err := ca.Revoked()
	require.NoError(t, err)
	cert, err := pki.ReadCertificate(files.Cert)
	require.NoError(t, err)
	require.NoError(t, ca.Revoke(cert))
	later, err := ca.Revoked()
	require.NoError(t, err)
	assert.NotEmpty(t, earlier.Lacks(later))
	assert.Empty(t, later.Lacks(earlier))
}

func TestSecureListenersDropRevokedPeers(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	plain, err := wire.Listen("listen", "127.0.0.1:0")
	require.NoError(t, err)
	listener := load(t, site.Files("catalog", pki.Catalog)).Secure(plain)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
		}
	}()
	files := site.Files("peer", pki.Catalog)
	conn, err := tls.Dial("tcp", plain.Addr().String(), unaware(t, files).ClientTLS(pki.Catalog))
	require.NoError(t, err)
	defer conn.Close()
	echoes := func() bool {
		_, _ = conn.Write([]byte{1})
		_, err := conn.Read([]byte{0})
		return err == nil
	}
	require.True(t, echoes())
	site.Revoke(files)
	eventually(t, func() bool { return !echoes() })
}

func TestFaultyFilesAreNamedWithARemedy(t *testing.T) {
	site, other := wiretest.NewSite(t), wiretest.NewSite(t).Files("w", pki.Worker)
	for want, spoil := range map[string]func(*config.TLS){
		"tls.ca: open":                        func(f *config.TLS) { f.CA += ".missing" },
		"is from another CA":                  func(f *config.TLS) { f.Cert, f.Key = other.Cert, other.Key },
		"is not the key of":                   func(f *config.TLS) { f.Key = other.Key },
		"is not a certificate":                func(f *config.TLS) { f.Cert = f.Key },
		"is not a revocation list of this CA": func(f *config.TLS) { f.Revoked = other.Revoked },
		"cut short":                           func(f *config.TLS) { require.NoError(t, os.Truncate(f.Key, 50)) },
	} {
		files := site.Files("w", pki.Worker)
		spoil(&files)
		_, err := wire.LoadIdentity(files)
		assert.ErrorContains(t, err, want)
		assert.ErrorContains(t, err, "farsnap init")
	}
}
