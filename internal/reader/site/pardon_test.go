package site

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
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

func TestAPardonedStoreThatDiesOnACalmSiteIsPassedOver(t *testing.T) {
	t.Parallel()
	began := time.Now()
	_, delivered := (&script{dies: true, cold: true}).read(t, Ask{})
	assertAllOnce(t, delivered)
	assert.Less(t, time.Since(began), maxPatience/2)
}

func TestAPardonLastsWhileMostOtherStoresAreBusy(t *testing.T) {
	t.Parallel()
	ca := wiretest.NewSite(t)
	nobody, _ := ca.Serve(ca.Identity(pki.Catalog).NewServer())
	s, err := Connect(ca.Identity(pki.Worker), []string{nobody})
	require.NoError(t, err)
	defer s.Close()
	idle, _ := ca.Serve(ca.Identity(pki.Store).NewServer())
	members := &pb.Site{Stores: []*pb.Member{{Name: "idle", Address: idle}}}
	for i := range 3 {
		busy, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer busy.Close()
		members.Stores = append(members.Stores, &pb.Member{Name: fmt.Sprint(i), Address: busy.Addr().String()})
	}
	s.layout.Store(s.arrange(members))
	p := s.layout.Load().stores[1]
	p.pardon.Store(&pardon{maxPatience, time.Now()})
	s.review(p)
	require.Eventually(t, func() bool { return !p.reviewed.Load() }, time.Minute, 10*time.Millisecond)
	assert.Equal(t, maxPatience, p.patience())
}

// Stores that are slow only to read would otherwise each be given up on, for ever.
func TestAPardonLastsWhileTheStoreAnswersPings(t *testing.T) {
	t.Parallel()
	s := &script{}
	s.read(t, Ask{})
	p := s.site.layout.Load().stores[0]
	p.pardon.Store(&pardon{maxPatience, time.Now()})
	s.site.review(p)
	require.Eventually(t, func() bool { return !p.reviewed.Load() }, time.Minute, 10*time.Millisecond)
	assert.Equal(t, maxPatience, p.patience())
}
