package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// mounter is a driver whose tree has only the mount point "b".
type mounter struct {
	*nested
	points map[tree.Ino]string
	live   string
}

func (m *mounter) MountPoints() ([]string, error) { return driver.MountPointsIn(m.live) }

func (*mounter) InoAt(uuid.UUID, string) (tree.Ino, error) { return 7, nil }

func (m *mounter) Gaps(context.Context, uuid.UUID) (driver.Gaps, error) {
	return driver.Gaps{Paths: m.points}, nil
}

func (*mounter) Scan(_ context.Context, _ uuid.UUID, emit driver.Emit) error {
	return emit([]driver.File{
		{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: 0o40755}, Links: []tree.Link{{}}},
		{Attr: tree.Attr{FileID: tree.FileID{Ino: 7}, Mode: 0o40755}, Links: []tree.Link{{Parent: tree.Root, Name: "b"}}},
	})
}

func (*mounter) Changes(context.Context, uuid.UUID, uuid.UUID, driver.Emit) error { return nil }

func TestAMountThatIsAwayAtAnAdoptionIsStillAGap(t *testing.T) {
	m := &mounter{nested: &nested{dir: t.TempDir()}}
	p := New(&config.Source{Dir: t.TempDir()}, m, newCatalogless(t, m).catalog)
	isGap := func(mounted, live bool) bool {
		if m.points = nil; mounted {
			m.points = map[tree.Ino]string{7: "b"}
		}
		return nextHasGap(t, p, driver.Age{Live: live, Time: time.Now()})
	}
	require.True(t, isGap(true, false))
	require.True(t, isGap(false, false))
	require.False(t, isGap(false, false), "it has been away since before this snapshot")
	require.True(t, isGap(true, true))
	require.False(t, isGap(false, true), "it was away when the source took this one")
	require.True(t, isGap(true, false))
	p.cfg.ExcludeNested = []string{"b"}
	require.False(t, isGap(false, false))
}

func TestTheSourceKnowsWhenAGapsMountWent(t *testing.T) {
	testenv.NeedRoot(t)
	m := &gapMount{point: t.TempDir()}
	l := mountLog{byGap: map[tree.Ino]*gapMount{7: m}}
	for range 2 {
		require.NoError(t, unix.Mount("tmpfs", m.point, "tmpfs", 0, ""))
		before := time.Now()
		l.lookLocked(time.Now(), true)
		require.NoError(t, unix.Unmount(m.point, unix.MNT_DETACH))
		l.lookLocked(time.Now(), true)
		require.True(t, m.mayCover(before, false))
		require.False(t, m.mayCover(time.Now(), true))
	}
}

func nextHasGap(t *testing.T, p *Publisher, age driver.Age) bool {
	last := p.catalog.Newest()
	next := Next{Snapshot: tree.Snapshot{Number: last.Number + 1, UUID: uuid.New(), Taken: time.Now()}}
	next.Held = []driver.Snapshot{{UUID: next.UUID, Age: age}}
	if last.Number == 0 {
		require.NoError(t, p.Scan(t.Context(), next))
	} else {
		require.NoError(t, p.Diff(t.Context(), last, next))
	}
	require.NoError(t, p.Review())
	return len(p.Problems()) > 0
}

// watchMounts waits for the watcher's last save before the test's directories are removed.
func watchMounts(t *testing.T, p *Publisher) {
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() { p.WatchMounts(t.Context()) })
}

func TestAMountThatNoAdoptionSawIsAGap(t *testing.T) {
	testenv.NeedRoot(t)
	m := &mounter{nested: &nested{dir: t.TempDir()}, live: t.TempDir()}
	p := New(&config.Source{Dir: t.TempDir()}, m, newCatalogless(t, m).catalog)
	watchMounts(t, p)
	await := func(mounted bool) {
		require.Eventually(t, func() bool {
			point, seen := p.points.during(time.Time{}, time.Now())["b"]
			return seen && point.Missed.IsZero() == mounted
		}, time.Minute, time.Millisecond)
	}
	require.False(t, nextHasGap(t, p, driver.Age{Time: time.Now()}))
	require.NoError(t, unix.Mkdir(m.live+"/b", 0o755))
	require.NoError(t, unix.Mount("tmpfs", m.live+"/b", "tmpfs", 0, ""))
	unmount := sync.OnceFunc(func() { require.NoError(t, unix.Unmount(m.live+"/b", unix.MNT_DETACH)) })
	defer unmount()
	await(true)
	made := time.Now()
	unmount()
	await(false)
	require.True(t, nextHasGap(t, p, driver.Age{Time: made}))
	require.False(t, nextHasGap(t, p, driver.Age{Time: time.Now()}))
}

func TestAMountThatCameLaterIsNoGap(t *testing.T) {
	m := &mounter{nested: &nested{dir: t.TempDir()}}
	p := New(&config.Source{Dir: t.TempDir()}, m, newCatalogless(t, m).catalog)
	for _, points := range [][]string{nil, {"b"}, nil} {
		p.points.note(time.Now(), points)
	}
	require.False(t, nextHasGap(t, p, driver.Age{Time: time.Now().Add(-time.Hour)}))
}

// renamer is a driver whose mount point moves, with no change of the table.
type renamer struct {
	*nested
	point atomic.Value
}

func (r *renamer) MountPoints() ([]string, error) { return []string{r.point.Load().(string)}, nil }

func TestAMountIsFollowedThroughARename(t *testing.T) {
	r := &renamer{nested: &nested{dir: t.TempDir()}}
	p := New(&config.Source{Dir: t.TempDir()}, r, nil)
	r.point.Store("old/b")
	watchMounts(t, p)
	for _, path := range []string{"old/b", "new/b"} {
		r.point.Store(path)
		require.Eventually(t, func() bool {
			points := p.points.during(time.Now(), time.Now())
			return len(points) == 1 && !points[path].Seen.IsZero()
		}, time.Minute, time.Millisecond)
	}
}

func TestARestartForgetsNoMount(t *testing.T) {
	r, cfg := &renamer{nested: &nested{dir: t.TempDir()}}, &config.Source{Dir: t.TempDir()}
	r.point.Store("b\xff")
	watchMounts(t, New(cfg, r, nil))
	knows := func(dir string) bool {
		_, known := New(&config.Source{Dir: dir}, r, nil).points.during(time.Time{}, time.Now())["b\xff"]
		return known
	}
	require.Eventually(t, func() bool { return knows(cfg.Dir) }, time.Minute, 10*time.Millisecond)
	require.True(t, knows("testdata/mounts-1"))
}

func TestAMountThatWentDuringAStopIsForgotten(t *testing.T) {
	dir := t.TempDir()
	l := &pointLog{stays: loadStays(dir)}
	l.note(time.Now(), []string{"b"})
	require.NoError(t, l.save(dir))

	l = &pointLog{stays: loadStays(dir)}
	l.note(time.Now(), nil)
	require.Empty(t, l.during(time.Now().Add(time.Second), time.Now().Add(time.Second)))
	require.NoError(t, l.save(dir))
	require.Empty(t, loadStays(dir))
}

// replacer is a mounter whose "b" has been renamed to "c", and made anew.
type replacer struct{ *mounter }

func (replacer) InoAt(uuid.UUID, string) (tree.Ino, error) { return 8, nil }

func (replacer) Changes(_ context.Context, _, _ uuid.UUID, emit driver.Emit) error {
	return emit([]driver.File{
		{Attr: tree.Attr{FileID: tree.FileID{Ino: 7}, Mode: 0o40755}, Links: []tree.Link{{Parent: tree.Root, Name: "c"}}},
		{Attr: tree.Attr{FileID: tree.FileID{Ino: 8}, Mode: 0o40755}, Links: []tree.Link{{Parent: tree.Root, Name: "b"}}},
	})
}

func TestASnapshotJustAfterARenameHasNoGapAtTheOldPath(t *testing.T) {
	m := replacer{&mounter{nested: &nested{dir: t.TempDir()}, points: map[tree.Ino]string{7: "b"}}}
	p := New(&config.Source{Dir: t.TempDir()}, m, newCatalogless(t, m).catalog)
	p.points.note(time.Now(), []string{"b"})
	require.True(t, nextHasGap(t, p, driver.Age{Time: time.Now()}))
	m.points = map[tree.Ino]string{7: "c"}
	require.True(t, nextHasGap(t, p, driver.Age{Time: time.Now()}))
	r, err := p.catalog.At(p.catalog.Newest().Version())
	require.NoError(t, err)
	defer r.Close()
	plain, err := r.Resolve("b")
	require.NoError(t, err)
	require.False(t, plain.IsGap())
}
