// Package wire connects farsnap's processes: gRPC over mutual TLS, where each
// end checks the other's role.
package wire

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"farsnap/internal/base/config"
	"farsnap/internal/base/trouble"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// ErrRevoked is why a connection to or from the holder of a revoked certificate
// is refused.
var ErrRevoked = errors.New("is revoked")

// Identity is a process's certificate, and whom it trusts. A process that lasts
// must call Follow. The CA stays as first read.
type Identity struct {
	files    config.TLS
	process  string // random
	ca       *x509.Certificate
	roots    *x509.CertPool
	pair     atomic.Pointer[tls.Certificate]
	revoked  atomic.Pointer[pki.Revocations]
	failures trouble.Log

	strangers strangers

	mu    sync.Mutex
	conns map[*guardedConn]parties // all that are open
}

// LoadIdentity reads the files of a config's tls section.
func LoadIdentity(files config.TLS) (*Identity, error) {
	ca, err := pki.ReadCertificate(files.CA)
	if err != nil {
		return nil, fmt.Errorf("tls.ca: %w", err)
	}
	id := &Identity{files: files, process: rand.Text(), ca: ca, roots: x509.NewCertPool(), conns: map[*guardedConn]parties{}}
	id.roots.AddCert(ca)
	// Most processes have none, or may not read them. Those of an earlier CA no longer matter.
	kept, _ := pki.ReadRevocations(files.Kept, ca)
	id.revoked.Store(&kept)
	if err := id.loadRevoked(); err != nil {
		return nil, err
	}
	if err := id.loadPair(); err != nil {
		return nil, err
	}
	return id, nil
}

// Certificate returns the certificate that new connections present.
func (id *Identity) Certificate() *x509.Certificate { return id.pair.Load().Leaf }

// Deployment tells the sites under this CA from all others.
func (id *Identity) Deployment() [32]byte { return sha256.Sum256(id.ca.RawSubjectPublicKeyInfo) }

// PEM returns the certificate in force with its key, and the CA, for a library that reads them itself.
func (id *Identity) PEM() (pair, ca []byte, err error) {
	inForce := id.pair.Load()
	key, err := x509.MarshalPKCS8PrivateKey(inForce.PrivateKey)
	for _, cert := range inForce.Certificate {
		pair = append(pair, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})...)
	}
	pair = append(pair, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	return pair, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: id.ca.Raw}), err
}

// Revocations returns the list in force.
func (id *Identity) Revocations() pki.Revocations { return *id.revoked.Load() }

// Problems lists what is wrong with the files, the certificate's end once that is near, and
// callers that speak another protocol.
func (id *Identity) Problems() (problems []*pb.Problem) {
	if what, remedy := pki.ExpiryProblem(id.Certificate()); what != "" {
		problems = append(problems, &pb.Problem{What: what, Remedy: remedy})
	}
	for _, p := range id.failures.List() {
		problems = append(problems, &pb.Problem{What: fmt.Sprintf("%q %s", id.Certificate().Subject.CommonName, p.What), Remedy: p.Remedy})
	}
	return append(problems, id.strangers.problems()...)
}

// serverTLS admits any holder of a good certificate from the CA.
func (id *Identity) serverTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.pair.Load(), nil },
		ClientAuth:     tls.RequireAndVerifyClientCert, ClientCAs: id.roots, VerifyConnection: id.verify,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS accepts any server that has the role. Addresses are no part of an
// identity, so a node can move, or sit behind a proxy.
func (id *Identity) ClientTLS(server pki.Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.pair.Load(), nil },
		RootCAs:              id.roots, ServerName: server.DNSName(), VerifyConnection: id.verify,
		DynamicRecordSizingDisabled: true,
	}
}

func (id *Identity) verify(state tls.ConnectionState) error {
	return id.refuse(id.Certificate(), state.PeerCertificates[0])
}

// refuse returns an error if any of the certificates is revoked.
func (id *Identity) refuse(certs ...*x509.Certificate) error {
	for _, cert := range certs {
		if name := cert.Subject.CommonName; id.Revocations().Has(cert) {
			return fmt.Errorf("the certificate of %q %w; give it a new one with `farsnap cert issue %s`", name, ErrRevoked, name)
		}
	}
	return nil
}
