package wire

import (
	"context"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// dispatcher takes direct connections away from gRPC. It serves them within the
// handshake, so that stopping the server waits for their calls too.
type dispatcher struct {
	batchingTLS
	server *Server
}

func (d dispatcher) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := d.batchingTLS.ServerHandshake(raw)
	if err != nil || !isDirect(info) {
		return conn, info, err
	}
	_ = conn.SetDeadline(time.Time{}) // that of the handshake
	ctx := peer.NewContext(d.lifetime, &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr(), AuthInfo: info})
	d.server.serveDirect(ctx, newRecords(conn.(secured)))
	return nil, nil, credentials.ErrConnDispatched
}

func (s *Server) registerDirect(service *grpc.ServiceDesc, impl any) {
	prefix := "/" + service.ServiceName + "/"
	for _, stream := range service.Streams {
		s.direct[prefix+stream.StreamName] = func(call *serverCall) error { return stream.Handler(impl, call) }
	}
	for _, method := range service.Methods {
		s.direct[prefix+method.MethodName] = func(call *serverCall) error {
			reply, err := method.Handler(impl, call.ctx, call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(reply)
		}
	}
}

// serveDirect reads a connection until it fails or breaks the protocol. It goes on
// reading while a call runs, and so sees it cancelled.
func (s *Server) serveDirect(ctx context.Context, r *records) {
	ctx, cancel := context.WithCancel(ctx)
	call := &serverCall{done: make(chan struct{})}
	close(call.done)
	// One goroutine runs them all, since a new one would grow its stack for each.
	calls := make(chan *serverCall, 1)
	go func() {
		for call := range calls {
			s.runDirect(ctx, call)
		}
	}()
	defer func() {
		cancel()
		_ = r.conn.Close()
		close(calls)
		<-call.done
	}()
	for sending := false; ; {
		kind, body, err := r.read()
		switch {
		case err != nil:
			return
		case kind == kindCall && !sending && call.over():
			<-call.done
			call, sending = newServerCall(ctx, r, string(body.ReadOnlyData())), true
			calls <- call
		case kind == kindMessage && sending:
			select {
			case call.messages <- body:
				continue
			case <-call.ctx.Done():
			}
		case kind == kindCloseSend && sending:
			close(call.messages)
			sending = false
		default:
			return
		}
		body.Free()
	}
}

func newServerCall(connected context.Context, r *records, method string) *serverCall {
	call := &serverCall{method: method, records: r, messages: make(chan mem.Buffer, 1), done: make(chan struct{})}
	call.ctx, call.cancel = context.WithCancel(connected)
	r.beat(call.ctx, call.cancel)
	return call
}

func (s *Server) runDirect(connected context.Context, call *serverCall) {
	defer close(call.done)
	err := s.authorize(call.ctx, call.method)
	if err == nil {
		err = s.direct[call.method](call)
	}
	call.cancel()
	outcome, ok := status.FromError(err)
	if !ok {
		outcome = status.FromContextError(err)
	}
	_ = call.records.write(connected, kindStatus, mem.SliceBuffer{byte(outcome.Code())}, mem.SliceBuffer(outcome.Message()))
}

// serverCall implements grpc.ServerStream.
type serverCall struct {
	noMetadata
	method   string
	ctx      context.Context
	cancel   context.CancelFunc
	records  *records
	messages chan mem.Buffer
	done     chan struct{}
}

// over reports whether the call's handler has returned.
func (c *serverCall) over() bool { return c.ctx == nil || c.ctx.Err() != nil }

func (c *serverCall) Context() context.Context { return c.ctx }

func (c *serverCall) SendMsg(message any) error {
	data, err := encode(message)
	if err != nil {
		return err
	}
	defer data.Free()
	if err := c.records.write(c.ctx, kindMessage, data...); err != nil {
		return status.Error(codes.Canceled, err.Error())
	}
	return nil
}

func (c *serverCall) RecvMsg(message any) error {
	select {
	case body, ok := <-c.messages:
		if !ok {
			return io.EOF
		}
		return decode(body, message)
	case <-c.ctx.Done():
		return status.FromContextError(c.ctx.Err()).Err()
	}
}
