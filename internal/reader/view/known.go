package view

import (
	"sync"

	"farsnap/internal/model/tree"
)

// known is what a view remembers of a file.
type known struct {
	lookedAhead uint32 // bytes from its start
	read        bool
	missed      bool
	gathered    bool
}

// regions is a view's memory of where its job has waited.
type regions struct {
	misses chan miss

	mu            sync.Mutex
	files         map[tree.Ino]known // forgotten all at once when full
	asked, unread int64              // bytes of look-ahead
}

func (r *regions) init() {
	r.misses, r.files = make(chan miss, maxQueuedMisses), map[tree.Ino]known{}
}

func (r *regions) update(ino tree.Ino, change func(*known)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.files) >= maxKnownFiles {
		clear(r.files)
	}
	k := r.files[ino]
	change(&k)
	r.files[ino] = k
}

func (r *regions) get(ino tree.Ino) known {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.files[ino]
}

// noteRead reports whether this is the file's first read.
func (r *regions) noteRead(ino tree.Ino) (first bool) {
	r.update(ino, func(k *known) {
		if first, k.read = !k.read, true; first {
			r.unread -= int64(k.lookedAhead)
		}
	})
	return first
}

// noteMiss counts a file once, so that scattered reads of one large file say
// nothing about its neighbours. Nor does a file so long that one wait is a small
// part of reading it.
func (r *regions) noteMiss(m miss) {
	var repeat bool
	r.update(m.file.Ino, func(k *known) { repeat, k.missed = k.missed, true })
	if repeat || m.file.Size > opening || !m.cold && m.file.Size > smallFile && m.crowd == 1 {
		return
	}
	select {
	case r.misses <- m:
	default:
	}
}

func (r *regions) lookedAhead() (asked, unread int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.asked, r.unread
}
