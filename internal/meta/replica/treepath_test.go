package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
)

func TestFrozen(t *testing.T) {
	sample := []byte("/tank/\xff")
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			var p treePath
			require.NoError(t, p.open(dir))
			require.Nil(t, p.known.Load())
			require.NoError(t, p.save(&pb.TreePath{Path: sample}))
		},
		Read: func(t *testing.T, dir string) error {
			var p treePath
			err := p.open(dir)
			if err == nil {
				require.Equal(t, sample, p.known.Load().GetPath())
			}
			return err
		},
		Supersede: frozen.StateFile(treePathFile, treePathFormat),
	}.Test(t)
}
