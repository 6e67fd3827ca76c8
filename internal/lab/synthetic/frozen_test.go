package synthetic

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// The state stands for trees, so the sample has their digest beside it.
func TestFrozen(t *testing.T) {
	cfg := config.Synthetic{Files: 1000, Seed: 3, Changes: []int64{40}}
	digest := func(t *testing.T, d *Driver) string {
		held, err := d.Held(t.Context())
		require.NoError(t, err)
		require.Len(t, held, 2)
		var mu sync.Mutex
		var sum tree.Digest
		for _, s := range held {
			require.NoError(t, d.Scan(t.Context(), s.UUID, func(files []driver.File) error {
				mu.Lock()
				defer mu.Unlock()
				for _, f := range files {
					sum = sum.Add(tree.DigestOf([]byte(f.Links[0].Name), tree.AppendAttr(s.UUID[:], &f.Attr, &tree.Usual)))
				}
				return nil
			}))
		}
		require.NoError(t, d.Close())
		return sum.String()
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			d, err := Open(cfg, dir)
			require.NoError(t, err)
			for range 2 {
				_, err := d.Take(t.Context())
				require.NoError(t, err)
			}
			require.NoError(t, os.WriteFile(filepath.Join(dir, "digest"), []byte(digest(t, d)), 0o600))
		},
		Read: func(t *testing.T, dir string) error {
			d, err := Open(cfg, dir)
			if err != nil {
				return err
			}
			written, err := os.ReadFile(filepath.Join(dir, "digest"))
			require.NoError(t, err)
			require.Equal(t, string(written), digest(t, d))
			return nil
		},
		Supersede: frozen.StateFile(stateFile, stateFormat),
	}.Test(t)
}
