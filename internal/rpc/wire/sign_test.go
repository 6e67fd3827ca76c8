package wire_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

func TestOnlyTheRolesSignatureCounts(t *testing.T) {
	site, digest := wiretest.NewSite(t), sha256.Sum256([]byte("a pack"))
	verifier := load(t, site.Files("reader", pki.Worker)).NewVerifier(pki.Store)
	check := func(signer *wire.Identity, signed [sha256.Size]byte) error {
		certificate, signature, err := signer.Sign(signed)
		require.NoError(t, err)
		return verifier.Verify(digest, certificate, signature)
	}
	files := site.Files("store", pki.Store)
	store := unaware(t, files)
	assert.NoError(t, check(store, digest))
	assert.ErrorIs(t, check(store, sha256.Sum256(nil)), wire.ErrSignature)
	assert.ErrorIs(t, check(site.Identity(pki.Worker), digest), wire.ErrSignature)
	assert.ErrorIs(t, check(wiretest.NewSite(t).Identity(pki.Store), digest), wire.ErrSignature)
	assert.ErrorIs(t, verifier.Verify(digest, []byte("junk"), nil), wire.ErrSignature)
	site.Revoke(files)
	eventually(t, func() bool { return errors.Is(check(store, digest), wire.ErrRevoked) })
}
