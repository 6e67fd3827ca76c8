package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
)

// The files of an authority's directory.
const (
	CAFile      = "ca.crt"
	RevokedFile = "revoked.crl"
	caKeyFile   = "ca.key"
	issuedDir   = "issued" // a copy of every certificate, so that each can be revoked
)

// Authority is a deployment's CA, which lives in a directory.
type Authority struct {
	dir  string
	cert *x509.Certificate
	key  crypto.Signer
}

// NewAuthority makes a CA in dir. CAFile is written last.
func NewAuthority(dir string) (*Authority, error) {
	key, err := newKey(filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, err
	}
	a := &Authority{dir: dir, key: key, cert: &x509.Certificate{
		Subject: pkix.Name{CommonName: "farsnap CA"}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}}
	if a.cert, err = a.sign(a.cert, key.Public(), authorityLifetime); err != nil {
		return nil, err
	}
	if err := a.saveRevoked(Revocations{}); err != nil {
		return nil, err
	}
	return a, writePEM(filepath.Join(dir, CAFile), "CERTIFICATE", a.cert.Raw, 0o644)
}

// OpenAuthority reads the CA in dir.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("open the certificate authority: %w", err)
	}
	return &Authority{dir: dir, cert: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}, nil
}

// Issue writes a new key and its certificate to dir, as NAME.key and NAME.crt,
// and returns the config that uses them.
func (a *Authority) Issue(dir, name string, roles ...Role) (config.TLS, error) {
	stem := filepath.Join(dir, name)
	files := config.TLS{CA: filepath.Join(a.dir, CAFile), Revoked: filepath.Join(a.dir, RevokedFile), Cert: stem + ".crt", Key: stem + ".key"}
	key, err := newKey(files.Key)
	if err != nil {
		return files, err
	}
	return files, a.Certify(files.Cert, key.Public(), name, roles...)
}

// Certify writes to path a new certificate for a key that exists.
func (a *Authority) Certify(path string, key crypto.PublicKey, name string, roles ...Role) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, role := range roles {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, string(role))
		template.DNSNames = append(template.DNSNames, role.DNSName())
	}
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	for _, n := range revoked.names { // Times are in seconds, and a new key may follow a revocation within one.
		if n.Name == name && !template.NotBefore.After(n.Until) {
			template.NotBefore = n.Until.Add(time.Second)
		}
	}
	cert, err := a.sign(template, key, leafLifetime)
	if err != nil {
		return err
	}
	if err := writePEM(filepath.Join(a.dir, issuedDir, cert.SerialNumber.Text(16)+".crt"), "CERTIFICATE", cert.Raw, 0o644); err != nil {
		return err
	}
	return writePEM(path, "CERTIFICATE", cert.Raw, 0o644)
}

// Issued returns every certificate that the CA has made for a name.
func (a *Authority) Issued(name string) ([]*x509.Certificate, error) {
	dir := filepath.Join(a.dir, issuedDir)
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var certs []*x509.Certificate
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".crt" {
			continue
		}
		cert, err := ReadCertificate(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		if cert.Subject.CommonName == name {
			certs = append(certs, cert)
		}
	}
	return certs, nil
}

// Revoked reads the CA's own list.
func (a *Authority) Revoked() (Revocations, error) {
	return ReadRevocations(filepath.Join(a.dir, RevokedFile), a.cert)
}

// Revoke adds certificates to the CA's list.
func (a *Authority) Revoke(certs ...*x509.Certificate) error { return a.revoke(certs) }

// RevokeName also revokes those that the name has had and the CA doesn't know of, and any
// later one for a known key, unless they have the key of spare, which may be nil.
func (a *Authority) RevokeName(name string, spare *x509.Certificate, known []*x509.Certificate) error {
	n := revokedName{Name: name, Until: time.Now().Add(-clockSlack).UTC().Truncate(time.Second)}
	if spare != nil {
		n.Spare = spare.RawSubjectPublicKeyInfo
	}
	for _, cert := range known {
		if key := cert.RawSubjectPublicKeyInfo; !bytes.Equal(key, n.Spare) && !n.hasKey(key) {
			n.Keys = append(n.Keys, key)
		}
	}
	return a.revoke(known, n)
}

func (a *Authority) revoke(certs []*x509.Certificate, names ...revokedName) error {
	revoked, err := a.Revoked()
	if err != nil {
		return err
	}
	for _, cert := range certs {
		if !revoked.serials[cert.SerialNumber.String()] {
			revoked.entries = append(revoked.entries, x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now()})
		}
	}
	revoked.names = append(revoked.names, names...)
	return a.saveRevoked(revoked)
}

// saveRevoked numbers the list by its length, since it only grows.
func (a *Authority) saveRevoked(r Revocations) error {
	names, err := asn1.Marshal(r.names)
	if err != nil {
		return err
	}
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(int64(len(r.entries) + len(r.names))), RevokedCertificateEntries: r.entries,
		ExtraExtensions: []pkix.Extension{{Id: namesExtension, Value: names}},
		ThisUpdate:      time.Now(), NextUpdate: a.cert.NotAfter,
	}, a.cert, a.key)
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(a.dir, RevokedFile), "X509 CRL", der, 0o644)
}

func (a *Authority) sign(template *x509.Certificate, key crypto.PublicKey, lifetime time.Duration) (*x509.Certificate, error) {
	if start := time.Now().Add(-clockSlack); start.After(template.NotBefore) {
		template.NotBefore = start
	}
	template.NotAfter = time.Now().Add(lifetime)
	if template.NotAfter.After(a.cert.NotAfter) {
		template.NotAfter = a.cert.NotAfter // so that its expiry warns of the CA's
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func newKey(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEM(path, "PRIVATE KEY", der, 0o600)
}

func writePEM(path, kind string, der []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}
