package warm

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestAPathIsTakenFromTheTopOfThePinsSubtree(t *testing.T) {
	pin := &pb.Pin{Name: "job", Subtree: []byte("projects/vision")}
	for path, want := range map[string]string{
		"projects/vision/data/a": "data/a", "/projects//vision/data/": "data", "projects/vision": "", "projects": "", "/": "",
	} {
		got, err := withinPin(path, pin)
		assert.NoError(t, err, path)
		assert.Equal(t, want, got, path)
	}
	for _, path := range []string{"data/a", "projects/visionary", "projects/audio/vision"} {
		_, err := withinPin(path, pin)
		assert.ErrorContains(t, err, `pin "job" shows only "/projects/vision"`, path)
	}
}

func TestOnlyWholeNamesOfTheSourcesPathAreCut(t *testing.T) {
	top := sourcePath(func() (string, error) { return "/tank/data", nil })
	for path, want := range map[string][]string{"/tank/data/envs/torch": {"envs", "torch"}, "//tank/data//envs/": {"envs"}, "/tank/data": nil} {
		within, found, _ := top.cut(path)
		assert.True(t, found, path)
		assert.Equal(t, want, append([]string(nil), glob.Split(within)...), path)
	}
	for _, path := range []string{"/tank/database/a", "/tank", "tank/data/envs", "/envs"} {
		_, found, _ := top.cut(path)
		assert.False(t, found, path)
	}
}

// Otherwise a finished warm would stop short of 100%, or pass it.
func TestTheBlocksOfAFileAddUpToItsBytes(t *testing.T) {
	for _, c := range []struct {
		size, allocated, want int64
		holes                 tree.Holes
	}{
		{size: 100, allocated: 0, want: 100}, // in its inode
		{size: 3*block.Size + 7, allocated: 4 * block.Size, want: 3*block.Size + 7},
		{size: 7 * block.Size, allocated: 4096, want: 7 * block.Size}, // compressed
		{size: 7 * block.Size, allocated: 8192, want: 4096 + 5, holes: tree.HolesAt(tree.Range{Start: 4096, End: 7*block.Size - 5})},
	} {
		f := fileOf(&tree.Attr{Mode: syscall.S_IFREG, Size: c.size, Blocks: c.allocated / 512, Holes: c.holes})
		var sum int64
		for id := range block.Data(f.stub, f.holes) {
			sum += f.share(id)
		}
		assert.Equal(t, c.want, f.bytes)
		assert.Equal(t, c.want, sum)
	}
}

func TestAFileWithSeveralNamesCountsOnce(t *testing.T) {
	s := seen{}
	inodes := []tree.Ino{0, 1, 63, 64, 1 << 40, math.MaxUint64}
	for _, ino := range inodes {
		assert.True(t, s.add(ino), ino)
	}
	for _, ino := range inodes {
		assert.False(t, s.add(ino), ino)
	}
}

func TestAPathAboveAJobsSubtreeMeansTheJobsView(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	point := top + "/projects/vision"
	require.NoError(t, os.MkdirAll(point, 0o755))
	for link, target := range map[string]string{point + "/current": ".", top + "/own": point + "/current", top + "/loop": "loop"} {
		require.NoError(t, os.Symlink(target, link))
	}
	l := &locator{
		mounts: map[string]func() mount{point: func() mount { return mount{view: "job"} }},
		ways:   map[string]string{point: top}, here: top, local: lru.New[string, localEntry](maxLocalPaths),
	}
	for path, want := range map[string]string{
		".": "job /", top + "/projects": "job /projects", "**/*.tar": "job /**/*.tar", "projects/vision/../speech": "job /projects/speech",
		"projects/vision/a": "job a", "..": " ..", "/elsewhere": " /elsewhere", "own/lib": "job current/lib", "loop": "job /loop",
	} {
		in, within := l.locate(path)
		assert.Equal(t, want, in.view+" "+within, path)
	}
}

func TestAPathMeansTheInnermostViewOnItsWay(t *testing.T) {
	views := map[string]func() mount{}
	for point, view := range map[string]string{"/at": "outer", "/at/a/p": "inner", "/at/a/p/q": "third", "/at/hidden": ""} {
		views[point] = func() mount { return mount{view: view, point: point} }
	}
	l := &locator{mounts: views, here: "/at", inner: map[string][]*pb.InnerView{}}
	for path, want := range map[string]string{
		"a/p/input": "inner input", "./a/p": "inner ", "a/p/q/*": "third *", "a/other": "outer a/other", "hidden/x": "outer hidden/x", "x/../a/p": "outer x/../a/p",
	} {
		in, within := l.locate(path)
		assert.Equal(t, want, in.view+" "+within, path)
	}
	inner := l.viewsIn(views["/at"]())
	require.Len(t, inner, 1)
	require.Len(t, inner[0].Inner, 1)
	assert.Equal(t, []string{"/a/p", "inner", "/q", "third"}, []string{string(inner[0].At), inner[0].View, string(inner[0].Inner[0].At), inner[0].Inner[0].View})

	outer := l.viewAround(views["/at/a/p/q"]())
	assert.Equal(t, []string{"outer", "/a/p", "/at/a/p/q"}, []string{outer.View, string(outer.Dir), string(outer.Point)})
	assert.Equal(t, inner, outer.Inner)
	assert.Equal(t, "/at", string(outer.OwnPoint))
	assert.Nil(t, l.viewAround(views["/at"]()))
	assert.Nil(t, l.viewAround(mount{}))
}
