package loader

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/mounts"
)

func TestTheProbeGivesAVerdict(t *testing.T) {
	testenv.NeedFUSE(t)
	err := Probe()
	t.Log(mounts.Release(), err)
	if err != nil {
		require.ErrorContains(t, err, errDirty.Error())
		require.Less(t, mounts.Version(mounts.Release()), 6_011)
	}
}

func TestOnlyWhatIsSafeIsPushed(t *testing.T) {
	page := pageSize
	file := tree.Stub{Size: block.Size + page + 5}
	for _, c := range []struct {
		start, end    int64
		newer, before int64 // on a kernel that clears last pages, and on one that doesn't
	}{
		{0, block.Size, block.Size, block.Size},
		{block.Size, file.Size, page + 5, page},
		{block.Size + page, file.Size, 5, 0},
		{0, page + 1, page, page},
		{block.Size, file.Size + 1, 0, 0},
		{1, page + 1, 0, 0},
		{-page, page, 0, 0},
		{0, file.Size, 0, 0},
		{page, 0, 0, 0},
	} {
		e := list.Errand{File: file, Part: tree.Range{Start: c.start, End: c.end}}
		assert.EqualValues(t, c.newer, pushable(e, true), e.Part)
		assert.EqualValues(t, c.before, pushable(e, false), e.Part)
	}
}

func TestErrandsThatOverflowADeskAreLaidInRounds(t *testing.T) {
	for _, c := range []struct{ name, size int }{{1, 1}, {list.MaxPathBytes, 1}, {1, block.Size}, {1, block.Size/3 + 1}} {
		errands := make([]list.Errand, 600)
		for i := range errands {
			size := int64(c.size)
			errands[i] = list.Errand{Path: strings.Repeat("x", c.name), File: tree.Stub{Ino: tree.Ino(i + 1), Size: size}, Part: tree.Range{End: size}}
		}
		contents := func(node uint64) []byte { return bytes.Repeat([]byte{byte(node)}, c.size) }
		d, next := new(desk), uint64(1)
		for len(errands) > 0 {
			d.lay(errands, true, func(e list.Errand, into []byte) bool {
				copy(into, contents(uint64(e.File.Ino)))
				return e.File.Ino%7 != 0
			})
			errands = errands[d.count:]
			for _, o := range d.orders[:d.count] {
				require.Equal(t, next, o.node)
				require.Equal(t, c.name, bytes.IndexByte(d.names[o.name:], 0))
				if next++; o.node%7 == 0 {
					require.Zero(t, o.length, "its bytes weren't there")
				} else {
					require.True(t, bytes.Equal(contents(o.node), d.data[o.data:][:o.length]))
				}
			}
		}
		require.EqualValues(t, 601, next)
	}
}

// A job may be waiting behind the thread, beyond the reach of signals.
func TestALoaderEndsIfItsAgentGoesOrStopsAnswering(t *testing.T) {
	tether, agent, err := os.Pipe()
	require.NoError(t, err)
	defer tether.Close()
	threads := make([]thread, list.Hands)
	threads[1].progress.Add(1)
	assert.ErrorIs(t, awaitEnd(tether, threads), errStalled)
	threads[1].progress.Add(1)
	agent.Close()
	assert.NoError(t, awaitEnd(tether, threads))
}
