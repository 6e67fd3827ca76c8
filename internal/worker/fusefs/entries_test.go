package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

func TestEntriesAreBoundedAndKeepWhatIsUsed(t *testing.T) {
	all := NewEntries(MaxEntriesBytes)
	first, second := all.forMount(), all.forMount()
	entry := func(ino int) *tree.Entry {
		return &tree.Entry{Link: tree.Link{Parent: 9}, Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Ino(ino)}, Size: int64(ino)}}
	}
	used := entry(2)
	used.Xattrs = []tree.Xattr{{Name: "user.a", Value: "b"}}
	first.put(used)
	var got tree.Entry
	assert.False(t, second.get(2, &got), "another mount may have another snapshot")

	const count = 2*generationEntries + 1000
	for ino := range count {
		second.put(entry(ino))
		if ino%100_000 == 0 {
			require.True(t, first.get(2, &got))
			require.Equal(t, *used, got)
		}
	}
	assert.False(t, second.get(2, &got))
	for _, ino := range []int{count - 1, count - generationEntries} {
		require.True(t, second.get(tree.Ino(ino), &got))
		assert.Equal(t, *entry(ino), got)
	}
	assert.LessOrEqual(t, len(all.newer.offsets)+len(all.older.offsets), 2*generationEntries)
}

func TestEntriesKeepToASmallerSize(t *testing.T) {
	all := NewEntries(MaxEntriesBytes / 100)
	mount := all.forMount()
	for ino := range tree.Ino(generationEntries / 10) {
		mount.put(&tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: ino}}})
	}
	assert.LessOrEqual(t, len(all.newer.offsets)+len(all.older.offsets), 2*generationEntries/100+2)
}
