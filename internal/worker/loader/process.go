package loader

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/model/access"
	"farsnap/internal/model/list"
	"farsnap/internal/worker/helper"
)

// The process's descriptors. Its input is the tether, and each thread has a bell.
const (
	deviceFD = 3 + iota
	desksFD
	listenerFD
	firstBellFD
)

// stallTime ends a loader that the agent has stopped answering. A job that wants the name which
// a thread is looking up waits for that thread, and no signal ends such a wait.
const stallTime = 2 * time.Second

// monitorSlack spares the threads the runtime's attention. It takes their calls for computing, and would have each yield every 10 ms.
const monitorSlack = 200 * time.Millisecond

var errStalled = errors.New("the agent has stopped answering")

var process = helper.Define("farsnap-loader", func(args []string) error {
	var spec Spec
	if err := json.Unmarshal([]byte(args[0]), &spec); err != nil {
		return err
	}
	desks, err := mapDesks(desksFD)
	if err != nil {
		return err
	}
	goruntime.SlackenMonitor(monitorSlack)
	root, err := unix.Open("/", unix.O_PATH|unix.O_DIRECTORY, 0)
	if err := cmp.Or(err, enter(spec), become(spec.User)); err != nil {
		return err
	}
	// A loader that has been stopped wouldn't notice its tether. A change of user clears this, so it comes last.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	runtime.GOMAXPROCS(list.Hands + 1) // A thread keeps its processor while it waits for the agent.
	threads := make([]thread, list.Hands)
	for i := range threads {
		t := &threads[i]
		t.desk, t.bell, t.overlay, t.root = deskAt(desks, i), firstBellFD+i, spec.Overlay, root
		go t.work()
	}
	return awaitEnd(os.Stdin, threads)
})

// enter makes the view's top the working directory, by way of the master mount. Any other would be kept busy.
func enter(spec Spec) error {
	const fuseHandle = 0x81 // FILEID_INO64_GEN
	if err := os.Chdir(spec.Master); err != nil {
		return err
	}
	handle, _ := binary.Append(nil, binary.NativeEndian, []uint32{uint32(spec.Top >> 32), uint32(spec.Top), uint32(spec.Generation)})
	top, err := unix.OpenByHandleAt(unix.AT_FDCWD, unix.NewFileHandle(fuseHandle, handle), unix.O_PATH)
	if err != nil {
		return os.NewSyscallError("open_by_handle_at", err)
	}
	return os.NewSyscallError("fchdir", unix.Fchdir(top))
}

// become gives the process the user's rights. The user can't look into it, since it has the device, and names that others have read.
// Its real id stays root's. Otherwise its threads would count against the job's RLIMIT_NPROC, and the
// user could stop it, after which it would notice neither a stall nor the agent's end.
func become(user access.User) error {
	var groups []int
	for _, gid := range user.GIDs {
		groups = append(groups, int(gid))
	}
	return os.NewSyscallError("become the job's user", cmp.Or(syscall.Setgroups(groups), syscall.Setgid(groups[len(groups)-1]),
		syscall.Seteuid(int(user.UID)), unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)))
}

// awaitEnd returns once the agent has gone, or a thread has stalled.
func awaitEnd(tether *os.File, threads []thread) error {
	before := make([]int64, len(threads))
	polled := []unix.PollFd{{Fd: int32(tether.Fd())}}
	for looked := time.Now(); ; {
		if n, _ := unix.Poll(polled, int(stallTime.Milliseconds())); n > 0 {
			return nil
		} else if time.Since(looked) < stallTime {
			continue
		}
		for i := range threads {
			now := threads[i].progress.Load()
			if now == before[i] && now%2 == 1 {
				return errStalled
			}
			before[i] = now
		}
		looked = time.Now()
	}
}

// thread runs what the agent lays on one desk.
type thread struct {
	desk     *desk
	bell     int
	overlay  string
	root     int          // the machine's root directory
	progress atomic.Int64 // odd while it is at work
	scratch  [unix.PathMax]byte
}

// work ends the process after any error, since the agent would wait for this thread.
func (t *thread) work() {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_FS)
	// The thread then takes no core from the agent's worker that has just answered it, and that goes on to the others' requests.
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, attr, 0) // It only saves time.
	}
	t.desk.thread = uint32(unix.Gettid())
	for err == nil && t.answerAndAwait() {
		t.progress.Add(1)
		if t.overlay == "" {
			t.runDesk()
		} else {
			err = t.runInOverlay()
		}
		t.progress.Add(1)
	}
	os.Exit(1)
}

// answerAndAwait gives the desk to the agent, and reports whether it has come back.
func (t *thread) answerAndAwait() bool {
	_, _ = unix.Write(t.bell, t.scratch[:1]) // The read fails too.
	for {
		if n, errno := goruntime.Read(uintptr(t.bell), t.scratch[:1]); errno != unix.EINTR {
			return n == 1
		}
	}
}

// runInOverlay has the overlay remember the names too, or it would ask the agent about each file. The overlay is the thread's
// root meanwhile, so that none of the job's links leads out of it. The thread leaves afterwards, and so keeps no layer from ending.
func (t *thread) runInOverlay() error {
	const rights = 1<<unix.CAP_SYS_CHROOT | 1<<unix.CAP_DAC_READ_SEARCH
	err := helper.RaisedTo(rights, func() error { return cmp.Or(unix.Chdir(t.overlay), unix.Chroot(".")) })
	if err != nil {
		return err
	}
	t.runDesk()
	return helper.RaisedTo(rights, func() error { return cmp.Or(unix.Fchdir(t.root), unix.Chroot(".")) })
}

// runDesk ignores what the lookups find: the kernel remembers it, and the job makes its own call.
func (t *thread) runDesk() {
	d := t.desk
	for i, o := range d.orders[:d.count] {
		if o.watch != 0 {
			d.orders[i].watch = watch(&d.names[o.name])
		} else if o.node == 0 {
			t.lookUp(&d.names[o.name])
		} else if !mayRead(&d.names[o.name]) || o.length > 0 && push(deviceFD, o.node, o.offset, d.data[o.data:][:o.length]) != 0 {
			d.orders[i].length = 0
		}
		t.progress.Add(2)
	}
}

var workingDir = unix.AT_FDCWD

// lookUp takes any name, and has the kernel keep a link's target.
func (t *thread) lookUp(path *byte) {
	_, _, _ = unix.RawSyscall6(unix.SYS_READLINKAT, uintptr(workingDir), uintptr(unsafe.Pointer(path)),
		uintptr(unsafe.Pointer(&t.scratch)), uintptr(len(t.scratch)), 0, 0)
}

// watch fails if the user may not list the directory.
func watch(path *byte) int {
	number, _, errno := unix.RawSyscall(unix.SYS_INOTIFY_ADD_WATCH, listenerFD, uintptr(unsafe.Pointer(path)), unix.IN_OPEN|unix.IN_ONLYDIR|unix.IN_DONT_FOLLOW)
	if errno != 0 {
		return -1
	}
	return int(number)
}

// mayRead also brings the file's ACL, if opening it would.
func mayRead(path *byte) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_FACCESSAT2, uintptr(workingDir), uintptr(unsafe.Pointer(path)),
		unix.R_OK, unix.AT_EACCESS|unix.AT_SYMLINK_NOFOLLOW, 0, 0)
	return errno == 0
}

// push puts bytes in the pages of a node. It fails if the kernel doesn't know that.
func push(device int, node uint64, offset int64, bytes []byte) unix.Errno {
	var head struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}
	head.Length, head.Status = uint32(int(unsafe.Sizeof(head))+len(bytes)), -fuse.NOTIFY_STORE_CACHE
	head.NotifyStoreOut = fuse.NotifyStoreOut{Nodeid: node, Offset: uint64(offset), Size: uint32(len(bytes))}
	parts := [2]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&head))}, {Base: &bytes[0]}}
	parts[0].SetLen(int(unsafe.Sizeof(head)))
	parts[1].SetLen(len(bytes))
	_, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	return errno
}
