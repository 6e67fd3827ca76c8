package btrfs

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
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
				held, err := h.Driver.Held(t.Context())
				require.NoError(t, err)
				require.False(t, held[0].Partial || held[1].Partial)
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
		held, err := h.Driver.Held(t.Context())
		require.NoError(t, err)
		require.True(t, held[len(held)-2].Partial, "no pin may move there after: %s", edit)
		require.False(t, held[len(held)-1].Partial)
	}
}

// An edit within the snapshot's own tick, or after the clock has stepped back, has no later time.
func TestADiffLooksAtWhatWasRewrittenInItsBase(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	shell(t, fs.Mount, `echo live tree >data/label; sync; touch data/other; sync; btrfs subvolume snapshot data site
		sleep 0.02; echo an edit.. >site/label; sync; btrfs property set -ts site ro true`)
	h := drivertest.New(t, childSubvolume(t, fs))
	site, err := openSubvolume(fs.Mount + "/site")
	require.NoError(t, err)
	defer site.Close()
	info, err := infoOf(site)
	require.NoError(t, err)
	name := fmt.Sprintf("%s%s-%d-%s", namePrefix, time.Now().Add(time.Hour).UTC().Format(timeLayout), info.created, info.parent)
	edited, err := h.Driver.(*Driver).create(name, site)
	require.NoError(t, err)

	next := h.Take()
	var changed atomic.Bool
	require.NoError(t, h.Driver.Changes(t.Context(), edited.UUID, next.UUID, func(files []driver.File) error {
		for _, f := range files {
			if f.Attr.Ino == next.Inos["label"] {
				changed.Store(!f.SameContents)
			}
		}
		return nil
	}))
	require.True(t, changed.Load())
}

func TestAFileWhoseCtimeDeduplicationSetIsStillRead(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	writeZeroExtents(t, fs.Subvolume+"/image")
	shell(t, fs.Subvolume, "truncate -r image sparse; seq 9999 >edited")
	older := h.Take()
	dropSums(h.Driver.(*Driver).dir(), func(uuid.UUID) bool { return true }) // as on a full disk
	path := h.Path(older.Snapshot)
	fs.Deduplicate(fs.Subvolume+"/sparse", path+"/image")
	require.NoError(t, h.Read(older, "image"), "before the tree shows it")
	h.Unlock(path)
	shell(t, path, "fallocate -p -l 4096 edited")
	fs.Btrfs("property", "set", "-ts", path, "ro", "true")

	require.NoError(t, h.Read(older, "image"))
	require.ErrorIs(t, h.Read(older, "edited"), driver.ErrGone)
	require.False(t, h.Changes(older, h.Take())[older.Inos["edited"]].SameContents)
}

// writeZeroExtents makes a file of 32 MiB in which each page is an extent.
func writeZeroExtents(t *testing.T, path string) {
	image, err := os.Create(path)
	require.NoError(t, err)
	defer image.Close()
	for first := range int64(2) {
		for page := first; page < 8192; page += 2 {
			_, err := image.WriteAt(make([]byte, 4096), page*4096)
			require.NoError(t, err)
		}
		require.NoError(t, image.Sync())
	}
}

func TestALiveFileThatHasChangedVouchesForItsOldParts(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	writeZeroExtents(t, fs.Subvolume+"/image")
	// Zeros, a hole, and three MiB of data.
	shell(t, fs.Subvolume, `truncate -s 33M image; head -c 3M /dev/urandom >>image; cp --reflink=never --sparse=always image backup
		for f in cloned scrubbed other; do head -c 1M /dev/urandom >$f; done`)
	older := h.Take()
	dropSums(h.Driver.(*Driver).dir(), func(uuid.UUID) bool { return true }) // as on a full disk
	path := h.Path(older.Snapshot)
	want, err := os.ReadFile(path + "/image")
	require.NoError(t, err)
	shell(t, fs.Subvolume, "echo later >>image; echo X | dd of=image bs=1M seek=32 conv=notrunc")
	fs.Deduplicate(fs.Subvolume+"/backup", path+"/image")
	read := func(at int64) error {
		r, err := h.Driver.Open(t.Context(), older.UUID, older.Ref("image"))
		require.NoError(t, err)
		defer r.Close()
		got := make([]byte, mib)
		_, err = r.ReadAt(got, at*mib)
		require.True(t, err != nil || bytes.Equal(want[at*mib:][:mib], got), "MiB %d", at)
		return err
	}
	for at := range int64(36) {
		require.NoError(t, read(at))
	}

	h.Unlock(path)
	shell(t, path, "fallocate -p -o 33M -l 4K image")
	for _, dir := range []string{path, fs.Subvolume} {
		shell(t, dir, "cp --reflink other cloned; fallocate -p -l 4K scrubbed; fallocate -p -o 34M -l 4K image")
	}
	fs.Btrfs("property", "set", "-ts", path, "ro", "true")
	for _, err := range []error{read(33), read(34), h.Read(older, "cloned"), h.Read(older, "scrubbed")} {
		require.ErrorIs(t, err, driver.ErrGone)
	}
	require.NoError(t, read(35))
}
