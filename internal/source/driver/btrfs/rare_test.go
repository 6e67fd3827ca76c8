package btrfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// TestRareOperations tries, one to a snapshot, what the random histories don't.
func TestRareOperations(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, `touch inplace; chattr +C inplace; fallocate -l 1M inplace; fallocate -l 1M reserved
		head -c 1M /dev/urandom >plain; cp --reflink=never plain twin; echo one >inline; echo two >other; seq 99999 >text`)
	const overwrite = "dd if=/dev/urandom bs=4k count=3 seek=5 conv=notrunc status=none "
	in := func(script string) func() { return func() { shell(t, fs.Subvolume, script) } }
	taken := []*drivertest.Taken{h.Take()}
	for _, change := range []func(){
		in(overwrite + "of=inplace oflag=direct"),
		in(overwrite + "of=inplace oflag=direct"),
		in(overwrite + "of=inplace conv=notrunc,fsync"),
		in(overwrite + "of=reserved oflag=direct"),
		in("fallocate --zero-range -o 20480 -l 4096 reserved"),
		in("fallocate --punch-hole -o 1 -l 1 inline"),
		in("cp --reflink=always other inline"),
		in("btrfs filesystem defragment -czstd text"),
		in("fallocate --punch-hole -o 8192 -l 4096 text"),
		in("btrfs property set text compression zlib"),
		func() { fs.Deduplicate(fs.Subvolume+"/plain", fs.Subvolume+"/twin") },
		in(overwrite + "of=twin"),
		func() { // These two names have one CRC-32C, and so share an item.
			require.NoError(t, unix.Setxattr(fs.Subvolume+"/plain", "user.edknxurb", []byte("1"), 0))
			require.NoError(t, unix.Setxattr(fs.Subvolume+"/plain", "user.vrsvxkqp", []byte("2"), 0))
		},
		func() { require.NoError(t, unix.Removexattr(fs.Subvolume+"/plain", "user.edknxurb")) },
		func() {
			require.NoError(t, unix.Renameat2(unix.AT_FDCWD, fs.Subvolume+"/twin", unix.AT_FDCWD, fs.Subvolume+"/moved", unix.RENAME_WHITEOUT))
		},
	} {
		change()
		newer := h.Take()
		for _, older := range taken {
			h.Changes(older, newer)
		}
		taken = append(taken, newer)
	}
}

// TestLogReplay has changes reach the tree from the fsync log, which btrfs writes by
// other code than it does the live tree.
func TestLogReplay(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime", "commit=300")
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "mkdir d e; for f in written punched linked d/moved d/removed; do seq 9999 >$f; done")
	older := h.Take()
	shell(t, fs.Subvolume, `echo new | dd of=written conv=notrunc,fdatasync status=none
		fallocate --punch-hole -o 4096 -l 4096 punched; ln linked e/link; mv d/moved e; rm d/removed; echo new >e/new
		sync punched linked e/moved e/new d e`)
	h.Restart(fs.Crash)
	newer := h.Take()
	changes := h.Changes(older, newer)
	for _, name := range []string{"written", "punched", "linked", "d/moved", "d/removed"} {
		require.Contains(t, changes, older.Inos[name], name)
	}
	h.ReadAll(newer)
}
