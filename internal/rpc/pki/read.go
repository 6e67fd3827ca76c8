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

func readPEM(path string) ([]byte, error) {
	blocks, err := readPEMs(path)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// readPEMs returns at least one block, or an error.
func readPEMs(path string) (blocks [][]byte, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("%w; run this as the file's owner, usually root", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w; %s", err, copyAgain)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s is cut short or not in PEM form; %s", path, copyAgain)
	}
	return blocks, nil
}
