package recovery

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

func TestOnlySoManyAncestorsAreKept(t *testing.T) {
	dir := t.TempDir()
	var all tree.History
	for _, number := range []uint64{1, 1000, maxAncestors + 1000} {
		all = append(all, tree.Snapshot{Number: number, UUID: uuid.New()})
		require.NoError(t, NoteAncestors(dir, all[len(all)-1:]))
	}
	require.Equal(t, []bool{false, true, true}, []bool{IsAncestor(dir, all[0]), IsAncestor(dir, all[1]), IsAncestor(dir, all[2])})
}
