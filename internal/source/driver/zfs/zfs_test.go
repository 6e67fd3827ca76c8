package zfs

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/directory"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

func TestUncheckedVersionsAreRefused(t *testing.T) {
	for _, version := range []string{"2.1.11-1+deb12u1\n", "2.2.2-0ubuntu9", "2.3.9-1", "2.4.0"} {
		require.NoError(t, checkVersion(version))
	}
	for _, version := range []string{"", "0.8.6-1", "2.0.7", "2.4.99-1", "2.5.0", "2.10.1", "3.1.1"} {
		require.ErrorContains(t, checkVersion(version), "hasn't been checked", version)
	}
}

func TestOpenRefusesWhatIsNoName(t *testing.T) {
	for _, cfg := range []config.ZFS{{Dataset: "/tank/data"}, {Dataset: "tank/data/"}, {Dataset: "tank@a"}, {Dataset: "-r"}} {
		_, err := Open(cfg, Home{})
		require.ErrorContains(t, err, "not a dataset's name")
	}
	for _, follow := range []string{"tank@auto*", "/tank/.zfs/snapshot/*", "["} {
		_, err := Open(config.ZFS{Dataset: "tank", Follow: follow}, Home{})
		require.ErrorContains(t, err, "only what follows the @")
	}
}

// regular returns the paths of the regular files among some changes, each with whether it kept its contents.
func regular(changes map[tree.Ino]driver.File, newer *drivertest.Taken) map[string]bool {
	files := map[string]bool{}
	for name, ino := range newer.Inos {
		if f, ok := changes[ino]; ok && f.Attr.IsRegular() {
			files[name] = f.SameContents
		}
	}
	return files
}

// follower checks each snapshot against the last.
type follower struct {
	*site
	h    *drivertest.Harness
	last *drivertest.Taken
}

func follow(s *site, script string) *follower {
	s.shell(script)
	h := s.harness()
	return &follower{s, h, h.Take()}
}

// step returns the regular files that the script changed.
func (f *follower) step(script string) map[string]bool {
	f.t.Helper()
	f.shell(script)
	older := f.last
	f.last = f.h.Take()
	return regular(f.h.Changes(older, f.last), f.last)
}

func TestOnlyWritesChangeContents(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), "-o compression=off"),
		"for f in moved chmod touch big1 written big2 late; do head -c 6000000 /dev/urandom >$f; done; truncate -s 9M touch; mkdir d; echo >d/still")
	require.Equal(t, map[string]bool{"d/moved": true, "chmod": true, "touch": true, "big1": false, "written": false, "big2": false, "late": false},
		f.step("mv moved d; chmod 600 chmod; touch touch; for f in big1 big2; do head -c 7000000 /dev/urandom >$f; done;"+
			"for f in written late; do echo x | dd of=$f conv=notrunc bs=1 seek=5999990; done"))
	require.NotEmpty(t, f.last.Files[f.last.Inos["d/moved"]].Links)
	require.Less(t, f.driver.counts[streamBytes].Load(), int64(12<<20), "the stream skips most of what it doesn't need")
	require.Empty(t, f.step("mv d e"))
}

func TestChildrenComeAndGo(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "mkdir -p old/sub dir; echo a >old/sub/hidden; echo b >old/linked; ln old/linked outside; zfs create -V 1M $D/volume")
	first := f.last
	require.Equal(t, map[string]bool{"a/f": false, "a/b/g": false}, f.step("zfs create $D/a; zfs create $D/a/b; echo one >a/f; echo two >a/b/g"))
	withChildren := f.last
	require.Empty(t, f.step("zfs rename $D/a $D/c"), "a rename keeps the contents")
	require.Empty(t, f.step("zfs set mountpoint=/$D/dir/deep/b $D/c/b"))
	require.Empty(t, f.step("mv dir renamed"), "a mount moves with its directory")
	f.shell("mv renamed dir")
	// A mount hides what is under it, even what changes there.
	require.Equal(t, map[string]bool{"outside": true}, f.step("echo more >>old/sub/hidden; mkdir old/sub/new; mv old/sub old/moved; zfs create $D/old"))
	f.hidden = []string{f.config.Dataset + "/old"}
	require.Equal(t, map[string]bool{"outside": true, "old/linked": true, "old/moved/hidden": false}, f.step("zfs set farsnap:exclude=on $D/old"))
	require.Contains(t, strings.Join(f.driver.Notes(), ""), "/old")
	f.h.Restart(func() {})
	require.Empty(t, f.step("zfs rename $D/c $P/away; zfs umount $P/away/b"))
	f.h.Changes(first, f.last)
	f.h.Changes(withChildren, f.last)
	f.h.Restart(func() {})
	f.h.ReadAll(withChildren)
	require.Equal(t, withChildren.Files, f.h.Scan(withChildren))

	// Once the holds that have it are gone, so are the snapshots, and nothing keeps it.
	held, err := f.driver.Held(t.Context())
	require.NoError(t, err)
	for _, s := range held[:len(held)-1] {
		require.NoError(t, f.driver.Release(t.Context(), s.UUID))
	}
	require.Eventually(t, func() bool { return len(f.snapshots()) == 1 }, hang, time.Second)
	require.Empty(t, f.step("zfs destroy -r $P/away"))
}

func TestAChildThatIsDestroyedOrRolledBackByForce(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/a; zfs create $D/b; echo top >f; echo one >a/f; echo one >b/f; zfs snapshot $D/b@saved; echo two >b/f")
	before := f.last
	f.force("$D/a@" + f.nameOf(before.Snapshot) + " $D/b@" + f.nameOf(before.Snapshot))
	require.Equal(t, map[string]bool{"a/f": false, "b/f": false},
		f.step("zfs destroy -r $D/a; zfs create $D/a; echo new >a/f; zfs rollback -r $D/b@saved"), "the top isn't listed again")
	require.NoError(t, f.h.Read(before, "f"))
	require.ErrorIs(t, f.h.Read(before, "a/f"), driver.ErrGone)
	require.ErrorIs(t, f.h.Read(before, "b/f"), driver.ErrGone)
	require.Len(t, f.driver.Problems(), 1)
	held := f.requireHolds(2)
	require.True(t, held[0].Partial && !held[1].Partial)
	f.h.Release(before)
	require.Empty(t, f.driver.Problems())

	// A rollback to a hold leaves that one to compare with.
	kept := f.last
	f.step("echo later >f")
	f.force("$D@" + f.nameOf(f.last.Snapshot))
	f.shell("zfs rollback -r $D@" + f.nameOf(kept.Snapshot))
	newest := f.h.Take()
	require.ErrorIs(t, f.driver.Changes(t.Context(), f.last.UUID, newest.UUID, nil), driver.ErrGone)
	require.Empty(t, regular(f.h.Changes(kept, newest), newest))
}

func TestALockedChildIsNoEmptyDirectory(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create "+encrypted(t)+" $D/secret; zfs create $D/secret/inner; echo one >secret/inner/f; zfs create -o canmount=off $D/a; zfs create $D/a/b")
	open := f.last
	f.h.Restart(func() { f.shell("zfs umount $D/secret; zfs unload-key $D/secret; zfs umount $D/a/b; rm -r a") })
	err := f.h.Read(open, "secret/inner/f")
	require.ErrorIs(t, err, errLocked)
	require.NotErrorIs(t, err, driver.ErrGone)

	// What is made up has no truth in any snapshot.
	truth, madeUp := f.h.Truth, history.Node{Attr: tree.Attr{Mode: 0o40755, Nlink: 2}}
	f.h.Truth = func(s driver.Snapshot) history.Tree {
		all := truth(s)
		all["a"], all["a/b"] = madeUp, open.Truth["a/b"]
		madeUp.Xattrs = []tree.Xattr{{Name: tree.UnreadableXattr}}
		all["secret"], madeUp.Xattrs = madeUp, nil
		return all
	}
	f.step("")
	require.Len(t, f.driver.Problems(), 1)
	require.Contains(t, f.driver.Problems()[0].What, "/secret can't be read: its encryption key isn't loaded")
	f.step("touch x")

	f.h.Truth = truth
	require.Equal(t, map[string]bool{"secret/inner/f": false}, f.step("zfs load-key $D/secret; for d in secret secret/inner a/b; do zfs mount $D/$d; done"))
	require.Empty(t, f.driver.Problems())
	f.h.ReadAll(open)
}

func TestItDestroysOnlyWhatItMade(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "echo one >f; zfs snapshot $D@site")
	renamed, name := f.last, f.nameOf(f.last.Snapshot)
	f.step("zfs send -p --holds $D@" + name + " | zfs receive -u $P/copy; zfs rename $D@" + name + " $D@keep")
	f.h.ReadAll(renamed)
	ours := "@farsnap-" + f.driver.owner + "-"
	// One is a crash's leftover, and the other only has such a name.
	f.h.Restart(func() {
		f.shell("zfs snapshot -o farsnap:made-by=" + f.driver.owner + " $D" + ours + "1; zfs snapshot $D" + ours + "2")
	})
	_, err := Open(f.config, f.home)
	require.ErrorContains(t, err, "another farsnap source")
	f.h.ReadAll(renamed)
	second := f.last
	r, err := f.driver.Open(t.Context(), second.UUID, second.Ref("f"))
	require.NoError(t, err)
	f.step("")
	f.h.Release(renamed)
	f.h.Release(second)
	f.h.RequireHeld(f.last)
	require.NoError(t, r.Close())
	want := []string{f.pool + "/copy@" + name}
	for _, name := range []string{"@site", "@keep", ours + "2", "@" + f.nameOf(f.last.Snapshot)} {
		want = append(want, f.config.Dataset+name)
	}
	slices.Sort(want)
	require.Eventually(t, func() bool { return slices.Equal(want, slices.Sorted(slices.Values(f.snapshots()))) }, hang, time.Second)
	f.h.Restart(func() {})
	f.step("")
	require.Contains(t, f.snapshots(), f.pool+"/copy@"+name)
}

func TestFollowingNeedsOneAtomicSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.config.Follow = "auto*"
	s.shell("zfs create $D/a")
	h := s.harness()
	take := func(script string) error {
		s.shell(script)
		_, err := h.Driver.Take(t.Context())
		return err
	}
	require.ErrorIs(t, take("zfs snapshot -r $D@manual"), driver.ErrNothingNew)
	require.Contains(t, s.driver.Problems()[0].What, "no snapshot matches")
	require.ErrorContains(t, take("zfs snapshot $D@auto1"), "taken together")
	require.ErrorContains(t, take("zfs snapshot $D/a@auto1"), "taken together")
	require.NoError(t, take("zfs snapshot -r $D@auto2; zfs create $D/later"))
	require.Empty(t, s.driver.Problems())
	require.ErrorIs(t, take("zfs rename -r $D@auto2 @auto9; zfs rename -r $D@manual @auto10"), driver.ErrNothingNew)
	held, err := h.Driver.Held(t.Context())
	require.NoError(t, err)
	require.Len(t, held, 1)
	require.NoError(t, h.Driver.Release(t.Context(), held[0].UUID))
	require.Len(t, s.snapshots(), 6)
	s.shell("zfs destroy -r $D@auto9")
}

// The commands stand for zrepl's, on the server that receives: a snapshot of each dataset by itself,
// holds and bookmarks of its own, and pruning in batches.
func TestFollowingAReplicaOfZrepls(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.config.Follow = "zrepl_*"
	name := func(n int) string { return fmt.Sprintf("zrepl_20270106_1200%02d_000", n) }
	s.shell("zfs create $P/sender; cd /$P/sender; echo same >same; echo 0 >f; zfs snapshot $P/sender@" + name(0) + "; zfs send $P/sender@" + name(0) + " | zfs receive -F $D; zfs set readonly=on $D")
	f := follow(s, "zfs create -u -o farsnap:exclude=on $D/child; zfs snapshot $D/child@"+name(0))
	first := f.last
	for n := 1; n <= 2; n++ {
		require.Equal(t, map[string]bool{"f": false}, f.step(fmt.Sprintf("echo %d >/$P/sender/f; zfs snapshot $P/sender@%[3]s; zfs bookmark $P/sender@%[2]s $P/sender#zrepl_CURSOR_%[1]d;"+
			"zfs send -i $P/sender#zrepl_CURSOR_%[1]d $P/sender@%[3]s | zfs receive -s $D; zfs hold zrepl_last_received_J_job $D@%[3]s; zfs snapshot $D/child@%[3]s", n, name(n-1), name(n))))
	}
	prune := "zfs destroy $D@" + name(0) + "," + name(1)
	s.shell("zfs release zrepl_last_received_J_job $D@" + name(1) + "; if " + prune + "; then exit 1; fi")
	f.h.ReadAll(first)
	held, err := s.driver.Held(t.Context())
	require.NoError(t, err)
	for _, h := range held {
		require.NoError(t, s.driver.Release(t.Context(), h.UUID))
	}
	f.h.Restart(func() {})
	require.Equal(t, "zrepl_last_received_J_job", s.shell(prune+"; zfs holds -H $D@"+name(2)+" | cut -f 2"))
}

func TestHeldSpaceIsWhatZFSWouldFree(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	write := func(names string) string { return "for f in " + names + "; do head -c 1048576 /dev/urandom >$f; done" }
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/c; "+write("kept")+"; zfs snapshot $D@site; "+write("alone shared c/shared"))
	a := f.last
	f.step(write("alone"))
	b := f.last
	f.step(write("kept shared c/shared"))
	var space driver.Space
	require.Eventually(t, func() bool {
		space, _ = f.driver.Space(t.Context())
		return len(space.Snapshots) == 3
	}, hang, time.Second)
	inMiB := func(s driver.SnapshotSpace) [3]int64 {
		return [3]int64{s.Referenced / mib, s.Exclusive / mib, s.Last / mib}
	}
	require.Equal(t, [3]int64{3, 1, 1}, inMiB(space.Snapshots[a.UUID]))
	require.Equal(t, [3]int64{2, 0, 2}, inMiB(space.Snapshots[b.UUID]))
	require.EqualValues(t, 3, space.Held/mib)
	f.h.Release(a)
	f.h.Release(b)
	require.Eventually(t, func() bool {
		space, _ = f.driver.Space(t.Context())
		require.Less(t, space.Held, int64(mib))
		return space.Freeing.IsZero()
	}, hang, time.Second)
}

func TestAChildsQuotaIsMeasured(t *testing.T) {
	t.Parallel()
	const mib, write = 1 << 20, "for f in f lab/f lab/in/f; do head -c 1048576 /dev/urandom >$f; done; zpool sync $P"
	f := follow(newSite(t, newPool(t), "-o quota=100M"), "zfs create -o quota=10M $D/lab; zfs create $D/lab/in;"+write)
	older := f.last
	f.step(write)
	var space driver.Space
	require.Eventually(t, func() bool {
		space, _ = f.driver.Space(t.Context())
		return len(space.Snapshots) == 2
	}, hang, time.Second)
	require.Len(t, space.Quotas, 1)
	lab := space.Quotas[0]
	require.Equal(t, f.config.Dataset+"/lab", lab.Name)
	require.Equal(t, [4]int64{10, 5, 2, 2}, [4]int64{lab.Total / mib, lab.Free / mib, lab.Held / mib, lab.Snapshots[older.UUID].Last / mib})
}

func TestAPoolThatIsAwayIsNoLoss(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/a; echo one >a/f")
	require.NoError(t, f.driver.NoteDestinations([]string{"kestrel"}))
	require.Eventually(t, func() bool { return f.shell("cd /; zpool export $P 2>/dev/null && echo done || true") == "done" }, hang, time.Second)
	_, err := f.driver.Held(t.Context())
	require.ErrorIs(t, err, errPoolAway, "no hold counts as lost")
	err = f.h.Read(f.last, "a/f")
	require.ErrorIs(t, err, errPoolAway)
	require.NotErrorIs(t, err, driver.ErrGone)
	// Nor is another pool of that name any proof.
	f.shell("cd /; truncate -s 64M /tmp/$P.other; zpool create $P /tmp/$P.other")
	require.ErrorIs(t, f.h.Read(f.last, "a/f"), errPoolAway)
	f.shell("cd /; zpool destroy $P; rm /tmp/$P.other")
	f.shell("zpool import -d /tmp/$P.disks $P")
	f.h.ReadAll(f.last)

	f.h.Restart(func() {
		f.shell("cd /; zfs rename $D $P/renamed")
		f.config.Dataset = f.pool + "/renamed"
	})
	require.Empty(t, f.step(""))
	names, err := f.driver.Destinations()
	require.NoError(t, err)
	require.Equal(t, []string{"kestrel"}, names)
}

// After a reboot, or five idle minutes, nothing is mounted under .zfs/snapshot.
func TestTheDirectoryDriverOutlivesAutomounts(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	state, n := t.TempDir(), 20200100 // The names are dates.
	h := drivertest.New(t, drivertest.Subject{
		Open: func() driver.Driver {
			d, err := directory.Open(config.Directory{Follow: s.live() + "/.zfs/snapshot/*", KeptFor: config.Duration(time.Hour)}, state)
			require.NoError(t, err)
			return d
		},
		Advance: func() { n++; s.shell(fmt.Sprintf("echo %d >f; sleep 1; zfs snapshot $D@%[1]d", n)) },
		Truth:   func(driver.Snapshot) history.Tree { return s.truth(fmt.Sprint(n)) },
	})
	s.hidden = []string{s.config.Dataset + "@20200101", s.config.Dataset + "@20200102", s.config.Dataset + "@20200103"}
	a, b := h.Take(), h.Take()
	h.Restart(func() { s.shell("umount -l .zfs/snapshot/20200101 .zfs/snapshot/20200102") })
	h.RequireHeld(a, b)
	s.shell("umount -l .zfs/snapshot/20200101 .zfs/snapshot/20200102")
	h.Changes(b, h.Take())
	h.ReadAll(a)
	space, err := h.Driver.Space(t.Context())
	require.NoError(t, err)
	require.Positive(t, space.Free)

	s.hidden = append(s.hidden, s.config.Dataset+"@kept")
	s.shell("zfs rename $D@20200101 $D@kept")
	h.ReadAll(a)
}

// After `lab down`, no Take follows that could destroy them.
func TestCloseLeavesNoLeftovers(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "echo one >f")
	f.h.Restart(func() {
		f.shell("zfs snapshot -o farsnap:made-by=" + f.driver.owner + " $D@farsnap-" + f.driver.owner + "-1")
	})
	f.h.Restart(func() { require.Len(t, f.snapshots(), 1) })
	r, err := f.driver.Open(t.Context(), f.last.UUID, f.last.Ref("f"))
	require.NoError(t, err)
	f.driver.stop() // It then tidies nothing by itself.
	f.h.Release(f.last)
	require.Len(t, f.snapshots(), 1)
	require.NoError(t, r.Close())
	f.h.Restart(func() { require.Empty(t, f.snapshots()) })
}

func TestASnapshotMountsWhileOthersMountIt(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "echo one >f")
	name := f.config.Dataset + "@" + f.nameOf(f.last.Snapshot)
	defer race(t, func() error {
		if fd, err := mountNowhere(name, true); err == nil {
			return unix.Close(fd)
		}
		return nil
	})()
	for range 100 {
		f.driver.mounts.close(func(*mount) bool { return true })
		require.NoError(t, f.h.Read(f.last, "f"))
	}
}

func setACL(path string) error {
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x04\x00\x07\x00\x00\x00" +
		"\x04\x00\x04\x00\xff\xff\xff\xff" + "\x10\x00\x04\x00\xff\xff\xff\xff" + "\x20\x00\x04\x00\xff\xff\xff\xff"
	return unix.Setxattr(path, "system.posix_acl_access", []byte(acl), 0)
}

// A full quota lets ZFS empty an ACL, and then not write it. Each file here has another owner.
func TestHalfWrittenACLsStopNothing(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), "-o xattr=dir"),
		// The spacers give each directory a block of objects to itself, so that a change to one has no other read.
		"mkdir spacers; for d in x x/y x/y/z a a/b a/b/c a/b/c/d a/b/c/d/e a/b/c/d/e/g w w/y w/y/z; do mkdir $d; (cd spacers; n=$(ls | wc -l); seq $n $((n+31)) | xargs touch); done;"+
			"mkdir a/b/point; touch a/b/point/hidden; echo one >a/b/f; echo one >a/b/c/d/e/f; zfs create -o mountpoint=/$D/a/b/point $D/child")
	whole, torn := f.last, []string{".", "a", "a/b", "a/b/f"}
	for i, name := range torn {
		require.NoError(t, os.Chown(f.live()+"/"+name, 1000+i, 0))
		require.NoError(t, setACL(f.live()+"/"+name))
	}
	f.shell("zfs set userquota@0=1 $D; zpool sync $P")
	for _, name := range torn {
		require.ErrorIs(t, setACL(f.live()+"/"+name), unix.EDQUOT)
	}
	f.shell("zfs set userquota@0=none $D")

	// Not even root can walk that, but it can a clone that ignores ACLs.
	f.h.Truth = func(s driver.Snapshot) history.Tree {
		f.shell(fmt.Sprintf("zfs clone -o acltype=off -o readonly=on $D@%s $P/clone; zfs clone -o readonly=on -o mountpoint=/$P/clone/a/b/point $D/child@%[1]s $P/point", f.nameOf(s)))
		all, err := history.Walk("/" + f.pool + "/clone")
		require.NoError(t, err)
		f.shell("zfs destroy $P/point; zfs destroy $P/clone")
		for name, node := range all {
			if slices.Contains(torn, name) {
				node.Xattrs = []tree.Xattr{{Name: tree.OmittedXattr, Value: "all"}}
			}
			all[name] = node
		}
		return all
	}
	// After each restart Linux has cached no names, so handles don't reach what is below a.
	for _, script := range []string{
		"", "touch a/b/c/d/e/new; chmod 700 a/b/c/d/e/g", "echo two >a/b/c/d/e/f; mv a/b/c/d/e/new a/b",
		"mv a/b/c/d a; mv w x a/b/c; touch a/b/c/w/y/z/f a/b/c/x/y/z/f", "rm -r a/d",
	} {
		older := f.last
		f.shell(script)
		f.last = f.h.Take()
		f.h.Restart(func() {})
		f.h.Changes(older, f.last)
	}
	f.h.Restart(func() {})
	require.True(t, regular(f.h.Changes(whole, f.last), f.last)["a/b/f"])
	f.h.ReadAll(f.last)
}

// ZFS answers EIO for an ACL that the snapshot caught between being emptied and written.
func TestAHalfWrittenACLCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	if *histories < 100 {
		t.Skip("it takes luck, so it goes with -histories 100 or more")
	}
	f := follow(newSite(t, newPool(t), "-o xattr=dir"), "touch 0 1 2 3 4 5 6 7")
	var setters []func() error
	for i := range 8 {
		setters = append(setters, func() (err error) {
			for n := 0; n < 20 && err == nil; n++ {
				err = setACL(fmt.Sprint(f.live(), "/", i))
			}
			return err
		})
	}
	torn := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(f.last.Files)), func(file driver.File) bool { return file.Attr.XattrsOmitted() })
	}
	for try := 0; !torn(); try++ {
		require.Less(t, try, 100, "no snapshot caught one")
		stop := race(t, setters...)
		func() { defer stop(); f.step("") }()
	}
	f.step("")
	require.False(t, torn())
}
