package driver

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
)

// DeploymentOf names a deployment by its CA. That is the same on a standby server, and differs for any other source.
func DeploymentOf(files config.TLS) (string, error) {
	ca, err := pki.ReadCertificate(files.CA)
	if err != nil {
		return "", fmt.Errorf("tls.ca: %w", err)
	}
	digest := sha256.Sum256(ca.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:16]), nil
}
