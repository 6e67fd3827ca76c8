package directory

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// logCommands gives the site hold and release commands, and returns what reads the list of their runs.
func (s *site) logCommands() func() string {
	log := s.t.TempDir() + "/log"
	require.NoError(s.t, os.WriteFile(log, nil, 0o600))
	script := `printf '%s %s|' "$0" "${1##*/}" >>` + log
	s.config.Hold, s.config.Release = []string{"sh", "-c", script, "hold"}, []string{"sh", "-c", script, "release"}
	return func() string {
		text, err := os.ReadFile(log)
		require.NoError(s.t, err)
		return string(text)
	}
}

// mounting returns a site whose scripts may mount under snaps.
func mounting(t *testing.T) *site {
	testenv.NeedRoot(t)
	s := newSite(t, t.TempDir())
	t.Cleanup(func() {
		s.shell(`findmnt -rn -o TARGET | grep "^$PWD/" | sort -r | while read -r dir; do umount -l "$dir"; done`)
	})
	return s
}

// unmount is lazy, since a test that forks beside this one has its open files for a moment.
const unmount = "umount -l "

func requireDoubt(t *testing.T, h *drivertest.Harness, s *drivertest.Taken) {
	t.Helper()
	err := h.Read(s, "f")
	require.Error(t, err)
	require.NotErrorIs(t, err, driver.ErrGone)
	require.False(t, driver.IsDamage(err))
	held, err := h.Driver.Held(t.Context())
	require.NoError(t, err)
	doubts := map[uuid.UUID]error{}
	for _, other := range held {
		doubts[other.UUID] = other.Doubt
	}
	require.Error(t, doubts[s.UUID])
}

// ext4Images makes each snapshot a read-only mount of its own.
const ext4Images = `n=%s; mkdir -p $n; mkfs.ext4 -q -d data img-${n##*/} 8M >/dev/null; mount -o loop,ro img-${n##*/} $n; publish $n`

func TestAnUnmountedSnapshotStaysHeld(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	commands := s.logCommands()
	h := drivertest.New(t, s.subject(ext4Images))
	s.shell("echo one >data/f")
	a := h.Take()
	s.shell(unmount + "snaps/1")
	requireNothingNew(t, h)
	requireProblem(t, h, "")
	b := h.Take()
	h.Restart(func() {})
	requireDoubt(t, h, a)
	rehold(t, h, b)
	h.Changes(a, b)

	s.shell("mount -o loop,ro img-1 snaps/1")
	requireNothingNew(t, h)
	h.ReadAll(a)
	require.Equal(t, "hold 1|hold 2|", commands())

	s.shell(unmount + "snaps/1; rmdir snaps/1")
	require.ErrorIs(t, h.Read(a, "f"), errUnmounted)
	s.shell("mkdir snaps/0; mount -o loop,ro img-1 snaps/0")
	rehold(t, h, a)
	h.ReadAll(a)
}

func TestAnUnmountedFileSystemIsNoLoss(t *testing.T) {
	t.Parallel()
	for name, mount := range map[string]string{
		"its own":      "mkfs.ext4 -q img 8M >/dev/null; mkdir real; mount -o loop img real; mount --bind real snaps",
		"a bind mount": "mkdir real; mount --bind real snaps",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			s.shell("echo one >data/f; " + mount + "; rm -rf snaps/lost+found")
			h := drivertest.New(t, s.subject(publish+"; sync -f snaps"))
			a := h.Take()
			s.shell(unmount + "snaps")
			requireDoubt(t, h, a)
			s.shell("rmdir snaps")
			requireDoubt(t, h, a)
			s.shell("mkdir snaps; mount -t tmpfs none snaps")
			requireDoubt(t, h, a)
			s.shell(unmount + "snaps; mount --bind real snaps")
			h.ReadAll(a)
			s.shell("rm -r snaps/1")
			require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
			h.RequireHeld()
		})
	}
}

func TestCopiesDeletedWithTheirDirectoryAreGone(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t) // Only root can tell a deletion from a move.
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	s.shell("rm -r snaps")
	require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
}

func TestADeadSnapshotStopsNoOther(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "mkfs.xfs", "xfs_io")
	s := mounting(t)
	h := drivertest.New(t, s.subject(`n=%s; i=img-${n##*/}; mkdir $n; truncate -s 300M $i; mkfs.xfs -q $i; mount -o loop $i $n; echo $n >$n/f; mount -o remount,ro $n; publish $n`))
	a := h.Take()
	s.shell("xfs_io -x -r -c shutdown snaps/1")
	requireDoubt(t, h, a)
	b := h.Take()
	h.Changes(a, b)
	h.Release(a)
	h.RequireHeld(b)
}

func TestACopyOutlivesChangesToItsTop(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	commands := s.logCommands()
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f")
	a := h.Take()
	for _, change := range []string{"touch -a snaps/1", "chmod 700 snaps/1", "mv snaps/1 snaps/.away", "mv snaps/.away snaps/1-keep"} {
		s.shell("sleep 0.02; " + change)
		h.ReadAll(a)
		if !strings.HasSuffix(change, ".away") {
			requireNothingNew(t, h)
			requireProblem(t, h, "")
		}
		h.RequireHeld(a)
	}
	h.Release(a)
	require.Equal(t, "hold 1|release 1-keep|", commands())
}

func TestAWildcardSkipsHiddenNamesAndLinksAtAnyLevel(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.config.Follow += "/data"
	h := drivertest.New(t, s.subject(""))
	s.shell("touch data/one; mkdir snaps/.new; cp -a data snaps/.new; publish snaps/.new/data")
	requireNothingNew(t, h)
	s.shell("mv snaps/.new snaps/1")
	requireAdopts(t, h, "one")
	s.shell("ln -s 1 snaps/latest")
	requireNothingNew(t, h)
	s.shell("touch data/two; sleep 0.02; mkdir snaps/.new; cp -a data snaps/.new; publish snaps/.new/data; mv snaps/.new snaps/2")
	requireAdopts(t, h, "two")
}

func TestAnAdoptedCopyOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "xfs_io")
	s := mounting(t)
	s.shell("echo one >data/f; mkfs.ext4 -q img 16M >/dev/null; mount -o loop img snaps; rmdir snaps/lost+found; sync -f snaps")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	h.Restart(func() {
		s.shell("xfs_io -x -c shutdown snaps; cp img after; " + unmount + "snaps; mount -o loop after snaps")
	})
	h.ReadAll(a)
}

func TestAReusedNameIsAnotherSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject("btrfs subvolume snapshot -r data %s"))
	s.shell("mkdir data/d; echo same >data/d/f")
	a := h.Take()
	s.shell("touch data/d/added; btrfs subvolume delete snaps/1; btrfs subvolume snapshot -r data snaps/1")
	require.ErrorIs(t, h.Read(a, "d/f"), driver.ErrGone)
	requireAdopts(t, h, "added")
}

// Snapshots of a block device have the same file system in them.
func TestAReusedMountPointIsAnotherSnapshot(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("mkdir data/d live snaps/1; echo same >data/d/f; mkfs.ext4 -q -d data img 8M >/dev/null; cp img old; mount -o loop,ro old snaps/1")
	h := drivertest.New(t, s.subject("publish %s"))
	a := h.Take()
	s.shell(unmount + "snaps/1; mount -o loop,ro old snaps/1")
	requireNothingNew(t, h)
	h.ReadAll(a)

	s.shell("mount -o loop img live; touch live/d/added; sync -f live; mount -o remount,ro live; cp img new; " + unmount + "snaps/1; mount -o loop,ro new snaps/1; publish snaps/1")
	requireAdopts(t, h, "added")
	require.ErrorIs(t, h.Read(a, "d/f"), errUnmounted)
	s.shell(unmount + "snaps/1; rmdir snaps/1")
	require.ErrorIs(t, h.Read(a, "d/f"), errUnmounted)
}

func TestRotatedSnapshotsAreFollowed(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	subject := s.subject("")
	subject.Advance = func() {
		s.shell(`for n in 3 2 1 0; do [ ! -e snaps/$n ] || mv snaps/$n snaps/$((n + 1)); done
			sleep 0.02; mkdir -p data/d; ls snaps >data/d/f; btrfs subvolume snapshot -r data snaps/0`)
	}
	subject.Advance()
	subject.Advance()
	h := drivertest.New(t, subject) // The site's count stays 0, so the truth is that of snaps/0.
	first := h.Take()
	for range 2 {
		h.ReadAll(h.Take())
		requireNothingNew(t, h)
	}
	h.ReadAll(first)

	h.Restart(func() { require.NoError(t, os.RemoveAll(s.stateDir)) })
	rehold(t, h, first)
	h.ReadAll(first)
}

func rehold(t *testing.T, h *drivertest.Harness, s *drivertest.Taken) {
	t.Helper()
	require.NoError(t, h.Driver.(driver.Reholder).Rehold(t.Context(), s.Snapshot, h.Listing(s)))
}

func TestLostStateIsMadeAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]string{
		"all of it":           "rm -r *",
		"the state file":      ": >directory.json",
		"the manifests":       "rm -r manifests",
		"an empty table":      "for t in manifests/*.sst; do : >$t; done",
		"a missing table":     "rm manifests/*.sst",
		"a table's block":     "for t in manifests/*.sst; do printf ZZZZ | dd of=$t bs=1 seek=20 conv=notrunc; done",
		"Pebble's manifest":   "for m in manifests/MANIFEST-*; do printf ZZZZ | dd of=$m bs=1 seek=40 conv=notrunc; done",
		"no Pebble manifest":  "for m in manifests/MANIFEST-*; do : >$m; done",
		"the list of options": "for o in manifests/OPTIONS-*; do head -c 100 /dev/zero >$o; done",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, h := copying(t)
			s.shell("echo one >data/f; echo same >data/g")
			a := h.Take()
			s.shell("echo two >data/f")
			b := h.Take()
			h.Restart(func() {})
			h.Restart(func() { s.shell("touch -a snaps/1; cd " + s.stateDir + "; " + damage) })
			if held, _ := h.Driver.Held(t.Context()); len(held) > 0 {
				require.NotErrorIs(t, h.Read(a, "f"), driver.ErrGone)
			}
			rehold(t, h, a)
			rehold(t, h, b)
			h.RequireHeld(a, b)
			h.ReadAll(a)
			require.True(t, h.Changes(b, h.Take())[b.Inos["g"]].SameContents)
		})
	}
}

func TestReholdNeedsProofOfALoss(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	h.Take()
	require.NoError(t, h.Driver.Release(t.Context(), a.UUID)) // A restored site may need it again.
	h.Restart(func() { s.shell("rm -r " + s.stateDir + "; mv snaps away") })
	try := func() error { return h.Driver.(driver.Reholder).Rehold(t.Context(), a.Snapshot, h.Listing(a)) }
	require.Error(t, try())
	require.NotErrorIs(t, try(), driver.ErrGone)
	s.shell("mv away snaps; mv snaps/1 away; mkdir snaps/1")
	require.NotErrorIs(t, try(), driver.ErrGone, "it may be a bare mount point")
	s.shell("rmdir snaps/1")
	require.ErrorIs(t, try(), driver.ErrGone)
}

// The first release gave random UUIDs.
func TestASnapshotWithARandomUUIDIsFoundByItsListing(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	listing := h.Listing(a)
	h.Take()
	a.UUID = uuid.New()
	h.Restart(func() { s.shell("rm -r " + s.stateDir) })
	require.NoError(t, h.Driver.(driver.Reholder).Rehold(t.Context(), a.Snapshot, listing))
	h.ReadAll(a)

	h.Restart(func() { s.shell("rm -r " + s.stateDir + "; echo two >snaps/1/f") })
	require.ErrorIs(t, h.Driver.(driver.Reholder).Rehold(t.Context(), a.Snapshot, listing), driver.ErrGone)
}

func TestAfterALossOfStateOnlyStraysAreReleased(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	commands := s.logCommands()
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f")
	h.Take()
	head := h.Take()
	h.Take()

	// An adoption that fails mustn't release what the lost state may have held for jobs.
	h.Restart(func() { s.shell("rm -r " + s.stateDir) })
	h.Driver.UseGuard(func() driver.Age { return driver.Age{Time: head.Taken.AddDate(1, 0, 0)} })
	requireOlder(t, h)
	require.NotContains(t, commands(), "release")

	h.Restart(func() { s.shell("rm -r " + s.stateDir) })
	before := commands()
	rehold(t, h, head)
	require.NoError(t, h.Driver.(driver.Reholder).ReleaseStrays(t.Context()))
	require.Equal(t, before+"hold 2|release 1|release 3|", commands())

	// Without the shelter's copy, it can only name them.
	h.Restart(func() { s.shell("rm -r " + s.stateDir + " " + string(s.shelter)) })
	before = commands()
	rehold(t, h, head)
	require.NoError(t, h.Driver.(driver.Reholder).ReleaseStrays(t.Context()))
	require.Equal(t, before+"hold 2|", commands())
	require.Contains(t, fmt.Sprint(h.Driver.Notes()), "snaps/1")
}

func TestAFullDiskStopsOnlyAdoptions(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	commands := s.logCommands()
	s.shell("mkdir state; mount -t tmpfs -o size=64M none state; echo one >data/f; cd data; seq 3000 | xargs touch")
	s.stateDir = s.dir + "/state"
	h := drivertest.New(t, s.subject(publish))
	a, b := h.Take(), h.Take()
	s.shell("head -c 32K /dev/zero >state/spare; cat /dev/zero >state/filler || rm state/spare")
	h.Advance()
	_, err := h.Driver.Take(t.Context())
	require.ErrorContains(t, err, "no space left")
	h.ReadAll(b)

	s.shell("cat /dev/zero >>state/filler || true")
	h.Release(a)
	require.Contains(t, commands(), "release 1|")
	h.RequireHeld(b)

	s.shell("rm state/filler")
	require.Eventually(t, func() bool { _, err := h.Driver.Take(t.Context()); return err == nil }, hang, poll)
	h.Restart(func() {})
	h.ReadAll(b)
}

func TestACommandMayLeaveAChildRunning(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.config.Hold = []string{"sh", "-c", "(while [ -d $0 ]; do sleep 0.1; done) &"}
	s.config.Release = []string{"true"}
	drivertest.New(t, s.subject(publish)).Take()
}

// asFormat2 rewrites the state as the last release would have left it.
func asFormat2(t *testing.T, s *site) {
	path := s.stateDir + "/directory.json"
	file, err := loadState(path, s.config.Follow)
	require.NoError(t, err)
	now := file.get()
	old := state{LastIno: now.LastIno, Newest: now.Newest, Follow: now.Follow, Written: now.Last.Time}
	for _, h := range now.Holds {
		h.Sealed, h.Trust, h.Age, h.Identity, h.Way = false, "", driver.Age{}, identity{}, nil
		old.Holds = append(old.Holds, h)
	}
	require.NoError(t, durable.Save(path, 2, old))
}

func TestHoldsOfFormat2TakeOnAnIdentity(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a, b := h.Take(), h.Take()
	h.Restart(func() { asFormat2(t, s); s.shell("mv snaps away") })
	requireDoubt(t, h, a)
	s.shell("mv away snaps")
	requireNothingNew(t, h)
	requireProblem(t, h, "")
	s.shell("mv snaps/1 snaps/1-keep")
	h.ReadAll(a)
	h.Changes(b, h.Take())
}

func TestAReadOnlyFUSEMountIsASnapshot(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "bindfs")
	s := mounting(t)
	h := drivertest.New(t, s.subject(""))
	s.shell("echo one >data/f; mkdir snaps/1; bindfs -r data snaps/1; publish snaps/1")
	requireAdopts(t, h, "f")
}

// A real mount that hangs would also stop each program on the machine that looks at all mounts.
func TestALookThatHangsIsGivenUpAndNotRepeated(t *testing.T) {
	t.Parallel()
	testenv.Synctest(t, func(t *testing.T) {
		var p probes
		answers := make(chan *int)
		look := func() (*int, error) { return <-answers, nil }
		for range 3 {
			_, err := probe(&p, "dead", look)
			require.ErrorIs(t, err, errSilent)
		}
		_, err := probe(&p, "sound", func() (*int, error) { return new(1), nil })
		require.NoError(t, err)

		answers <- nil // There is only one look to answer.
		synctest.Wait()
		go func() { answers <- new(2) }()
		found, err := probe(&p, "dead", look)
		require.NoError(t, err)
		require.Equal(t, 2, *found)
	})
}

func TestRotatedMountsAreFollowed(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"echo two >live/f", "echo two >live/f; touch live/added"} {
		for _, running := range []bool{true, false} {
			s := mounting(t)
			s.shell("mkdir live snaps/1 snaps/2; echo one >data/f; mkfs.ext4 -q -d data img 8M >/dev/null; cp img old; mount -o loop,ro old snaps/1")
			h := drivertest.New(t, s.subject("publish %s"))
			a := h.Take()
			rotate := func() {
				s.shell("mount -o loop img live; " + change + "; sync -f live; mount -o remount,ro live; cp img new; " +
					unmount + "snaps/1; mount -o loop,ro old snaps/2; mount -o loop,ro new snaps/1")
			}
			if running {
				rotate()
				requireDoubt(t, h, a)
				rehold(t, h, a)
				h.ReadAll(a)
			} else {
				h.Restart(rotate)
			}
			s.count = 0
			h.ReadAll(h.Take())
			h.ReadAll(a)
		}
	}
}

func TestAHoldFollowsTheDirectoryAroundIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f")
	taken := h.Take()
	s.shell("mkdir aside; mv snaps aside/old")
	require.NoError(t, h.Read(taken, "f"))
	h.Restart(func() { s.shell("mv aside/old older; mkdir snaps") })
	require.NoError(t, h.Read(taken, "f"))
	s.shell("rmdir snaps; mv older snaps")
	requireNothingNew(t, h)
	require.NoError(t, h.Read(taken, "f"))
	s.shell("rm -r snaps")
	require.ErrorIs(t, h.Read(taken, "f"), driver.ErrGone)
}
