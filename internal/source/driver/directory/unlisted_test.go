package directory

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

// namesOf marks each unlisted directory with a question mark.
func namesOf(files map[tree.Ino]driver.File) (names []string) {
	for f := range maps.Values(files) {
		names = append(names, f.Links[0].Name+map[bool]string{true: "?"}[f.Attr.IsUnlisted()])
	}
	slices.Sort(names)
	return names[1:]
}

func TestADamagedDirectoryFailsOnlyItself(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "mkfs.ext4", "debugfs")
	s := mounting(t)
	h := drivertest.New(t, s.subject(""))
	s.shell(`mkdir -p data/a/names/below data/inode data/z snaps/1; touch data/a/names/x data/inode/bad data/inode/good; echo one >data/z/f
		mkfs.ext4 -q -d data img 16M; debugfs -w -R "rmdir lost+found" img; cp img sound
		debugfs -w -R "zap_block -f /a/names 0" img; debugfs -w -R "clri /inode/bad" img; mount -o loop,ro img snaps/1; publish snaps/1`)
	take := func() *drivertest.Taken {
		snapshot, err := h.Driver.Take(t.Context())
		require.NoError(t, err)
		return h.Listed(snapshot)
	}
	damaged := take()
	require.Equal(t, []string{"a", "f", "inode?", "names?", "z"}, namesOf(damaged.Files))
	requireNothingNew(t, h)

	// The disk is mended under the mount.
	s.shell("dd if=sound of=img conv=notrunc,fsync; blockdev --flushbufs $(findmnt -no SOURCE snaps/1)")
	require.Equal(t, []string{"a", "bad", "below", "f", "good", "inode", "names", "x", "z"}, namesOf(take().Files))
	requireNothingNew(t, h)
	difference, err := h.Driver.(driver.Reholder).Audit(t.Context(), damaged.UUID)
	require.NoError(t, err)
	require.Empty(t, difference)

	h.Restart(func() { require.NoError(t, os.RemoveAll(s.stateDir)) })
	require.NoError(t, h.Driver.(driver.Reholder).Rehold(t.Context(), damaged.Snapshot, h.Listing(damaged)))
	require.Equal(t, damaged.Files, h.Scan(damaged))
}
