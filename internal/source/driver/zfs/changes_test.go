package zfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// spacers fills a block of objects, so that those before and after it are in different ones.
const spacers = "mkdir -p spacers; (cd spacers; n=$(ls | wc -l); seq $n $((n+63)) | xargs touch);"

func TestTurningOnACLsOrXattrsIsAChange(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.shell("zfs create $D/a; echo one >a/acl; echo one >a/user; echo one >a/plain")
	require.NoError(t, errors.Join(setACL(s.live()+"/a/acl"), unix.Setxattr(s.live()+"/a/user", "user.a", []byte("b"), 0)))
	f := follow(s, "zfs set acltype=off xattr=off $D")
	require.Equal(t, map[string]bool{"a/acl": true}, f.step("zfs set acltype=posix $D"))
	f.h.Restart(func() {})
	require.Equal(t, map[string]bool{"a/user": true}, f.step("zfs set xattr=sa $D/a"))
	require.Equal(t, map[string]bool{"a/acl": true}, f.step("zfs set acltype=off $D/a"))
}

func TestLargeDnodesCanCoverOldObjects(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), "-o xattr=sa"), "for n in $(seq 20); do mkdir -p old/$n; : >old/$n/a; : >old/$n/b; done")
	// ZFS uses freed numbers again after a mount.
	require.Len(t, f.step("zfs set dnodesize=auto $D; rm -r old; cd /; zpool sync $P; zfs umount $D; zfs mount $D; for n in $(seq 100); do : >/$D/$n; done"), 100)
}

const marker = "DAMAGE-THIS-BLOCK"

// damage spoils the blocks that have the marker, behind the pool's back.
func (s *site) damage() {
	require.Eventually(s.t, func() bool { return s.command("zpool export $P")() == nil }, hang, time.Second)
	disk, err := os.OpenFile("/tmp/"+s.pool+".disks/a", os.O_RDWR, 0)
	require.NoError(s.t, err)
	chunk := make([]byte, 1<<20)
	for at, err := unix.Seek(int(disk.Fd()), 0, unix.SEEK_DATA); err == nil; at, err = unix.Seek(int(disk.Fd()), at+int64(len(chunk)), unix.SEEK_DATA) {
		if n, _ := disk.ReadAt(chunk, at); bytes.Contains(chunk[:n], []byte(marker)) {
			_, err := disk.WriteAt(bytes.ReplaceAll(chunk[:n], []byte(marker), []byte(strings.ToLower(marker))), at)
			require.NoError(s.t, err)
		}
	}
	require.NoError(s.t, disk.Close())
	s.shell("zpool import -d /tmp/$P.disks $P")
}

func TestADamagedXattrCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), "-o compression=off -o xattr=dir"), "touch f")
	require.NoError(t, unix.Setxattr(f.live()+"/f", "user.a", bytes.Repeat([]byte(marker), 100), 0))
	f.h.Restart(f.damage)
	newer, err := f.driver.Take(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.driver.Changes(t.Context(), f.last.UUID, newer.UUID, func([]driver.File) error { return nil }))
	require.Equal(t, []tree.Xattr{{Name: tree.OmittedXattr, Value: "some"}}, f.scan(newer)["f"].Xattrs)
}

// hashHits counts how often ZFS has looked for a block in its cache, for all pools.
func hashHits(t *testing.T) int {
	hits, err := strconv.Atoi(shell(t, "awk '$1 == \"hash_hits\" { print $3 }' /proc/spl/kstat/zfs/dbufstats"))
	require.NoError(t, err)
	return hits
}

// To find a directory's name, Linux would go through about half of its parent's blocks.
func TestAWideParentIsNotSearchedForEachDirectory(t *testing.T) {
	const directories = 6000
	s := newSite(t, newPool(t), "-o sync=disabled")
	long := strings.Repeat("x", 200) // so that a block has few names
	name := func(parent string, i int) string { return fmt.Sprint(s.live(), "/", parent, "/", long, i) }
	s.shell("mkdir narrow wide")
	for i := range directories + 400 {
		require.NoError(t, os.Mkdir(name(map[bool]string{true: "narrow", false: "wide"}[i < 400], i), 0o755))
	}
	h := s.harness()
	older := h.Take()
	// Each change adds to those before it.
	cost := func(change func(i int) error) int {
		for i := range 400 {
			require.NoError(t, change(i))
		}
		newer, err := s.driver.Take(t.Context())
		require.NoError(t, err)
		before := hashHits(t)
		require.NoError(t, s.driver.Changes(t.Context(), older.UUID, newer.UUID, func([]driver.File) error { return nil }))
		return hashHits(t) - before
	}
	narrow := cost(func(i int) error { return os.Chmod(name("narrow", i), 0o700) })
	both := cost(func(i int) error { return os.Chmod(name("wide", 400+i), 0o700) })
	moved := cost(func(i int) error { return os.Rename(name("narrow", i), name("wide", i)) })
	t.Logf("%d, %d and %d blocks", narrow, both, moved)
	require.Less(t, both, 3*narrow)
	require.Less(t, moved, 6*narrow)
}

func TestADamagedBlockCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), "-o compression=off"), "for f in 1 2 3 4 5; do head -c 300000 /dev/urandom >$f; done")
	older := f.last
	// The stream wants 2, and passes 4, which has grown, on its way.
	f.shell("for f in 2 4; do yes " + marker + " | head -c 131072 | dd of=$f conv=notrunc; done; echo >>4; chmod 600 1 3; echo x | dd of=5 conv=notrunc")
	f.last = f.h.Take()
	f.h.Restart(f.damage)
	require.Equal(t, map[string]bool{"1": true, "2": false, "3": true, "4": false, "5": false}, regular(f.h.Changes(older, f.last), f.last))
	require.ErrorIs(t, f.h.Read(f.last, "2"), unix.EIO)
	require.NoError(t, f.h.Read(f.last, "5"))
}

// ZFS changes the hidden file that has an xattr's value before the ctime of its owner. A snapshot can
// come between, and a full quota stops it there.
func TestAnXattrThatChangesAloneArrives(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{"plain": "", "encrypted": encrypted(t)} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, newPool(t), "-o xattr=dir "+options)
			set := func() error { return unix.Setxattr(s.live()+"/f", "user.a", []byte("value"), 0) }
			s.shell(spacers + "echo one >f; chown 1000 f;" + spacers)
			require.NoError(t, set())
			f := follow(s, "")
			f.shell("zfs set userquota@0=1 $D; zpool sync $P")
			require.ErrorIs(t, set(), unix.EDQUOT)
			require.Equal(t, map[string]bool{"f": true}, f.step("zfs set userquota@0=none $D"))
		})
	}
}

// listingWithHook calls before ahead of each List.
type listingWithHook struct {
	driver.Listing
	before func(dir tree.Ino)
}

func (l listingWithHook) List(dir tree.Ino, after string, fn func([]byte, *tree.Attr) bool) error {
	l.before(dir)
	return l.Listing.List(dir, after, fn)
}

// A directory has moved to below a half-written ACL. One in it is opened once by Linux's cache of
// names, which is then dropped before the diff has found the new name.
func TestAStaleNameOnTheWayFailsNoDiff(t *testing.T) {
	f := follow(newSite(t, newPool(t), "-o xattr=dir"), "touch f; mkdir -p x/y torn/to; chown 1000 torn")
	older := f.last
	require.NoError(t, setACL(f.live()+"/torn"))
	f.shell("touch x/y/new; mv x torn/to; zfs set userquota@0=1 $D; zpool sync $P")
	require.ErrorIs(t, setACL(f.live()+"/torn"), unix.EDQUOT)
	f.shell("zfs set userquota@0=none $D")
	f.last = f.h.Take()

	// The scan's cache lasts as long as its mount.
	r, err := f.driver.Open(t.Context(), f.last.UUID, f.last.Ref("f"))
	require.NoError(t, err)
	defer r.Close()
	f.h.Scan(f.last)
	dropped, catalog := make(chan struct{}), f.driver.catalog
	drop := sync.OnceFunc(func() {
		defer close(dropped)
		for range 3 {
			require.NoError(t, os.WriteFile("/proc/sys/vm/drop_caches", []byte("2"), 0))
		}
	})
	f.driver.UseCatalog(func(id uuid.UUID) (driver.Listing, error) {
		l, err := catalog(id)
		return listingWithHook{l, func(dir tree.Ino) {
			switch dir {
			case older.Inos["x/y"]:
				drop()
			case older.Inos["torn/to"]:
				// Any order must pass. The waits only make the hard one likely.
				select {
				case <-dropped:
					time.Sleep(time.Second)
				case <-time.After(10 * time.Second):
				}
			}
		}}, err
	})
	f.h.Changes(older, f.last)
}
