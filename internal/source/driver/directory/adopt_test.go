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

// withAndWithoutTheSource runs a script while the driver is open, and again while it isn't.
func withAndWithoutTheSource(t *testing.T, scripts map[string]string, judge func(*testing.T, *site, *drivertest.Harness)) {
	for name, script := range scripts {
		for _, running := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/running=", running), func(t *testing.T) {
				t.Parallel()
				s, h := copying(t)
				h.Take()
				script := "echo last >data/last; sleep 0.02; " + script
				if running {
					s.shell(script)
				} else {
					h.Restart(func() { s.shell(script) })
				}
				judge(t, s, h)
			})
		}
	}
}

// quickly repeats a script that makes snaps/2 until its mkdir isn't held up between stamping that and its parent.
func quickly(script string) string {
	return `ms() { stat -c %.3$1 $2 | tr -d .; }; until ` + script + `; [ $(($(ms Y snaps) - $(ms W snaps/2))) -le 8 ]; do rm -r snaps/2; done`
}

func TestACopyMadeInPlaceIsNotAdopted(t *testing.T) {
	t.Parallel()
	withAndWithoutTheSource(t, map[string]string{
		"a top with its mode set":        "mkdir snaps/2; sleep 0.05; chmod 2775 snaps/2",
		"a top with its times set first": quickly("mkdir snaps/2; touch -d @5 snaps/2"),
		"only its directories":           quickly("mkdir -p snaps/2/d; touch -d @5 snaps/2"),
		"a tool that failed, and ended":  "mkdir snaps/2; sleep 0.05; touch snaps/2/half; touch -d @5 snaps/2",
		"an empty top, then a prune":     quickly("mkdir snaps/2; chmod 2775 snaps/2") + "; sleep 0.05; mkdir snaps/.next",
		"a failure, and a note of it":    "mkdir snaps/2; sleep 0.05; echo half >snaps/2/f; touch -d @5 snaps/2 snaps/2/f; touch snaps/2.failed",
		"a stall, and then a prune":      "mkdir snaps/2; echo half >snaps/2/f; sleep 0.1; touch -d @5 snaps/2; sleep 0.05; rm -r snaps/1",
		"an update after the rename":     "cp -a data snaps/.new; mv snaps/.new snaps/2; sleep 0.05; touch snaps/2/half; touch -d @5 snaps/2",
	}, func(t *testing.T, s *site, h *drivertest.Harness) {
		requireNothingNew(t, h)
		requireProblem(t, h, "half made")
		h.Restart(func() { s.shell("sleep 0.02; mkdir snaps/.later") })
		requireNothingNew(t, h)

		s.shell("touch snaps/2/last; sleep 0.02; mv snaps/2 snaps/.2; mv snaps/.2 snaps/2")
		requireAdopts(t, h, "last")
		requireProblem(t, h, "")
	})
}

func TestAFailedCopyIsNotAdoptedAfterAPrune(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	h.Take()
	s.shell("mkdir snaps/2; touch snaps/2/half; sleep 0.05; touch -d @5 snaps/2; rm -r snaps/1")
	requireNothingNew(t, h)
}

func TestACopyThatWasNamedBeforeItWasMadeIsNotAdopted(t *testing.T) {
	t.Parallel()
	withAndWithoutTheSource(t, map[string]string{
		"a stall": "d=snaps/$(date +%s); mkdir $d; sleep 0.02; echo half >$d/f; sleep 1; touch -d @5 $d; sleep 0.05; rm -r snaps/1",
	}, func(t *testing.T, _ *site, h *drivertest.Harness) { requireNothingNew(t, h) })
}

func TestAPruneInTheSameSecondIsNoRename(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("touch data/f; touch -d yesterday data; mkfs.ext4 -q -I 128 img 8M >/dev/null 2>&1; mount -o loop img snaps; rmdir snaps/lost+found")
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1"))
	requireAdopts(t, h, "f")
	h.Restart(func() {
		s.shell(`sleep 1; mkdir snaps/2; echo half >snaps/2/half; rm -r snaps/1
			until touch -d @5 snaps/2; touch snaps; [ $(stat -c %Z snaps/2) = $(stat -c %Y snaps) ]; do :; done`)
	})
	requireNothingNew(t, h)
	requireNothingNew(t, h)
	s.shell("mv snaps/2 snaps/.2; mv snaps/.2 snaps/2")
	requireAdopts(t, h, "half")
}

func TestARenamedCopyIsAdopted(t *testing.T) {
	t.Parallel()
	const renamed = "cp -a data snaps/.new; sleep 0.05; mv snaps/.new snaps/2"
	const recipe = "cp -a data snaps/.new; sleep 2; mv snaps/.new snaps/$(date +%s)"
	withAndWithoutTheSource(t, map[string]string{
		"alone":                    renamed,
		"before a prune":           recipe + "; sleep 0.05; rm -r snaps/1",
		"named by its date":        strings.Replace(recipe, "+%s", "-u +%FT%TZ", 1) + "; sleep 0.05; rm -r snaps/1",
		"after a prune":            "rm -r snaps/1; " + renamed,
		"before the next is begun": recipe + "; sleep 0.05; mkdir snaps/.new",
		"by cp -r":                 "cp -r data snaps/.new; sleep 0.05; mv snaps/.new snaps/2",
		"an old one, updated":      "mv snaps/1 snaps/.new; cp -a data/. snaps/.new; sleep 0.05; mv snaps/.new snaps/1",
	}, func(t *testing.T, _ *site, h *drivertest.Harness) { requireAdopts(t, h, "last") })
}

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
	const squash = `n=%s; rm -f img; mksquashfs data img -quiet -no-progress -processors 1; mkdir -p $n; mount -o loop,ro img $n`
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
	const (
		monday  = "echo monday >data/day; sleep 0.02; tar -cf monday.tar -C data .; "
		unpack  = "tar -xf monday.tar -C snaps/.old; sleep 0.02; "
		tuesday = "sleep 0.02; echo tuesday >data/day; touch data/tuesday; " + publish
	)
	for name, c := range map[string]struct{ before, name, after string }{
		"a late one, by its date":  {"", "2026-03-03", "cp -r data snaps/.old; sleep 0.02; mv snaps/.old snaps/2026-03-02"},
		"a late one, named later":  {"mkdir snaps/.old; ", "5", unpack + "mv snaps/.old snaps/6"},
		"restored newest first":    {"", "5", "mkdir snaps/.old; " + unpack + "mv snaps/.old snaps/4"},
		"an old one, made private": {"mkdir snaps/.old; " + unpack + "mv snaps/.old snaps/4; ", "5", "chmod -R go= snaps/4; sleep 0.02; mv snaps/4 snaps/6"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, h := copying(t)
			s.shell(monday + c.before + fmt.Sprintf(tuesday, "snaps/"+c.name))
			requireAdopts(t, h, "tuesday")
			s.shell("sleep 0.02; " + c.after)
			for range 2 {
				_, err := h.Driver.Take(t.Context())
				require.True(t, errors.Is(err, driver.ErrOlder) || errors.Is(err, driver.ErrNothingNew), "%v", err)
				h.Restart(func() {})
			}
			s.shell("touch data/wednesday; " + fmt.Sprintf(publish, "snaps/2026-03-04"))
			requireAdopts(t, h, "wednesday")
		})
	}
}

func TestARenamedCopyIsNoNewerWithoutBirthTimes(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("touch data/f; touch -d yesterday data; mkfs.ext4 -q -I 128 img 8M >/dev/null 2>&1; mount -o loop img snaps; rmdir snaps/lost+found")
	h := drivertest.New(t, s.subject("sleep 1.1; "+publish))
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

func TestTheClockDoesNotUpsetTheOrder(t *testing.T) {
	t.Parallel()
	now := time.Now()
	ageOf := func(last age, offsets ...time.Duration) age {
		dates := (&Driver{}).newDater(&subject{kind: snapshot, top: &top{}}, last)
		for _, offset := range offsets {
			dates.add(tree.Link{Parent: tree.Root}, &record{Attr: tree.Attr{Ctime: tree.Time{Sec: now.Add(offset).Unix()}}})
		}
		return dates.result()
	}
	const year = 365 * 24 * time.Hour
	withFuture := ageOf(age{}, year, -time.Hour)
	assert.True(t, ageOf(withFuture, year, -2*time.Hour).before(withFuture), "one ctime in the future hides no older snapshot")
	assert.False(t, ageOf(withFuture, -time.Minute).before(withFuture), "and its file may go")

	quiet := ageOf(age{}, -time.Hour, -time.Minute)
	assert.False(t, ageOf(quiet, -time.Hour, 5*time.Minute).before(quiet), "the server's clock is ahead")

	beforeTheStep := age{Age: driver.Age{Time: time.Unix(now.Add(time.Hour).Unix(), 0)}}
	assert.False(t, ageOf(beforeTheStep, time.Hour, 0).before(beforeTheStep), "the clock has stepped back")
}

func TestDatesInNames(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"/2026-03-02-keep": "20260302", "/auto-15min-2026-01-03_0145": "202601030145", "/x20260302T101112Z/data": "20260302101112",
		"/1700000000": "1700000000", "/2099-01-01": "", "/2026-13-01": "", "/9999": "",
	} {
		_, got := dateIn(name, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
		assert.Equal(t, want, got, name)
	}
}

func TestMountPointsAreGaps(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject(""))
	s.shell("mkdir data/scratch live; sleep 0.02; cp -a data snaps/.new; mount --bind live snaps/.new/scratch; sleep 0.02; mv snaps/.new snaps/1; sleep 0.02; touch live/f")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.Len(t, h.Scan(&drivertest.Taken{Snapshot: taken}), 2)
	gaps, err := h.Driver.(driver.Gapped).Gaps(t.Context(), taken.UUID)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(gaps.Paths), ":scratch]")
}

func TestALinksSizeIsThatOfItsTarget(t *testing.T) {
	t.Parallel()
	dir, err := os.Open("/proc/self") // Its links have the size 0.
	require.NoError(t, err)
	defer dir.Close()
	r, err := (&walker{dir: dir}).stat("root")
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

// Opening each directory from the top would take a thousand million calls.
func TestADeepTreeIsWalkedInTime(t *testing.T) {
	t.Parallel()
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
	s.shell("sleep 0.02; mv snaps/.new snaps/1")
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	taken, err := h.Driver.Take(ctx)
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
	s.shell("cp -a data snaps/.new; sleep 0.02; mv snaps/.new snaps/1; sync -f snaps")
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
	s.shell("chmod 600 data/f; mv snaps/1 snaps/.new; cp -a data/. snaps/.new; sleep 0.02; mv snaps/.new snaps/0")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 0o600, h.Scan(&drivertest.Taken{Snapshot: taken})[2].Attr.Mode&0o777)
}

func TestAWritableSnapshotIsWholeUntilItIsWrittenTo(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject("btrfs subvolume snapshot data %s"))
	s.shell("mkdir data/d; echo one >data/d/f")
	h.ReadAll(h.Take())
	s.shell("btrfs subvolume snapshot data snaps/2; sleep 0.02; echo half >snaps/2/d/f")
	requireNothingNew(t, h)
	requireProblem(t, h, "half made")
}

func TestARestoredCopyUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/f data/deleted; tar --format=posix -cf old.tar -C data .; sleep 0.02; rm data/deleted")
	h.Take()
	s.shell("mkdir snaps/.old; tar -xf old.tar -C snaps/.old; sleep 0.02; mv snaps/.old snaps/0")
	requireOlder(t, h)
}
