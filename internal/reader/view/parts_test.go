package view_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
)

func TestSmallRandomReadsBringLittleMoreThanTheyRead(t *testing.T) {
	const blocks, piece = 100, 4096
	r := up(t)
	r.withFiles(map[string]int{"table": blocks * block.Size})
	contents, err := os.ReadFile(filepath.Join(r.source, "snapshot-2", "table"))
	require.NoError(t, err)
	v := r.open(view.NewHost(r.site, 64<<20), lease.Request{})
	file := r.find(v, "table")
	_, err = v.Warm(t.Context(), block.Span(nil, file.Stub(), 0, file.Size))
	require.NoError(t, err)
	read := func(at int) {
		got := make([]byte, piece)
		_, err := v.ReadAt(t.Context(), &file, got, int64(at))
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[at:][:piece], got))
	}
	order := rand.New(rand.NewPCG(1, 1)).Perm(blocks)
	for i, index := range order {
		read(index*block.Size + 100_000 + i)
	}
	assert.Less(t, v.Stats().SiteBytes, int64(8*block.Size+2*blocks*piece))

	readAgain := func() int64 {
		for range 5 {
			read(order[blocks-1]*block.Size + 5000)
		}
		return v.Stats().StoreWaits
	}
	assert.Equal(t, readAgain(), readAgain(), "a block that is read again and again comes whole")
}

func TestARandomReadOfSeventeenPagesOrTwoBlocksBringsOnlyItself(t *testing.T) {
	const blocks, piece = 200, 17 * 4096
	r := up(t)
	r.withFiles(map[string]int{"table": blocks * block.Size})
	contents, err := os.ReadFile(filepath.Join(r.source, "snapshot-2", "table"))
	require.NoError(t, err)
	v := r.open(view.NewHost(r.site, 64<<20), lease.Request{})
	file := r.find(v, "table")
	_, err = v.Warm(t.Context(), block.Span(nil, file.Stub(), 0, file.Size))
	require.NoError(t, err)
	for i, index := range rand.New(rand.NewPCG(1, 1)).Perm(blocks / 4) {
		at, got := (4*index+1)*block.Size-i%2*4096, make([]byte, piece)
		_, err := v.ReadAt(t.Context(), &file, got, int64(at))
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[at:][:piece], got))
	}
	assert.Less(t, v.Stats().SiteBytes, int64(8*block.Size+blocks/4*piece))
}
