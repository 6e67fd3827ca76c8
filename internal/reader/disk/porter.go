package disk

import (
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
)

// A thread that waits for a disk can't be killed, and until it ends its process keeps its locks and ports, and
// counts as running. So the agent makes no call on a cache's disk. A process for each disk, its porter, makes them all.
// It takes orders in turn from a socket, and reads from a pipe, which it answers in their rooms' states.

// The porter's descriptors.
const ordersFD, readsFD, memoryFD = 3, 4, 5

// maxReads is how many a porter makes at once.
const maxReads = 64

// A read is a segment's serial (8), the first page there (4), the count of pages (2) and the room (2).
// Those of all rooms fit in a pipe.
const readSize = 16

// errShort is the state of a room whose file ended early.
const errShort = unix.ENODATA

type porter struct {
	memory        memory
	files         atomic.Pointer[files] // nil while no folder is open
	readers, idle atomic.Int32
}

// Porter is all that the process of Options.Porter does. It returns once the agent has gone.
func Porter() error {
	runtime.GOMAXPROCS(maxReads + 2) // Its threads then keep their processors while they wait.
	m, err := mapMemory(os.NewFile(memoryFD, "memory"))
	if err != nil {
		return err
	}
	p, socket := &porter{memory: m}, os.NewFile(ordersFD, "orders")
	p.addReader()
	registerOrders()
	for orders, answers := gob.NewDecoder(socket), gob.NewEncoder(socket); ; {
		var o order
		var a answer
		if orders.Decode(&o) != nil {
			return nil
		}
		began := time.Now()
		if err := o.carryOut(p, &a); err != nil {
			a.Failure = err.Error()
		}
		if a.Took = time.Since(began); answers.Encode(a) != nil {
			return nil
		}
	}
}

func (p *porter) addReader() {
	if p.readers.Load() < maxReads {
		p.readers.Add(1)
		p.idle.Add(1)
		go p.serveReads()
	}
}

func (p *porter) serveReads() {
	for read := make([]byte, readSize); ; {
		if n, err := unix.Read(readsFD, read); errors.Is(err, unix.EINTR) {
			continue
		} else if n != readSize {
			return
		}
		if p.idle.Add(-1) == 0 {
			p.addReader()
		}
		room := int(le.Uint16(read[14:]))
		errno := p.read(le.Uint64(read), p.memory.room(room)[:int(le.Uint16(read[12:]))*pageSize], int64(le.Uint32(read[8:]))*pageSize)
		p.idle.Add(1)
		if state := p.memory.state(room); state.Swap(uint32(errno)) == awaited {
			goruntime.Wake(state)
		}
	}
}

func (p *porter) read(serial uint64, pages []byte, offset int64) syscall.Errno {
	_, err := p.files.Load().segment(serial).ReadAt(pages, offset)
	if err == nil {
		return 0
	} else if errors.Is(err, io.EOF) {
		return errShort
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return cmp.Or(errno, unix.EBADF) // The segment has gone.
}
