package directory

import (
	"encoding/binary"
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"
)

// lastStep is the last thing that was done to a name of the watched directory.
type lastStep int

const (
	// unwatched: nothing since the watch began, or only by another machine.
	unwatched lastStep = iota
	renamed
	// altered: it was made there, or its attributes were set.
	altered
)

// watch hears from the kernel how each name of a directory came to be. Times can't always tell:
// the next change to the directory takes away the sign of a rename.
type watch struct {
	dir string

	mu    sync.Mutex
	fd    int // or -1
	id    int
	steps map[string]lastStep
}

func newWatch(dir string) *watch {
	w := &watch{dir: dir, steps: map[string]lastStep{}}
	var err error
	if w.fd, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC); err != nil {
		slog.Warn("can't watch for copies being renamed, so their times must show it", "error", err)
	}
	w.catchUp()
	return w
}

// catchUp reads what has happened, and moves the watch if another directory has the path now.
func (w *watch) catchUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	const events = unix.IN_MOVE | unix.IN_CREATE | unix.IN_DELETE | unix.IN_ATTRIB | unix.IN_MODIFY | unix.IN_ONLYDIR
	// A directory that is missing has the id -1.
	if id, _ := unix.InotifyAddWatch(w.fd, w.dir, events); id != w.id {
		_, _ = unix.InotifyRmWatch(w.fd, uint32(w.id)) // It may have gone with its directory.
		w.id = id
		clear(w.steps)
	}
	buffer := make([]byte, 16<<10)
	for {
		n, err := unix.Read(w.fd, buffer)
		if err != nil {
			return
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var e unix.InotifyEvent
			_, _ = binary.Decode(rest, binary.NativeEndian, &e) // The kernel gives whole events.
			rest = rest[unix.SizeofInotifyEvent:]
			w.noteLocked(e, unix.ByteSliceToString(rest[:e.Len]))
			rest = rest[e.Len:]
		}
	}
}

func (w *watch) noteLocked(e unix.InotifyEvent, name string) {
	switch {
	case e.Mask&unix.IN_Q_OVERFLOW != 0:
		clear(w.steps)
	case int(e.Wd) != w.id || e.Mask&unix.IN_ISDIR == 0:
	case e.Mask&(unix.IN_MOVED_FROM|unix.IN_DELETE) != 0:
		delete(w.steps, name)
	case e.Mask&unix.IN_MOVED_TO != 0:
		w.steps[name] = renamed
	default:
		w.steps[name] = altered
	}
}

func (w *watch) last(name string) lastStep {
	w.catchUp()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.steps[name]
}

func (w *watch) close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	fd := w.fd
	if w.fd = -1; fd < 0 {
		return nil
	}
	return unix.Close(fd)
}
