// Package extsort sorts more key-value records than fit in memory. Buffers are
// sorted and spilled in parallel, and the result is read as key ranges that can
// be merged in parallel.
package extsort

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
)

const (
	// blockBytes is the size of a spilled block before compression. A merge keeps
	// one block of every run in memory.
	blockBytes = 16 << 10
	writeBytes = 512 << 10
)

// Sorter takes records with Add, then gives them back after Finish.
type Sorter struct {
	// GiveWay is called between small steps of the work, and may wait.
	GiveWay func()
	// Shrinks has each merge give back the disk space of what it has read. Their ranges then mustn't overlap.
	Shrinks bool

	fs                   vfs.FS
	path                 string
	file                 vfs.File
	size                 atomic.Int64
	buffers, bufferBytes int
	idle                 chan *Buffer // holds every buffer that isn't being filled or spilled

	mu   sync.Mutex
	runs [][]block
	err  error
}

// block locates a compressed stretch of a sorted run.
type block struct {
	first    string // its first key
	offset   int64
	length   uint32
	checksum uint32
}

// New returns a sorter that spills to a file at path, and fills at most
// `buffers` buffers of about bufferBytes each.
func New(fs vfs.FS, path string, buffers, bufferBytes int) (*Sorter, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &Sorter{GiveWay: func() {}, fs: fs, path: path, file: file, buffers: buffers, bufferBytes: bufferBytes, idle: make(chan *Buffer, buffers)}
	for range buffers {
		s.idle <- &Buffer{sorter: s}
	}
	return s, nil
}

// Buffer collects records.
type Buffer struct {
	sorter *Sorter
	data   []byte
	index  []slot

	plain, packed, unwritten []byte // scratch space for spills
}

// slot has the start of a record's key, so that most comparisons needn't touch
// the record.
type slot struct {
	head
	offset, length uint32
}

type head struct{ hi, lo uint64 }

const headBytes = 16

func headOf(key []byte) head {
	if len(key) < headBytes {
		var padded [headBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return head{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// Put adds a copy of a record. A failure to write shows in Add's result.
func (b *Buffer) Put(key, value []byte) {
	if len(b.data) >= 2*b.sorter.bufferBytes {
		b.sorter.spill(b)
	}
	size := uint64(len(value)) << 1
	if len(value) > blockBytes {
		value = b.sorter.putAside(value)
		size = uint64(len(value))<<1 | 1
	}
	start := len(b.data)
	b.data = binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(len(key))), size)
	b.data = append(append(b.data, key...), value...)
	b.index = append(b.index, slot{headOf(key), uint32(start), uint32(len(b.data) - start)})
}

// cut parses the record at the start of data.
func cut(data []byte) (key, value, rest []byte, aside bool) {
	keyLen, n := binary.Uvarint(data)
	size, m := binary.Uvarint(data[n:])
	data, end := data[n+m:], keyLen+size>>1
	return data[:keyLen], data[keyLen:end], data[end:], size&1 == 1
}

// putAside writes a long value as a block of its own, and returns its place, which
// stands for it in the run. A merge then holds one such value, and not one for each run.
func (s *Sorter) putAside(value []byte) []byte {
	packed := s2.Encode(nil, value)
	offset, err := s.append(packed)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	order := binary.BigEndian
	return order.AppendUint32(order.AppendUint32(order.AppendUint64(nil, uint64(offset)), uint32(len(packed))), uint32(xxh3.Hash(packed)))
}

// asideAt decodes what putAside returned.
func asideAt(place []byte) block {
	order := binary.BigEndian
	return block{offset: int64(order.Uint64(place)), length: order.Uint32(place[8:]), checksum: order.Uint32(place[12:])}
}

func (s *Sorter) append(data []byte) (offset int64, err error) {
	offset = s.size.Add(int64(len(data))) - int64(len(data))
	_, err = s.file.WriteAt(data, offset)
	return offset, err
}

// Add lends fill a buffer. It may be called from many goroutines, and waits while
// every buffer is busy.
func (s *Sorter) Add(fill func(*Buffer) error) error {
	s.GiveWay()
	b := <-s.idle
	// Few large steps leave little garbage, and make doesn't touch fresh memory.
	if size, room := len(b.data), s.bufferBytes+s.bufferBytes/32; size > cap(b.data)/2 && cap(b.data) < room {
		room = min(room, 16*size)
		b.index = append(make([]slot, 0, room/(size/len(b.index))*9/8), b.index...)
		b.data = append(make([]byte, 0, room), b.data...)
	}
	err := fill(b)
	if len(b.data) < s.bufferBytes {
		s.idle <- b
	} else {
		go func() { s.spill(b); s.idle <- b }()
	}
	return cmp.Or(err, s.failure())
}

// Finish spills what is left. No Add may run during or after it.
func (s *Sorter) Finish() error {
	var spills sync.WaitGroup
	for _, b := range s.drain() {
		spills.Go(func() { s.spill(b) })
	}
	spills.Wait()
	return s.failure()
}

// Close removes the spill file.
func (s *Sorter) Close() {
	s.drain()
	_ = s.file.Close()
	_ = s.fs.Remove(s.path)
}

// drain waits for running spills and takes the buffers out of use.
func (s *Sorter) drain() []*Buffer {
	buffers := make([]*Buffer, cap(s.idle))
	for i := range buffers {
		buffers[i] = <-s.idle
	}
	s.idle = nil
	return buffers
}

func (s *Sorter) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// spill writes b as one sorted run, and empties it.
func (s *Sorter) spill(b *Buffer) {
	if len(b.index) == 0 {
		return
	}
	b.sort(b.index, 0)
	run, err := s.write(b)
	b.data, b.index = b.data[:0], b.index[:0]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs, s.err = append(s.runs, run), cmp.Or(s.err, err)
}

func (s *Sorter) write(b *Buffer) (run []block, err error) {
	plain, packed, unwritten := b.plain, b.packed, b.unwritten
	defer func() { b.plain, b.packed, b.unwritten = plain[:0], packed, unwritten[:0] }()
	run = make([]block, 0, len(b.data)/blockBytes+1)
	written := 0 // of the run's blocks
	for i, at := range b.index {
		plain = append(plain, b.data[at.offset:][:at.length]...)
		last := i == len(b.index)-1
		if len(plain) < blockBytes && !last {
			continue
		}
		first, _, _, _ := cut(plain)
		packed = s2.Encode(packed[:cap(packed)], plain)
		run = append(run, block{string(first), int64(len(unwritten)), uint32(len(packed)), uint32(xxh3.Hash(packed))})
		plain, unwritten = plain[:0], append(unwritten, packed...)
		if len(unwritten) < writeBytes && !last {
			continue
		}
		offset, err := s.append(unwritten)
		if err != nil {
			return nil, err
		}
		for unwritten = unwritten[:0]; written < len(run); written++ {
			run[written].offset += offset
		}
	}
	return run, nil
}
