package keep

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func openCatalog(t testing.TB) *catalog.Catalog {
	c, err := catalog.Open("/catalog", catalog.Options{FS: vfs.NewMem(), CacheSize: 8 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// modelTree lets the matcher run as it does for a warm: in one go, and without the catalog.
type modelTree []tree.Entry

func (m modelTree) Root() tree.Entry                    { return m[0] }
func (modelTree) Number() uint64                        { return 0 }
func (modelTree) Absolute(string) (string, bool, error) { return "", false, nil }

func (m modelTree) Lookup(_ context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if i := slices.IndexFunc(m, func(e tree.Entry) bool { return e.Parent == dir && e.Name == name }); i >= 0 {
		return m[i], nil
	}
	return tree.Entry{}, syscall.ENOENT
}

func (m modelTree) List(_ context.Context, dir tree.Ino, each func(*tree.Entry) error) (err error) {
	for _, e := range m {
		if e.Parent == dir && err == nil {
			err = each(&e)
		}
	}
	return err
}

// files returns what a warm of the path would fetch.
func (m modelTree) files(t *testing.T, uid uint32, path string) (found []tree.Stub) {
	may := access.User{UID: uid}.May
	var sweep func(*tree.Entry) error
	sweep = func(e *tree.Entry) error {
		if e.IsRegular() && may(&e.Attr, access.Read) {
			found = append(found, e.Stub())
		} else if e.IsDir() && glob.CheckList(may, &e.Attr) == nil {
			return m.List(t.Context(), e.Ino, sweep)
		}
		return nil
	}
	linked := glob.Matcher{Tree: m, May: may, Denied: func(error) {}, Unfollowed: func(int64) {}, Found: func(at *glob.Chain) error { return sweep(&at.Entry) }}
	matcher := linked
	matcher.Found = func(at *glob.Chain) error {
		before := len(found)
		if err := sweep(&at.Entry); len(found) > before || !at.IsDir() || glob.CheckList(may, &at.Attr) != nil {
			return err
		}
		return linked.Below(t.Context(), at)
	}
	if err := matcher.Run(t.Context(), path); !errors.As(err, new(*glob.DeadEnd)) {
		require.NoError(t, err)
	}
	return found
}

// vary gives the model's new directories and links something to tell them apart.
func vary(m *catalogtest.Model, last *catalogtest.State, random *rand.Rand) {
	for _, ino := range slices.Sorted(maps.Keys(m.Files)) {
		if f := m.Files[ino]; f.Attr.Gen != last.Files[ino].Attr.Gen {
			if f.Attr.IsSymlink() {
				f.Attr.Target = []string{"a", "b", "../a", "../ab", "..", "a/b"}[random.IntN(6)]
			}
			f.Attr.Mode = f.Attr.Mode&^0o777 | []uint32{0o755, 0o755, 0o755, 0o755, 0o711, 0o700}[random.IntN(6)]
			m.Files[ino] = f
		}
	}
}

func TestFollowingDiffsMatchesWhatAWarmWould(t *testing.T) {
	paths := []string{"/", "/a", "/a/b", "/*", "/**", "/**/a*", "/*/b", "/{a,b}/*/", "/**/b/**/a", "/b/../ab", "/a /a/b /*/ab", "/* /a/a* /**/ab"}
	matched := 0
	for seed := range uint64(6) {
		c, m, random := openCatalog(t), catalogtest.New(seed), rand.New(rand.NewPCG(seed, 0))
		vary(m, &catalogtest.State{}, random)
		state := m.Fold(t, c, catalog.Full)
		x, fetched := &index{catalog: c, snapshot: state.Snapshot, watchers: watchers{}}, map[*rule]map[tree.Stub]bool{}
		for _, path := range paths[seed:] {
			r := &rule{Rule: &pb.Rule{Name: []byte(path), Fixed: seed%2 == 0, Owner: &pb.Owner{Uid: random.Uint32N(3)}}, inNeed: seed%3 > 0}
			x.begin(r, strings.Fields(path))
			fetched[r] = map[tree.Stub]bool{}
		}
		for range 40 {
			old := state
			m.Mutate(1 + random.IntN(12))
			for _, e := range m.Entries() { // The model alone stays shallow.
				name := []string{"a", "b"}[random.IntN(2)]
				if _, err := modelTree(m.Entries()).Lookup(t.Context(), e.Ino, name); e.IsDir() && err != nil && len(m.Files) < 40 {
					m.Add(m.Add(e.Ino, name, syscall.S_IFDIR), "ab", []uint32{syscall.S_IFREG, syscall.S_IFLNK}[random.IntN(2)])
				}
			}
			vary(m, state, random)
			state = m.Fold(t, c, catalog.Changes)
			require.NoError(t, x.advance(t.Context(), state.Snapshot, []time.Duration{-1, time.Hour, time.Hour, time.Hour}[random.IntN(4)]))
			// At times the next diff finds the rules half counted.
			steps, entries, covered := []int{1, 3, 1 << 30}[random.IntN(3)], modelTree(state.Entries()), map[tree.Stub]bool{}
			require.NoError(t, x.reading(func() error {
				for r := range fetched {
					x.settle(r)
					for i := 0; i < steps && !r.counted(); i++ {
						require.NoError(t, x.grow(r))
					}
					if !r.counted() {
						covered = nil
						continue
					}
					for len(r.unfetched) > 0 {
						files, err := x.take(r)
						require.NoError(t, err)
						for _, f := range files {
							fetched[r][f.stub] = true
						}
					}
					var want []tree.Stub
					for path := range strings.FieldsSeq(string(r.Name)) {
						want = append(want, entries.files(t, r.Owner.Uid, path)...)
					}
					bytes, what := int64(0), fmt.Sprint(seed, " ", r.Key())
					for _, stub := range want {
						require.True(t, fetched[r][stub], what)
						if bytes += stub.Size; covered != nil {
							covered[stub] = true
						}
					}
					maps.DeleteFunc(fetched[r], func(stub tree.Stub, _ bool) bool { return !slices.Contains(want, stub) })
					seen, once, most := map[tree.Stub]bool{}, bytes, bytes
					for _, stub := range want {
						if seen[stub] {
							once -= stub.Size
						}
						if seen[stub] && (r.inNeed && r.links.severalPaths || stub.Size >= leastLinked && state.Files[stub.Ino].Attr.Nlink > 1) {
							most -= stub.Size
						}
						seen[stub] = true
					}
					require.GreaterOrEqual(t, r.report().Bytes, once, what)
					require.LessOrEqual(t, r.report().Bytes, most, what)
					require.Equal(t, []int64{int64(len(want)), bytes}, []int64{r.total.files, r.total.bytes}, what)
					matched += len(want)
				}
				for _, e := range slices.Concat(old.Entries(), entries) {
					if e.IsRegular() && covered != nil {
						got, err := x.covers(e.Stub(), time.Now().Add(time.Hour))
						require.NoError(t, err)
						require.Equal(t, covered[e.Stub()], got)
					}
				}
				return nil
			}))
		}
		for r := range fetched {
			x.watchers.undo(r.top)
			require.Zero(t, r.memory)
			require.Zero(t, r.total)
			require.Zero(t, r.links.unsorted)
			require.Empty(t, r.links.dirs)
			require.Zero(t, r.report().Bytes)
		}
		require.Empty(t, x.watchers)
	}
	require.Greater(t, matched, 1000)
}

func TestAChangeInAHugeDirectoryRepeatsOnlyItself(t *testing.T) {
	const files = 2*listedAtOnce + 5
	c, m := openCatalog(t), catalogtest.New(1)
	dir := m.Fill("flat", files)
	x, r := &index{catalog: c, snapshot: m.Fold(t, c, catalog.Full).Snapshot, watchers: watchers{}}, &rule{Rule: &pb.Rule{}}
	x.begin(r, []string{"/fl*/**/*.dat"})
	finish := func() (taken int) {
		require.NoError(t, x.reading(func() (err error) {
			for !r.counted() && err == nil {
				err = x.grow(r)
			}
			for len(r.unfetched) > 0 && err == nil {
				var some []file
				some, err = x.take(r)
				taken += len(some)
			}
			return err
		}))
		require.EqualValues(t, files, r.total.files)
		return taken
	}
	require.NoError(t, x.reading(func() (err error) {
		for r.total.files == 0 && err == nil {
			err = x.grow(r)
		}
		return err
	}))
	for i := range tree.Ino(20) { // on both sides of where the listing has stopped
		m.Overwrite(dir + 1 + i)
		m.Rename(dir+100+i, tree.Link{Parent: dir, Name: fmt.Sprintf("%x.dat", i)})
	}
	require.NoError(t, x.advance(t.Context(), m.Fold(t, c, catalog.Changes).Snapshot, time.Hour))
	require.Equal(t, files, finish())

	m.Overwrite(dir + 1)
	require.NoError(t, x.advance(t.Context(), m.Fold(t, c, catalog.Changes).Snapshot, time.Hour))
	require.True(t, r.counted())
	require.Equal(t, 1, finish())
}
