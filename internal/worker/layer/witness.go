package layer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

const (
	listenInterval = 10 * time.Millisecond
	gatherTime     = 2 * time.Millisecond // The kernel meanwhile merges the events of a file's writes.
	// promptly bounds the delay of an event that is dated by its arrival.
	promptly = 5 * listenInterval
	maxEvent = 1024
	maxHeard = 400_000 // for each layer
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

	renames *renameLog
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
	w.recall(openRenames(l.path(renamesFile)))
	if l.witness.Store(w); since > 0 {
		go w.learnAll()
	}
}

// add starts another listener if this one is nil, or has ended.
func (l *listener) add(disk string, since int64) (_ *witness, err error) {
	const changes = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_MODIFY | unix.FAN_DELETE_SELF | unix.FAN_ATTRIB | unix.FAN_ONDIR
	if l == nil {
		l = &listener{until: fileTime(), witnesses: map[unix.Fsid]*witness{}}
		if l.events, err = unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME|unix.FAN_REPORT_FID, unix.O_RDONLY); err != nil {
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

// recall adds earlier witnesses' events, for the names that this one hasn't heard of.
func (w *witness) recall(renames *renameLog, earlier map[uint64]event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.Copy(earlier, w.heard)
	w.renames, w.heard = renames, earlier
}

func (w *witness) begin(since int64) {
	w.since, w.heard, w.styles = since, w.renames.recall(since), map[uint64]style{}
}

func (l *listener) run() {
	defer unix.Close(l.events)
	for l.listen() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(l.events), Events: unix.POLLIN}}, int(listenInterval.Milliseconds())) // It only waits.
		time.Sleep(gatherTime)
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
		} else if size < len(buffer)-maxEvent { // That was all.
			l.until = asked
			break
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
		var n notice
		if events = n.parse(events); n.changes&unix.FAN_Q_OVERFLOW != 0 {
			return false
		} else if w := l.witnesses[n.image]; w != nil && (w.note(n, at) != nil || !w.makeRoom()) {
			w.begin(time.Now().UnixNano())
		}
	}
	return true
}

// notice is one event of fanotify's. That of a directory itself has the name ".", and one of a file's count of links has none.
type notice struct {
	changes   uint64
	image     unix.Fsid
	dir, file unix.FileHandle
	name      string
}

// parse returns the events that follow. linux/fanotify.h has the layout.
func (n *notice) parse(events []byte) []byte {
	order := binary.NativeEndian
	size := order.Uint32(events)
	n.changes = order.Uint64(events[8:])
	for records := events[unix.FAN_EVENT_METADATA_LEN:size]; len(records) > 0; records = records[order.Uint16(records[2:]):] {
		n.image.Val = [2]int32{int32(order.Uint32(records[4:])), int32(order.Uint32(records[8:]))}
		end := 20 + order.Uint32(records[12:])
		if handle := unix.NewFileHandle(int32(order.Uint32(records[16:])), records[20:end]); records[0] == unix.FAN_EVENT_INFO_TYPE_FID {
			n.file = handle
		} else {
			n.dir, n.name = handle, unix.ByteSliceToString(records[end:])
		}
	}
	return events[size:]
}

// note goes by a file's handle, since overlayfs writes it under only one of its names.
func (w *witness) note(n notice, at span) error {
	const leaves, comes = unix.FAN_DELETE | unix.FAN_MOVED_FROM, unix.FAN_CREATE | unix.FAN_MOVED_TO
	if n.changes&(leaves|comes) != 0 {
		key := nameKey(n.dir, n.name)
		now := event{span: at, Vacated: at, Mkdir: n.changes == unix.FAN_CREATE|unix.FAN_ONDIR, left: n.changes&leaves != 0}
		if last, heard := w.heard[key]; heard {
			if now.Vacated.From = last.Vacated.From; n.changes&^unix.FAN_ONDIR == unix.FAN_CREATE { // The name was free.
				now.Vacated.To = last.To
			}
		}
		if n.changes&unix.FAN_MOVE != 0 {
			w.renames.add(key, rename{at.From, now.left})
		}
		if w.heard[key] = now; n.changes&unix.FAN_CREATE != 0 && n.changes&unix.FAN_ONDIR != 0 {
			_ = w.at(n.dir, func(dir string) error { return w.learn(dir + n.name) }) // Its first event then passes for a new style.
		}
	}
	if n.name == "." {
		n.file = n.dir
	}
	written, styled := nameKey(n.file, ownContents), nameKey(n.file, ownStyle)
	switch {
	case n.changes&unix.FAN_DELETE_SELF != 0:
		delete(w.heard, written)
		delete(w.heard, styled)
		delete(w.styles, styled)
	case n.name == ".": // A copy-up below it gives an event too.
		err := w.at(n.dir, func(dir string) error {
			e, err := readEntry(dir, false)
			if was, known := w.styles[styled]; err == nil && lookOf(e).style != was {
				w.heard[styled], w.styles[styled] = event{span: at, Sure: known}, lookOf(e).style
			}
			return err
		})
		if !errors.Is(err, unix.ESTALE) { // It has been removed.
			return err
		}
	default:
		if n.changes&unix.FAN_MODIFY != 0 {
			w.heard[written] = event{span: at}
		}
		if n.changes&unix.FAN_ATTRIB != 0 && n.name != "" {
			w.heard[styled] = event{span: at}
		}
	}
	return nil
}

// makeRoom drops the names that may have gone if there are too many, and reports whether that was enough.
func (w *witness) makeRoom() bool {
	if len(w.heard)+len(w.styles) <= maxHeard {
		return true
	}
	maps.DeleteFunc(w.heard, func(_ uint64, e event) bool { return e.left })
	return len(w.heard)+len(w.styles) < maxHeard*3/4
}

// at calls act with a path to a directory, which ends with a slash.
func (w *witness) at(dir unix.FileHandle, act func(path string) error) error {
	disk, err := os.Open(w.disk)
	if err != nil {
		return err
	}
	defer disk.Close()
	fd, err := unix.OpenByHandleAt(int(disk.Fd()), dir, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "directory")
	defer file.Close()
	return act(local.PathOf(file) + "/")
}

// learn notes the style of a directory that it hasn't heard of.
func (w *witness) learn(dir string) error {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, 0)
	if _, known := w.styles[nameKey(handle, ownStyle)]; err != nil || known {
		return err
	}
	e, err := readEntry(dir, false)
	if err == nil && e.Mode.IsDir() {
		w.styles[nameKey(handle, ownStyle)] = lookOf(e).style
	}
	return err
}

// learnAll is for a layer that has directories already. Those that it misses have their next style dated roughly.
func (w *witness) learnAll() {
	image, err := mountAgain(w.disk)
	if err != nil {
		return
	}
	defer unix.Close(image)
	_ = filepath.WalkDir(fmt.Sprint("/proc/self/fd/", image, "/", path.Base(upperDir)), func(dir string, e fs.DirEntry, err error) error {
		if err != nil || !e.IsDir() {
			return nil
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.witnesses[w.id] != w || len(w.styles) > maxHeard/2 {
			return fs.SkipAll
		}
		_ = w.learn(dir)
		return nil
	})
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
		w.renames.forget(before)
	}
}

func (l *layer) stopWitness() {
	if w := l.witness.Swap(nil); w != nil {
		w.mu.Lock()
		renames := w.renames
		w.renames = nil
		delete(w.witnesses, w.id)
		w.mu.Unlock()
		renames.close()
	}
}
