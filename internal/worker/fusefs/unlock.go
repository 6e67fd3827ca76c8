package fusefs

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// A thread holds its directory's lock, and its name's, until its lookup is answered. Other threads
// wait for those locks beyond the reach of SIGKILL, and the agent hears nothing of them.
//
// So while lookups stall, the agent watches for such a thread. If there is one, it answers them with
// ESTALE, at which the kernel drops the locks and walks the path again. It then waits in the
// first request of that walk, which holds no lock. The kernel does this once in a system call, and a
// second ESTALE would reach the program. It doesn't for the name that mkdir and its like are to
// make. Those wait on, since only the answer tells EEXIST from EROFS.
//
// The second walk checks every cached name on its path, and the kernel forgets a directory whose
// check fails, with all that is mounted below it. So a read timeout must end that walk earlier:
// at a request for the attributes of the directory where it starts.
const (
	// lockedTime is how long a lookup waits before the agent watches, and how often it then looks.
	lockedTime = 2 * time.Second
	// unlockInterval is how often it looks while it knows of such a thread. The next in line takes
	// the lock, and must be sent back in its turn.
	unlockInterval = 50 * time.Millisecond
)

var errUnlock = errors.New("a killed thread may be waiting for this lookup's lock")

// unlocker sends lookups back.
type unlocker struct {
	mu       sync.Mutex
	watching bool
	sentBack map[thread]walk
	file     string // where sentBack is kept for the next agent, if it is
	informed bool   // sentBack has all that earlier agents sent back
	// expected is when the last walk that was sent back will surely have begun again, or nil.
	expected atomic.Pointer[time.Time]
}

// walk is a system call that has had its ESTALE, or may have had it from an unknown earlier agent.
type walk struct {
	who     reader
	awaited tree.Link // zero once it has come back
	since   time.Time // when it began to wait
}

// watch is called when a lookup begins to wait.
func (u *unlocker) watch(f *FS) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.watching {
		u.watching = true
		go u.run(f)
	}
}

func (u *unlocker) run(f *FS) {
	var killed []thread
	for pause := lockedTime; monitor.Sleep(f.live, pause); {
		lookups := u.waitingLookups(f)
		if lookups == nil {
			return
		}
		killed = slices.DeleteFunc(killed, func(t thread) bool { return !t.killedAtLock() })
		if len(killed) == 0 && slices.ContainsFunc(lookups, func(c waiter) bool { return time.Since(c.since) >= lockedTime }) {
			killed = slices.DeleteFunc(threadsThatMayBeDying(), func(t thread) bool { return !t.killedAtLock() })
		}
		if pause = lockedTime; len(killed) == 0 {
			continue
		}
		pause = unlockInterval
		lookups = slices.DeleteFunc(lookups, func(c waiter) bool { return time.Since(c.since) < unlockInterval || !u.maySendBack(thread(c.in.Pid)) })
		if len(lookups) > 0 && u.save(f, lookups) == nil {
			for _, c := range lookups {
				c.cancel(errUnlock)
			}
		}
	}
}

// waitingLookups returns nil to end run.
func (u *unlocker) waitingLookups(f *FS) []waiter {
	u.mu.Lock()
	defer u.mu.Unlock()
	for t := range u.sentBack {
		if _, err := t.read("comm"); err != nil {
			delete(u.sentBack, t)
		}
	}
	lookups := f.waiting.of(opLookup)
	u.watching = lookups != nil
	return lookups
}

// maySendBack reports whether a thread's lookup may be ended without harm. A lookup that checks a
// cached name looks the same to the agent, but its failure would unmount what is below it.
func (u *unlocker) maySendBack(t thread) bool {
	stack, _ := t.read("stack")
	has := func(function string) bool { return strings.Contains(stack, function) }
	switch {
	case !has("fuse_lookup") || has("revalidate"):
	case has("filename_lookup") || has("path_openat") || has("_parentat"):
		who := readerOn(t)
		u.mu.Lock()
		defer u.mu.Unlock()
		return !who.unseen() && who.place != running && u.sentBack[t].who != who
	}
	return false
}

// note records that the thread's system call gets no further ESTALE.
func (u *unlocker) note(t thread, w walk) {
	w.who = readerOn(t)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sentBack == nil {
		u.sentBack = map[thread]walk{}
	}
	u.sentBack[t] = w
}

// sendBack prepares for a lookup's ESTALE. Without cached attributes of the directories where the
// second walk may start, that asks for them before it checks a name or takes a lock.
func (f *FS) sendBack(c *call, name tree.Link) {
	t, expected := thread(c.in.Pid), time.Now().Add(lockedTime)
	f.unlocker.expected.Store(&expected)
	f.unlocker.note(t, walk{awaited: name, since: f.waiting.since(c)})
	nodes := []uint64{c.in.NodeId, topNode}
	for _, ino := range append(t.mountTops(), t.directories()...) {
		nodes = append(nodes, f.node(ino)) // One of another file system costs a request at most.
	}
	// It may enter at any directory above, as through another's /proc/PID/cwd. The keeper gives no name.
	for dir := (tree.Entry{Link: name}); dir.Parent != dir.Ino && dir.Parent != f.root.Ino && f.entries.get(dir.Parent, &dir); {
		nodes = append(nodes, f.node(dir.Parent))
	}
	for _, node := range nodes {
		f.invalidate(fuse.NotifyInvalInodeOut{Ino: node, Off: -1})
	}
}

// expectsWalk reports whether attributes must stay uncached, for a walk that has yet to come back.
func (u *unlocker) expectsWalk() bool {
	expected := u.expected.Load()
	return expected != nil && time.Now().Before(*expected)
}

// directories returns the inode numbers of the thread's root and working directory, and of those that it has open.
func (t thread) directories() (inos []tree.Ino) {
	for _, link := range t.pathStarts() {
		if ino, err := cachedIno(unix.AT_FDCWD, link+"/"); err == nil { // The slash leaves out other files.
			inos = append(inos, tree.Ino(ino))
		}
	}
	return inos
}

// pathStarts returns the links in /proc of the thread's root, working directory and descriptors.
func (t thread) pathStarts() []string {
	return append(t.links("fd"), fmt.Sprintf("/proc/%d/root", t), fmt.Sprintf("/proc/%d/cwd", t))
}

// links lists a directory of the thread's in /proc.
func (t thread) links(dir string) []string {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/%s/*", t, dir)) // The pattern is sound.
	return links
}

// cachedStat asks only the kernel's cache: this process must send its own mounts no request.
func cachedStat(dir int, path string) (stat unix.Statx_t, err error) {
	err = unix.Statx(dir, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_SIZE, &stat)
	return stat, err
}

func cachedIno(dir int, path string) (uint64, error) {
	stat, err := cachedStat(dir, path)
	return stat.Ino, err
}

// mountTops finds the directories of views that are bound elsewhere, as into a container.
func (t thread) mountTops() (inos []tree.Ino) {
	const cachedOnly = 0x20 // RESOLVE_CACHED, of Linux 5.12
	root, err := unix.Open(fmt.Sprintf("/proc/%d/root", t), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(root)
	text, _ := t.read("mountinfo")
	table, _ := mounttable.Parse(strings.NewReader(text), mountinfo.FSTypeFilter("fuse.farsnap"))
	for _, m := range table {
		if strings.Count(m.Root, "/") < 2 { // It is of a whole view.
			continue
		}
		fd, err := unix.Openat2(root, m.Mountpoint, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | cachedOnly})
		if err != nil {
			continue
		}
		if ino, err := cachedIno(fd, ""); err == nil {
			inos = append(inos, tree.Ino(ino))
		}
		unix.Close(fd)
	}
	return inos
}

// holdIfSentBack has the first request of a second walk wait for what the first walk did.
func (f *FS) holdIfSentBack(c *call) error {
	u, t := &f.unlocker, thread(c.in.Pid)
	if f.isResent(c) && !u.informed {
		u.note(t, walk{})
		return nil
	}
	u.mu.Lock()
	w := u.sentBack[t]
	if w.awaited != (tree.Link{}) {
		u.sentBack[t] = walk{who: w.who}
	}
	u.mu.Unlock()
	if w.awaited == (tree.Link{}) {
		return nil
	} else if who := readerOn(t); who != w.who && who.place != running { // On a busy machine it may not yet have gone to sleep.
		return nil
	}
	var ctx context.Context = c
	if timeout := f.view.ReadTimeout(); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(c, w.since.Add(timeout))
		defer cancel()
	}
	_, err := f.view.Lookup(ctx, w.awaited.Parent, w.awaited.Name) // The walk will ask for it again.
	switch {
	case !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, view.ErrTimeout):
		return context.Cause(c.current())
	case c.in.Opcode == opLookup: // It started somewhere else. Only this error leaves the name cached.
		return refusal(unix.EINTR)
	}
	return view.ErrTimeout
}

// killedAtLock reports whether the thread has been killed, but sleeps on at a lock of a path walk.
func (t thread) killedAtLock() bool { return t.killedIn("d_alloc_parallel", "path_", "filename_") }

// killedBehindSeek is the same for the locks that a seek holds: its inode's and its position's.
func (t thread) killedBehindSeek() bool {
	return t.killedIn("llseek", "fuse_flush", "fuse_fsync", "fdget_pos")
}

func (t thread) killedIn(functions ...string) bool {
	place := t.channel()
	if place == "" || strings.HasPrefix(place, "request_wait_answer") {
		return false
	}
	if status, _ := t.read("status"); !strings.HasPrefix(field(status, "State"), "D") || !t.dying() {
		return false
	}
	stack, _ := t.read("stack")
	return slices.ContainsFunc(functions, func(function string) bool { return strings.Contains(stack, function) })
}
