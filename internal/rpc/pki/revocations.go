package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// namesExtension is where a list has its revokedNames. The arc is the one that is open to
// identifiers made from a GUID.
var namesExtension = asn1.ObjectIdentifier{1, 2, 840, 113556, 1, 8000, 2554, 41813, 7260, 51472, 18331, 39044, 9120377, 4471865}

// revokedName revokes certificates whose serial numbers the CA may have forgotten, as it has
// after a restore.
type revokedName struct {
	Name  string    `asn1:"utf8"`
	Until time.Time `asn1:"generalized"` // the latest NotBefore that is revoked
	Spare []byte    // a public key whose certificates aren't, or empty
	// Keys are revoked whatever the date, since a restored CA may certify them again.
	Keys [][]byte `asn1:"optional"`
}

func (n revokedName) hasKey(key []byte) bool {
	return slices.ContainsFunc(n.Keys, func(k []byte) bool { return bytes.Equal(k, key) })
}

func (n revokedName) has(cert *x509.Certificate) bool {
	key := cert.RawSubjectPublicKeyInfo
	return cert.Subject.CommonName == n.Name && (n.hasKey(key) || !cert.NotBefore.After(n.Until) && !bytes.Equal(key, n.Spare))
}

// Revocations is what some signed lists revoke together. The zero value is empty.
type Revocations struct {
	lists   [][]byte // in DER
	entries []x509.RevocationListEntry
	serials map[string]bool
	names   []revokedName
}

// ReadRevocations reads a file of one or more lists that ca has signed.
func ReadRevocations(path string, ca *x509.Certificate) (all Revocations, err error) {
	blocks, err := readPEMs(path)
	for _, der := range blocks {
		list, err := x509.ParseRevocationList(der)
		if err != nil || list.CheckSignatureFrom(ca) != nil {
			return Revocations{}, fmt.Errorf("%s is not a revocation list of this CA; %s", path, copyAgain)
		}
		r := Revocations{lists: [][]byte{der}, entries: list.RevokedCertificateEntries, serials: map[string]bool{}}
		for _, entry := range r.entries {
			r.serials[entry.SerialNumber.String()] = true
		}
		for _, extension := range list.Extensions {
			if !extension.Id.Equal(namesExtension) {
				continue
			}
			if _, err := asn1.Unmarshal(extension.Value, &r.names); err != nil {
				return Revocations{}, fmt.Errorf("%s: %w; run the release that wrote it", path, err)
			}
		}
		all = all.With(r)
	}
	return all, err
}

// Has reports whether cert is revoked.
func (r Revocations) Has(cert *x509.Certificate) bool {
	return r.serials[cert.SerialNumber.String()] || slices.ContainsFunc(r.names, func(n revokedName) bool { return n.has(cert) })
}

// Len returns how many certificates are listed, or how many names if that is more.
func (r Revocations) Len() int { return max(len(r.serials), len(r.names)) }

// With returns what either revokes. Neither need be the newer: a CA that was restored from
// a backup starts a second line of lists.
func (r Revocations) With(other Revocations) Revocations {
	switch {
	case other.covers(r):
		return other
	case r.covers(other):
		return r
	}
	both := Revocations{lists: slices.Concat(r.lists, other.lists), names: slices.Concat(r.names, other.names), serials: map[string]bool{}}
	for _, entry := range slices.Concat(r.entries, other.entries) {
		if serial := entry.SerialNumber.String(); !both.serials[serial] {
			both.entries, both.serials[serial] = append(both.entries, entry), true
		}
	}
	return both
}

func (r Revocations) covers(other Revocations) bool {
	return r.hasSerialsOf(other) && !slices.ContainsFunc(other.names, func(o revokedName) bool {
		return !slices.ContainsFunc(r.names, func(n revokedName) bool {
			return n.Name == o.Name && !n.Until.Before(o.Until) && (len(n.Spare) == 0 || bytes.Equal(n.Spare, o.Spare)) &&
				!slices.ContainsFunc(o.Keys, func(key []byte) bool { return !n.hasKey(key) })
		})
	})
}

func (r Revocations) hasSerialsOf(other Revocations) bool {
	return !slices.ContainsFunc(other.entries, func(e x509.RevocationListEntry) bool { return !r.serials[e.SerialNumber.String()] })
}

// Lacks says which of other's revocations r must be given again, or returns "".
func (r Revocations) Lacks(other Revocations) string {
	for _, o := range other.names {
		if !slices.ContainsFunc(r.names, func(n revokedName) bool { return n.Name == o.Name && !n.Until.Before(o.Until) }) {
			return fmt.Sprintf("the revocation of %q", o.Name)
		}
	}
	if !r.hasSerialsOf(other) {
		return "an earlier revocation"
	}
	return ""
}

// PEM returns a file for ReadRevocations.
func (r Revocations) PEM() (text []byte) {
	for _, der := range r.lists {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})...)
	}
	return text
}
