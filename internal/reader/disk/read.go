package disk

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

// worthUnpacking is the length above which a block is written again unpacked. A shorter one
// is unpacked in less time than a disk takes to find it.
const worthUnpacking = 16 << 10

var errWrongBytes = errors.New("a block failed its check")

// fetch is one read from a disk. It has a room of its own, so that its readers can leave it behind if the disk hangs.
type fetch struct {
	record
	drive        *drive
	id           block.ID
	name         name
	job          evict.Job
	first, count int       // pages of the block
	room         int       // in the shared memory
	began        time.Time // zero unless it is among the recent

	users  atomic.Int32
	copied atomic.Int32 // bytes

	unpacking sync.Once
	scratch   *scratch
	contents  []byte // of a frame; nil if that has failed
}

type scratch struct {
	frame    [maxPages * payloadSize]byte
	contents [block.ScratchSize]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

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
	f := c.recent.get(id)
	if f == nil {
		from, to := skip, skip+len(into)
		if r.is(packed) {
			from, to = 0, r.pages()*payloadSize
		}
		if f = startFetch(job, id, n, r, from, to); f == nil {
			return false
		} else if r.is(packed) && len(into) < id.Len() { // The kernel reads a block in pieces.
			c.recent.add(f)
		}
	}
	defer f.release()
	if skip == 0 && id.Stub.Size > block.Size {
		c.readAhead(job, id)
	}
	if !f.copy(skip, into) {
		c.recent.remove(f)
		return false
	}
	if !f.began.IsZero() && int(f.copied.Add(int32(len(into)))) >= id.Len() {
		c.recent.remove(f)
	}
	r.segment.folder.policy.Hit(r.segment.unit, job, int64(r.pages()*pageSize*len(into)/id.Len()))
	return true
}

// startFetch begins to read those bytes of a record's payload. The caller must release it. It
// returns nil if the drive has no room or no porter.
func startFetch(job evict.Job, id block.ID, n name, r record, from, to int) *fetch {
	folder := r.segment.folder
	d := folder.drive
	room, ok := d.shared.rooms.take()
	if !ok {
		return nil
	}
	f := &fetch{record: r, drive: d, id: id, name: n, job: job, first: from / payloadSize, count: pagesFor(to) - from/payloadSize, room: room}
	f.users.Store(1)
	d.watch.reads[room].begin()
	if !folder.porter.ask(d.shared.memory, room, r.segment.serial, r.page()+int64(f.first), f.count) {
		f.release()
		return nil
	}
	return f
}

func (f *fetch) release() {
	if f.users.Add(-1) == 0 {
		if f.drive.watch.leave(f.room); f.scratch != nil {
			scratches.Put(f.scratch)
		}
	}
}

// checked waits for the read, and returns the pages that have those bytes of the payload, or nil.
// Each reader checks its own part, which it then copies from its processor's cache.
func (f *fetch) checked(from, to int) []byte {
	state := f.drive.shared.state(f.room)
	for state.Load() >= reading {
		if f.drive.watch.resting.Load() {
			return nil
		}
		state.CompareAndSwap(reading, awaited)
		goruntime.Wait(state, awaited, watchInterval)
	}
	first := from / payloadSize
	pages := f.drive.shared.room(f.room)[(first-f.first)*pageSize : (pagesFor(to)-f.first)*pageSize]
	switch errno := syscall.Errno(state.Load()); {
	case errno == errShort:
		f.fail(io.ErrUnexpectedEOF)
	case errno != 0:
		f.fail(errno)
	case !checkPages(pages, f.segment.folder.seedOf(f.name, f.extent), first):
		f.fail(errWrongBytes)
	default:
		return pages
	}
	return nil
}

func (f *fetch) fail(err error) {
	if f.drive.cache.index.drop(f.name.key, f.record) && !f.segment.gone.Load() {
		f.drive.damage.note(err)
	}
}

func (f *fetch) copy(skip int, into []byte) bool {
	if f.is(packed) {
		if f.unpacking.Do(f.unpack); f.contents != nil {
			copy(into, f.contents[skip:])
		}
		return f.contents != nil
	}
	pages := f.checked(skip, skip+len(into))
	if pages != nil {
		copyPayload(into, pages, skip%payloadSize)
	}
	return pages != nil
}

func (f *fetch) unpack() {
	pages := f.checked(0, f.count*payloadSize)
	if pages == nil {
		return
	}
	f.scratch = scratches.Get().(*scratch)
	payload := f.scratch.frame[:f.count*payloadSize]
	copyPayload(payload, pages, 0)
	var contents []byte
	frame, _, err := block.Parse(payload)
	if err == nil && frame.Retired() { // The disk isn't at fault.
		f.drive.cache.index.drop(f.name.key, f.record)
		return
	}
	if err == nil {
		contents, err = frame.Contents(f.scratch.contents[:])
	}
	if err != nil || frame.ID() != f.id {
		f.fail(errWrongBytes)
		return
	}
	if f.contents = contents; frame.Compressed() && len(contents) > worthUnpacking && !f.is(signed) {
		f.drive.cache.putIfRoom(write{job: f.job, name: f.name, data: contents, lane: f.segment.lane()})
	}
}
