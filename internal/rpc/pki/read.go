package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"farsnap/internal/base/config"
)

const copyAgain = "copy this machine's files from `farsnap init` again"

// ReadCertificate reads a PEM file's first certificate.
func ReadCertificate(path string) (*x509.Certificate, error) {
	der, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("%s is not a certificate; %s", path, copyAgain)
	}
	return cert, nil
}

// ReadPair reads a machine's certificate and key, and checks that ca's other
// holders will accept them, revocation aside.
func ReadPair(files config.TLS, ca *x509.Certificate) (*tls.Certificate, error) {
	cert, err := ReadCertificate(files.Cert)
	if err != nil {
		return nil, fmt.Errorf("tls.cert: %w", err)
	}
	if _, err := readPEM(files.Key); err != nil {
		return nil, fmt.Errorf("tls.key: %w", err)
	}
	switch now := time.Now(); {
	case cert.CheckSignatureFrom(ca) != nil:
		return nil, fmt.Errorf("tls.cert: %s is from another CA than tls.ca; %s", files.Cert, copyAgain)
	case now.Before(cert.NotBefore):
		return nil, fmt.Errorf("tls.cert: %s is not valid before %s; set this machine's clock", files.Cert, cert.NotBefore.Format(time.DateOnly))
	case now.After(cert.NotAfter):
		what, remedy := ExpiryProblem(cert)
		return nil, fmt.Errorf("tls.cert: %s; %s", what, remedy)
	}
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("tls.key: %s is not the key of %s; %s", files.Key, files.Cert, copyAgain)
	}
	return &pair, nil
}

// Revocations is a list of revoked certificates. The zero value is empty.
type Revocations struct {
	entries []x509.RevocationListEntry
	serials map[string]bool
}

// ReadRevocations reads a list that ca has signed.
func ReadRevocations(path string, ca *x509.Certificate) (Revocations, error) {
	der, err := readPEM(path)
	if err != nil {
		return Revocations{}, err
	}
	list, err := x509.ParseRevocationList(der)
	if err != nil || list.CheckSignatureFrom(ca) != nil {
		return Revocations{}, fmt.Errorf("%s is not a revocation list of this CA; %s", path, copyAgain)
	}
	r := Revocations{entries: list.RevokedCertificateEntries, serials: map[string]bool{}}
	for _, entry := range r.entries {
		r.serials[entry.SerialNumber.String()] = true
	}
	return r, nil
}

// Has reports whether cert is revoked.
func (r Revocations) Has(cert *x509.Certificate) bool { return r.serials[cert.SerialNumber.String()] }

// Len returns how many are revoked. Of two lists of one CA, the longer is newer.
func (r Revocations) Len() int { return len(r.entries) }

func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("%w; run this as the file's owner, usually root", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w; %s", err, copyAgain)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is cut short or not in PEM form; %s", path, copyAgain)
	}
	return block.Bytes, nil
}
