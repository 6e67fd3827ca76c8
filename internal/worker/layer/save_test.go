package layer

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

const soon, tick = 20 * time.Second, time.Millisecond

// Under the race detector, each task would take a second more.
func init() { _ = os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE")) }

func emptyLayer(t *testing.T) (order saveOrder, upper, keep string) {
	testenv.NeedRoot(t)
	keep = t.TempDir()
	order = saveOrder{Spec: Spec{GIDs: []uint32{0}, Keep: []byte(keep), Lower: t.TempDir()}, Dir: t.TempDir(), Self: Holder{Layer: "id"}, Named: true}
	upper = filepath.Join(order.Dir, upperDir)
	require.NoError(t, os.MkdirAll(upper, 0o700))
	require.NoError(t, noter.run(t.Context(), noteOrder{Dir: order.Dir, Lower: order.Lower}, nil, nil))
	return order, upper, keep
}

func copyOut(t *testing.T, order saveOrder) error {
	order.At = time.Now()
	_, err := (&layer{id: "id", dir: order.Dir}).copyOut(t.Context(), order, nil)
	return err
}

func shell(t *testing.T, dir, script string) string {
	output, err := exec.Command("env", "-C", dir, "sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// stallingPages returns zeros. Whoever touches their second half waits until gate is closed.
func stallingPages(t *testing.T) (pages []byte, gate *os.File) {
	const version, handshake, register, missing = 0xaa, 0xc018aa3f, 0xc020aa00, 1 // from linux/userfaultfd.h
	const size = 8 << 20                                                          // A write touches up to a huge page at once.
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		testenv.Need(t, "userfaultfd", errno)
	}
	pages, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	ioctl := func(request uintptr, argument [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&argument)))
		require.Zero(t, errno)
	}
	ioctl(handshake, [4]uint64{version})
	ioctl(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&pages[size]))), uint64(size), missing})
	return pages, os.NewFile(fd, "gate")
}

// Under Slurm, one step may end while another is in the middle of a long write.
func TestAWriteThatOutlastsACopyIsInTheNext(t *testing.T) {
	order, upper, keep := emptyLayer(t)
	file, err := os.Create(upper + "/checkpoint")
	require.NoError(t, err)
	pages, gate := stallingPages(t)
	defer gate.Close()

	var steps errgroup.Group
	steps.Go(func() error {
		defer file.Close()
		_, err := file.Write(pages)
		return err
	})
	require.Eventually(t, func() bool {
		var stat unix.Stat_t
		return unix.Stat(file.Name(), &stat) == nil && stat.Size > 0 && stat.Ctim.Nano() < fileTime()
	}, soon, tick)
	steps.Go(func() error { return copyOut(t, order) })
	require.Eventually(t, func() bool {
		return unix.Access(filepath.Join(keep, partFile), 0) == nil || unix.Access(keep+"/checkpoint", 0) == nil
	}, soon, tick)
	gate.Close()
	require.NoError(t, steps.Wait())

	order.Last = true
	require.NoError(t, copyOut(t, order))
	saved, err := os.Stat(keep + "/checkpoint")
	require.NoError(t, err)
	assert.EqualValues(t, len(pages), saved.Size())
}

// The process is another step of the job, or one that has outlived it.
func TestARenameDuringACopyLosesNothing(t *testing.T) {
	for _, last := range []bool{false, true} {
		order, upper, keep := emptyLayer(t)
		shell(t, upper, "mkdir a z; touch busy; echo 1 >checkpoint-1; echo result >z/result")
		require.NoError(t, copyOut(t, order))
		shell(t, upper, "echo 2 >checkpoint.new")

		// A lease holds up whoever opens the file.
		gate, err := os.Open(upper + "/busy")
		require.NoError(t, err)
		_, err = unix.FcntlInt(gate.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		require.NoError(t, err)
		var copying errgroup.Group
		order.Last = last
		copying.Go(func() error { return copyOut(t, order) })
		require.Eventually(t, func() bool {
			lease, _ := unix.FcntlInt(gate.Fd(), unix.F_GETLEASE, 0)
			return lease != unix.F_WRLCK
		}, soon, tick)
		shell(t, upper, "mv checkpoint.new checkpoint-2; rm checkpoint-1; mv z/result a; mv a b")
		gate.Close()
		require.NoError(t, copying.Wait())
		assert.Equal(t, "b/result:result\ncheckpoint-2:2", shell(t, keep, "grep -r . * || true; ls -d a 2>/dev/null || true"), "last: %v", last)
	}
}

func TestACopyUndoesWhatAFailedOneLeft(t *testing.T) {
	order, upper, keep := emptyLayer(t)
	require.NoError(t, unix.Mount("small", keep, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(keep, unix.MNT_DETACH)) })
	shell(t, upper, "mkdir out; echo good >out/result")
	require.Eventually(t, func() bool {
		var stat unix.Stat_t
		return unix.Stat(upper+"/out/result", &stat) == nil && stat.Ctim.Nano() < fileTime()
	}, soon, tick)
	require.NoError(t, copyOut(t, order))
	shell(t, upper, "mv out backup; mkdir out; echo bad >out/result; seq 300000 >out/trace")
	require.ErrorContains(t, copyOut(t, order), "no space")
	shell(t, upper, "rm -r out; mv backup out")
	order.Last = true
	require.NoError(t, copyOut(t, order))
	assert.Equal(t, "out/result:good", shell(t, keep, "grep -r . *"))
}

// The hole stands for the new block that btrfs or ZFS needs for each write.
func TestAJobWhoseDiskLostWritesFails(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.ext4")
	disk, keep := t.TempDir(), t.TempDir()
	require.NoError(t, unix.Mount("small", disk, "tmpfs", 0, "size=1g"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	s, err := Open(disk, 0, func(string) {})
	require.NoError(t, err)
	id, top, err := s.Join(t.Context(), Request{Spec: Spec{GIDs: []uint32{0}, View: "view", Lower: t.TempDir(), Size: MinSize, Keep: []byte(keep), JobFile: disk + "/layers"}})
	require.NoError(t, err)
	shell(t, top, "fallocate -p -o 12M -l 20M ../image; mount -o remount,size=13m "+disk+"; head -c 16M /dev/urandom >result")
	for range 2 {
		assert.Contains(t, s.Save(0, &pb.LayerRequest{Id: id}).Failure, "has lost some of the job's writes")
		shell(t, "/", "mount -o remount,size=1g "+disk)
	}
	assert.Contains(t, s.End(0, &pb.LayerRequest{Id: id}).Failure, "has lost some of the job's writes")
	assert.NoFileExists(t, keep+"/result")
	require.NoError(t, s.Discard(0, id))
}

// plainSet has layers over a plain directory, which all keep their writes in one other.
func plainSet(t *testing.T) (s *Set, keep string, join func(Spec) (id, top string, err error)) {
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.ext4")
	dir, lower, keep := t.TempDir(), t.TempDir(), t.TempDir()
	s, err := Open(dir, 0, func(string) {})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, l := range s.matching(func(*layer) bool { return true }) {
			s.mu.Lock()
			l.Stage = unsaved // Or its watcher would copy it out while the test's directories are being removed.
			s.mu.Unlock()
		}
		assert.NoError(t, Stop(dir))
	})
	return s, keep, func(spec Spec) (string, string, error) {
		spec.GIDs, spec.View, spec.Lower, spec.Size, spec.Keep, spec.Since = []uint32{0}, "view", cmp.Or(spec.Lower, lower), MinSize, []byte(keep), time.Now()
		return s.Join(t.Context(), Request{Spec: spec})
	}
}

func TestAProcessThatAsksAgainHasOneLayer(t *testing.T) {
	s, _, join := plainSet(t)
	self, err := local.FindProcess(os.Getpid())
	require.NoError(t, err)
	for range 2 {
		_, _, err := join(Spec{Process: self})
		require.NoError(t, err)
	}
	assert.Len(t, s.List(0), 1)
}

func TestALayerEndsThoughAnAgentDiedWhileRemovingIt(t *testing.T) {
	s, _, _ := plainSet(t)
	id, _, err := s.Join(t.Context(), Request{Spec: Spec{GIDs: []uint32{0}, View: "view", Lower: t.TempDir(), Size: MinSize, JobFile: t.TempDir()}})
	require.NoError(t, err)
	request := &pb.LayerRequest{Id: id}
	l := s.find(0, request)
	s.update(l, func(now *state) { now.Done = true })
	require.NoError(t, shutDown(l.path(diskDir)))
	assert.Empty(t, s.End(0, request).Failure)
	assert.NoDirExists(t, l.dir)
}

func TestAnUnsavedLayerWaitsForItsUser(t *testing.T) {
	s, keep, join := plainSet(t)
	job := Spec{JobFile: t.TempDir()}
	id, top, err := join(job)
	require.NoError(t, err)
	shell(t, keep, "touch "+top+"/result; mv .farsnap-layer away")
	epilog := &pb.LayerRequest{JobFile: job.JobFile}
	require.NotEmpty(t, s.End(0, epilog).Failure)
	shell(t, keep, "mv away .farsnap-layer")
	s.End(0, epilog)
	assert.NoFileExists(t, keep+"/result")
	_, _, err = join(Spec{JobFile: t.TempDir()})
	require.ErrorContains(t, err, "layers save "+id)
	_, err = s.Rescue(0, &pb.LayerRequest{Id: id}, nil)
	require.NoError(t, err)
	assert.FileExists(t, keep+"/result")
}

func TestALayerCanBeSavedAfterAReboot(t *testing.T) {
	s, keep, join := plainSet(t)
	id, top, err := join(Spec{JobFile: t.TempDir()})
	require.NoError(t, err)
	shell(t, filepath.Dir(top), "echo result >top/a; umount top disk; flock image true")
	s, err = Open(filepath.Dir(s.dir), 0, func(string) {})
	require.NoError(t, err)
	report, err := s.Rescue(0, &pb.LayerRequest{Id: id}, nil)
	require.NoError(t, err)
	assert.Empty(t, report.Failure)
	assert.FileExists(t, keep+"/a")
}

func TestAFailedCopyRemovesNothing(t *testing.T) {
	order, upper, keep := emptyLayer(t)
	require.NoError(t, unix.Mount("small", keep, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(keep, unix.MNT_DETACH)) })
	shell(t, upper, "seq 100000 >result")
	require.NoError(t, copyOut(t, order))
	shell(t, upper, "mv result best")
	require.ErrorContains(t, copyOut(t, order), "no space")
	assert.FileExists(t, keep+"/result")
}

// Allocations count the copy's work whatever the machine's load.
func TestTheWorkOfRemovingDirectoriesFollowsTheirNumber(t *testing.T) {
	allocated := func(dirs int) uint64 {
		order, upper, keep := emptyLayer(t)
		shell(t, upper, fmt.Sprintf("seq %d | xargs mkdir; seq -f %%g/index %[1]d | xargs touch", dirs))
		require.NoError(t, copyOut(t, order))
		shell(t, upper, "rm -r ./*")
		for i := range dirs {
			require.NoError(t, unix.Mknod(fmt.Sprint(upper, "/", i+1), unix.S_IFCHR, 0))
		}
		t.Chdir(order.Dir)
		b, err := loadBaseline()
		require.NoError(t, err)
		order.At = time.Now()
		s := sender{survey: survey{disk: diskDir, before: b.stamps, view: &lower{path: order.Lower}}, order: order}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, s.run())
		_, err = s.deliver(b.origin, nil)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		assert.Empty(t, shell(t, keep, "ls"))
		return after.TotalAlloc - before.TotalAlloc
	}
	assert.Less(t, allocated(1000), 12*allocated(100))
}

func TestADefaultACLStaysAsItsJobLeftIt(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl", "getfacl")
	s, keep, join := plainSet(t)
	view := t.TempDir()
	shell(t, view, "mkdir stripped untouched; setfacl -dm u:6:rx . stripped untouched; mkdir -m 755 older; setfacl -m u:6:rx untouched older")
	job := func(script string) string {
		id, top, err := join(Spec{JobFile: t.TempDir(), Lower: view})
		require.NoError(t, err)
		defer func() { require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure) }()
		return shell(t, top, script+"; find . -type d | sort | xargs getfacl -n")
	}
	for _, script := range []string{
		"mkdir untouched/new; setfacl -k stripped untouched/new; mkdir -p stripped/parent/child",
		"setfacl -dm u:7:rx stripped/parent",
		"setfacl -dm u:8:rx stripped; setfacl -b untouched",
		"setfacl -k .; setfacl -m u:6:- .",
	} {
		assert.Equal(t, job(script), job("true"), script)
	}
	before := job("true")
	shell(t, keep, "mkdir -m 755 older") // An earlier release kept no ACLs.
	assert.Equal(t, before, job("true"))
}

func TestADefaultACLOutlastsADirectoryWithoutACLs(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl", "getfacl")
	s, keep, join := plainSet(t)
	require.NoError(t, unix.Mount("plain", keep, "ramfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(keep, unix.MNT_DETACH)) })
	view := t.TempDir()
	shell(t, view, "mkdir given chosen; setfacl -dm o::- given")
	var seen []string
	for _, script := range []string{"touch given/a; setfacl -dm u:6:- chosen; setfacl -m u:6:- chosen", "touch given/b chosen/b", "true"} {
		id, top, err := join(Spec{JobFile: t.TempDir(), Lower: view})
		require.NoError(t, err)
		seen = append(seen, shell(t, top, script+"; getfacl -n given chosen"))
		require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)
	}
	assert.Equal(t, []string{seen[0], seen[0], seen[0]}, seen)
}

func TestOpeningAFileWithAFarTimeIsNoChange(t *testing.T) {
	s, keep, join := plainSet(t)
	view := t.TempDir()
	require.NoError(t, unix.Mount("view", view, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(view, unix.MNT_DETACH)) })
	shell(t, view, "echo old | tee early >late; touch -d '1601-01-01 0:00:00.5' early; touch -d '2500-01-01 0:00:00.5' late")
	id, top, err := join(Spec{JobFile: t.TempDir(), Lower: view})
	require.NoError(t, err)
	shell(t, top, ": <>early; : <>late")
	require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)
	assert.Empty(t, shell(t, keep, "ls"))
}

func TestACopyAfterAKilledOneSetsTheDirectoriesTimes(t *testing.T) {
	s, keep, join := plainSet(t)
	view := t.TempDir()
	shell(t, view, "mkdir -p p/a; echo old >p/a/f; touch -d @1000000000 p p/a")
	id, top, err := join(Spec{JobFile: t.TempDir(), Lower: view})
	require.NoError(t, err)
	shell(t, top, "echo new >>p/a/f")
	shell(t, keep, "mkdir -p p/a; touch "+filepath.Join(ownDir, savingPrefix+id)) // as a killed copy leaves it
	require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)
	assert.Equal(t, "1000000000\n1000000000", shell(t, keep, "stat -c %Y p p/a"))
}

func TestALateCopyKnowsTheRemovedNamesThatItsUserCannotList(t *testing.T) {
	order, upper, _ := emptyLayer(t)
	keep, err := os.MkdirTemp("", "kept")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(keep)) })
	order.UID, order.GIDs, order.Keep, order.Last = 5, []uint32{5}, []byte(keep), true
	shell(t, order.Lower, "mkdir -m 733 inbox; touch inbox/report; mknod "+upper+"/inbox c 0 0")
	require.ErrorContains(t, copyOut(t, order), "permission denied")
	require.NoError(t, os.Chown(keep, 5, 5))
	order.Lower = ""
	require.NoError(t, copyOut(t, order))
	var m manifest
	require.NoError(t, loadOwn(filepath.Join(keep, manifestFile), &m))
	assert.Equal(t, [][]byte{[]byte("inbox"), []byte("inbox/report")}, m.Removed)
}
