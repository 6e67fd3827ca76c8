package layer

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"
	"time"
)

const (
	renameSize   = 16   // of a record in renamesFile: a nameKey, and when that name was renamed
	spareRecords = 4096 // The file may have so many, besides two for each name.
	logRetry     = 250 * time.Millisecond
)

// renameLog tells the next agent's witness of a layer's renames, since a path that is moved away and back may show no trace of them.
// It needs no sync, since a power cut ends the job. A nil one logs nothing.
type renameLog struct {
	path             string
	wake, stop, done chan struct{}

	mu      sync.Mutex // It is never held for the disk, which must not delay the listener. That dates events by their arrival.
	names   map[uint64]rename
	last    int64  // the time of the latest rename
	size    int    // of the file, without unsaved
	unsaved []byte // records to append
	stale   bool   // The file must be written afresh, from names.
}

// rename is the last of one name.
type rename struct {
	at   int64
	left bool // as in an event
}

func (r rename) appendTo(records []byte, key uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(records, key), uint64(r.at))
}

// openRenames also returns what earlier witnesses have logged. Each of those names may have changed again until now.
func openRenames(path string) (*renameLog, map[uint64]event) {
	records, _ := os.ReadFile(path) // A new layer has none.
	heard, now := map[uint64]event{}, time.Now().UnixNano()
	r := &renameLog{path: path, names: map[uint64]rename{}, last: now, size: len(records) - len(records)%renameSize}
	for i := 0; i < r.size; i += renameSize {
		key, at := binary.LittleEndian.Uint64(records[i:]), span{From: int64(binary.LittleEndian.Uint64(records[i+8:])), To: now}
		heard[key], r.names[key] = event{span: at.before(now), Vacated: span{To: now}, left: true}, rename{at: at.From}
	}
	r.wake, r.stop, r.done = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go r.run()
	return r, heard
}

func (r *renameLog) add(key uint64, next rename) {
	r.change(func() {
		if len(r.names) >= maxHeard { // It makes room as the witness does.
			if maps.DeleteFunc(r.names, func(_ uint64, e rename) bool { return e.left }); len(r.names) >= maxHeard*3/4 {
				clear(r.names)
			}
			r.stale = true
		}
		r.names[key], r.last = next, max(r.last, next.at)
		limit := (2*len(r.names) + spareRecords) * renameSize
		if r.unsaved = next.appendTo(r.unsaved, key); len(r.unsaved) > limit {
			r.unsaved = r.all()
		}
		r.stale = r.stale || r.size+len(r.unsaved) > limit
	})
}

// recall is for a witness that begins again. Each name may have changed again until now. It leaves that witness room.
func (r *renameLog) recall(now int64) map[uint64]event {
	heard := map[uint64]event{}
	r.change(func() {
		for key, e := range r.names {
			if !e.left || len(r.names) < maxHeard/2 {
				heard[key] = event{span: span{From: e.at, To: now}.before(now), Vacated: span{To: now}, left: e.left}
			}
		}
	})
	if len(heard) > maxHeard/2 {
		clear(heard)
	}
	return heard
}

// forget empties the log if a copy has dated all of it.
func (r *renameLog) forget(before int64) {
	r.change(func() {
		if r.last < before && len(r.names) > 0 {
			r.names, r.unsaved, r.stale = map[uint64]rename{}, nil, true
		}
	})
}

func (r *renameLog) change(act func()) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	act()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *renameLog) close() {
	close(r.stop)
	<-r.done
}

func (r *renameLog) run() {
	defer close(r.done)
	for {
		wake, retry := r.wake, (<-chan time.Time)(nil)
		if r.save() != nil {
			wake, retry = nil, time.After(logRetry)
		}
		select {
		case <-wake:
		case <-retry:
		case <-r.stop:
			_ = r.save() // It gets no other try.
			return
		}
	}
}

func (r *renameLog) all() []byte {
	records := make([]byte, 0, len(r.names)*renameSize)
	for key, e := range r.names {
		records = e.appendTo(records, key)
	}
	return records
}

// save appends if it can't write the file afresh, which needs more room.
func (r *renameLog) save() (err error) {
	r.mu.Lock()
	records, size, afresh := r.unsaved, r.size, r.stale
	var all []byte
	if afresh {
		all = r.all()
	}
	r.unsaved, r.stale = nil, false
	r.mu.Unlock()
	if afresh {
		if err = r.replace(all); err == nil {
			records, size = nil, len(all)
		}
	}
	if len(records) > 0 {
		if failure := r.writeAt(records, size); failure != nil {
			err = failure
		} else {
			records, size = nil, size+len(records)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsaved, r.size, r.stale = append(records, r.unsaved...), size, r.stale || afresh && err != nil
	return err
}

func (r *renameLog) writeAt(records []byte, offset int) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(records, int64(offset))
	return errors.Join(err, file.Close())
}

func (r *renameLog) replace(records []byte) error {
	if len(records) == 0 {
		if err := os.Remove(r.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	next := r.path + ".new"
	defer os.Remove(next)
	if err := os.WriteFile(next, records, 0o600); err != nil {
		return err
	}
	return os.Rename(next, r.path)
}
