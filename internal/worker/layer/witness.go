package layer

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

const (
	listenInterval = 200 * time.Millisecond
	// promptly bounds the delay of an event that is dated by its arrival.
	promptly = time.Second
	maxHeard = 200_000 // for each layer
	maxReads = 400     // They empty a full queue, unless jobs fill it as fast.
)

// listener has the kernel tell it of the changes in one user's layers. They share it since root may have
// only 128 fanotify groups, and no other user can fill its queue. It ends with its last witness.
type listener struct {
	mu        sync.Mutex
	events    int                    // from fanotify
	until     int64                  // It has taken all events from before then.
	witnesses map[unix.Fsid]*witness // nil once it has ended
}

// witness has what a listener has heard of one layer, so that its changes can be ordered against other layers'.
type witness struct {
	*listener
	disk string // a path on the layer's image
	id   unix.Fsid

	since  int64
	heard  map[uint64]event
	styles map[uint64]style // of the directories that it has heard of
}

// watchChanges gives a witness to a layer that needs one. That may have missed changes before a time.
func (s *Set) watchChanges(l *layer, since int64) {
	if !l.isKept() || l.JobFile == "" {
		return
	}
	s.listening.Lock()
	defer s.listening.Unlock()
	w, err := s.listeners[l.UID].add(l.path(diskDir), since)
	if err != nil {
		slog.Warn("a layer's changes can be dated only roughly", "layer", l.id, "error", err)
		return
	}
	s.listeners[l.UID] = w.listener
	l.witness.Store(w)
}

// add starts another listener if this one is nil, or has ended.
func (l *listener) add(disk string, since int64) (_ *witness, err error) {
	const changes = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_CLOSE_WRITE | unix.FAN_ATTRIB | unix.FAN_ONDIR
	if l == nil {
		l = &listener{until: fileTime(), witnesses: map[unix.Fsid]*witness{}}
		if l.events, err = unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME, unix.O_RDONLY); err != nil {
			return nil, os.NewSyscallError("fanotify_init", err)
		}
		defer func() { go l.run() }()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.witnesses == nil {
		return (*listener)(nil).add(disk, since)
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(disk, &stat); err != nil {
		return nil, os.NewSyscallError("statfs", err)
	} else if err := unix.FanotifyMark(l.events, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, changes, unix.AT_FDCWD, disk); err != nil {
		return nil, os.NewSyscallError("fanotify_mark", err)
	}
	w := &witness{listener: l, disk: disk, id: stat.Fsid}
	w.begin(since)
	l.witnesses[w.id] = w
	return w, nil
}

func (w *witness) begin(since int64) {
	w.since, w.heard, w.styles = since, map[uint64]event{}, map[uint64]style{}
}

func (l *listener) run() {
	defer unix.Close(l.events)
	for l.listen() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(l.events), Events: unix.POLLIN}}, int(listenInterval.Milliseconds())) // It only waits.
	}
}

// listen takes the events so far, and reports whether the listener goes on.
func (l *listener) listen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.witnesses) == 0 {
		l.witnesses = nil
		return false
	}
	var buffer [16 << 10]byte
	for range maxReads {
		asked := fileTime()
		size, err := unix.Read(l.events, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			l.until = asked
			break
		} else if err != nil || !l.pass(buffer[:size]) {
			for _, w := range l.witnesses {
				w.begin(time.Now().UnixNano())
			}
		}
	}
	return true
}

// pass gives events to their witnesses. It reports whether the kernel has dropped none.
func (l *listener) pass(events []byte) bool {
	at := moment(time.Now().UnixNano())
	if at.To-l.until > int64(promptly) {
		at.From = l.until
	}
	for len(events) > 0 {
		var e struct { // from linux/fanotify.h
			unix.FanotifyEventMetadata
			_          [4]byte // the header of its one record
			Image      unix.Fsid
			Size, Type int32 // of the directory's handle, which follows with the name
		}
		size, err := binary.Decode(events, binary.NativeEndian, &e)
		if err != nil || e.Mask&unix.FAN_Q_OVERFLOW != 0 {
			return false
		}
		rest, w := events[size:e.Event_len], l.witnesses[e.Image]
		if events = events[e.Event_len:]; w == nil {
			continue
		}
		err = w.note(unix.NewFileHandle(e.Type, rest[:e.Size]), unix.ByteSliceToString(rest[e.Size:]), e.Mask, at)
		if err != nil || len(w.heard)+len(w.styles) > maxHeard {
			w.begin(time.Now().UnixNano())
		}
	}
	return true
}

func (w *witness) note(dir unix.FileHandle, name string, changes uint64, at span) error {
	key := nameKey(dir, name)
	if name != "." {
		if changes&unix.FAN_ATTRIB != 0 {
			w.heard[^key] = event{span: at}
		}
		if changes != unix.FAN_ATTRIB {
			w.heard[key] = event{at, changes == unix.FAN_CREATE|unix.FAN_ONDIR}
		}
		return nil
	}
	now, err := w.styleOf(dir)
	if err == nil && now != w.styles[key] {
		w.heard[key], w.styles[key] = event{span: at}, now
	} else if errors.Is(err, unix.ESTALE) { // It has been removed.
		return nil
	}
	return err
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

// testify covers all changes so far. A layer without a witness has a nil one.
func (w *witness) testify() testimony {
	if w == nil {
		return testimony{}
	}
	awaitTick()
	w.listen()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.witnesses[w.id] != w {
		return testimony{}
	}
	return testimony{w.since, w.until, maps.Clone(w.heard)}
}

// forget drops what a copy has dated.
func (w *witness) forget(before int64) {
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		maps.DeleteFunc(w.heard, func(_ uint64, e event) bool { return e.To < before })
	}
}

func (l *layer) stopWitness() {
	if w := l.witness.Swap(nil); w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.witnesses, w.id)
	}
}
