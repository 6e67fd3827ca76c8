package source

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
)

func TestOnlySoManyAncestorsAreKept(t *testing.T) {
	s := &daemon{cfg: &config.Source{Dir: t.TempDir()}}
	var all tree.History
	for _, number := range []uint64{1, 1000, maxAncestors + 1000} {
		all = append(all, tree.Snapshot{Number: number, UUID: uuid.New()})
		require.NoError(t, s.noteAncestors(all[len(all)-1:]))
	}
	require.Equal(t, []bool{false, true, true}, []bool{s.isAncestor(all[0]), s.isAncestor(all[1]), s.isAncestor(all[2])})
}
