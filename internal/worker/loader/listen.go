package loader

import (
	"bytes"
	"encoding/binary"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A front must learn which of the pushed files its job opens, and a request for each would cost as much as the loader saves.
// So its loader sets inotify watches, and the agent listens. A watch makes no event, and keeps no mount busy.

const (
	// maxListeners bounds those of an agent. Each takes one of root's 128 inotify instances.
	maxListeners = 16
	// newsWait is the longest of AwaitNews.
	newsWait = 100 * time.Millisecond
)

var listeners = semaphore.NewWeighted(maxListeners)

// listener is an inotify instance. A nil one hears nothing.
type listener struct {
	fd int // The runtime mustn't poll this, or each of the job's opens would wake a thread.

	mu     sync.Mutex
	room   int                 // for watches
	dirs   map[uint32]tree.Ino // by watch
	events []byte
}

// newListener returns nil if root has no instance to spare.
func newListener() *listener {
	if !listeners.TryAcquire(1) {
		return nil
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		listeners.Release(1)
		return nil
	}
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // Without it there is no room.
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return &listener{fd: fd, room: limit / 2 / maxListeners, dirs: map[uint32]tree.Ino{}, events: make([]byte, 32<<10)}
}

func (n *listener) close() {
	if n != nil {
		unix.Close(n.fd)
		listeners.Release(1)
	}
}

// admit clears the directory of each errand for whose watch there is no room. Root keeps half of its watches.
func (n *listener) admit(errands []list.Errand) {
	for i := range errands {
		if e := &errands[i]; e.Watch != 0 && !n.takeRoom() {
			e.Watch = 0
		}
	}
}

func (n *listener) takeRoom() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room--
	return n.room >= 0
}

func (n *listener) add(watch int, dir tree.Ino) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dirs[uint32(watch)] = dir
}

// AwaitNews implements view.Loader.
func (l *Loader) AwaitNews() {
	if l.listener == nil {
		time.Sleep(newsWait)
		return
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(l.listener.fd), Events: unix.POLLIN}}, int(newsWait.Milliseconds())) // A signal only makes it early.
}

// News implements view.Loader.
func (l *Loader) News(opened func(tree.Link)) {
	n, native := l.listener, binary.NativeEndian
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for more := true; more; {
		size, _ := unix.Read(n.fd, n.events) // It fails when there is none.
		more = size > len(n.events)-unix.SizeofInotifyEvent-2*tree.MaxName
		for rest := n.events[:max(size, 0)]; len(rest) > 0; {
			end := unix.SizeofInotifyEvent + native.Uint32(rest[12:])
			opened(tree.Link{Parent: n.dirs[native.Uint32(rest)], Name: string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"))})
			rest = rest[end:]
		}
	}
}
