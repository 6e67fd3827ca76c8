package btrfs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

const imageSize = 2 << 30

// subject finds a snapshot's truth by walking it where it shows.
func subject(t *testing.T, fs *btrfstest.FS, cfg config.Btrfs) drivertest.Subject {
	path := func(s driver.Snapshot) string {
		paths, err := filepath.Glob(cfg.Snapshots + "/*" + s.Taken.UTC().Format(timeLayout) + "*")
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		return paths[len(paths)-1]
	}
	return drivertest.Subject{
		Open: func() driver.Driver {
			d, err := Open(cfg)
			require.NoError(t, err)
			return d
		},
		Truth: func(s driver.Snapshot) history.Tree {
			truth, err := history.Walk(path(s))
			require.NoError(t, err)
			return truth
		},
		Live:    cfg.Subvolume,
		Path:    path,
		Unlock:  func(path string) { fs.Btrfs("property", "set", "-ts", path, "ro", "false") },
		Destroy: func(path string) { fs.Btrfs("subvolume", "delete", path) },
	}
}

func childSubvolume(t *testing.T, fs *btrfstest.FS) drivertest.Subject {
	return subject(t, fs, fs.Config())
}

func topLevel(t *testing.T, fs *btrfstest.FS) drivertest.Subject {
	require.NoError(t, os.Remove(fs.Subvolume))
	snapshots, err := DefaultSnapshots(fs.Mount)
	require.NoError(t, err)
	return subject(t, fs, config.Btrfs{Subvolume: fs.Mount, Snapshots: snapshots})
}

// following has the site keep its snapshots in the live subvolume's own tree,
// the hardest place, and prune each when it takes the next.
func following(t *testing.T, fs *btrfstest.FS) drivertest.Subject {
	cfg := fs.Config()
	cfg.Follow = fs.Subvolume + "/.farsnap-site-*"
	s := subject(t, fs, cfg)
	n := 0
	s.Advance = func() {
		old, err := filepath.Glob(cfg.Follow)
		require.NoError(t, err)
		n++
		fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, fmt.Sprintf("%s/.farsnap-site-%d", fs.Subvolume, n))
		for _, path := range old {
			fs.Btrfs("subvolume", "delete", path)
		}
	}
	return s
}

var layouts = []struct {
	name    string
	subject func(*testing.T, *btrfstest.FS) drivertest.Subject
}{{"child subvolume", childSubvolume}, {"top level", topLevel}, {"following", following}}

func TestContract(t *testing.T) {
	for _, layout := range layouts {
		t.Run(layout.name, func(t *testing.T) {
			t.Parallel()
			drivertest.Run(t, func(t *testing.T) drivertest.Subject { return layout.subject(t, btrfstest.New(t, imageSize)) })
		})
	}
}

func shell(t testing.TB, dir, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
}
