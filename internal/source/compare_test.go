package source

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/serve"
)

func TestAComparisonWaitsOnlyForWhatComesSoon(t *testing.T) {
	s := &daemon{ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"away": {}}}, loop: loopState{placed: true}}
	var err error
	s.catalog, err = catalog.Open(t.TempDir(), catalog.Options{CacheSize: 1 << 20})
	require.NoError(t, err)
	defer s.catalog.Close()
	s.files.Index = s.indexOf(s.catalog)
	s.files.Update(&serve.Holds{Incomplete: true})
	waits := func(limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		_, err := serve.NewComparer(&s.files, nil, s).Open(ctx, tree.Stub{Ino: 7})
		require.ErrorIs(t, err, serve.ErrUnsure)
		return ctx.Err() != nil
	}
	s.started = time.Now().Add(time.Hour)
	require.False(t, waits(time.Minute), "an absent site")
	s.loop.recovering = true
	require.True(t, waits(time.Millisecond))

	s.started, s.loop.recoveryBegan = time.Time{}, time.Now().Add(-comparePatience)
	require.False(t, waits(time.Minute), "a long recovery")
	s.loop.recovering, s.contacts = false, map[string]*contact{"away": {inStep: true, incomplete: true}}
	require.False(t, waits(time.Minute), "a site that has yet to get its head back")
	s.history = tree.History{{Number: 1}}
	s.contacts["away"].Head = s.history[0]
	_, err = serve.NewComparer(&s.files, nil, s).Open(t.Context(), tree.Stub{Ino: 7})
	require.ErrorIs(t, err, driver.ErrGone, "a site that may have lost pins uses no other hold")
}
