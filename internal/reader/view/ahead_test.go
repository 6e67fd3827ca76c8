package view_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/model/block"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
)

func TestOneViewsStuckPrefetchesLeaveAnothersAlone(t *testing.T) {
	const coldFiles = 300
	r, contents := up(t), make([]byte, 3<<20)
	_, _ = rand.Read(contents)
	top := r.write("next", "new")
	require.NoError(t, os.WriteFile(filepath.Join(top, "hydrated"), contents, 0o644))
	for i := range coldFiles {
		require.NoError(t, os.WriteFile(filepath.Join(top, fmt.Sprint(i)), contents[:block.Size+1], 0o644))
	}
	require.NoError(t, os.Rename(r.finish(top), filepath.Join(r.source, "snapshot-2")))
	r.Run(lab.Source, "snapshot", "--wait")
	stream := func(v *view.View) {
		file, got := r.find(v, "hydrated"), make([]byte, len(contents))
		for at := 0; at < len(got); at += block.Size {
			_, err := v.ReadAt(t.Context(), &file, got[at:at+block.Size], int64(at))
			require.NoError(t, err)
		}
		assert.True(t, assert.ObjectsAreEqual(contents, got))
	}
	stream(r.open(view.NewHost(r.site, 64<<20), lease.Request{}))

	host := view.NewHost(r.site, 64<<20)
	stuck, other := r.open(host, lease.Request{}), r.open(host, lease.Request{})
	_, err := r.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range coldFiles {
		_, err := read(abandoned, stuck, r.find(stuck, fmt.Sprint(i)))
		require.ErrorIs(t, err, context.Canceled)
	}
	stream(other)
	assert.EqualValues(t, 1, other.Stats().StoreWaits, "read-ahead brought all but the first block")
}

// withFiles applies a snapshot with files of random bytes.
func (r *rig) withFiles(sizes map[string]int) {
	top := r.write("next", "new")
	for name, size := range sizes {
		contents := make([]byte, size)
		_, _ = rand.Read(contents)
		require.NoError(r.t, os.WriteFile(filepath.Join(top, name), contents, 0o644))
	}
	require.NoError(r.t, os.Rename(r.finish(top), filepath.Join(r.source, "snapshot-2")))
	r.Run(lab.Source, "snapshot", "--wait")
}

func TestCachedPrefetchesDoNotKeepAClosedView(t *testing.T) {
	r := up(t)
	r.withFiles(map[string]int{"long": 4 * block.Size})
	host := view.NewHost(r.site, 64<<20)
	defer runtime.KeepAlive(host)
	l, err := r.leases.Acquire(t.Context(), lease.Request{Owner: lease.OwnerOf(0)})
	require.NoError(t, err)
	v, err := host.Open(t.Context(), l, view.Options{})
	require.NoError(t, err)
	file := r.find(v, "long")
	_, err = v.ReadAt(t.Context(), &file, make([]byte, 4096), 0)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return v.Stats().Prefetch.ReadAhead.FetchedBytes > 0 }, time.Minute, time.Millisecond)
	v.Close()
	closed := weak.Make(v)
	assert.Eventually(t, func() bool { runtime.GC(); return closed.Value() == nil }, time.Minute, 100*time.Millisecond)
}

func TestAViewIsChargedToItsUserAndNotToThePinsOwner(t *testing.T) {
	r := up(t)
	v, err := r.tryOpen(view.NewHost(r.site, 64<<20), lease.Request{Name: "set"}, view.Options{User: 4002})
	require.NoError(t, err)
	assert.Equal(t, "4002:set", v.Account())
}
