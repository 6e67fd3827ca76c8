package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	sharedSize = 8 << 20
	ringHeader = 64
)

// ring is a pipe in memory that the emulated machine shares, since its kernel has no network card.
type ring struct {
	written, taken *atomic.Uint64
	data           []byte
	closed         *atomic.Bool
}

// move copies as much as there is, or has room, and waits if that is nothing.
func (r ring) move(own *atomic.Uint64, limit func() uint64, do func(part []byte) int) (int, error) {
	for size := uint64(len(r.data)); !r.closed.Load(); time.Sleep(2 * time.Millisecond) {
		if at := own.Load(); at < limit() {
			n := do(r.data[at%size:][:min(limit()-at, size-at%size)])
			own.Add(uint64(n))
			return n, nil
		}
	}
	return 0, net.ErrClosed
}

func (r ring) Read(b []byte) (int, error) {
	return r.move(r.taken, r.written.Load, func(part []byte) int { return copy(b, part) })
}

func (r ring) write(b []byte) {
	for len(b) > 0 {
		n, err := r.move(r.written, func() uint64 { return r.taken.Load() + uint64(len(r.data)) }, func(part []byte) int { return copy(part, b) })
		if b = b[n:]; err != nil {
			return
		}
	}
}

// tunnel carries TCP connections into the emulated machine.
type tunnel struct {
	in, out ring
	closed  atomic.Bool
	sending sync.Mutex
	streams sync.Map // of chan []byte, by id
	last    atomic.Uint32
}

// frame opens a connection if it has a port, and ends one if it has no length either.
type frame struct {
	ID           uint32
	Port, Length uint16
}

func newTunnel(path string, inside bool) *tunnel {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(err)
	shared, err := unix.Mmap(int(f.Fd()), 0, sharedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(errors.Join(err, f.Close()))
	t := &tunnel{}
	half := func(b []byte) ring {
		return ring{(*atomic.Uint64)(unsafe.Pointer(&b[0])), (*atomic.Uint64)(unsafe.Pointer(&b[8])), b[ringHeader:], &t.closed}
	}
	if t.in, t.out = half(shared[:sharedSize/2]), half(shared[sharedSize/2:]); inside {
		t.in, t.out = t.out, t.in
	}
	return t
}

func (t *tunnel) send(id uint32, port int, data []byte) {
	head, err := binary.Append(nil, binary.LittleEndian, frame{id, uint16(port), uint16(len(data))})
	must(err)
	t.sending.Lock()
	defer t.sending.Unlock()
	t.out.write(append(head, data...))
}

// serve hands each frame to its connection, until the tunnel is closed.
func (t *tunnel) serve() {
	for {
		var f frame
		err := binary.Read(t.in, binary.LittleEndian, &f)
		data := make([]byte, f.Length)
		if _, failed := io.ReadFull(t.in, data); err != nil || failed != nil {
			return
		}
		if queue, ok := t.streams.Load(f.ID); ok {
			queue.(chan []byte) <- data
		} else if f.Port == 0 {
			continue
		} else if conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", f.Port)); err != nil {
			go t.send(f.ID, 0, nil)
		} else {
			t.join(f.ID, 0, conn)
		}
	}
}

// join ties a connection to its id, after asking the other end for that port, if any.
func (t *tunnel) join(id uint32, port int, conn net.Conn) {
	queue := make(chan []byte, 4096) // more than a peer's window, so that a paused one holds up no other
	t.streams.Store(id, queue)
	go func() {
		defer conn.Close()
		defer t.streams.Delete(id)
		for !t.closed.Load() {
			select {
			case <-time.After(time.Second):
			case data := <-queue:
				if _, err := conn.Write(data); err != nil || len(data) == 0 {
					return
				}
			}
		}
	}()
	go func() {
		if port != 0 {
			t.send(id, port, nil)
		}
		for buffer := make([]byte, 32<<10); ; {
			n, _ := conn.Read(buffer)
			if t.send(id, 0, buffer[:n]); n == 0 {
				return
			}
		}
	}()
}
