package wire

import (
	"context"
	"net"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/peer"
)

// Sent is what TCP has sent on a connection, in bytes.
type Sent struct {
	All, Again int64
	// Rate is how many a second the network lately delivered, while there were more to send.
	Rate int64
}

// socketAddr carries the socket through gRPC, which shows a call only its addresses.
type socketAddr struct {
	net.Addr
	socket *socket
}

// LocalAddr implements net.Conn.
func (c secured) LocalAddr() net.Addr { return socketAddr{c.Conn.LocalAddr(), c.socket} }

// SentOn returns the counts of the connection behind a call that a Server received.
// They are zero once it is closed.
func SentOn(ctx context.Context) (sent Sent) {
	p, _ := peer.FromContext(ctx)
	if addr, ok := p.LocalAddr.(socketAddr); ok {
		_ = addr.socket.raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sent = Sent{All: int64(info.Bytes_sent), Again: int64(info.Bytes_retrans), Rate: int64(info.Delivery_rate)}
			}
		})
	}
	return sent
}
