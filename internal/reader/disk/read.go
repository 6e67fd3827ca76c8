package disk

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

// worthUnpacking is the length above which a block is written again unpacked. A shorter one
// is unpacked in less time than a disk takes to find it.
const worthUnpacking = 16 << 10

var errWrongBytes = errors.New("a block failed its check")

// fetch is one read from a disk. It has its own goroutine and memory, so that its readers can leave
// it behind if the disk hangs.
type fetch struct {
	record
	id           block.ID
	name         name
	job          evict.Job
	first, count int // pages of the block
	unpacks      bool
	began        time.Time // zero unless it is among the recent

	users  atomic.Int32
	copied atomic.Int32 // bytes
	room   *room
	done   chan struct{}

	// These are set once it is done.
	ok       bool
	contents []byte // of a frame
}

type room struct{ pages, scratch []byte }

var rooms = sync.Pool{New: func() any { return &room{pages: alignedPages(maxPages)} }}

// Copy copies a block's checked contents from skip on, as far as into has space, and reports
// whether it did. Otherwise it leaves into as it was. It waits about a second at most for a disk that hangs.
func (c *Cache) Copy(job evict.Job, id block.ID, skip int, into []byte) bool {
	if c == nil {
		return false
	}
	n := c.nameOf(id)
	r, found := c.find(n)
	if !found {
		return false
	}
	into = into[:min(len(into), id.Len()-skip)]
	if skip == 0 && id.Stub.Size > block.Size {
		c.readAhead(job, id)
	}
	f := c.recent.get(id)
	if f == nil {
		f = newFetch(job, id, n, r, skip, skip+len(into))
		if r.is(packed) && len(into) < id.Len() { // The kernel reads a block in pieces.
			c.recent.add(f, 0)
		}
		c.start(f)
	}
	defer f.release()
	if !f.wait() {
		c.recent.remove(f)
		return false
	}
	if f.contents != nil {
		copy(into, f.contents[skip:])
	} else {
		copyPayload(into, f.room.pages, skip-f.first*payloadSize)
	}
	if !f.began.IsZero() && int(f.copied.Add(int32(len(into)))) >= id.Len() {
		c.recent.remove(f)
	}
	r.segment.folder.policy.Hit(r.segment.unit, job, int64(r.pages()*pageSize*len(into)/id.Len()))
	return true
}

// newFetch returns a fetch of those bytes of a block, or of all of a frame. The caller must release it.
func newFetch(job evict.Job, id block.ID, n name, r record, from, to int) *fetch {
	f := &fetch{record: r, id: id, name: n, job: job, count: r.pages(), room: rooms.Get().(*room), done: make(chan struct{})}
	if f.unpacks = r.is(packed); !f.unpacks {
		f.first, f.count = from/payloadSize, pagesFor(to)-from/payloadSize
	}
	f.users.Store(1)
	return f
}

func (f *fetch) release() {
	if f.users.Add(-1) == 0 {
		rooms.Put(f.room)
	}
}

func (f *fetch) wait() bool {
	select {
	case <-f.done:
		return f.ok
	case <-f.segment.folder.drive.watch.stalled():
		return false
	}
}

func (c *Cache) start(f *fetch) {
	f.users.Add(1)
	go func() {
		defer close(f.done)
		defer f.release()
		d, pages := f.segment.folder.drive, f.room.pages[:f.count*pageSize]
		var err error
		if !d.watch.read(func() { err = f.segment.transfer(unix.SYS_PREAD64, pages, (f.page()+int64(f.first))*pageSize) }) {
			return
		}
		if err == nil && !checkPages(pages, f.segment.folder.seedOf(f.name, f.extent), f.first) {
			err = errWrongBytes
		}
		if err == nil && f.unpacks {
			err = c.unpack(f)
		}
		if f.ok = err == nil; !f.ok && c.index.drop(f.name.key, f.record) && !f.segment.gone.Load() {
			d.damage.note(err)
		}
	}()
}

func (c *Cache) unpack(f *fetch) error {
	payload := f.room.pages[:f.count*payloadSize]
	copyPayload(payload, f.room.pages, 0)
	frame, _, err := block.Parse(payload)
	if err != nil || frame.ID() != f.id {
		return errWrongBytes
	}
	if f.room.scratch == nil {
		f.room.scratch = make([]byte, block.ScratchSize)
	}
	if f.contents, err = frame.Contents(f.room.scratch); err != nil {
		return errWrongBytes
	}
	if frame.Compressed() && len(f.contents) > worthUnpacking && !f.is(signed) {
		c.putIfRoom(write{job: f.job, name: f.name, data: f.contents, lane: f.segment.lane()})
	}
	return nil
}
