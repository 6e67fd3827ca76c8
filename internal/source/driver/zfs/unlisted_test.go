package zfs

import (
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

// spoil keeps the byte that it overwrites.
const spoil = "dd if=$disk of=/tmp/$P.$at skip=$at bs=1 count=1; dd if=/dev/zero"

// overwrite runs a dd on each place of the disk that had the marker, while the pool is exported.
func (f *follower) overwrite(dd string) {
	f.h.Restart(func() {
		f.shell(`cd /; until zpool export $P; do sleep 1; done; disk=/tmp/$P.disks/a
				[ -e /tmp/$P.places ] || strings -t d $disk | awk '/^ *[0-9]+ .*AGE-tHiS-bLo/ { print $1 }' >/tmp/$P.places
				for at in $(cat /tmp/$P.places); do ` + dd + ` seek=$at of=$disk bs=1 count=1 conv=notrunc; done
				zpool import -N -d /tmp/$P.disks $P; zfs mount $D`)
	})
}

// diff requires that the changes lead to what a scan gives.
func (f *follower) diff(older *drivertest.Taken, snapshot driver.Snapshot) *drivertest.Taken {
	t := f.t
	var mu sync.Mutex
	files := maps.Clone(older.Files)
	require.NoError(t, f.driver.Changes(t.Context(), older.UUID, snapshot.UUID, func(batch []driver.File) error {
		mu.Lock()
		defer mu.Unlock()
		for _, file := range batch {
			if files[file.Attr.Ino] = file; len(file.Links) == 0 {
				delete(files, file.Attr.Ino)
			}
		}
		return nil
	}))
	newer := f.h.Listed(snapshot)
	require.Len(t, files, len(newer.Files))
	for ino, want := range newer.Files {
		require.Equal(t, want.Attr, files[ino].Attr)
		require.ElementsMatch(t, want.Links, files[ino].Links)
	}
	return newer
}

func (f *follower) hold() driver.Snapshot {
	snapshot, err := f.driver.Take(f.t.Context())
	require.NoError(f.t, err)
	return snapshot
}

func TestADamagedDirectoryFailsOnlyItself(t *testing.T) {
	t.Parallel()
	// Random names keep a directory's block from being compressed into its pointer.
	const fill = "fill() { for n in $(seq 20); do touch $1/$(head -c 16 /dev/urandom | md5sum | head -c 30); done; touch $1/DAMAGE-tHiS-bLoCk; }; "
	f := follow(newSite(t, newPool(t), ""), "mkdir -p old/sub moved; echo one >old/linked; ln old/linked link; zfs create -o mountpoint=/$D/old/child $D/child")
	f.shell(fill + "mkdir new; mv moved new; fill old; fill new; touch f old/sub/x old/child/x new/moved/x")
	f.overwrite(spoil)

	snapshot := f.hold()
	require.ErrorContains(t, f.driver.Changes(t.Context(), f.last.UUID, snapshot.UUID, func([]driver.File) error { return nil }), "a directory is damaged")
	damaged := f.diff(f.last, snapshot)
	files := f.scan(snapshot)
	require.Equal(t, "f link new old", namesOf(files))
	require.Equal(t, []tree.Xattr{{Name: tree.UnreadableXattr, Value: "unlisted"}}, files["old"].Xattrs)
	require.Equal(t, files["old"].Xattrs, files["new"].Xattrs)

	f.h.Restart(func() {})
	damaged = f.diff(damaged, f.hold())
	f.overwrite("dd if=/tmp/$P.$at")
	mended := f.diff(damaged, f.hold())
	require.Subset(t, strings.Fields(namesOf(f.scan(mended.Snapshot))), []string{"old/sub/x", "old/child/x", "new/moved/x"})
}

func TestADamagedBlockOfObjectsFailsOnlyItsDirectory(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "mkdir d; touch f")
	// A short link's target is in its object. The files around it keep others out of its block.
	f.shell("cd d; touch $(seq -w 300); ln -s DAMAGE-tHiS-bLoCk link; touch $(seq 1000 1300)")
	f.overwrite(spoil)
	snapshot := f.hold()
	require.ErrorContains(t, f.driver.Changes(t.Context(), f.last.UUID, snapshot.UUID, func([]driver.File) error { return nil }), "a directory is damaged")
	damaged := f.diff(f.last, snapshot)
	f.shell("touch g")
	files := f.scan(f.diff(damaged, f.hold()).Snapshot)
	require.Equal(t, "d f g", namesOf(files))
	require.Len(t, files["d"].Xattrs, 1)
}
