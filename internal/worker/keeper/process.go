// Package keeper lets mounts outlive the agent. A FUSE mount dies when the last
// descriptor of its device closes, so a second process, the keeper, holds a copy
// of each and hands them to the next agent. It serves no file, and exits when it
// has neither an agent nor a live mount.
package keeper

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/local"
)

// The messages, one to a packet. The keeper first sends each agent its version,
// then sends every device that it has, then "ready".
const (
	versionMessage = "keeper 1"
	devicePrefix   = "device " // then a name; the descriptor travels with it
	ready          = "ready"   // also confirms each device from the agent
	quit           = "quit"
)

const (
	pruneInterval = time.Second
	// ViewsDir lies beside the socket, and has the mounts under their devices' names.
	ViewsDir = "views"
	// listenSignal has the keeper make its socket again.
	listenSignal = unix.SIGUSR1
)

var process = helper.Define("farsnap-keeper", func(args []string) error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	return (&store{socket: args[0], views: filepath.Join(filepath.Dir(args[0]), ViewsDir), devices: map[string]int{}}).serve(listener.(*net.UnixListener))
})

// store is the keeper's side.
type store struct {
	socket, views string

	mu sync.Mutex
	// The runtime would poll an os.File, and so wake this process at every request.
	devices map[string]int
}

// serve talks to one agent at a time, so that none starts to serve before the
// requests of the last have been put back.
func (s *store) serve(listener *net.UnixListener) error {
	go func() {
		for range time.Tick(pruneInterval) {
			s.prune()
		}
	}()
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, listenSignal)
	for pause := pruneInterval; ; {
		conn, err := listener.AcceptUnix()
		if err == nil {
			if s.talk(local.NewConn(conn)) == quit {
				return nil
			}
			conn.Close()
			s.requeue()
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			pause = cmp.Or(s.unlock(), pruneInterval)
		} else {
			time.Sleep(pruneInterval) // Giving up would kill the mounts.
		}
		if s.prune() == 0 {
			return nil
		}
		select {
		case <-asked:
			listener = s.listenAgain(listener)
		default:
		}
		// The first wait has no limit, since the agent connects before it starts this process.
		_ = listener.SetDeadline(time.Now().Add(pause))
	}
}

// listenAgain returns the old listener unless its socket is gone, and another can be made.
func (s *store) listenAgain(old *net.UnixListener) *net.UnixListener {
	if _, err := os.Lstat(s.socket); err == nil {
		return old
	}
	listener, err := local.Listen("unixpacket", s.socket, 0o600)
	if err != nil {
		return old
	}
	old.Close()
	return listener
}

// talk returns the message that ended the conversation, if one did.
func (s *store) talk(conn *local.Conn) string {
	s.mu.Lock()
	err := send(conn, versionMessage)
	for name, device := range s.devices {
		err = errors.Join(err, sendDevice(conn, name, device))
	}
	s.mu.Unlock()
	for err == nil {
		if err := send(conn, ready); err != nil {
			break
		}
		message, device, _ := receive(conn)
		name, ok := strings.CutPrefix(message, devicePrefix)
		if !ok || device == nil {
			return message
		}
		err = s.add(name, device)
	}
	return ""
}

func (s *store) add(name string, device *os.File) error {
	defer device.Close()
	fd, err := duplicate(int(device.Fd()))
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.devices[name] = fd
	}
	return err
}

// requeue puts back the requests that a dead agent read and never answered. On kernels
// that refuse, they stay in the mounts' ledgers.
func (s *store) requeue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, device := range s.devices {
		_ = fusefs.Resend(device)
	}
}

// unlock frees killed processes that wait behind others' lookups. No agent may be connected.
func (s *store) unlock() (again time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all []fusefs.Unserved
	for name, device := range s.devices {
		all = append(all, fusefs.Unserved{Device: device, Walks: filepath.Join(s.views, name+fusefs.WalksSuffix), Ledger: fusefs.LedgerPath(name)})
	}
	return fusefs.Unlock(all)
}

// prune drops the devices whose mounts have ended, and returns how many are left.
func (s *store) prune() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.devices, func(_ string, device int) bool {
		poll := []unix.PollFd{{Fd: int32(device)}}
		_, _ = unix.Poll(poll, 0)
		ended := poll[0].Revents&unix.POLLERR != 0
		if ended {
			unix.Close(device)
		}
		return ended
	})
	return len(s.devices)
}

func duplicate(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) }

func sendDevice(conn *local.Conn, name string, device int) error {
	fd, err := duplicate(device)
	if err != nil {
		return err
	}
	conn.Give(os.NewFile(uintptr(fd), name))
	return send(conn, devicePrefix+name)
}

func send(conn *local.Conn, message string) error {
	_, err := conn.Write([]byte(message))
	return err
}

func receive(conn *local.Conn) (message string, device *os.File, err error) {
	packet := make([]byte, 256)
	n, err := conn.Read(packet)
	return string(packet[:n]), conn.Take(), err
}
