package btrfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

const twins = "head -c 1M /dev/urandom >a; cp --reflink=never a b; cp --reflink=never a c; mkdir d; echo small >d/small"

func TestDeduplicationAndBalanceAreNoEdits(t *testing.T) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(layout.name, func(t *testing.T) {
			t.Parallel()
			fs := btrfstest.New(t, imageSize)
			h := drivertest.New(t, layout.subject(t, fs))
			shell(t, h.Live, twins)
			older := h.Take()
			olderPath := h.Path(older.Snapshot)
			shell(t, h.Live, "echo X | dd of=b conv=notrunc status=none; rm d/small")
			newer := h.Take()
			fs.Deduplicate(h.Live+"/a", olderPath+"/b")
			fs.Deduplicate(h.Live+"/a", h.Path(newer.Snapshot)+"/c")
			for _, next := range []func(){
				func() {},
				func() { fs.Btrfs("balance", "start", "--full-balance", fs.Mount) },
				func() { h.Restart(fs.Remount) },
			} {
				next()
				h.ReadAll(older)
				h.ReadAll(newer)
				require.Equal(t, older.Files, h.Scan(older))
				h.Changes(older, newer)
			}
			require.NotContains(t, h.Changes(newer, h.Take()), newer.Inos["c"], "the live file is as it was")
		})
	}
}

func TestADeduplicatedSnapshotOfTheSiteIsAdopted(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	cfg := fs.Config()
	cfg.Follow = fs.Mount + "/site-*"
	h := drivertest.New(t, subject(t, fs, cfg))
	shell(t, fs.Subvolume, twins+"; btrfs subvolume snapshot -r . ../site-1")
	fs.Deduplicate(fs.Subvolume+"/a", fs.Mount+"/site-1/b")
	h.ReadAll(h.Take())
}

// Each edit is hidden among deduplication, and the snapshot is locked again.
func TestEditsRuleOutDiffs(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, twins)
	for _, edit := range []string{"rm d/small", "mv c d", "chmod 600 c", "touch d/new; rm d/new", "fallocate -p -l 4096 b; touch -r a b"} {
		older := h.Take()
		path := h.Path(older.Snapshot)
		h.Unlock(path)
		shell(t, path, edit)
		fs.Btrfs("property", "set", "-ts", path, "ro", "true")
		fs.Deduplicate(fs.Subvolume+"/c", path+"/a")
		require.ErrorIs(t, h.Driver.Changes(t.Context(), older.UUID, h.Take().UUID, nil), driver.ErrGone, edit)
		require.NoError(t, h.Read(older, "a"))
	}
}
