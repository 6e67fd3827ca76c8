package layer

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

const (
	listenInterval = 200 * time.Millisecond
	// promptly bounds the delay of an event that is dated by its arrival.
	promptly = time.Second
	maxHeard = 200_000
	maxReads = 1000 // They empty a full queue, unless a job fills it as fast.
)

// testimony says when each name in a layer was last made, moved to or written, and when it got its style.
// It lacks nothing between Since and Until, so the zero value vouches for nothing.
type testimony struct {
	Since, Until int64
	Changes      map[uint64]span // by nameKey
	Writes       bool            // The kernel tells of those. Before Linux 6.5, it didn't beneath an overlay.
}

// nameKey has the name "." for a directory's style. The complement of a file's key is for its style.
func nameKey(dir unix.FileHandle, name string) uint64 {
	if dir == (unix.FileHandle{}) {
		return 0
	}
	return xxh3.HashStringSeed(name, xxh3.Hash(dir.Bytes()))
}

// narrow improves the bounds of a name's last change.
func (t testimony) narrow(key uint64, bounds span) span {
	at, heard := t.Changes[key]
	if at = at.before(bounds.To).andThen(moment(bounds.From)); !heard || bounds.To >= t.Until {
		at.To = bounds.To
	}
	return at
}

// written narrows the span in which a file got its contents and its name.
func (t testimony) written(key uint64, e entry, bounds span) span {
	if mtime := time.Unix(e.Stat.Mtim.Unix()); mtime.After(time.Unix(0, bounds.From)) && !mtime.After(time.Unix(0, bounds.To)) {
		bounds.From = mtime.UnixNano()
	}
	if !t.Writes && e.Mode.IsRegular() {
		return bounds
	}
	return t.narrow(key, bounds)
}

// styled narrows the span in which a directory got its style. One that was made with that counts from the span's start.
func (t testimony) styled(dir found, bounds span) span {
	key := nameKey(dir.handle, ".")
	if _, heard := t.Changes[key]; !heard && bounds.To < t.Until {
		return moment(bounds.From)
	}
	return t.narrow(key, bounds)
}

// witness has the kernel tell it of a layer's changes, so that they can be ordered against those of the job's other nodes. It ends with the agent.
type witness struct {
	disk string // a path on the layer's image

	mu     sync.Mutex
	events int // from fanotify, or -1 once it has ended
	heard  testimony
	styles map[uint64]style // of the directories that it has heard of
}

func newWitness(disk string) (*witness, error) {
	const changes = unix.FAN_CREATE | unix.FAN_MOVED_TO | unix.FAN_CLOSE_WRITE | unix.FAN_ATTRIB | unix.FAN_ONDIR
	events, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME, unix.O_RDONLY)
	if err != nil {
		return nil, os.NewSyscallError("fanotify_init", err)
	}
	if err := unix.FanotifyMark(events, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, changes, unix.AT_FDCWD, disk); err != nil {
		return nil, errors.Join(os.NewSyscallError("fanotify_mark", err), unix.Close(events))
	}
	w := &witness{disk: disk, events: events, heard: testimony{Until: fileTime(), Changes: map[uint64]span{}}, styles: map[uint64]style{}}
	go func() {
		for w.listen() {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(events), Events: unix.POLLIN}}, int(listenInterval.Milliseconds())) // It only waits.
		}
		unix.Close(events)
	}()
	return w, nil
}

// listen takes the events so far, and reports whether the witness goes on.
func (w *witness) listen() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	var buffer [16 << 10]byte
	for reads := 0; w.events >= 0 && reads < maxReads; reads++ {
		asked := fileTime()
		size, err := unix.Read(w.events, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			w.heard.Until = asked
			break
		} else if err != nil {
			w.events = -1
		} else if !w.note(buffer[:size]) || len(w.heard.Changes)+len(w.styles) > maxHeard {
			w.heard.Since, w.heard.Changes, w.styles = time.Now().UnixNano(), map[uint64]span{}, map[uint64]style{}
		}
	}
	return w.events >= 0
}

// note reports whether nothing was missed.
func (w *witness) note(events []byte) bool {
	at := moment(time.Now().UnixNano())
	if at.To-w.heard.Until > int64(promptly) {
		at.From = w.heard.Until
	}
	for len(events) > 0 {
		var event struct { // from linux/fanotify.h
			unix.FanotifyEventMetadata
			_          [12]byte // the record's header, and the file system's id
			Size, Type int32    // of the directory's handle, which follows with the name
		}
		size, err := binary.Decode(events, binary.NativeEndian, &event)
		if err != nil || event.Mask&unix.FAN_Q_OVERFLOW != 0 {
			return false
		}
		rest := events[size:event.Event_len]
		events = events[event.Event_len:]
		dir, name := unix.NewFileHandle(event.Type, rest[:event.Size]), unix.ByteSliceToString(rest[event.Size:])
		w.heard.Writes = w.heard.Writes || event.Mask&unix.FAN_CLOSE_WRITE != 0
		switch key := nameKey(dir, name); {
		case name == ".":
			now, err := w.styleOf(dir)
			if err != nil && !errors.Is(err, unix.ESTALE) { // ESTALE: it has been removed.
				return false
			} else if now != w.styles[key] {
				w.heard.Changes[key], w.styles[key] = at, now
			}
		case event.Mask == unix.FAN_CREATE|unix.FAN_ONDIR: // That is before all in it.
			w.heard.Changes[key] = span{}
		default:
			if event.Mask&unix.FAN_ATTRIB != 0 {
				w.heard.Changes[^key] = at
			}
			if event.Mask != unix.FAN_ATTRIB {
				w.heard.Changes[key] = at
			}
		}
	}
	return true
}

func (w *witness) styleOf(handle unix.FileHandle) (style, error) {
	disk, err := os.Open(w.disk)
	if err != nil {
		return style{}, err
	}
	defer disk.Close()
	fd, err := unix.OpenByHandleAt(int(disk.Fd()), handle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return style{}, err
	}
	dir := os.NewFile(uintptr(fd), "directory")
	defer dir.Close()
	e, err := readEntry(local.PathOf(dir)+"/", false)
	return lookOf(e).style, err
}

// testify covers all changes so far, unless the witness has ended.
func (w *witness) testify() testimony {
	if w == nil {
		return testimony{}
	}
	awaitTick()
	w.listen()
	w.mu.Lock()
	defer w.mu.Unlock()
	heard := w.heard
	heard.Changes = maps.Clone(heard.Changes)
	return heard
}

// forget drops what a copy has dated.
func (w *witness) forget(before int64) {
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		maps.DeleteFunc(w.heard.Changes, func(_ uint64, at span) bool { return at.To < before })
	}
}

func (w *witness) stop() {
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.events = -1
	}
}
