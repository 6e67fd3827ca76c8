// Package wire connects farsnap's processes: gRPC over mutual TLS, where each
// end checks the other's role.
package wire

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"farsnap/internal/config"
	"farsnap/internal/pki"
)

// Identity is a process's certificate and the CA that it trusts.
type Identity struct {
	roots *x509.CertPool
	pair  tls.Certificate
}

// LoadIdentity reads the files of a config's tls section.
func LoadIdentity(files config.TLS) (*Identity, error) {
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load tls.cert and tls.key: %w", err)
	}
	ca, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, fmt.Errorf("load tls.ca: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("tls.ca: %s holds no PEM certificate; copy ca.crt from `farsnap init` again", files.CA)
	}
	return &Identity{roots: roots, pair: pair}, nil
}

// ServerTLS admits any holder of a certificate from the CA.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.pair},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: id.roots,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS accepts any server that has the role. Addresses are no part of an
// identity, so a node can move, or sit behind a proxy.
func (id *Identity) ClientTLS(server pki.Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.pair},
		RootCAs: id.roots, ServerName: server.DNSName(), DynamicRecordSizingDisabled: true,
	}
}
