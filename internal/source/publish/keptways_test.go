package publish

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// nested is a driver with a shelter, and with ways that the test sets.
type nested struct {
	driver.Driver
	dir     string
	ways    tree.Ways
	noPath  error
	failure error // of each write
}

func (n *nested) Ways(context.Context, uuid.UUID) (tree.Ways, error) { return n.ways, n.noPath }

func (n *nested) Shelter(_ context.Context, create bool, use func(string) error) error {
	if create && n.failure != nil {
		return n.failure
	}
	return use(n.dir)
}

// keeping has them on its holds.
type keeping struct {
	*nested
	kept map[uuid.UUID]tree.Ways
}

func (k keeping) KeptWays(_ context.Context, id uuid.UUID) (tree.Ways, error) { return k.kept[id], nil }

func (k keeping) KeepWays(_ context.Context, id uuid.UUID, ways tree.Ways) error {
	if k.failure == nil {
		k.kept[id] = ways
	}
	return k.failure
}

func forGroup(gid uint32) tree.Ways { return tree.Ways{{{Attr: tree.Attr{Mode: 0o40750, GID: gid}}}} }

// catalogless is a source whose catalog stays empty, as if it were lost after each snapshot.
type catalogless struct {
	*Publisher
	held *[]driver.Snapshot
	t    *testing.T
}

func newCatalogless(t *testing.T, d driver.Driver) catalogless {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return catalogless{&Publisher{driver: d, catalog: c}, new([]driver.Snapshot), t}
}

func (s catalogless) list(id uuid.UUID, relisted bool) (encoded string, _ error) {
	top := driver.File{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}}}
	produce, err := s.guarded(s.t.Context(), Next{Snapshot: tree.Snapshot{UUID: id}, Held: *s.held, Relisted: relisted}, catalog.Full, func(emit driver.Emit) error { return emit([]driver.File{top}) })
	if err != nil {
		return "", err
	}
	err = produce(func(files []driver.File) error {
		encoded = files[0].Attr.Ways().Encode()
		return nil
	})
	return encoded, err
}

func (s catalogless) take() (uuid.UUID, error) {
	id := uuid.New()
	*s.held = append(*s.held, driver.Snapshot{UUID: id})
	_, err := s.list(id, false)
	return id, err
}

func (s catalogless) mustTake() uuid.UUID {
	id, err := s.take()
	require.NoError(s.t, err)
	return id
}

func (s catalogless) requireWays(want tree.Ways, id uuid.UUID) {
	s.t.Helper()
	got, err := s.list(id, true)
	require.NoError(s.t, err)
	require.Equal(s.t, want.Encode(), got)
}

func TestNoSnapshotIsListedAgainMoreOpenThanItWas(t *testing.T) {
	n := &nested{dir: t.TempDir(), ways: forGroup(1), failure: syscall.ENOSPC}
	s := newCatalogless(t, n)
	_, err := s.take()
	require.ErrorIs(t, err, syscall.ENOSPC, "there is no record yet")
	n.failure = nil
	recorded := s.mustTake()
	n.failure = syscall.ENOSPC
	unrecorded := s.mustTake()
	n.ways = forGroup(2)
	_, err = s.take()
	require.ErrorIs(t, err, syscall.ENOSPC, "the record has other ways")
	n.ways = nil
	s.mustTake()
	s.requireWays(forGroup(1), recorded)
	s.requireWays(forGroup(1), unrecorded)

	n.failure = nil
	open := s.mustTake()
	s.requireWays(forGroup(1), unrecorded)
	s.requireWays(nil, open)

	require.NoError(t, os.WriteFile(filepath.Join(n.dir, waysFile), []byte("damaged"), 0o600))
	s.requireWays(tree.RootOnly, recorded)
	s.requireWays(nil, s.mustTake())
	s.requireWays(tree.RootOnly, recorded)
}

func TestWaysThatTheDriverKeepsNeedNoShelter(t *testing.T) {
	n := &nested{}
	s := newCatalogless(t, keeping{n, map[uuid.UUID]tree.Ways{}})
	n.failure = syscall.ENOSPC
	open := s.mustTake()
	n.ways = forGroup(1)
	_, err := s.take()
	require.ErrorIs(t, err, syscall.ENOSPC)
	n.failure = nil
	closed := s.mustTake()
	n.ways = forGroup(2)
	s.requireWays(nil, open)
	s.requireWays(forGroup(1), closed)
}

func TestATreeWithNoPathGetsEarlierWaysOrElseTheDrivers(t *testing.T) {
	n := &nested{ways: forGroup(1), noPath: driver.ErrNoPath}
	s := newCatalogless(t, keeping{n, map[uuid.UUID]tree.Ways{}})
	s.requireWays(forGroup(1), s.mustTake())
	n.ways = nil
	s.requireWays(forGroup(1), s.mustTake())
}

// dataless fails each write but that of an empty file, which comes second.
type dataless struct {
	*nested
	writes int
}

func (d *dataless) Shelter(_ context.Context, create bool, use func(string) error) error {
	if create && d.failure != nil {
		if d.writes++; d.writes%2 == 1 {
			return d.failure
		}
	}
	return use(d.dir)
}

func TestChangedWaysNeedNoSpaceForData(t *testing.T) {
	n := &nested{dir: t.TempDir(), ways: forGroup(1)}
	s := newCatalogless(t, &dataless{nested: n})
	recorded := s.mustTake()
	n.ways, n.failure = forGroup(2), syscall.ENOSPC
	unrecorded := s.mustTake()
	s.requireWays(forGroup(1), recorded)
	s.requireWays(tree.RootOnly, unrecorded)

	n.failure = nil
	s.requireWays(forGroup(2), s.mustTake())
	s.requireWays(tree.RootOnly, unrecorded)
	require.NoFileExists(t, filepath.Join(n.dir, staleWaysFile))
}

func TestATreeWithNoPathStillGetsTheGuardsInSight(t *testing.T) {
	n := &nested{ways: forGroup(1), noPath: driver.ErrNoPath}
	s := newCatalogless(t, keeping{n, map[uuid.UUID]tree.Ways{}})
	s.mustTake()
	both := tree.Ways{{forGroup(1)[0][0], forGroup(2)[0][0]}}
	for _, n.ways = range []tree.Ways{forGroup(2), forGroup(2), tree.RootOnly} {
		s.requireWays(both, s.mustTake())
	}
}
