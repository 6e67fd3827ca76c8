package source

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/reign"
)

func TestASingleSourcesPauseOutlastsSourceDirOnceThereAreSeveralMachines(t *testing.T) {
	for _, on := range []bool{true, false} {
		dir := t.TempDir()
		_, err := new(pauseState).set(dir, on)
		require.NoError(t, err)
		r, err := reign.Place(t.TempDir()+"/place").Found(0, &pb.SourceMachine{})
		require.NoError(t, err)
		for _, sourceDir := range []string{dir, t.TempDir()} {
			var p pauseState
			require.NoError(t, cmp.Or(p.load(sourceDir), p.inherit(t.Context(), r, sourceDir)))
			require.Equal(t, on, p.on())
		}
	}
}
