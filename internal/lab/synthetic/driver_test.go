package synthetic

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

func newModel(t testing.TB, spec Spec) *Model {
	m, err := New(spec)
	require.NoError(t, err)
	return m
}

func lookup(t testing.TB, tr Tree, path string) *Entry {
	e, err := tr.Lookup(path)
	require.NoError(t, err)
	return &e
}

// collect gathers what produce emits, and fails on a repeated inode number.
func collect(t testing.TB, produce func(driver.Emit) error) map[tree.Ino]driver.File {
	var mu sync.Mutex
	files, count := map[tree.Ino]driver.File{}, 0
	require.NoError(t, produce(func(batch []driver.File) error {
		mu.Lock()
		defer mu.Unlock()
		for _, f := range batch {
			f.Links = slices.Clone(f.Links)
			files[f.Attr.Ino] = f
			count++
		}
		return nil
	}))
	require.Len(t, files, count)
	return files
}

func scan(t testing.TB, tr Tree) map[tree.Ino]driver.File {
	return collect(t, func(emit driver.Emit) error { return tr.scan(t.Context(), emit) })
}

var clocks = []Clock{0, 1, 150, 151, 2000, 5000, 9000, 31_000, 40_000, 1e9}

func TestOracleAgreesWithScan(t *testing.T) {
	m := newModel(t, Spec{Files: 4000, Seed: 1})
	for _, clock := range clocks {
		tr := m.At(clock)
		scanned, walked := map[tree.Link]tree.Attr{}, map[tree.Link]tree.Attr{}
		for _, f := range scan(t, tr) {
			require.Len(t, f.Links, int(f.Attr.Nlink))
			for _, link := range f.Links {
				require.Zero(t, scanned[link].Ino, "a name is used twice")
				scanned[link] = f.Attr
			}
		}
		root := lookup(t, tr, ".")
		walked[root.Link] = root.Attr
		for path, e := range tr.Walk(root) {
			walked[e.Link] = e.Attr
			if e.Ino%16 == 0 {
				require.Equal(t, e, lookup(t, tr, path))
			}
		}
		require.Equal(t, scanned, walked)
	}
}

func TestChangesTurnOneScanIntoAnother(t *testing.T) {
	m := newModel(t, Spec{Files: 2000, Seed: 2})
	keys := func(tr Tree) map[tree.FileID]contents {
		found := map[tree.FileID]contents{}
		for _, e := range tr.Walk(lookup(t, tr, ".")) {
			found[e.FileID] = e.contents
		}
		return found
	}
	for i, from := range clocks {
		older, oldKeys := scan(t, m.At(from)), keys(m.At(from))
		for _, to := range clocks[i:] {
			files, newKeys := maps.Clone(older), keys(m.At(to))
			changes := collect(t, func(emit driver.Emit) error { return m.At(to).changesSince(t.Context(), m.At(from), emit) })
			require.LessOrEqual(t, len(changes), 2*int(to-from))
			for ino, f := range changes {
				if f.Attr.IsRegular() {
					require.Equal(t, oldKeys[f.Attr.FileID] == newKeys[f.Attr.FileID], f.SameContents)
				}
				f.SameContents = false
				if files[ino] = f; len(f.Links) == 0 {
					delete(files, ino)
				}
			}
			require.Equal(t, scan(t, m.At(to)), files)
			for id, key := range newKeys {
				if _, changed := changes[id.Ino]; !changed {
					require.Equal(t, oldKeys[id], key)
				}
			}
		}
	}
}

func TestStateDirectory(t *testing.T) {
	dir, cfg := t.TempDir(), config.Synthetic{Files: 1000, Seed: 3, Changes: []int64{0, 40}}
	take := func() driver.Snapshot {
		d, err := Open(cfg, dir)
		require.NoError(t, err)
		s, err := d.Take(t.Context())
		require.NoError(t, err)
		return s
	}
	taken := []driver.Snapshot{take(), take(), take(), take()}
	d, err := Open(cfg, dir)
	require.NoError(t, err)
	held, err := d.Held(t.Context())
	require.NoError(t, err)
	require.Equal(t, taken, held)
	for i, clock := range []Clock{0, 0, Clock(0).After(40), Clock(0).After(40).After(40)} {
		tr, err := d.Model().Snapshot(taken[i].UUID)
		require.NoError(t, err)
		require.Equal(t, clock, tr.clock)
	}

	before, err := d.Space(t.Context())
	require.NoError(t, err)
	require.NoError(t, d.Release(t.Context(), taken[0].UUID))
	require.NoError(t, d.Release(t.Context(), taken[1].UUID))
	after, err := d.Space(t.Context())
	require.NoError(t, err)
	require.InEpsilon(t, before.Held/2, after.Held, 0.01)
	require.Equal(t, after.Held, after.Snapshots[taken[2].UUID].Exclusive)
	require.Greater(t, after.Free, before.Free)

	_, err = Open(config.Synthetic{Files: 1000, Seed: 4}, dir)
	require.ErrorContains(t, err, "seed 3")
	_, err = newModel(t, Spec{Files: 1000, Seed: 4}).Snapshot(taken[0].UUID)
	require.ErrorContains(t, err, "seed 4")
	require.NoError(t, durable.Save(filepath.Join(dir, stateFile), stateFormat+1, state{}))
	_, err = Open(cfg, dir)
	require.ErrorContains(t, err, "format 2")
	require.NoError(t, os.RemoveAll(dir))
	require.NotContains(t, []any{taken[0].UUID, taken[1].UUID}, take().UUID)
}

func TestContract(t *testing.T) {
	drivertest.Run(t, func(t *testing.T) drivertest.Subject {
		dir, m := t.TempDir(), newModel(t, Spec{Files: 1000, Seed: 9, MaxSize: 600_000})
		return drivertest.Subject{
			Open: func() driver.Driver {
				d, err := Open(config.Synthetic{Files: 1000, Seed: 9, Changes: []int64{10, 400}}, dir)
				require.NoError(t, err)
				d.model = m // The suite reads every file many times, so they are cut short.
				return d
			},
			Truth: func(s driver.Snapshot) history.Tree {
				tr, err := m.Snapshot(s.UUID)
				require.NoError(t, err)
				root := lookup(t, tr, ".")
				truth := history.Tree{".": {Attr: root.Attr}}
				for path, e := range tr.Walk(root) {
					node := history.Node{Attr: e.Attr}
					if e.IsRegular() {
						node.Sum, err = history.Sum(e, e.Size)
						require.NoError(t, err)
					}
					truth[path] = node
				}
				return truth
			},
		}
	})
}

func TestTrafficCountsRepeatedReadsOfTheSharedSet(t *testing.T) {
	dir := t.TempDir()
	d, err := Open(config.Synthetic{Files: bigFromFiles}, dir)
	require.NoError(t, err)
	defer d.Close()
	s, err := d.Take(t.Context())
	require.NoError(t, err)
	tr := d.Model().At(0)
	reads := tr.SharedReads()
	shared := reads[slices.IndexFunc(reads, func(r SharedRead) bool { return r.File.Size > 200 })].File
	for _, e := range []*Entry{shared, shared, lookup(t, tr, BigText)} {
		r, err := d.Open(t.Context(), s.UUID, driver.Ref{ID: e.FileID})
		require.NoError(t, err)
		for _, offset := range []int64{0, 100} {
			_, err = r.ReadAt(make([]byte, 100), offset)
			require.NoError(t, err)
		}
	}
	traffic, err := ReadTraffic(dir)
	require.NoError(t, err)
	require.Equal(t, Traffic{Bytes: 400, Distinct: 200}, traffic)
}
