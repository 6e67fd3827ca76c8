package publish

import (
	"context"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// nester is a driver whose tree has only the nested subvolume "b".
type nester struct {
	mounter
	owner int // or -1, once it is deleted
}

func (n *nester) Gaps(context.Context, uuid.UUID) (driver.Gaps, error) {
	return driver.Gaps{
		MadeUp: func(l tree.Link) (string, bool) { return l.Name, true },
		Owner:  func(tree.Link) (uint32, bool) { return uint32(n.owner), n.owner >= 0 },
	}, nil
}

func (*nester) Scan(_ context.Context, _ uuid.UUID, emit driver.Emit) error {
	return emit([]driver.File{
		{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: 0o40755}, Links: []tree.Link{{}}},
		{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.FirstMadeUp}, Mode: 0o40755}, Links: []tree.Link{{Parent: tree.Root, Name: "b"}}},
	})
}

func TestANestedSubvolumesGapHasItsLastKnownOwner(t *testing.T) {
	n := &nester{mounter: mounter{nested: &nested{dir: t.TempDir()}}}
	p := New(&config.Source{Dir: t.TempDir()}, n, newCatalogless(t, n).catalog)
	next := func(owner int) tree.Entry {
		n.owner = owner
		nextHasGap(t, p, driver.Age{Live: true})
		r, err := p.catalog.At(p.catalog.Newest().Version())
		require.NoError(t, err)
		defer r.Close()
		gap, err := r.Stat(tree.FirstMadeUp)
		require.NoError(t, err)
		difference, err := p.Compare(t.Context(), p.catalog.Newest(), func(int64, int64) {}, func(catalog.Mismatch) {})
		require.NoError(t, err)
		require.Empty(t, difference)
		return gap
	}
	deleted := next(-1)
	_, known := deleted.GapOwner()
	require.True(t, deleted.IsOwnerSought() && !known)
	for _, step := range []struct{ live, listed int }{{0, 0}, {1001, 1001}, {-1, 1001}, {0, 0}} {
		gap := next(step.live)
		owner, known := gap.GapOwner()
		require.True(t, gap.IsGap() && known, step)
		require.EqualValues(t, step.listed, owner)
	}
	p.cfg.ExcludeNested = []string{"b"}
	require.Empty(t, next(0).Xattrs)
}
