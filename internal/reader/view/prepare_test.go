package view

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
)

// cutLink is a site whose blocks never come from some index on.
type cutLink struct {
	listedAgain
	firstCold, sent atomic.Int64
}

func (s *cutLink) Read(ctx context.Context, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	here := slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return id.Index >= s.firstCold.Load() })
	s.sent.Add(int64(len(here)))
	outcome, _ := s.hydrated.Read(ctx, ask, here, deliver)
	if len(here) < len(ids) {
		<-ctx.Done()
	}
	return outcome, ctx.Err()
}

func timedView(t *testing.T, size, firstCold int64) (*View, *cutLink) {
	s := &cutLink{}
	s.file.Attr = tree.Attr{FileID: tree.FileID{Ino: 5}, Mode: syscall.S_IFREG, Size: size}
	s.firstCold.Store(firstCold)
	v := NewHostOn(s, nil, 64<<20).Reopen(s, Options{ReadTimeout: time.Second}, tree.Entry{})
	t.Cleanup(v.Close)
	return v, s
}

func uncached(tree.Range) bool { return false }

func TestPrepareWaitsForAllThatItsCallerLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, s := timedView(t, 50*block.Size+1, 50)
		hydrated, all := tree.Range{Start: 1, End: 50 * block.Size}, tree.Range{End: math.MaxInt64}
		require.NoError(t, v.Prepare(t.Context(), &s.file, hydrated, uncached))
		require.ErrorIs(t, v.Prepare(t.Context(), &s.file, all, uncached), ErrTimeout)
		assert.False(t, v.Obtained(&s.file))

		s.firstCold.Store(51)
		require.NoError(t, v.Prepare(t.Context(), &s.file, all, uncached))
		assert.True(t, v.Obtained(&s.file))

		s.firstCold.Store(0)
		for range 2 { // It empties the cache.
			v.host.blocks.put(nil, v.host.blocks.capacity, nil, true)
		}
		require.False(t, v.host.blocks.has(block.ID{Stub: s.file.Stub()}))
		require.NoError(t, v.Prepare(t.Context(), &s.file, all, func(tree.Range) bool { return true }))
		require.ErrorIs(t, v.Prepare(t.Context(), &s.file, all, func(piece tree.Range) bool { return piece.Start != 3*block.Size }), ErrTimeout)
	})
}

func TestPrepareAsksForNoHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, s := timedView(t, math.MaxInt64, 2)
		s.file.Holes = tree.HolesAt(tree.Range{Start: 2 * block.Size, End: math.MaxInt64})
		require.NoError(t, v.Prepare(t.Context(), &s.file, tree.Range{End: 1 << 30}, uncached))
		assert.True(t, v.Obtained(&s.file))
	})
}

func TestAPreparedReadCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, s := timedView(t, 100*block.Size, 100)
		part, page := tree.Range{Start: 40 * block.Size, End: 44 * block.Size}, make([]byte, 4096)
		require.NoError(t, v.Prepare(t.Context(), &s.file, part, uncached))
		for at := part.Start; at < part.End; at += int64(len(page)) {
			_, err := v.ReadAt(t.Context(), &s.file, page, at)
			require.NoError(t, err)
		}
		synctest.Wait()
		assert.EqualValues(t, 4, s.sent.Load(), "one read in the middle of a file starts no read-ahead")
		assert.Equal(t, part.Len(), v.Stats().ReadBytes)
	})
}
