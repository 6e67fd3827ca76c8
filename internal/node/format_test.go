package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
)

func TestANewerFormatOfOnePartLeavesTheWholeNodeUntouched(t *testing.T) {
	t.Parallel()
	for known, newer := range map[string]string{"catalog/v2": "catalog/v3", "store/format-5": "store/format-6"} {
		t.Run(newer, func(t *testing.T) {
			t.Parallel()
			c := plan(t, options{})
			n := c.catalogs[0]
			n.cfg.Node.Store = &config.Store{Capacity: 1 << 30, CacheSize: 16 << 20}
			start(append(c.destination(), c.source)...)
			c.awaitHead(1)
			stop(n)
			require.NoError(t, os.Rename(filepath.Join(n.dir, known), filepath.Join(n.dir, newer)))
			// Opening the control state deletes this, however soon the node then stops.
			require.NoError(t, os.Mkdir(filepath.Join(n.dir, "control", "etcd-unfinished"), 0o700))
			frozen.RequireRefused(t, n.dir, func() error { return n.run(context.Background()) })
		})
	}
}

func TestNothingIsWrittenBelowANodeDirThatIsNotMounted(t *testing.T) {
	t.Parallel()
	n, bare, other := plan(t, options{}).catalogs[0], t.TempDir(), t.TempDir()
	n.cfg.Node.Dir = bare
	n.cfg.Node.Store = &config.Store{Capacity: 1 << 30, CacheSize: 16 << 20, Dirs: []string{bare, other}}
	require.NoError(t, os.Mkdir(filepath.Join(other, "store"), 0o700))
	require.NoError(t, durable.Save(filepath.Join(other, "store", "disks.json"), 1, map[string]string{bare: bare}))
	require.ErrorContains(t, n.run(context.Background()), "nothing is mounted")
	written, err := os.ReadDir(bare)
	require.NoError(t, err)
	require.Empty(t, written)
}
