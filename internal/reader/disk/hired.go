package disk

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
)

var errPorterGone = errors.New("the process that uses that disk has ended")

// hired is a drive's side of its porter. Only ask is for other goroutines than the drive's.
type hired struct {
	cmd     *exec.Cmd
	socket  *os.File
	orders  *gob.Encoder
	answers *gob.Decoder

	mu    sync.RWMutex
	reads *os.File // nil once it is dismissed
}

func hire(cmd *exec.Cmd, s *shared) (*hired, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	fileOf := func(fd int) *os.File { return os.NewFile(uintptr(fd), "porter") }
	h, theirOrders := &hired{cmd: cmd, socket: fileOf(sockets[0])}, fileOf(sockets[1])
	defer theirOrders.Close()
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		h.socket.Close()
		return nil, os.NewSyscallError("pipe", err)
	}
	theirReads := fileOf(pipe[0])
	defer theirReads.Close()
	registerOrders()
	h.reads, h.orders, h.answers = fileOf(pipe[1]), gob.NewEncoder(h.socket), gob.NewDecoder(blocking(sockets[0]))
	// A terminal's signals mustn't end it before the agent's last writes.
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{theirOrders, theirReads, s.file}, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		h.socket.Close()
		h.reads.Close()
		return nil, fmt.Errorf("start a process for that disk: %w", err)
	}
	return h, nil
}

// blocking is a descriptor whose reads usually wait.
type blocking int

func (fd blocking) Read(p []byte) (int, error) {
	switch n, errno := goruntime.Read(uintptr(fd), p); {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// do waits for as long as the disk does.
func (h *hired) do(o order) (a answer, err error) {
	if h.orders.Encode(&o) != nil || h.answers.Decode(&a) != nil {
		return a, errPorterGone
	} else if a.Failure != "" {
		return a, errors.New(a.Failure)
	}
	return a, nil
}

// ask starts a read into a room, and reports whether it could. It doesn't wait.
func (h *hired) ask(m memory, room int, serial uint64, page int64, count int) bool {
	var read [readSize]byte
	le.AppendUint16(le.AppendUint16(le.AppendUint32(le.AppendUint64(read[:0], serial), uint32(page)), uint16(count)), uint16(room))
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.reads == nil {
		return false
	}
	m.state(room).Store(reading)
	if _, err := unix.Write(int(h.reads.Fd()), read[:]); err != nil {
		m.state(room).Store(uint32(unix.ECANCELED))
		return false
	}
	return true
}

// dismiss ends the porter, and only then fails its reads: until then it could write in their rooms.
func (h *hired) dismiss(m memory) {
	h.mu.Lock()
	h.reads.Close()
	h.reads = nil
	h.mu.Unlock()
	h.socket.Close()
	_ = h.cmd.Process.Kill() // It may have ended.
	_ = h.cmd.Wait()
	for room := range maxRooms {
		if state := m.state(room); state.Load() >= reading {
			state.Store(uint32(unix.ECANCELED))
			goruntime.Wake(state)
		}
	}
}
