// Package pki makes and reads a deployment's certificates. A certificate names
// its holder in the common name, and carries its roles as organizational units.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"farsnap/internal/config"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles. A node with both the catalog and the store role has both.
const (
	Source  Role = "source"
	Catalog Role = "catalog"
	Store   Role = "store"
	Worker  Role = "worker"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	leafLifetime      = 2 * 365 * 24 * time.Hour
	clockSlack        = 24 * time.Hour
)

// DNSName is the name that every certificate with the role has, for libraries
// that can check a peer only by name.
func (r Role) DNSName() string { return string(r) + ".farsnap.invalid" }

// HasRole reports whether cert carries any of the roles.
func HasRole(cert *x509.Certificate, roles ...Role) bool {
	return slices.ContainsFunc(cert.Subject.OrganizationalUnit, func(unit string) bool {
		return slices.Contains(roles, Role(unit))
	})
}

// Authority is a deployment's CA. It lives in a directory as ca.crt and ca.key.
type Authority struct {
	dir  string
	pair tls.Certificate
}

// NewAuthority makes a CA in dir.
func NewAuthority(dir string) (*Authority, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "farsnap CA"}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	if err := write(filepath.Join(dir, "ca"), template, authorityLifetime, nil); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority reads the CA in dir.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	if err != nil {
		return nil, fmt.Errorf("open the certificate authority: %w", err)
	}
	return &Authority{dir: dir, pair: pair}, nil
}

// Issue writes NAME.crt and NAME.key to dir, and returns the config that uses
// them.
func (a *Authority) Issue(dir, name string, roles ...Role) (config.TLS, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, role := range roles {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, string(role))
		template.DNSNames = append(template.DNSNames, role.DNSName())
	}
	stem := filepath.Join(dir, name)
	files := config.TLS{CA: filepath.Join(a.dir, "ca.crt"), Cert: stem + ".crt", Key: stem + ".key"}
	return files, write(stem, template, leafLifetime, &a.pair)
}

// write makes a key and its certificate, self-signed if signer is nil.
func write(stem string, template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSlack), time.Now().Add(lifetime)
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, &key.PublicKey, signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(stem), 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(stem+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(stem+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}
