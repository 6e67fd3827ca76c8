package loopdisk

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
)

func TestADiskLosesWhatWasNotSyncedAndFillsUp(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.ext4", "mount")
	at := t.TempDir() + "/disk"
	d, err := New(Ext4, at+".img", at, 64<<20)
	testenv.Need(t, "ext4 on a loop device", err)
	defer func() { require.NoError(t, d.Unmount()) }()

	require.NoError(t, durable.Save(at+"/synced", 1, "kept"))
	require.NoError(t, os.WriteFile(at+"/unsynced", []byte("lost"), 0o600))
	require.NoError(t, d.CutPower())
	require.NoError(t, d.RestorePower())
	require.NoError(t, durable.Load(at+"/synced", 1, new(string)))
	require.NoFileExists(t, at+"/unsynced")

	free, err := d.Fill()
	require.NoError(t, err)
	require.ErrorIs(t, os.WriteFile(at+"/more", make([]byte, 64<<10), 0o600), unix.ENOSPC)
	require.NoError(t, free())
	require.NoError(t, os.WriteFile(at+"/more", make([]byte, 64<<10), 0o600))
}
