package btrfs

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// The names of format 1 stand for an archive, which can't have subvolumes.
func TestFrozen(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	d, err := Open(fs.Config())
	require.NoError(t, err)
	defer d.Close()
	for _, name := range []string{
		"farsnap-v1-20010909T014640.000000001Z-1-01020304-0506-0708-090a-0b0c0d0e0f10",
		"farsnap-v1-20010909T014640.000000002Z",
	} {
		fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, filepath.Join(d.dir().Name(), name))
	}
	holds, err := d.holds()
	require.NoError(t, err)
	require.Len(t, holds, 2)
	for i, h := range holds {
		require.Equal(t, time.Unix(1e9, int64(i+1)).UTC(), h.Taken)
	}
	require.EqualValues(t, 1, holds[0].transid)
	require.Equal(t, "01020304-0506-0708-090a-0b0c0d0e0f10", holds[0].origin.String())
}

func TestFrozenMarks(t *testing.T) {
	t.Parallel()
	d, err := Open(btrfstest.New(t, imageSize).Config())
	require.NoError(t, err)
	defer d.Close()
	d.mount = []byte("this mount")
	for name, value := range map[string]string{"offered": "\x01\x02\x00\x00\x00\x00\x00\x00this mount", "destinations": `["east"," #given=17"]`, "released.300": ""} {
		require.NoError(t, unix.Fsetxattr(int(d.dir().Fd()), "trusted.farsnap.v1."+name, []byte(value), 0))
	}
	transid, known, err := d.offered()
	require.True(t, err == nil && known && transid == 0x201, "%v %v %v", transid, known, err)
	roll, err := d.Destinations()
	require.NoError(t, err)
	require.Equal(t, []string{"east", " #given=17"}, roll)
	require.Equal(t, []uint64{300}, notedReleases(d.dir()))
}

func TestFrozenOwner(t *testing.T) {
	t.Parallel()
	const mark = "0123abcd\x0001020304-0506-0708-090a-0b0c0d0e0f10\x00/var/lib/far snap/driver\x00/tank/data"
	want := owner{"0123abcd", "01020304-0506-0708-090a-0b0c0d0e0f10", "/var/lib/far snap/driver", "/tank/data"}
	dir, err := openDirectory(btrfstest.New(t, imageSize).Mount)
	require.NoError(t, err)
	defer dir.Close()
	require.NoError(t, unix.Fsetxattr(int(dir.Fd()), "trusted.farsnap.v1.owner", []byte(mark), 0))
	require.Equal(t, want, ownerOf(dir))
	require.Equal(t, mark, string(want.encode()))
}

func TestFrozenRecordOfDirectories(t *testing.T) {
	path := filepath.Join(t.TempDir(), dirsFile)
	require.NoError(t, durable.Save(path, 1, json.RawMessage(
		`[{"path":"L3Rhbms=","filesystem":"01020304-0506-0708-090a-0b0c0d0e0f10","subvolume":300,"inode":256,"generation":9}]`)))
	var records []dirRecord
	require.NoError(t, durable.Load(path, dirsFormat, &records))
	require.Equal(t, []dirRecord{{[]byte("/tank"), uuid.MustParse("01020304-0506-0708-090a-0b0c0d0e0f10"), 300, 256, 9}}, records)
}
