package keeper

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"farsnap/internal/worker/local"
)

// answerTimeout is how long the keeper may take to answer.
const answerTimeout = 10 * time.Second

var errNoKeeper = errors.New("no keeper is running")

// Keeper is the agent's side. It stays connected until this process exits, which
// is how the keeper learns that nothing reads the devices any more. It replaces
// a keeper that dies.
type Keeper struct {
	socket, config string

	mu      sync.Mutex
	conn    *local.Conn
	exited  <-chan struct{} // closed when conn breaks
	answers *answers
	devices map[string]*os.File
}

// answers counts the devices that a keeper has been sent, and has confirmed. It may confirm one long after the wait for that has ended.
type answers struct {
	sent      int64
	confirmed atomic.Int64
	news      chan struct{}
}

// Connect joins the keeper at socket or starts one, and returns the devices that
// it holds, by name. The caller must Forget each before closing it.
func Connect(socket, config string) (*Keeper, map[string]*os.File, error) {
	k := &Keeper{socket: socket, config: config}
	conn, devices, err := find(socket)
	if errors.Is(err, errNoKeeper) {
		conn, devices, err = start(socket, config)
	}
	if err != nil {
		return nil, nil, err
	}
	k.devices = maps.Clone(devices)
	k.adopt(conn)
	go k.supervise()
	return k, devices, nil
}

// Keep returns once the keeper has a copy of device. It holds that until the
// mount ends.
func (k *Keeper) Keep(name string, device *os.File) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.hand(name, device); err != nil {
		return fmt.Errorf("hand the mount to the keeper process: %w; try again", err)
	}
	k.devices[name] = device
	return nil
}

// Forget says that a device is about to be closed.
func (k *Keeper) Forget(name string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.devices, name)
}

// Stop ends the keeper at socket, if there is one. No agent may be connected. It first hands its devices over to last.
func Stop(socket string, last func(map[string]*os.File)) error {
	conn, devices, err := find(socket)
	if errors.Is(err, errNoKeeper) {
		return nil
	} else if err != nil {
		return err
	}
	defer conn.Close()
	last(devices)
	_ = conn.SetDeadline(time.Now().Add(answerTimeout))
	if err := send(conn, quit); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn)
	return err
}

func (k *Keeper) hand(name string, device *os.File) error {
	late := time.Now().Add(answerTimeout)
	_ = k.conn.SetWriteDeadline(late)
	if err := sendDevice(k.conn, name, int(device.Fd())); err != nil {
		return err
	}
	for k.answers.sent++; k.answers.confirmed.Load() < k.answers.sent; {
		select {
		case <-k.answers.news:
		case <-k.exited:
			return errNoKeeper
		case <-time.After(time.Until(late)):
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

func (k *Keeper) adopt(conn *local.Conn) {
	exited, answers := make(chan struct{}), &answers{news: make(chan struct{}, 1)}
	k.conn, k.exited, k.answers = conn, exited, answers
	go func() {
		defer close(exited)
		defer conn.Close()
		for {
			if _, _, err := receive(conn); err != nil {
				return
			}
			answers.confirmed.Add(1)
			select {
			case answers.news <- struct{}{}:
			default:
			}
		}
	}()
}

func (k *Keeper) supervise() {
	for {
		<-k.exited
		slog.Warn("the keeper process has died; starting another")
		if err := k.replace(); err != nil {
			slog.Error("mounts won't outlive this agent until a keeper process runs", "error", err)
			time.Sleep(time.Second)
		}
	}
}

func (k *Keeper) replace() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	conn, _, err := start(k.socket, k.config)
	if err != nil {
		return err
	}
	k.adopt(conn)
	for name, device := range k.devices {
		err = errors.Join(err, k.hand(name, device))
	}
	return err
}

// start names the agent's config file in the arguments, for CheckStranded.
func start(socket, config string) (*local.Conn, map[string]*os.File, error) {
	listener, err := local.Listen("unixpacket", socket, 0o600)
	if err != nil {
		return nil, nil, err
	}
	file, err := listener.File()
	listener.Close()
	if err != nil {
		return nil, nil, err
	}
	// The connection waits for the keeper, which would exit if it found no agent.
	conn, err := local.Dial("unixpacket", socket)
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	cmd := process.Command(socket, config)
	cmd.Dir, cmd.ExtraFiles, cmd.SysProcAttr = "/", []*os.File{file}, &syscall.SysProcAttr{Setsid: true}
	cmd.Env = []string{"GOMAXPROCS=1"}
	err = cmd.Start()
	file.Close()
	if err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("start the keeper process: %w", err)
	}
	go func() { _ = cmd.Wait() }()
	return greet(conn, socket)
}

// find is dial that also reaches a keeper whose socket has been removed, by having it make another.
func find(socket string) (*local.Conn, map[string]*os.File, error) {
	for began := time.Now(); ; time.Sleep(pruneInterval / 10) {
		if _, err := os.Lstat(socket); err == nil || time.Since(began) > 3*pruneInterval || !askToListen(socket) {
			return dial(socket)
		}
	}
}

func dial(socket string) (*local.Conn, map[string]*os.File, error) {
	conn, err := local.Dial("unixpacket", socket)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil, errNoKeeper
	} else if err != nil {
		return nil, nil, err
	}
	return greet(conn, socket)
}

// greet takes the devices that the keeper sends first. It closes conn if that fails.
func greet(conn *local.Conn, socket string) (*local.Conn, map[string]*os.File, error) {
	devices, err := collect(conn)
	if err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("keeper process at %s: %w", socket, err)
	}
	return conn, devices, nil
}

func collect(conn *local.Conn) (map[string]*os.File, error) {
	_ = conn.SetDeadline(time.Now().Add(answerTimeout))
	message, _, err := receive(conn)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
		return nil, errNoKeeper // It was on its way out.
	case err != nil:
		return nil, err
	case message != versionMessage:
		return nil, fmt.Errorf("it speaks %q, not %q; run `farsnap agent --stop` with the release that started it", message, versionMessage)
	}
	devices := map[string]*os.File{}
	for {
		message, device, err := receive(conn)
		if err != nil {
			return nil, err
		}
		if message == ready {
			return devices, conn.SetDeadline(time.Time{})
		}
		devices[strings.TrimPrefix(message, devicePrefix)] = device
	}
}
