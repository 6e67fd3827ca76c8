package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/pki"
	"farsnap/internal/wire"
	"farsnap/internal/wire/wiretest"
)

func TestOnlyANodeThatWasAliveEarnsMorePatience(t *testing.T) {
	ca := wiretest.NewSite(t)
	id := ca.Identity(pki.Catalog)
	address, stop := ca.Serve(id.NewServer())
	s, err := Connect(ca.Identity(pki.Worker), []string{address})
	require.NoError(t, err)
	defer s.Close()
	p := s.peer(address, pki.Catalog)
	awaitTrust := func() {
		require.Eventually(t, func() bool { return !p.suspect.Load() }, time.Minute, 10*time.Millisecond)
	}
	require.NoError(t, wire.Ping(t.Context(), p.conn))

	stop()
	s.distrust(p)
	listener, err := wire.Listen("listen", address)
	require.NoError(t, err)
	go func() { _ = id.NewServer().Serve(t.Context(), listener) }()
	awaitTrust()
	assert.Equal(t, patience, p.patience(), "after a restart")

	s.distrust(p)
	awaitTrust()
	assert.Equal(t, 2*patience, p.patience(), "after a delay")
}
