package view

import (
	"sync"
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// maxLookedAhead bounds the files that are remembered. They are forgotten all at once.
const maxLookedAhead = 1 << 19

// forecast is what look-ahead has asked for, and how much of that goes unread.
type forecast struct {
	mu            sync.Mutex
	files         map[tree.Ino]lookedAhead
	asked, unread int64 // bytes
	// Data sets are too large to remember by file, so whatever the job reads meanwhile is taken to be theirs.
	read                *atomic.Int64 // the view's count
	setUnread, readThen int64
}

// lookedAhead is what look-ahead has asked for of a file.
type lookedAhead struct {
	bytes uint32 // from its start
	read  bool
}

func (f *forecast) add(ids []block.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil || len(f.files) >= maxLookedAhead {
		f.files = map[tree.Ino]lookedAhead{}
	}
	for _, id := range ids {
		file := f.files[id.Stub.Ino]
		more := max(id.Offset()+int64(id.Len())-int64(file.bytes), 0)
		file.bytes += uint32(more)
		f.files[id.Stub.Ino] = file
		f.asked += more
		if !file.read {
			f.unread += more
		}
	}
}

func (f *forecast) opened(ino tree.Ino) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if file, found := f.files[ino]; found && !file.read {
		f.unread -= int64(file.bytes)
		f.files[ino] = lookedAhead{file.bytes, true}
	}
}

func (f *forecast) addOfSet(pulled int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked, f.setUnread = f.asked+pulled, f.setUnreadLocked()+pulled
}

func (f *forecast) setUnreadLocked() int64 {
	read := f.read.Load()
	f.setUnread, f.readThen = max(f.setUnread-(read-f.readThen), 0), read
	return f.setUnread
}

func (f *forecast) bytes() (asked, unread int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.asked, f.unread + f.setUnreadLocked()
}
