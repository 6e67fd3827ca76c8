package btrfs

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestADeduplicatedFileNeedsNoLiveWitness(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	writeZeroExtents(t, fs.Subvolume+"/image")
	shell(t, fs.Subvolume, `truncate -s 34M image; head -c 2000000 /dev/urandom >>image; head -c 8M /dev/urandom >plain`)
	first := h.Take()
	h.Scan(first)
	shell(t, fs.Subvolume, "chmod 600 image")
	same := h.Take()
	h.Changes(first, same)
	shell(t, fs.Subvolume, "echo X | dd of=image bs=1M seek=33 conv=notrunc")
	changed := h.Take()
	h.Changes(same, changed)
	shell(t, fs.Subvolume, "rm image")
	sums := func() []string {
		names, err := sumsIn(h.Driver.(*Driver).dir())
		require.NoError(t, err)
		return names
	}
	require.Len(t, sums(), 3, "only the file at risk has any")

	all := []*drivertest.Taken{first, same, changed}
	for _, taken := range all {
		image := h.Path(taken.Snapshot) + "/image"
		shell(t, fs.Subvolume, "cp --reflink=never --sparse=always "+image+" backup")
		fs.Deduplicate(fs.Subvolume+"/backup", image)
	}
	h.Restart(fs.Remount)
	for _, taken := range all {
		require.NoError(t, h.Read(taken, "image"))
	}

	path := h.Path(first.Snapshot)
	want, err := os.ReadFile(path + "/image")
	require.NoError(t, err)
	h.Unlock(path)
	shell(t, path, "fallocate -p -o 34M -l 4K image; echo X | dd of=image bs=1M seek=33 conv=notrunc; truncate -s -1 image")
	fs.Btrfs("property", "set", "-ts", path, "ro", "true")
	r, err := h.Driver.Open(t.Context(), first.UUID, first.Ref("image"))
	require.NoError(t, err)
	got := make([]byte, 300_000)
	for _, at := range []int{33 * mib, 34 * mib, len(want) - len(got) - 1} {
		_, err = r.ReadAt(got, int64(at))
		require.ErrorIs(t, err, driver.ErrGone, at)
	}
	_, err = r.ReadAt(got, 35*mib+1)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want[35*mib+1:][:len(got)], got))
	require.NoError(t, r.Close())

	require.NoError(t, h.Driver.Release(t.Context(), first.UUID))
	require.Len(t, sums(), 2)
	fs.Btrfs("subvolume", "delete", h.Path(same.Snapshot))
	_, err = h.Driver.Held(t.Context())
	require.NoError(t, err)
	require.Len(t, sums(), 1)
}

func TestAFileThatAnEarlierReleaseListedGetsChecksums(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	writeZeroExtents(t, fs.Subvolume+"/image")
	older, dir := h.Take(), h.Driver.(*Driver).dir()
	dropSums(dir, func(uuid.UUID) bool { return true })
	require.NoError(t, unix.Fremovexattr(int(dir.Fd()), surveyedXattr))
	newer := *older // The harness would scan it.
	var err error
	newer.Snapshot, err = h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.Empty(t, h.Changes(older, &newer))
	shell(t, fs.Subvolume, "truncate -r image sparse; rm image")
	fs.Deduplicate(fs.Subvolume+"/sparse", h.Path(newer.Snapshot)+"/image")
	require.NoError(t, h.Read(&newer, "image"))
}

func TestOnlyTheChangedPartsOfAFragmentedFileAreSampled(t *testing.T) {
	t.Parallel()
	const pages = 32 << 10
	fs := btrfstest.New(t, imageSize, "noatime")
	d, err := Open(fs.Config())
	require.NoError(t, err)
	defer d.Close()
	db, err := os.Create(fs.Subvolume + "/db")
	require.NoError(t, err)
	defer db.Close()
	object, err := inodeOf(db)
	require.NoError(t, err)
	var older *snapshot
	// change gives each of those pages an extent, and returns the diff's samples and the newer's checksums.
	change := func(from, to int64, fill byte) (samples int, hasSums bool) {
		for first := range int64(2) {
			for page := from + first; page < to; page += 2 {
				_, err := db.WriteAt(bytes.Repeat([]byte{fill}, 4096), page*4096)
				require.NoError(t, err)
			}
			require.NoError(t, db.Sync())
		}
		taken, err := d.Take(t.Context())
		require.NoError(t, err)
		newer, err := d.find(taken.UUID)
		require.NoError(t, err)
		t.Cleanup(func() { newer.top.Close() })
		base, ignore := cmp.Or(older, &snapshot{}), func([]driver.File) error { return nil }
		require.NoError(t, d.list(t.Context(), base, newer, nil, ignore))
		s, err := d.newSummer(base, newer)
		require.NoError(t, err)
		samples = len(s.groups(object, s.since(&driver.File{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Ino(object)}}})))
		sums, err := summed(newer.hold)
		require.NoError(t, err)
		older = newer
		return samples, sums[object]
	}
	samples, hasSums := change(0, pages, 1)
	require.True(t, samples > 100 && !hasSums, samples)
	samples, hasSums = change(pages/2, pages/2+1, 2)
	require.True(t, samples > 0 && samples < 16 && !hasSums, samples)

	// Two groups' worth of zeros has a whole group in it, though it is written a little at a time.
	for from := int64(20_000); from < 20_520; from += 130 {
		_, hasSums = change(from, from+130, 0)
	}
	require.True(t, hasSums)
	_, hasSums = change(0, 1, 2)
	require.True(t, hasSums, "a change elsewhere leaves it at risk")
}

func TestFrozenChecksums(t *testing.T) {
	require.Equal(t, ".farsnap-sums-v1-01020304-0506-0708-090a-0b0c0d0e0f10-257", sumsName(uuid.MustParse("01020304-0506-0708-090a-0b0c0d0e0f10"), 257))
	want, dir := append(make([]byte, 256<<10), "end"...), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "file"), want, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "sums"), le.AppendUint64(make([]byte, 8), 0xdb094cf03a2a4d3e), 0o600))
	sums, err := os.Open(filepath.Join(dir, "sums"))
	require.NoError(t, err)
	r, err := openSummed(sums, func() (*os.File, error) { return os.Open(filepath.Join(dir, "file")) }, driver.ErrGone)
	require.NoError(t, err)
	defer r.Close()
	got := make([]byte, len(want))
	_, err = r.ReadAt(got, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))
}
