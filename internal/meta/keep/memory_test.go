package keep

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools last for one more.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARuleIsChargedTheMemoryThatItTakes(t *testing.T) {
	c, m := openCatalog(t), catalogtest.New(1)
	var listed []string
	for i := range 5000 {
		m.Add(m.Add(tree.Root, fmt.Sprint("d", i), syscall.S_IFDIR), "f", syscall.S_IFREG)
		listed = append(listed, fmt.Sprintf("/d%d/f", i))
	}
	for ino, f := range m.Files {
		f.Attr.Size, f.Attr.Holes = 1000, ""
		m.Files[ino] = f
	}
	snapshot := m.Fold(t, c, catalog.Full).Snapshot
	for name, paths := range map[string][]string{"a list": listed, "directories": {"/"}, "a pattern": {"/*/f"}, "patterns": {"/*/f*", "/none"}, "matched directories": {"/d*"}} {
		x, r := &index{catalog: c, snapshot: snapshot, watchers: watchers{}}, &rule{Rule: &pb.Rule{Owner: &pb.Owner{}}}
		x.begin(r, paths)
		require.NoError(t, x.reading(func() (err error) {
			for len(r.todo) > 0 && err == nil {
				err = x.grow(r)
			}
			return err
		}))
		require.GreaterOrEqual(t, r.total.files, int64(5000), name)
		charged, with := r.memory, liveHeap()
		runtime.KeepAlive(x)
		runtime.KeepAlive(r)
		taken := with - liveHeap()
		assert.InEpsilon(t, taken, charged, 0.33, name)
	}
}
