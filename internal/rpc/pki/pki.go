// Package pki makes and reads a deployment's certificates. A certificate names
// its holder in the common name, and carries its roles as organizational units.
package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"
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
	// expiryNotice is how long ahead the end of a certificate is warned of.
	expiryNotice = 60 * 24 * time.Hour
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

// Roles returns the roles that cert carries, in order of name.
func Roles(cert *x509.Certificate) []Role {
	var roles []Role
	for _, unit := range cert.Subject.OrganizationalUnit {
		roles = append(roles, Role(unit))
	}
	slices.Sort(roles)
	return roles
}

// ExpiryProblem describes a certificate that has expired or soon will. For any
// other, both results are empty.
func ExpiryProblem(cert *x509.Certificate) (what, remedy string) {
	left := time.Until(cert.NotAfter)
	if left > expiryNotice {
		return "", ""
	}
	name, verb := cert.Subject.CommonName, "expires"
	if left < 0 {
		verb = "expired"
	}
	return fmt.Sprintf("the certificate of %q %s on %s", name, verb, cert.NotAfter.Format(time.DateOnly)),
		fmt.Sprintf("run `farsnap cert renew %s` where the CA is, and copy the new certificate over", name)
}
