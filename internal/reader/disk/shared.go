package disk

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A drive and its porter share memory: the state of each room, the rooms that reads fill, and the batches.
const (
	maxRooms, roomSize = 2048, maxPages * pageSize
	maxBatches         = maxQueued + 2
	stateSize          = 64 // a cache line

	roomsAt    = maxRooms * stateSize
	batchesAt  = roomsAt + maxRooms*roomSize
	sharedSize = batchesAt + maxBatches*batchSize

	// idleUpkeeps without a new use give the free memory back to the system.
	idleUpkeeps = 30
)

// A room's state is one of these while the porter may write in it. Otherwise it is its last read's errno, or zero.
const (
	reading uint32 = 1<<16 + iota
	awaited        // and somebody sleeps on the state
)

type memory []byte

func mapMemory(file *os.File) (memory, error) {
	m, err := unix.Mmap(int(file.Fd()), 0, sharedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return m, os.NewSyscallError("mmap", err)
}

func (m memory) state(room int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&m[room*stateSize]))
}

func (m memory) room(i int) []byte  { return m[roomsAt+i*roomSize:][:roomSize:roomSize] }
func (m memory) batch(i int) []byte { return m[batchesAt+i*batchSize:][:batchSize:batchSize] }

// shared is the drive's side of that memory, which stays mapped while this is reachable.
type shared struct {
	memory
	file           *os.File
	rooms, batches slots
}

func newShared() (*shared, error) {
	fd, err := unix.MemfdCreate(Folder, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	s := &shared{file: os.NewFile(uintptr(fd), Folder), rooms: slots{most: maxRooms}, batches: slots{most: maxBatches}}
	if err = s.file.Truncate(sharedSize); err == nil {
		s.memory, err = mapMemory(s.file)
	}
	if err != nil {
		s.file.Close()
		return nil, err
	}
	runtime.AddCleanup(s, func(m memory) { _ = unix.Munmap(m) }, s.memory)
	return s, nil
}

// slots deals out numbers. The last one back goes first, so that few take memory.
type slots struct {
	mu         sync.Mutex
	free       []int
	made, most int
	idle       int // upkeeps since the last was taken
}

func (s *slots) take() (slot int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = 0
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
		return slot, true
	} else if s.made == s.most {
		return 0, false
	}
	s.made++
	return s.made - 1, true
}

func (s *slots) give(slot int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, slot)
}

// trim is called at each upkeep.
func (s *slots) trim(bytesOf func(slot int) []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle++; s.idle == idleUpkeeps {
		for _, slot := range s.free {
			_ = unix.Madvise(bytesOf(slot), unix.MADV_REMOVE) // Otherwise the memory stays, within its bound.
		}
	}
}
