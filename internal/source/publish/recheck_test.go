package publish

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// rechecking notes the range of its last diff.
type rechecking struct {
	driver.Driver
	asked [2]tree.Ino
}

func (r *rechecking) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	return r.Recheck(ctx, older, newer, 0, 0, emit)
}

func (r *rechecking) TakeAgain(ctx context.Context) (driver.Snapshot, error) { return r.Take(ctx) }

func (r *rechecking) Recheck(_ context.Context, _, _ uuid.UUID, first, last tree.Ino, _ driver.Emit) error {
	r.asked = [2]tree.Ino{first, last}
	return nil
}

func TestEachDiffRechecksTheNextFilesAcrossRestarts(t *testing.T) {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	defer c.Close()
	m, d, cfg := catalogtest.New(1), &rechecking{}, &config.Source{Dir: t.TempDir()}
	for len(m.Files) < 5 {
		m.Add(tree.Root, fmt.Sprint(len(m.Files)), syscall.S_IFREG)
	}
	inos := slices.Sorted(maps.Keys(m.Files))[1:]
	m.Fold(t, c, catalog.Full)
	first := c.Newest()
	diff := func(older tree.Snapshot, from, to tree.Ino, notes int) {
		t.Helper()
		s := New(cfg, d, c)
		m.Fold(t, c, catalog.Changes)
		changes, state := s.changesSince(t.Context(), older, c.Newest(), 2)
		require.NoError(t, changes(nil))
		s.noteRechecked(*state)
		require.Equal(t, [2]tree.Ino{from, to}, d.asked)
		require.Len(t, s.Notes(), notes)
	}
	diff(c.Newest(), tree.Root, inos[0], 1)
	diff(c.Newest(), inos[0]+1, inos[2], 1)
	diff(c.Newest(), inos[2]+1, tree.LastIno, 0)
	diff(c.Newest(), 0, 0, 0)
	diff(first, tree.Root, inos[0], 1) // as when the later holds have been deleted
}

func TestFrozenRecheck(t *testing.T) {
	require.Equal(t, recheckState{Snapshot: 7, Last: tree.LastIno, Files: 9}, loadRecheck(&config.Source{Dir: "testdata/recheck-1"}))
}
