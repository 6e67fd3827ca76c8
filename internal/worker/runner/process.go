package runner

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/helper"
)

// The process's descriptors, beside its input of errands. Each thread first writes its id to the notes, and later a note for each watch.
const (
	notesFD   = 1
	watchesFD = 3
)

const (
	// threadErrands is how many a thread takes at once.
	threadErrands = 4
	// stallTime ends a runner that the agent has stopped answering. A job that wants the name which
	// a thread is looking up waits for that thread, and no signal ends such a wait.
	stallTime = 2 * time.Second
	// readAhead is the mount's, and so the most that one POSIX_FADV_WILLNEED brings.
	readAhead = 128 << 10
)

var errStalled = errors.New("the agent has stopped answering")

var process = helper.Define("farsnap-runner", func(args []string) error {
	var spec Spec
	if err := json.Unmarshal([]byte(args[0]), &spec); err != nil {
		return err
	} else if err := cmp.Or(enter(spec), become(spec.User)); err != nil {
		return err
	}
	runtime.GOMAXPROCS(maxThreads + 2) // The threads mostly wait, in system calls.
	c := &crew{errands: bufio.NewReader(os.Stdin), maxWatches: watchShare()}
	c.raised.L = &c.mu
	for i := range maxThreads {
		go c.work(i, spec.Nice)
	}
	return c.awaitEnd(os.Stdin)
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

// become gives the process the user's rights. The user can't look into it, since it knows names that others have read.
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

// watchShare returns in how many directories a runner may read, so that root keeps half of its inotify watches.
func watchShare() int {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // Without it, a runner only looks up.
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return limit / 2 / MaxRunners
}

// crew is the threads that run errands.
type crew struct {
	mu      sync.Mutex
	raised  sync.Cond // threads has risen
	errands *bufio.Reader
	threads int // that may work

	maxWatches int
	watches    sync.Map                 // of a directory's tree.Ino to func() bool
	rounds     [maxThreads]atomic.Int64 // odd while that thread is on errands
}

// awaitEnd returns once the agent has gone, or a thread has stalled.
func (c *crew) awaitEnd(errands *os.File) error {
	var before [maxThreads]int64
	for looked := time.Now(); ; {
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(errands.Fd())}}, int(stallTime.Milliseconds())); n > 0 {
			return nil
		} else if time.Since(looked) < stallTime {
			continue
		}
		for i := range before {
			now := c.rounds[i].Load()
			if now == before[i] && now%2 == 1 {
				return errStalled
			}
			before[i] = now
		}
		looked = time.Now()
	}
}

func (c *crew) work(thread int, nice bool) {
	runtime.LockOSThread()
	if nice {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, list.LastTurn) // Any thread may become nicer.
	}
	writeNote(uint64(unix.Gettid()), 0)
	scratch := make([]byte, 32<<10)
	for batch := c.take(thread, nil); len(batch) > 0; batch = c.take(thread, batch[:0]) {
		c.rounds[thread].Add(1)
		for _, errand := range batch {
			c.run(errand, scratch)
		}
		c.rounds[thread].Add(1)
	}
}

// take returns no errands once the agent has gone.
func (c *crew) take(thread int, batch []list.Errand) []list.Errand {
	c.mu.Lock()
	defer c.mu.Unlock()
	for thread > 0 && thread >= c.threads {
		c.raised.Wait()
	}
	for len(batch) == 0 || len(batch) < threadErrands && c.errands.Buffered() > 0 {
		errand, threads, err := readErrand(c.errands)
		if err != nil {
			return nil
		} else if threads > c.threads {
			c.raised.Broadcast()
		}
		batch, c.threads = append(batch, errand), threads
	}
	return batch
}

// run ignores all results: the kernel remembers them, and the job makes its own call.
func (c *crew) run(e list.Errand, scratch []byte) {
	if e.Task == list.LookUp || e.Task == list.Read && !c.watch(e, scratch) {
		_, _ = unix.Readlink(e.Path, scratch) // It looks up any name, and has the kernel keep a link's target.
		return
	}
	fd, err := unix.Open(e.Path, unix.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	for n := 1; e.Task == list.List && n > 0; {
		n, _ = unix.Getdents(fd, scratch)
	}
	if e.Part.Len() > readAhead {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_SEQUENTIAL) // That doubles it, to a block.
	}
	if e.Task == list.Read {
		_ = unix.Fadvise(fd, e.Part.Start, e.Part.Len(), unix.FADV_WILLNEED) // It doesn't wait, and makes no news.
	}
}

// watch reports whether the agent will hear of reads in an errand's directory. It won't if the
// user may not list that.
func (c *crew) watch(e list.Errand, scratch []byte) bool {
	watched, known := c.watches.Load(e.Dir)
	if !known {
		watched, _ = c.watches.LoadOrStore(e.Dir, sync.OnceValue(func() bool {
			if e.ShortDir {
				listStart(path.Dir(e.Path), scratch)
			}
			watch, err := unix.InotifyAddWatch(watchesFD, path.Dir(e.Path), unix.IN_ACCESS|unix.IN_ONLYDIR)
			if err != nil {
				return false
			} else if watch > c.maxWatches { // They are numbered in order.
				_, _ = unix.InotifyRmWatch(watchesFD, uint32(watch))
				return false
			}
			writeNote(uint64(watch), uint64(e.Dir))
			return true
		}))
	}
	return watched.(func() bool)()
}

// listStart makes one request for a directory's entries. Finding its end would take another.
func listStart(dir string, scratch []byte) {
	if fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0); err == nil {
		_, _ = unix.Getdents(fd, scratch)
		unix.Close(fd)
	}
}

const noteSize = 16

func writeNote(key, value uint64) {
	_, _ = unix.Write(notesFD, native.AppendUint64(native.AppendUint64(make([]byte, 0, noteSize), key), value)) // It fails once the agent has gone.
}

var native = binary.NativeEndian

// An errand is its directory, the start and end of its part, its path's length, its task, the
// threads that may now work, whether the directory is short, and its path.
const errandSize = 8 + 8 + 8 + 2 + 1 + 1 + 1

func appendErrand(b []byte, e list.Errand, threads int) []byte {
	b = native.AppendUint64(native.AppendUint64(native.AppendUint64(b, uint64(e.Dir)), uint64(e.Part.Start)), uint64(e.Part.End))
	var short byte
	if e.ShortDir {
		short = 1
	}
	return append(append(native.AppendUint16(b, uint16(len(e.Path))), byte(e.Task), byte(threads), short), e.Path...)
}

func readErrand(r *bufio.Reader) (e list.Errand, threads int, err error) {
	b, err := r.Peek(errandSize)
	if err == nil {
		b, err = r.Peek(errandSize + int(native.Uint16(b[24:])))
	}
	if err != nil {
		return e, 0, err
	}
	e.Dir, e.Part = tree.Ino(native.Uint64(b)), tree.Range{Start: int64(native.Uint64(b[8:])), End: int64(native.Uint64(b[16:]))}
	e.Task, threads, e.ShortDir, e.Path = list.Task(b[26]), int(b[27]), b[28] == 1, string(b[errandSize:])
	_, err = r.Discard(len(b))
	return e, threads, err
}
