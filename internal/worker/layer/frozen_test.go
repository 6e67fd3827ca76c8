package layer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/worker/local"
)

// Layers outlast an upgrade of the agent, and kept directories any number of them.
func TestFrozen(t *testing.T) {
	base := Base{Snapshot: uuid.UUID{1}, Number: 7, Subtree: []byte("projects/\xff")}
	spec := Spec{
		UID: 1001, GIDs: []uint32{50, 1001}, View: "view", Size: MinSize, Since: time.Unix(1_800_000_000, 0).UTC(),
		Process: local.Process{PID: 2, Started: 3}, JobFile: "/agent/slurm/4.json", Keep: []byte("/home/\xff"), Base: base,
	}
	noted := baseline{origin{Kept: uuid.UUID{2}}, map[string]stamp{"a": {Ino: 11, Ctime: 12, IsDir: true}, "a/\xff": {Ino: 13, Ctime: 14}}}
	listed := manifest{ID: uuid.UUID{2}, Base: base, Removed: [][]byte{[]byte("a/\xfe")}}
	start, err := os.Getwd()
	require.NoError(t, err)
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			defer t.Chdir(start)
			require.NoError(t, os.MkdirAll(filepath.Join(dir, "kept", ownDir), 0o700))
			t.Chdir(dir + "/kept")
			require.NoError(t, kept{manifest: listed}.saveManifest())
			require.NoError(t, os.MkdirAll(dir+"/layers/id", 0o700))
			t.Chdir(dir + "/layers/id")
			require.NoError(t, noted.write())
			require.NoError(t, durable.Save(recordFile, format, spec))
		},
		Read: func(t *testing.T, dir string) error {
			defer t.Chdir(start)
			s, err := Open(dir, 0, nil)
			if err != nil {
				return err
			}
			require.Equal(t, spec, s.layers["id"].Spec)
			t.Chdir(s.layers["id"].dir)
			b, err := loadBaseline()
			require.NoError(t, err)
			require.Equal(t, noted, b)
			k, err := openKept(dir+"/kept", nil, Base{}, unix.LOCK_SH)
			require.NoError(t, err)
			require.Equal(t, listed, k.manifest)
			return k.lock.Close()
		},
		Supersede: frozen.StateFile("layers/id/"+recordFile, format),
	}.Test(t)
}
