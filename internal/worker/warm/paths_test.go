package warm

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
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
	top := func() string { return "/tank/data" }
	for path, want := range map[string][]string{"/tank/data/envs/torch": {"envs", "torch"}, "//tank/data//envs/": {"envs"}, "/tank/data": nil} {
		within, found := cutSourcePath(path, top)
		assert.True(t, found, path)
		assert.Equal(t, want, append([]string(nil), split(within)...), path)
	}
	for _, path := range []string{"/tank/database/a", "/tank", "tank/data/envs", "/envs"} {
		_, found := cutSourcePath(path, top)
		assert.False(t, found, path)
	}
}

// Otherwise a finished warm would stop short of 100%, or pass it.
func TestTheBlocksOfAFileAddUpToItsBytes(t *testing.T) {
	for _, c := range []struct{ size, allocated, want int64 }{
		{size: 100, allocated: 0, want: 100}, // in its inode
		{size: 3*block.Size + 7, allocated: 4 * block.Size, want: 3*block.Size + 7},
		{size: 7 * block.Size, allocated: 4096, want: 4096}, // with holes that the tree doesn't list
	} {
		f := fileOf(&tree.Attr{Mode: syscall.S_IFREG, Size: c.size, Blocks: c.allocated / 512})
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
