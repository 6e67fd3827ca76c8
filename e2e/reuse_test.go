package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// writeAt puts a MiB of random bytes in a live file, and returns all that it then holds.
func (s *site) writeAt(name string, offset int64) []byte {
	file, err := os.OpenFile(s.live(name), os.O_WRONLY, 0)
	require.NoError(s.t, err)
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	_, err = file.WriteAt(data, offset)
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
	data, err = os.ReadFile(s.live(name))
	require.NoError(s.t, err)
	return data
}

func TestAppendsAndPatchesCrossAlone(t *testing.T) {
	const size, little = 48<<20 + 777, 2 << 20
	s := newSite(t)
	want := s.write("data", size)
	s.up()
	pins := 0
	crossing := func(name string, want []byte) int64 {
		s.snapshot()
		pins++
		view := s.mount("worker-0", "--pin", fmt.Sprint("job-", pins))
		return s.Moved(func() { s.requireFile(view+"/"+name, want) })
	}
	assert.Greater(t, crossing("data", want), int64(size))
	assert.Less(t, crossing("data", s.writeAt("data", size)), int64(little), "an append")

	// A patch that keeps the size and the mtime.
	shell(t, `touch -r "$1" "$2"`, s.live("data"), s.live("stamp"))
	want = s.writeAt("data", 20<<20+5)
	shell(t, `touch -r "$2" "$1"`, s.live("data"), s.live("stamp"))
	assert.Less(t, crossing("data", want), int64(little), "a patch")

	require.NoError(t, os.Truncate(s.live("data"), 30<<20+1))
	require.NoError(t, os.Truncate(s.live("data"), 31<<20))
	want = slices.Concat(want[:30<<20+1], make([]byte, 1<<20-1))
	assert.Less(t, crossing("data", want), int64(little), "a truncation")

	require.NoError(t, os.Rename(s.live("data"), s.live("moved")))
	other := s.write("data", len(want))
	assert.Less(t, crossing("moved", s.writeAt("moved", 0)), int64(little), "a rename and a patch")
	assert.Greater(t, crossing("data", other), int64(len(other)), "another file under the old name")
}

func TestEvacuationReusesTheNewerVersion(t *testing.T) {
	const size = 48 << 20
	s := newSite(t)
	old := s.write("data", size)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 2, Workers: 1, HoldBudget: 8 << 20})
	oldView := s.mount("worker-0", "--pin", "old", "--read-timeout", "20s")
	patched := s.writeAt("data", 5<<20)
	s.snapshot()
	s.requireFile(s.mount("worker-0", "--pin", "new")+"/data", patched)

	moved := s.Moved(func() {
		s.write("data", size) // The holds now pass the budget.
		s.snapshot()
		s.awaitHeld(func(held []uint64) bool { return slices.Equal(held, []uint64{3}) })
	})
	assert.Less(t, moved, int64(3<<20))
	s.link(lab.LinkCut)
	s.requireFile(oldView+"/data", old)
}

func TestAPatchCrossesAloneBetweenPlainCopies(t *testing.T) {
	s := newSite(t)
	publish := func(name string) {
		shell(t, `cp -a "$1" "$2"`, s.btrfs.Subvolume, s.btrfs.Mount+"/"+name)
		require.NoError(t, lab.FinishCopy(s.btrfs.Mount+"/"+name))
	}
	old := s.write("data", 24<<20)
	publish("copy-1")
	s.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: s.btrfs.Mount + "/copy-*"}, Catalogs: 1, Workers: 1})
	s.requireFile(s.mount("worker-0", "--pin", "old")+"/data", old)

	patched := s.writeAt("data", 5<<20)
	publish("copy-2")
	s.snapshot()
	view := s.mount("worker-0", "--pin", "new")
	assert.Less(t, s.Moved(func() { s.requireFile(view+"/data", patched) }), int64(2<<20))
}

func TestACopyCrossesOnlyIfItIsAnothersSecret(t *testing.T) {
	const size = 8<<20 + 777
	s := newSite(t)
	want := s.write("first", size)
	shell(t, `cd "$1" && chmod 644 first && mkdir -m 755 open own && mkdir -m 750 closed && mkdir -m 755 closed/open &&
		for copy in open/public open/private closed/open/public own/private own/second; do cp -p first $copy; done &&
		chmod 600 */private own/second && chown -R 1001 open closed && chown 1002 open/private && chown 1003 open/public`, s.live(""))
	s.up()
	view := s.mount("worker-0")
	crossing := func(name string) int64 { return s.Moved(func() { s.requireFile(view+"/"+name, want) }) }
	assert.Greater(t, crossing("first"), int64(size))
	assert.Greater(t, crossing("own/private"), int64(size), "a private copy of a public file")
	assert.Less(t, crossing("own/second"), int64(size/2), "the same owner's")
	assert.Less(t, crossing("open/public"), int64(size/2), "one that all may read")
	assert.Greater(t, crossing("open/private"), int64(size))
	assert.Greater(t, crossing("closed/open/public"), int64(size))
}
