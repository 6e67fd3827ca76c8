package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pki"
)

// Direct makes calls that move many bytes, for much less CPU than a connection from
// Dial. Each running call has a connection to itself, so it suits few and long calls.
// Calls take no options and carry no metadata, and a server sees a deadline only as
// a cancellation. Unused connections close by themselves.
type Direct struct {
	// Flowing, if set before the first call, is called every so often while a long message arrives.
	Flowing func()

	address     string
	server      pki.Role
	credentials credentials.TransportCredentials

	mu   sync.Mutex
	idle []idleConn // the latest last
}

type idleConn struct {
	*records
	expiry *time.Timer
}

// Direct returns a client of the server with that role. It connects for each call
// that finds no unused connection, and a call fails at once if it can't.
func (id *Identity) Direct(address string, server pki.Role) *Direct {
	return id.DirectUntil(context.Background(), address, server)
}

// DirectUntil is Direct, but its connections close when ctx ends.
func (id *Identity) DirectUntil(ctx context.Context, address string, server pki.Role) *Direct {
	config := id.ClientTLS(server)
	config.NextProtos = []string{directProtocol}
	return &Direct{address: address, server: server, credentials: id.newCredentials(ctx, config)}
}

func (d *Direct) connect(ctx context.Context) (*records, error) {
	if r := d.takeIdle(); r != nil {
		return r, nil
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", d.address)
	if err != nil {
		return nil, err
	}
	conn, info, err := d.credentials.ClientHandshake(ctx, d.server.DNSName(), tcp)
	if err != nil {
		return nil, err
	}
	if !isDirect(info) {
		return nil, errors.Join(errors.New("the server takes no direct calls; run the same release at both ends"), conn.Close())
	}
	r := newRecords(conn.(secured))
	r.flowing = d.Flowing
	return r, nil
}

func isDirect(info credentials.AuthInfo) bool {
	return info.(credentials.TLSInfo).State.NegotiatedProtocol == directProtocol
}

func (d *Direct) takeIdle() *records {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.idle) > 0 {
		last := d.idle[len(d.idle)-1]
		d.idle = d.idle[:len(d.idle)-1]
		if !last.expiry.Stop() {
			continue
		}
		if !last.conn.socket.hungUp() {
			return last.records
		}
		_ = last.conn.Close()
	}
	return nil
}

func (d *Direct) keep(r *records) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.idle = append(d.idle, idleConn{r, time.AfterFunc(directIdle, func() {
		_ = r.conn.Close()
		d.mu.Lock()
		defer d.mu.Unlock()
		d.idle = slices.DeleteFunc(d.idle, func(c idleConn) bool { return c.records == r })
	})})
}

// Invoke implements grpc.ClientConnInterface.
func (d *Direct) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	call, err := d.NewStream(ctx, &grpc.StreamDesc{}, method)
	if err != nil {
		return err
	}
	if err := call.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_ = call.CloseSend()
	return call.RecvMsg(reply)
}

// NewStream implements grpc.ClientConnInterface.
func (d *Direct) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	r, err := d.connect(ctx)
	if err != nil {
		return nil, lost(ctx, err)
	}
	c := &clientCall{client: d, records: r, oneReply: !desc.ServerStreams}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.spare = context.AfterFunc(c.ctx, func() { _ = r.conn.Close() })
	r.beat(c.ctx, func() {}) // RecvMsg finds out for itself.
	if opening := record(kindCall, mem.SliceBuffer(method)); desc.ClientStreams {
		_ = r.writeAll(c.ctx, opening) // RecvMsg will say why.
	} else {
		c.opening = opening
	}
	return c, nil
}

func lost(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.Unavailable, err.Error())
}

// clientCall implements grpc.ClientStream.
type clientCall struct {
	noMetadata
	client   *Direct
	records  *records
	oneReply bool
	opening  mem.BufferSlice // of a call with one request, which goes with that and its end in one packet
	ctx      context.Context
	cancel   context.CancelFunc
	spare    func() bool // keeps the connection open past ctx
	closed   atomic.Bool // for sending
	ended    error
}

func (c *clientCall) Context() context.Context { return c.ctx }

func (c *clientCall) SendMsg(message any) error {
	data, err := encode(message)
	if err != nil {
		c.cancel()
		return err
	}
	defer data.Free()
	out := record(kindMessage, data...)
	if c.opening != nil {
		out = slices.Concat(c.opening, out, record(kindCloseSend))
	}
	if c.closed.Load() || c.records.writeAll(c.ctx, out) != nil {
		return io.EOF
	}
	if c.opening != nil {
		c.closed.Store(true)
	}
	return nil
}

func (c *clientCall) CloseSend() error {
	if !c.closed.Load() && c.records.write(c.ctx, kindCloseSend) == nil {
		c.closed.Store(true)
	}
	return nil
}

func (c *clientCall) RecvMsg(message any) error {
	if c.ended != nil {
		return c.ended
	}
	err := c.receive(message)
	if err == nil && c.oneReply {
		if err = c.receive(nil); errors.Is(err, io.EOF) {
			c.ended = err
			c.cancel()
			return nil
		}
	} else if errors.Is(err, io.EOF) && c.oneReply {
		err = status.Error(codes.Internal, "the call ended without a reply")
	}
	c.ended = err
	if err != nil {
		c.cancel()
	}
	return err
}

// receive takes a message, if one is wanted, or the end of the call.
func (c *clientCall) receive(message any) error {
	kind, length, err := c.records.next()
	if err != nil {
		return lost(c.ctx, err)
	}
	if m, ok := message.(streamed); ok && kind == kindMessage {
		if err := m.readFrom(c.records, length); err != nil {
			return lost(c.ctx, err)
		}
		return nil
	}
	body, err := c.records.body(length)
	if err != nil {
		return lost(c.ctx, err)
	}
	if kind == kindMessage && message != nil {
		return decode(body, message)
	}
	defer body.Free()
	if kind != kindStatus || body.Len() == 0 {
		return status.Error(codes.Internal, "the server's reply is malformed; run the same release at both ends")
	}
	if c.closed.Load() && c.spare() {
		c.client.keep(c.records)
	}
	if code := codes.Code(body.ReadOnlyData()[0]); code != codes.OK {
		return status.Error(code, string(body.ReadOnlyData()[1:]))
	}
	return io.EOF
}
