package directory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

const hang, poll = 3 * time.Minute, 20 * time.Millisecond

func TestAReadOnlyViewMakesNoCopyASnapshot(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell(`mkdir disk .snapshots snaps/own snaps/bound; mount -t tmpfs none disk; mkdir disk/half; mount -o bind,ro disk .snapshots`)
	require.Equal(t, plainCopy, kindAt(t, s.dir+"/.snapshots/*", s.dir+"/.snapshots/half"))
	s.shell("mount -o remount,ro disk; mount -o bind,ro disk/half snaps/bound; mount -o bind,ro disk snaps/own")
	require.Equal(t, plainCopy, kindAt(t, s.dir+"/disk/*", s.dir+"/disk/half"))
	require.Equal(t, plainCopy, kindAt(t, s.dir+"/snaps/*", s.dir+"/snaps/bound"))
	require.Equal(t, snapshot, kindAt(t, s.dir+"/snaps/*/half", s.dir+"/snaps/own/half"))
}

func TestAnImageIsComparedByItsBytes(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "mksquashfs")
	s := mounting(t)
	const squash = `n=%s; rm -f img; mksquashfs data img -quiet -no-progress -processors 1; mkdir -p $n; mount -o loop,ro img $n; publish $n`
	h := drivertest.New(t, s.subject(squash))
	s.shell("echo 0.1 >data/f; touch -d 2020-01-01 data/f; touch data/new")
	a := h.Take()
	s.shell("echo 0.9 >data/f; touch -d 2020-01-01 data/f; touch -d 2021-01-01 data/new data")
	b := h.Take() // Its newest mtime is lower, too.
	require.False(t, h.Changes(a, b)[b.Inos["f"]].SameContents)

	s.shell("echo 0.5 >data/f; touch -d 2020-01-01 data/f; " + unmount + "snaps/2")
	s.count--
	h.ReadAll(h.Take())
}

func TestCopiesNeverGoBackwards(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"a late one, by its date":     "cp -a snaps/old snaps/2026-03-02; publish snaps/2026-03-02",
		"an old one, named later":     "mv snaps/old snaps/2026-03-04",
		"an old one, published again": "publish snaps/old",
		"an old one, made private":    "chmod -R go= snaps/old; mv snaps/old snaps/2026-03-04",
		"the folder, put back":        "rm -r snaps; tar -xf all.tar",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, h := copying(t)
			s.shell("touch data/monday; " + fmt.Sprintf(publish, "snaps/old") + "; tar -cf all.tar snaps; touch data/tuesday; " + fmt.Sprintf(publish, "snaps/2026-03-03"))
			requireAdopts(t, h, "tuesday")
			s.shell(script)
			for range 2 {
				_, err := h.Driver.Take(t.Context())
				require.True(t, errors.Is(err, driver.ErrOlder) || errors.Is(err, driver.ErrNothingNew), "%v", err)
				h.Restart(func() {})
			}
			s.shell("touch data/thursday; " + fmt.Sprintf(publish, "snaps/2026-03-05"))
			requireAdopts(t, h, "thursday")
		})
	}
}

func TestMountedSnapshotsAreOrderedByTheirDatesOrRefused(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject(""))
	mount := func(name string) {
		s.shell("n=" + name + "; touch data/$n; mkdir snaps/$n; mount -t tmpfs none snaps/$n; cp -a data/. snaps/$n; mount -o remount,ro snaps/$n")
	}
	mount("hourly.0")
	requireRefused(t, h, "hourly.0", errUnordered)
	mount("a-2020-01-02_1200")
	mount("b-2020-01-02_1100")
	requireAdopts(t, h, "a-2020-01-02_1200")
	require.Contains(t, string(h.Driver.(*Driver).state.get().Newest), "1200")
	requireNothingNew(t, h)
	requireProblem(t, h, "")
	require.Contains(t, fmt.Sprint(h.Driver.Notes()), "hourly.0")

	mount("c-2020-01-02_1200")
	requireRefused(t, h, "c-2020", errUnordered)
	mount("d-2020-01-02_1159")
	requireOlder(t, h)
	mount("1600000000") // in September 2020
	requireAdopts(t, h, "1600000000")
	mount("e-2020-06-01_1200")
	requireOlder(t, h)
	mount("7")
	s.shell("publish snaps/7")
	requireAdopts(t, h, "7")
	requireNothingNew(t, h)
	requireProblem(t, h, "")

	s.shell(unmount + "snaps/7; rmdir snaps/7; touch data/unpublished")
	mount("7")
	requireRefused(t, h, "snaps/7", errUnordered)
}

func TestARenamedCopyIsNoNewerWithoutBirthTimes(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("touch data/f; touch -d yesterday data; mkfs.ext4 -q -I 128 img 8M >/dev/null 2>&1; mount -o loop img snaps; rmdir snaps/lost+found")
	h := drivertest.New(t, s.subject(publish))
	h.Release(h.Take())
	h.Take()
	s.shell("mv snaps/1 snaps/3")
	requireNothingNew(t, h)
}

func TestAWiderPatternDoesNotGoBackwards(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject("touch data/$$; btrfs subvolume snapshot -r data %s"))
	h.Advance()
	h.Take()
	h.Restart(func() { s.config.Follow = s.dir + "/snaps/[0-9]*" })
	requireNothingNew(t, h)
	h.Take()
}

func TestMountPointsAreGaps(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject(""))
	s.shell("mkdir data/scratch live; sleep 0.02; cp -a data snaps/.new; mount --bind live snaps/.new/scratch; publish snaps/.new; mv snaps/.new snaps/1; sleep 0.02; touch live/f")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.Len(t, h.Scan(&drivertest.Taken{Snapshot: taken}), 2)
	gaps, err := h.Driver.Gaps(t.Context(), taken.UUID)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(gaps.Paths), ":scratch]")
	for path, want := range map[string]string{"scratch": "scratch", "scratch/f": ""} {
		ino, err := h.Driver.InoAt(taken.UUID, path)
		require.NoError(t, err)
		require.Equal(t, want, gaps.Paths[ino])
	}
}

func TestALinksSizeIsThatOfItsTarget(t *testing.T) {
	t.Parallel()
	dir, err := os.Open("/proc/self") // Its links have the size 0.
	require.NoError(t, err)
	defer dir.Close()
	r, err := (&walker{dir: dir}).stat(int(dir.Fd()), "root")
	require.NoError(t, err)
	require.EqualValues(t, len("/"), r.Size)
}

// bytesRead returns how much the process has read. Tests that use it don't run in parallel.
func bytesRead(t *testing.T) (n int64) {
	text, err := os.ReadFile("/proc/self/io")
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(text), "rchar: %d", &n)
	require.NoError(t, err)
	return n
}

func TestHolesAreNotCompared(t *testing.T) {
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	d, err := Open(s.config, s.stateDir)
	require.NoError(t, err)
	defer d.Close()
	s.shell("echo start >data/sparse; truncate -s 20G data/sparse; echo end >>data/sparse; btrfs subvolume snapshot -r data snaps/1")
	a, err := d.Take(t.Context())
	require.NoError(t, err)
	s.shell("btrfs subvolume snapshot -r data snaps/2")
	b, err := d.Take(t.Context())
	require.NoError(t, err)
	before := bytesRead(t)
	require.NoError(t, d.Changes(t.Context(), a.UUID, b.UUID, func(files []driver.File) error { return fmt.Errorf("%d files changed", len(files)) }))
	require.Less(t, bytesRead(t)-before, int64(100<<20))
}

// withCPULimit is a timeout that other load on the machine doesn't use up.
func withCPULimit(t *testing.T, limit time.Duration) context.Context {
	used := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // Linux always has this clock.
		return time.Duration(now.Nano())
	}
	ctx, cancel := context.WithCancel(t.Context())
	end := used() + limit
	go func() {
		defer cancel()
		for ctx.Err() == nil && used() < end {
			time.Sleep(poll)
		}
	}()
	return ctx
}

// Opening each directory from the top would take a thousand million calls. It runs alone, since it counts the process's CPU time.
func TestADeepTreeIsWalkedInTime(t *testing.T) {
	const depth = 30_000
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject(""))
	s.shell("btrfs subvolume create snaps/.new")
	fd, err := unix.Open(s.dir+"/snaps/.new", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	for range depth {
		file, err := unix.Openat(fd, "f", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
		require.NoError(t, err)
		_, err = unix.Write(file, []byte("x"))
		require.NoError(t, errors.Join(err, unix.Close(file), unix.Mkdirat(fd, "beside", 0o755), unix.Mkdirat(fd, "d", 0o755)))
		next, err := unix.Openat(fd, "d", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, errors.Join(err, unix.Close(fd)))
		fd = next
	}
	require.NoError(t, unix.Close(fd))
	s.shell("publish snaps/.new; mv snaps/.new snaps/1")
	taken, err := h.Driver.Take(withCPULimit(t, hang))
	require.NoError(t, err)
	require.Len(t, h.Scan(&drivertest.Taken{Snapshot: taken}), 3*depth+1)
}

func TestALeaseIsWaitedFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject(""))
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1"))
	// A lease keeps even its own process's opens waiting. Go ignores the signal that asks for it.
	leased, err := os.Open(s.dir + "/snaps/1/f")
	require.NoError(t, err)
	defer leased.Close()
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	given := make(chan bool)
	go func() {
		asked := assert.Eventually(t, func() bool { now, _ := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0); return now != unix.F_WRLCK }, hang, poll)
		_, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		given <- asked && err == nil
	}()
	defer func() { require.True(t, <-given) }()
	requireAdopts(t, h, "f")
}

// A block that fails its checksum on btrfs gives EIO, as a bad sector does.
func TestABadBlockFailsOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("truncate -s 300M img; mkfs.btrfs -q img >/dev/null; mount -o loop img snaps")
	const marker = "the start of the second block"
	contents := strings.Repeat("x", block.Size) + marker + strings.Repeat("y", block.Size)
	require.NoError(t, os.WriteFile(s.dir+"/data/f", []byte(contents), 0o644))
	h := drivertest.New(t, s.subject(""))
	s.shell("cp -a data snaps/.new; publish snaps/.new; mv snaps/.new snaps/1; sync -f snaps")
	setFirstLetter := func(letter string) {
		s.shell(`at=$(grep -abo "` + marker[1:] + `" img | cut -d: -f1)
			printf ` + letter + ` | dd of=img bs=1 seek=$((at - 1)) conv=notrunc,fsync; dd if=snaps/1/f iflag=nocache count=0`)
	}
	setFirstLetter("Z")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	r, err := h.Driver.Open(t.Context(), taken.UUID, driver.Ref{ID: tree.FileID{Ino: 2}, Path: func() (string, error) { return "f", nil }})
	require.NoError(t, err)
	defer r.Close()
	got := make([]byte, len(marker))
	_, err = r.ReadAt(got, 0)
	require.NoError(t, err)
	_, err = r.ReadAt(got, block.Size)
	require.True(t, driver.IsDamage(err), "%v", err)

	setFirstLetter("t")
	_, err = r.ReadAt(got, block.Size)
	require.NoError(t, err)
	require.Equal(t, marker, string(got))
}

func TestAReceivedSnapshotIsAsOldAsWhatWasSent(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"20260104", "20260105", "20260106"}, {"sun", "mon", "tue"}} {
		s := newSite(t, btrfstest.New(t, 2<<30).Mount)
		h := drivertest.New(t, s.subject(""))
		for _, name := range names {
			s.shell("touch data/" + name + "; btrfs subvolume snapshot -r data " + name)
		}
		send := func(name string) { s.shell("btrfs send -p " + names[0] + " " + name + " | btrfs receive snaps") }
		s.shell("btrfs send " + names[0] + " | btrfs receive snaps")
		send(names[2])
		requireAdopts(t, h, names[2])
		send(names[1])
		requireOlder(t, h)
	}
}

func TestARecycledCopyWithOnlyANewModeIsAdopted(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo secret >data/f")
	h.Take()
	h.Take()
	s.shell("chmod 600 data/f; mv snaps/1 snaps/.new; cp -a data/. snaps/.new; publish snaps/.new; mv snaps/.new snaps/0")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 0o600, h.Scan(&drivertest.Taken{Snapshot: taken})[2].Attr.Mode&0o777)
}
