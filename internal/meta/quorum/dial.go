package quorum

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// etcd dials its peers itself, and takes no dialer of ours. This file makes its dials
// as sure as the node's own.

const (
	// reachTimeout allows for several name servers that don't answer.
	reachTimeout = 30 * time.Second
	greetTimeout = 2 * time.Second
)

// ignoreProxy keeps etcd from sending the consensus to the machine's web proxy.
func ignoreProxy() {
	_ = os.Unsetenv("HTTPS_PROXY")
	_ = os.Unsetenv("https_proxy")
}

// reachedAt returns this node's peer URL with an IP address, since etcd gives a dial less
// time than a look-up takes when a name server is down. Another node finds the address, as a
// machine's own name often means its loopback. Without an answer, the URL keeps the name.
func (m *Member) reachedAt(ctx context.Context, other string) string {
	if _, err := netip.ParseAddr(m.peerURL.Hostname()); err == nil {
		return m.peerURL.String()
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var reached *pb.Address
	if client, err := m.client(cmp.Or(other, m.seat.Address)); err == nil {
		reached, _ = client.Reach(ctx, &pb.Address{Address: m.peerURL.Host})
	}
	address, err := netip.ParseAddrPort(reached.GetAddress())
	if err != nil || address.Addr().Zone() != "" || other == "" && address.Addr().IsLoopback() {
		return m.peerURL.String()
	}
	return (&url.URL{Scheme: m.peerURL.Scheme, Host: address.String()}).String()
}

func (s service) Reach(ctx context.Context, peer *pb.Address) (*pb.Address, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", peer.Address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return &pb.Address{Address: conn.RemoteAddr().String()}, nil
}

// greet makes a connection to a peer port, with all the checks that etcd's own lack.
func (m *Member) greet(ctx context.Context, peerURL string) error {
	address, err := url.Parse(peerURL)
	if err != nil {
		return err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: greetTimeout}, Config: m.id.ClientTLS(pki.Catalog)}
	conn, err := dialer.DialContext(ctx, "tcp", address.Host)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// keyFiles has the certificates in force, in memory. etcd reads files at each dial, and
// those that the config names may be half replaced.
type keyFiles struct {
	id       *wire.Identity
	pair, ca *os.File
	written  *x509.Certificate
}

func openKeyFiles(id *wire.Identity) (*keyFiles, error) {
	k := &keyFiles{id: id}
	for _, file := range []**os.File{&k.pair, &k.ca} {
		fd, err := unix.MemfdCreate("farsnap-tls", unix.MFD_CLOEXEC)
		if err != nil {
			return k, fmt.Errorf("make a file in memory for etcd's certificates: %w", err)
		}
		*file = os.NewFile(uintptr(fd), fmt.Sprint("/proc/self/fd/", fd))
	}
	return k, k.write()
}

func (k *keyFiles) info() transport.TLSInfo {
	return transport.TLSInfo{CertFile: k.pair.Name(), KeyFile: k.pair.Name(), TrustedCAFile: k.ca.Name(), ServerName: pki.Catalog.DNSName()}
}

// write may fail a dial that reads meanwhile, which etcd repeats.
func (k *keyFiles) write() error {
	inForce := k.id.Certificate()
	pair, ca, err := k.id.PEM()
	for file, text := range map[*os.File][]byte{k.pair: pair, k.ca: ca} {
		_, failure := file.WriteAt(text, 0)
		err = errors.Join(err, failure, file.Truncate(int64(len(text))))
	}
	if err == nil {
		k.written = inForce
	}
	return err
}

// follow keeps the files current until stopped is closed, and then closes them.
func (k *keyFiles) follow(stopped <-chan struct{}) {
	defer k.close()
	for {
		select {
		case <-stopped:
			return
		case <-time.After(pollInterval):
		}
		if k.id.Certificate() != k.written {
			_ = k.write() // The next round tries again.
		}
	}
}

func (k *keyFiles) close() {
	if k != nil {
		_, _ = k.pair.Close(), k.ca.Close()
	}
}
