package wire

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// streamWorkers are goroutines that run one call after another, and so keep their grown stacks. While all are busy, a call gets a new one.
const streamWorkers = 16

// maxCallsPerConnection bounds the goroutines that one peer can start.
const maxCallsPerConnection = 4096

var (
	callsServed = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "farsnap_calls_total", Help: "Calls that this daemon has received from other machines.",
	}, []string{"method"})
	handshakes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "farsnap_connections_total", Help: "Connections that this daemon has accepted.",
	})
)

// Access says which roles may call each method of a service. Nobody may call a
// method that it leaves out.
type Access map[string][]pki.Role

// Server serves a daemon's services on one port.
type Server struct {
	id     *Identity
	grpc   *grpc.Server
	hangUp context.CancelFunc
	heart  heart
	access Access                             // by full method name
	direct map[string]func(*serverCall) error // the same
}

// NewServer returns a server that so far has only Ping and its heartbeat.
func (id *Identity) NewServer() *Server {
	lifetime, hangUp := context.WithCancel(context.Background())
	s := &Server{id: id, access: Access{}, hangUp: hangUp, direct: map[string]func(*serverCall) error{}}
	config := id.serverTLS()
	config.NextProtos = []string{directProtocol}
	s.grpc = grpc.NewServer(
		grpc.Creds(dispatcher{id.newCredentials(lifetime, config), s}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * pingInterval, Timeout: 2 * pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingInterval / 2, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(windowSize),
		grpc.StaticConnWindowSize(windowSize),
		grpc.WriteBufferSize(bufferSize),
		grpc.ReadBufferSize(0), // the socket has one
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		experimental.BufferPool(buffers),
		grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(streamWorkers),
		grpc.ForceServerCodecV2(codec{}),
		grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			called, _ := grpc.Method(ctx) // The info has the current name, whichever was called.
			if err := s.authorize(ctx, called); err != nil {
				return nil, err
			}
			return next(ctx, req)
		}),
		grpc.StreamInterceptor(func(impl any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
			if err := s.authorize(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return next(impl, stream)
		}),
		// With this, an unknown method reaches authorize, which explains it.
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.Unimplemented, "") }),
	)
	anyone := []pki.Role{pki.Source, pki.Catalog, pki.Store, pki.Worker}
	s.Register(&grpc_health_v1.Health_ServiceDesc, healthService{process: id.process}, Access{"Check": anyone})
	s.Register(&pb.Heart_ServiceDesc, &s.heart, Access{"Listen": anyone})
	return s
}

// Register adds a service. All calls come before Serve.
func (s *Server) Register(service *grpc.ServiceDesc, impl any, access Access) {
	s.grpc.RegisterService(service, impl)
	s.registerDirect(service, impl)
	for method, roles := range access {
		s.access["/"+service.ServiceName+"/"+method] = roles
	}
}

// Serve serves until ctx ends, then cancels the running calls and waits for them.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	stop := func() { s.hangUp(); s.grpc.Stop() }
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	if err := s.grpc.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) authorize(ctx context.Context, method string) error {
	roles, known := s.access[method]
	if !known {
		s.id.strangers.note(ctx, method)
		return status.Errorf(codes.Unimplemented,
			speaksProtocol+pb.Protocol+" and doesn't serve %q; check its address, and that both ends run the same release", method)
	}
	callsServed.WithLabelValues(method).Inc()
	if cert := Caller(ctx); !pki.HasRole(cert, roles...) {
		return status.Errorf(codes.PermissionDenied, "%s needs a certificate with one of the roles %v, and that of %q has %v",
			path.Base(method), roles, cert.Subject.CommonName, cert.Subject.OrganizationalUnit)
	}
	return nil
}

// Caller returns the verified certificate behind a call that a Server received.
func Caller(ctx context.Context) *x509.Certificate {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0]
}

// ConnectionOf returns a value that is equal for the calls that a Server received on one connection.
func ConnectionOf(ctx context.Context) net.Addr {
	p, _ := peer.FromContext(ctx)
	return p.Addr
}

// Listen opens the address that the named config key gave.
func Listen(key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s: %s is already in use; stop the program that has it, or choose another port", key, address)
	case err != nil:
		return nil, fmt.Errorf("%s: %w; give an address of this machine, as host:port", key, err)
	}
	return listener, nil
}
