package wire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"farsnap/internal/base/release"
	"farsnap/internal/rpc/pki"
)

const (
	clockKey   = "farsnap-clock"
	releaseKey = "farsnap-release"
	processKey = "farsnap-process"
)

// Peer is what one round trip shows of a daemon.
type Peer struct {
	RoundTrip   time.Duration // on a new connection, with its handshakes
	ClockOffset time.Duration // how far its clock is ahead, give or take half the round trip
	Release     string
	Certificate *x509.Certificate // as presented when the connection was made
	process     string
}

// IsTwin reports whether a peer has this identity's name, and is another process.
func (id *Identity) IsTwin(p Peer) bool {
	return p.process != id.process && p.Certificate.Subject.CommonName == id.Certificate().Subject.CommonName
}

// Probe is Ping with a report.
func Probe(ctx context.Context, conn grpc.ClientConnInterface) (Peer, error) {
	var trailer metadata.MD
	var remote peer.Peer
	sent := time.Now()
	_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Trailer(&trailer), grpc.Peer(&remote))
	if err != nil {
		return Peer{}, err
	}
	p := Peer{RoundTrip: time.Since(sent), Release: strings.Join(trailer.Get(releaseKey), "")}
	p.process = strings.Join(trailer.Get(processKey), "")
	clock, err := time.Parse(time.RFC3339Nano, strings.Join(trailer.Get(clockKey), ""))
	info, secure := remote.AuthInfo.(credentials.TLSInfo)
	if err != nil || !secure {
		return Peer{}, fmt.Errorf("%v is not a source or a node of this release", remote.Addr)
	}
	p.ClockOffset, p.Certificate = clock.Sub(sent)-p.RoundTrip/2, info.State.PeerCertificates[0]
	return p, nil
}

// NameAt returns the name in the certificate of whoever has an address in that role, whatever
// protocol it speaks, or "" if nobody does.
func (id *Identity) NameAt(ctx context.Context, address string, role pki.Role) string {
	conn, err := (&tls.Dialer{Config: id.ClientTLS(role)}).DialContext(ctx, "tcp", address)
	if err != nil {
		return ""
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.CommonName
}

// healthService answers Ping and Probe.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	process string
}

var ownRelease = release.Version()

func (h healthService) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	err := grpc.SetTrailer(ctx, metadata.Pairs(clockKey, time.Now().UTC().Format(time.RFC3339Nano), releaseKey, ownRelease, processKey, h.process))
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, err
}
