// Package local connects processes of one machine over unix sockets: at paths of
// any length, knowing who is at the other end, and passing open files.
package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// Listen replaces the socket at path, in one step. network is "unix" or "unixpacket".
func Listen(network, path string, mode fs.FileMode) (*net.UnixListener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, &fs.PathError{Op: "socket", Path: path, Err: unix.EEXIST}
	}
	fresh := path + "~"
	if err := Unlink(fresh); err != nil {
		return nil, err
	}
	listener, err := atShortPath(network, fresh, net.ListenUnix)
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // The short path no longer leads to it.
	if err := errors.Join(os.Chmod(fresh, mode), os.Rename(fresh, path)); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

// Unlink removes the socket at path, if there is one.
func Unlink(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		return os.Remove(path)
	}
	return nil
}

// Dial connects to the socket at path.
func Dial(network, path string) (*Conn, error) {
	conn, err := atShortPath(network, path, func(network string, address *net.UnixAddr) (*net.UnixConn, error) {
		return net.DialUnix(network, nil, address)
	})
	if err != nil {
		return nil, err
	}
	return NewConn(conn), nil
}

// atShortPath gets round the limit of 107 bytes on a socket's address.
func atShortPath[T any](network, path string, use func(string, *net.UnixAddr) (T, error)) (socket T, err error) {
	dir, err := os.OpenFile(filepath.Dir(path), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err == nil {
		defer dir.Close()
		socket, err = use(network, &net.UnixAddr{Net: network, Name: filepath.Join(PathOf(dir), filepath.Base(path))})
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		err = &fs.PathError{Op: "socket", Path: path, Err: errno}
	}
	return socket, err
}

// PathOf returns a path that leads this process to an open file, wherever the
// file has been moved.
func PathOf(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

// Conn is a connection on which a file can travel beside the bytes. It holds at
// most one file each way; a later one replaces it.
type Conn struct {
	net.Conn
	unix *net.UnixConn

	mu       sync.Mutex
	outgoing *os.File
	received *os.File
	closed   bool
}

// NewConn wraps c.
func NewConn(c *net.UnixConn) *Conn { return &Conn{Conn: c, unix: c} }

// FileConn makes a Conn of a socket, and closes the file.
func FileConn(socket *os.File) (*Conn, error) {
	defer socket.Close()
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	return NewConn(conn.(*net.UnixConn)), nil
}

// Give sends f with the next write, so that the peer has it by the time it reads
// anything written from now on. The connection closes f.
func (c *Conn) Give(f *os.File) { c.put(&c.outgoing, f) }

// Take returns the file that the peer last gave, or nil.
func (c *Conn) Take() *os.File { return c.take(&c.received) }

func (c *Conn) put(slot **os.File, f *os.File) {
	c.mu.Lock()
	if !c.closed {
		*slot, f = f, *slot
	}
	c.mu.Unlock()
	f.Close()
}

func (c *Conn) take(slot **os.File) (f *os.File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, *slot = *slot, nil
	return f
}

func (c *Conn) Write(p []byte) (int, error) {
	f := c.take(&c.outgoing)
	if f == nil {
		return c.unix.Write(p)
	}
	defer f.Close()
	n, _, err := c.unix.WriteMsgUnix(p, unix.UnixRights(int(f.Fd())), nil)
	if err != nil || n == len(p) {
		return n, err
	}
	rest, err := c.unix.Write(p[n:])
	return n + rest, err
}

func (c *Conn) Read(p []byte) (int, error) {
	control := make([]byte, unix.CmsgLen(4)) // The kernel drops all files but the first.
	n, controlLen, _, _, err := c.unix.ReadMsgUnix(p, control)
	if errors.Is(err, io.EOF) {
		return 0, io.EOF
	}
	if err != nil {
		return 0, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLen])
	for _, message := range messages {
		fds, _ := unix.ParseUnixRights(&message)
		for _, fd := range fds {
			c.put(&c.received, os.NewFile(uintptr(fd), "received file"))
		}
	}
	return n, nil
}

// Close also closes the files that the connection holds.
func (c *Conn) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.take(&c.outgoing).Close()
	c.take(&c.received).Close()
	return c.unix.Close()
}
