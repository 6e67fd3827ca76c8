package wire

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"farsnap/internal/rpc/pki"
)

// ErrSignature reports a signature that doesn't come from the role that it should.
var ErrSignature = errors.New("bad signature")

// Sign returns this process's certificate, and its signature of a digest. What was
// digested must begin with words that say what it is for.
func (id *Identity) Sign(digest [32]byte) (certificate, signature []byte, err error) {
	pair := id.pair.Load()
	signature, err = pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return pair.Leaf.Raw, signature, err
}

// Verifier checks what the holders of one role have signed. It is safe for concurrent use.
type Verifier struct {
	id      *Identity
	role    pki.Role
	signers *lru.Cache[string, *x509.Certificate] // whose chain and role have been checked
}

// NewVerifier returns a verifier that trusts whom id trusts.
func (id *Identity) NewVerifier(role pki.Role) *Verifier {
	signers, _ := lru.New[string, *x509.Certificate](2 * MaxStores) // It fails only on its size.
	return &Verifier{id, role, signers}
}

// Verify checks what Sign returned.
func (v *Verifier) Verify(digest [32]byte, certificate, signature []byte) error {
	signer, known := v.signers.Get(string(certificate))
	if !known {
		var err error
		if signer, err = x509.ParseCertificate(slices.Clone(certificate)); err != nil {
			return errors.Join(ErrSignature, err)
		}
		if _, err = signer.Verify(x509.VerifyOptions{Roots: v.id.roots, DNSName: v.role.DNSName()}); err != nil {
			return errors.Join(ErrSignature, err)
		}
		v.signers.Add(string(certificate), signer)
	}
	if key, ok := signer.PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, digest[:], signature) {
		return ErrSignature
	}
	return v.id.refuse(signer)
}
