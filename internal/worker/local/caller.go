package local

import (
	"cmp"
	"context"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
)

// Caller is the process that made a connection, as the kernel saw it then.
type Caller struct {
	PID  int
	UID  uint32
	GIDs []uint32 // the primary group and the supplementary ones
	Job  string   // the scheduler's job that root asks for, if any
	Conn *Conn
}

// AuthType implements credentials.AuthInfo.
func (*Caller) AuthType() string { return "peer credentials" }

// CallerOf returns who made a call to a server that has Credentials.
func CallerOf(ctx context.Context) *Caller {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(*Caller)
}

// Credentials makes a gRPC server on a unix socket identify its callers.
func Credentials() credentials.TransportCredentials {
	return peerCredentials{insecure.NewCredentials()}
}

type peerCredentials struct {
	credentials.TransportCredentials
}

func (peerCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	wrapped := NewConn(conn.(*net.UnixConn))
	caller, err := wrapped.Peer()
	return wrapped, caller, err
}

// Peer returns the process at the other end.
func (c *Conn) Peer() (*Caller, error) {
	raw, err := c.unix.SyscallConn()
	if err != nil {
		return nil, err
	}
	caller := &Caller{Conn: c}
	controlErr := raw.Control(func(fd uintptr) { err = caller.identify(fd) })
	return caller, cmp.Or(controlErr, err)
}

func (c *Caller) identify(socket uintptr) error {
	cred, err := unix.GetsockoptUcred(int(socket), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return err
	}
	c.PID, c.UID = int(cred.Pid), cred.Uid
	// A call with too little room says how much it needs.
	for size := uint32(64); ; {
		groups := make([]uint32, size/4)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			c.GIDs = append(groups[:size/4], cred.Gid)
			return nil
		}
		if errno != unix.ERANGE {
			return errno
		}
	}
}
