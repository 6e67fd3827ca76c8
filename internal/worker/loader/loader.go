// Package loader has the process that goes ahead of a job, and puts names and pages in the kernel's caches.
// The job finds them there, where it would otherwise wait for the agent three times a file.
//
// A loader looks each name up as the job's user. If that user may read the file, it pushes bytes that the agent
// has checked and unpacked, with FUSE's NOTIFY_STORE. It opens nothing, so inotify tells nobody where it goes.
//
// It is a process of its own, since neither a lookup nor a push can be killed while it waits for the agent.
// journal/loader.md has the options and their figures.
package loader

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/model/access"
	"farsnap/internal/model/list"
	"farsnap/internal/worker/mounts"
)

// answerTime ends a loader that doesn't start, or doesn't finish a round.
const answerTime = 20 * time.Second

// Spec says where and as whom a loader works.
type Spec struct {
	Master          string // the path of any mount of the view
	Top, Generation uint64 // of the node of the view's top
	Overlay         string // the path of the job's writable layer, if it has one
	User            access.User
	Listens         bool // it may be given errands that watch
}

// Loader is the agent's end of one. It is safe for concurrent use.
type Loader struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	tether   io.Closer // The process ends once this closes, as it does with the agent.
	desks    []byte
	hands    []*hand
	free     chan *hand
	threads  []uint32
	listener *listener // or nil
	// lastPages says that a file's last page may be pushed though the file doesn't fill it.
	lastPages bool
	turn      turn
	huddle    huddle
}

// hand is one thread of the process. Its desk is the agent's, except between a ring of its bell and the answer.
type hand struct {
	desk *desk
	bell *os.File
}

// Start starts a loader for the mount of a device. User needs a group.
func Start(spec Spec, device *os.File) (*Loader, error) {
	l := &Loader{exited: make(chan struct{}), free: make(chan *hand, list.Hands), lastPages: ZeroesLastPages()}
	l.huddle.core.Store(goruntime.Anywhere)
	if spec.Listens {
		l.listener = newListener()
	}
	if err := l.spawn(spec, device); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Loader) spawn(spec Spec, device *os.File) (err error) {
	text, _ := json.Marshal(spec) // Its types always encode.
	var stderr strings.Builder
	l.cmd = process.Command(string(text))
	// The runtime's signals would interrupt requests. The threads allocate nothing.
	l.cmd.Env, l.cmd.Stderr = []string{"GOGC=off", "GODEBUG=asyncpreemptoff=1"}, &stderr
	if err = l.connect(device); err == nil {
		err = l.cmd.Start()
	}
	for _, theirs := range l.cmd.ExtraFiles {
		theirs.Close()
	}
	if err != nil {
		return err
	}
	go func() {
		_ = l.cmd.Wait() // Load notices its end.
		close(l.exited)
	}()
	for _, h := range l.hands {
		if err := h.await(); err != nil {
			if l.Kill(time.Second) {
				err = fmt.Errorf("%w: %s", err, strings.TrimSpace(stderr.String()))
			}
			return err
		}
		l.threads = append(l.threads, h.desk.thread)
		l.free <- h
	}
	return nil
}

// connect makes the process's descriptors. It gets a clone of the device, so that a push which is stuck
// behind a request doesn't keep that request alive once the agent's own device has closed.
func (l *Loader) connect(device *os.File) error {
	clone, err := mounts.Clone(device)
	if err != nil {
		return err
	}
	l.cmd.ExtraFiles = append(l.cmd.ExtraFiles, clone)
	memory, err := unix.MemfdCreate("farsnap-desks", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	l.cmd.ExtraFiles = append(l.cmd.ExtraFiles, os.NewFile(uintptr(memory), "desks"))
	if err := unix.Ftruncate(memory, int64(desksSize)); err != nil {
		return os.NewSyscallError("ftruncate", err)
	}
	if l.desks, err = mapDesks(memory); err != nil {
		return err
	}
	var watches *os.File // nil leaves the descriptor closed
	if l.listener != nil {
		fd, err := unix.FcntlInt(uintptr(l.listener.fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("dup", err)
		}
		watches = os.NewFile(uintptr(fd), "watches")
	}
	l.cmd.ExtraFiles = append(l.cmd.ExtraFiles, watches)
	for i := range list.Hands {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socketpair", err)
		}
		_ = unix.SetNonblock(ends[0], true) // It fails only for a bad descriptor.
		l.hands = append(l.hands, &hand{deskAt(l.desks, i), os.NewFile(uintptr(ends[0]), "bell")})
		l.cmd.ExtraFiles = append(l.cmd.ExtraFiles, os.NewFile(uintptr(ends[1]), "bell"))
	}
	l.tether, err = l.cmd.StdinPipe()
	return err
}

// Threads returns the ids of those that run errands.
func (l *Loader) Threads() []uint32 { return l.threads }

// Owns reports whether a thread is still the loader's. Once that has ended, a job may get the id.
func (l *Loader) Owns(thread uint32) bool {
	return unix.Tgkill(l.cmd.Process.Pid, int(thread), 0) == nil && l.cmd.Process.Signal(unix.Signal(0)) == nil
}

// Load implements view.Loader.
func (l *Loader) Load(ctx context.Context, errands []list.Errand, fill func(e list.Errand, into []byte) bool) error {
	var h *hand
	select {
	case h = <-l.free:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer context.AfterFunc(ctx, func() { h.bell.Close() })()
	l.listener.admit(errands)
	l.review(time.Now())
	for len(errands) > 0 {
		h.desk.lay(errands, l.lastPages, fill)
		if err := h.run(); err != nil {
			return err // The thread may still be reading its desk, so that is never used again.
		}
		for i, o := range h.desk.orders[:h.desk.count] {
			errands[i].Pushed = int64(o.length)
			if o.watch > 0 {
				l.listener.add(o.watch, errands[i].Watch)
			} else {
				errands[i].Watch = 0
			}
		}
		errands = errands[h.desk.count:]
	}
	l.free <- h
	return nil
}

var errEnded = errors.New("the loader has ended")

func (h *hand) run() error {
	if _, err := h.bell.Write([]byte{0}); err != nil {
		return errors.Join(errEnded, err)
	}
	return h.await()
}

func (h *hand) await() error {
	_ = h.bell.SetReadDeadline(time.Now().Add(answerTime)) // The read reports a closed socket too.
	if _, err := h.bell.Read(make([]byte, 1)); err != nil {
		return errors.Join(errEnded, err)
	}
	return nil
}

// Kill ends the process, and reports whether it has gone within that time. A push lasts until the read that
// has its page is answered. Kill may be called at any time.
func (l *Loader) Kill(wait time.Duration) bool {
	if l.cmd.Process == nil {
		return true
	}
	l.endTurn()
	_ = l.cmd.Process.Kill() // It may have ended.
	select {
	case <-l.exited:
		return true
	case <-time.After(wait):
		return false
	}
}

// Close kills the loader, and frees what the agent has of it. No other call but Kill may be running or follow.
func (l *Loader) Close() {
	l.Kill(0)
	for _, h := range l.hands {
		h.bell.Close()
	}
	if l.tether != nil {
		l.tether.Close()
	}
	l.listener.close()
	_ = unix.Munmap(l.desks) // It fails if they were never mapped.
}
