package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// shelf is a Set whose first disk can be given a fault.
type shelf struct {
	*Set
	t     testing.TB
	node  string
	dirs  []string
	opts  Options
	fault atomic.Pointer[errorfs.InjectorFunc]
}

func newShelf(t testing.TB, disks int, each int64) *shelf {
	s := &shelf{t: t, node: t.TempDir()}
	for i := range disks {
		s.dirs = append(s.dirs, filepath.Join(s.node, fmt.Sprint("disk-", i)))
	}
	first := s.dirs[0]
	s.opts = Options{Capacity: int64(disks) * each, Displaced: func(block.ID) {}, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := s.fault.Load(); fault != nil && strings.HasPrefix(op.Path, first) {
			return (*fault)(op)
		}
		return nil
	}))}
	s.reopen()
	t.Cleanup(func() { assert.NoError(t, s.Close()) })
	return s
}

func (s *shelf) reopen() {
	if s.Set != nil {
		require.NoError(s.t, s.Close())
	}
	var err error
	s.Set, err = OpenSet(s.node, s.dirs, s.opts)
	require.NoError(s.t, err)
}

func (s *shelf) inject(fault errorfs.InjectorFunc) { s.fault.Store(&fault) }

// scattered returns blocks of many groups.
func scattered(n, size int) []block.ID {
	ids := fresh(n, size)
	for i := range ids {
		ids[i].Stub.Ino <<= 24
	}
	return ids
}

func (s *shelf) fill(ids []block.ID) []block.ID {
	results := make(chan error, len(ids))
	for _, id := range ids {
		s.Put(frameOf(id), 1, Bulk, func(err error) { results <- err })
	}
	var err error
	for range ids {
		err = cmp.Or(err, <-results)
	}
	require.NoError(s.t, err)
	return ids
}

func (s *shelf) unreadable(ids []block.ID) []block.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		frame, _, ok := s.Get(id)
		require.True(s.t, !ok || bytes.Equal(frameOf(id), frame))
		return ok
	})
}

func TestSeveralDisksActAsOne(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 3, MinCapacity)
	ids := s.fill(scattered(90, 3000))
	for _, id := range ids[:30] {
		missing, err := s.Label("pin", []block.ID{id}, Terms{})
		require.NoError(t, err)
		require.Empty(t, missing)
	}
	var listed []block.ID
	collect := func(page []block.ID) error { listed = append(listed, page...); return nil }
	require.NoError(t, s.Labelled("pin", 10, collect))
	assert.Equal(t, ids[10:30], listed, "in the order of their making")

	s.dirs = []string{s.dirs[2], filepath.Join(s.node, "added"), s.dirs[0], s.dirs[1]}
	s.opts.Capacity += MinCapacity
	s.reopen()
	assert.Empty(t, s.unreadable(ids))
	listed = nil
	require.NoError(t, s.Walk(collect))
	assert.Equal(t, ids, listed)
	listed = nil
	require.NoError(t, s.Holdings([]tree.Ino{ids[3].Stub.Ino, ids[4].Stub.Ino, ids[5].Stub.Ino}, collect))
	assert.Equal(t, ids[3:6], listed)
	assert.ElementsMatch(t, ids[30:], s.Remove(ids))
	assert.True(t, s.Lacks(ids[30]))
	requireDigests(t, s.Set, ids)
	require.NoError(t, s.Release("pin"))
	assert.Zero(t, s.Stats().Evacuated)
}

func TestABadDiskCostsOnlyItsShare(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(over <-chan struct{}) error{
		"failing": func(<-chan struct{}) error { return syscall.EIO },
		"hanging": func(over <-chan struct{}) error { <-over; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, over := newShelf(t, 3, MinCapacity), make(chan struct{})
			ids := s.fill(scattered(90, 3000))
			share := s.bays[0].those(ids)
			s.inject(func(errorfs.Op) error { return fault(over) })
			assert.Equal(t, share, s.unreadable(ids))
			more := s.fill(scattered(30, 3000))
			eventually(t, "the disk to go out of use", func() bool { return s.Parts()[0].Out != nil && s.Stats().Changes > 0 })
			assert.False(t, s.Lacks(share[0]), "doubt is not loss")
			assert.Error(t, s.LabelsUnread())
			assert.NoError(t, s.WriteFailure())
			assert.False(t, s.Hung())
			assert.Empty(t, s.unreadable(more))
			requireDigests(t, s.Set, slices.Concat(ids, more))

			s.fault.Store(nil)
			close(over)
			eventually(t, "its blocks to come back", func() bool { return len(s.unreadable(share)) == 0 })
		})
	}
}

func TestADiskIsReplacedWhileTheOthersServe(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 3, MinCapacity)
	ids := s.fill(scattered(90, 3000))
	share := s.bays[0].those(ids)
	require.NoError(t, os.Rename(s.dirs[0], s.dirs[0]+".old"))
	eventually(t, "the new disk", func() bool { return s.Stats().Changes >= 2 && s.Lacks(share[0]) })
	assert.Equal(t, share, s.unreadable(ids))
	s.fill(share)
	assert.Equal(t, share, s.bays[0].those(ids))
	eventually(t, "the old one's files to be closed", func() bool {
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		return !slices.ContainsFunc(descriptors, func(fd string) bool { path, _ := os.Readlink(fd); return strings.HasPrefix(path, s.dirs[0]+".old") })
	})
}

func TestWritesAndLabelsGoRoundADiskThatTakesNone(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 3, MinCapacity)
	ids := s.fill(scattered(60, 3000))
	s.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.EROFS
		}
		return nil
	})
	ids = append(ids, s.fill(scattered(60, 3000))...)
	missing, err := s.Label("pin", ids, Terms{})
	require.NoError(t, err)
	assert.Empty(t, missing)
	evacuated := s.Stats().Evacuated
	s.fault.Store(nil)
	_, err = s.Label("pin", ids, Terms{})
	require.NoError(t, err)
	assert.Equal(t, evacuated, s.Stats().Evacuated)
	require.NoError(t, s.Close())
	require.NoError(t, os.RemoveAll(s.dirs[0]))
	s.dirs = s.dirs[1:]
	s.reopen()
	assert.Empty(t, s.Remove(ids))
	assert.Empty(t, s.unreadable(ids))
}

func TestAFullDiskEvictsNothingBesideAnEmptyOne(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 1, 2*MinCapacity)
	var ids []block.ID
	for s.bays[0].disk(forReads).space.hasSpare(4 * block.Size) {
		ids = append(ids, s.fill(scattered(1, block.Size))...)
	}
	s.dirs, s.opts.Capacity = append(s.dirs, filepath.Join(s.node, "added")), 4*MinCapacity
	s.reopen()
	for range 30 {
		ids = append(ids, s.fill(scattered(1, block.Size))...)
	}
	assert.Empty(t, s.unreadable(ids))
}

func TestMisusedDirsAreRefused(t *testing.T) {
	t.Parallel()
	node, other, opts := t.TempDir(), t.TempDir(), Options{Capacity: 4 * MinCapacity, FS: vfs.Default, Displaced: func(block.ID) {}}
	d, ids := mustOpen(t, vfs.Default, filepath.Join(node, Subdir), MinCapacity), fresh(1, 10)
	require.NoError(t, put(d, Bulk, ids))
	_, err := OpenSet(node, []string{other, node}, opts)
	require.ErrorContains(t, err, "another store has it")
	require.NoError(t, d.Close())

	_, err = OpenSet(node, []string{other}, opts)
	require.ErrorContains(t, err, "leaves it out")
	require.NoError(t, os.Symlink(node, other+"/link"))
	_, err = OpenSet(node, []string{node, other + "/link"}, opts)
	require.ErrorContains(t, err, "listed twice")

	s, err := OpenSet(node, []string{other, node, "/dev/null/dead"}, opts)
	require.NoError(t, err)
	_, has := s.Has(ids[0])
	assert.True(t, has)
	assert.Error(t, s.Parts()[2].Out)
	require.NoError(t, s.Close())
}

// The sample says that a disk was mounted at /no-such-mount.
func TestADiskThatIsNotMountedIsNotTakenForANewOne(t *testing.T) {
	t.Parallel()
	node := t.TempDir()
	require.NoError(t, os.CopyFS(node, os.DirFS("testdata/disks-1")))
	require.ErrorContains(t, CheckDir(node, "/no-such-mount/farsnap"), "nothing is mounted at /no-such-mount ")
	require.NoError(t, CheckDir(node, t.TempDir()))
	require.ErrorContains(t, CheckDir(node, "/no-such-mount/new"), "no such directory")

	require.NoError(t, durable.Save(filepath.Join(node, mountsFile), mountsFormat+1, "from a later release"))
	frozen.RequireRefused(t, node, func() error { _, err := OpenSet(node, []string{node}, Options{}); return err })
}

func (s *Set) Release(claim Claim) error {
	return s.Free(claim, 0, Now(), func([]block.ID) {})
}

func TestADiskWithBlocksIsNotLeftOutByMistake(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 3, MinCapacity)
	ids, all := s.fill(scattered(90, 3000)), s.dirs
	require.NoError(t, s.Close())
	_, err := OpenAlone(s.node, s.opts)
	require.ErrorContains(t, err, "leaves it out")
	_, err = OpenSet(s.node, []string{all[0] + "x", all[1], all[2]}, s.opts)
	require.ErrorContains(t, err, filepath.Join(all[0], Subdir)+" has blocks")
	s.reopen()
	assert.Empty(t, s.unreadable(ids))

	require.NoError(t, s.Close())
	require.NoError(t, os.Rename(all[0], all[0]+".away"))
	s.dirs = all[1:]
	s.reopen()
	require.NoError(t, os.Rename(all[0]+".away", all[0]))
	s.reopen() // A disk that was removed may be mounted again at the next boot.
}

func TestADiskKeepsMoreThanItsPartWhileTheOthersLeaveRoom(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 1, 4*MinCapacity)
	ids := s.fill(scattered(90, block.Size))
	s.dirs = append(s.dirs, filepath.Join(s.node, "added"))
	s.reopen()
	old := s.bays[0].disk(forReads)
	old.survey(false)
	_, pressed := old.space.victim(0, false)
	assert.False(t, pressed)
	ids = append(ids, s.fill(scattered(10, block.Size))...)
	for written := make(chan error, 1); s.PutMoved(frameOf(scattered(1, block.Size)[0]), 0, Spare, func(err error) { written <- err }); {
		require.NoError(t, <-written)
	}
	assert.LessOrEqual(t, s.Stats().Used, s.opts.Capacity, "copies are worth no eviction")
	assert.Empty(t, s.unreadable(ids))
	enough, err := s.Thin(block.Size, func() bool { return false }, func([]block.ID) []block.ID { return nil })
	require.NoError(t, err)
	assert.False(t, enough, "room that no copy may take is none")

	for range 60 {
		s.fill(scattered(1, block.Size))
	}
	eventually(t, "the store to keep to its capacity", func() bool { return s.Stats().Used <= s.opts.Capacity })
}

func TestOtherDisksMakeUpForOneThatEvacuatedDataOverfills(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 1, 8*MinCapacity)
	mustLabel(t, s.bays[0].disk(forWrites), "pin", s.fill(scattered(80, block.Size)))
	for i := range 3 {
		s.dirs = append(s.dirs, filepath.Join(s.node, fmt.Sprint("added-", i)))
	}
	s.reopen()
	for range 40 {
		s.fill(scattered(8, block.Size))
	}
	eventually(t, "the store to keep to its capacity", func() bool { return s.Stats().Used <= s.opts.Capacity })
}

func TestAReadOnlyDiskServesAfterARestart(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 2, MinCapacity)
	ids := s.fill(scattered(40, 1000))
	require.NoError(t, s.Close())
	s.Set = nil
	s.inject(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpMkdirAll && op.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	})
	s.opts.FS = readOnlyLocks{s.opts.FS}
	s.reopen()
	assert.Empty(t, s.unreadable(append(ids, s.fill(scattered(40, 1000))...)))
}

// readOnlyLocks makes up for errorfs, which takes OpenReadWrite for a read.
type readOnlyLocks struct{ vfs.FS }

func (f readOnlyLocks) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(name, "disk-0") {
		return nil, syscall.EROFS
	}
	return f.FS.OpenReadWrite(name, category, opts...)
}

func TestNoStoreIsBegunInAMistypedDir(t *testing.T) {
	node, mnt := t.TempDir(), t.TempDir()
	assert.NoError(t, CheckDir(node, mnt))
	assert.NoError(t, CheckDir(node, filepath.Join(node, "d1")))
	assert.NoError(t, CheckDir(node, "/dev/shm/farsnap-d1"), "at the top of a file system")
	for _, dir := range []string{filepath.Join(mnt, "dl"), "/dev/shm/farsnap-d*", "/farsnap-mnt/d1"} {
		assert.ErrorContains(t, CheckDir(node, dir), "no such directory", dir)
	}
}

func TestTheDisksRememberWhereNodeDirWasMounted(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 2, MinCapacity)
	s.dirs = []string{t.TempDir(), t.TempDir()}
	s.node = s.dirs[0]
	require.NoError(t, durable.Save(filepath.Join(s.node, mountsFile), mountsFormat, map[string]string{s.node: s.node}))
	s.reopen()
	s.reopen() // That waits for the other disk's copy.
	require.NoError(t, os.Remove(filepath.Join(s.node, mountsFile)))
	_, err := OpenSet(s.node, s.dirs, s.opts)
	assert.ErrorContains(t, err, "nothing is mounted")
	assert.Error(t, CheckNoneLeftOut(s.node, s.dirs), "for doctor")
	assert.NoDirExists(t, filepath.Join(s.node, Subdir))
}

func TestALostRecordOfTheDisksIsMadeAgainFromTheirCopies(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 2, MinCapacity)
	s.fill(scattered(40, 100))
	s.reopen()
	require.NoError(t, os.Remove(filepath.Join(s.node, mountsFile)))
	eventually(t, "a copy that names both", func() bool { return CheckNoneLeftOut(s.node, s.dirs[:1]) != nil })
	s.reopen()
	assert.FileExists(t, filepath.Join(s.node, mountsFile))
}
