package deploy

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pki"
)

// Deployment is a directory that Write made. One process at a time has it open.
type Deployment struct {
	io.Closer
	dir string
	ca  *pki.Authority
}

func caDir(dir string) string            { return filepath.Join(dir, "ca") }
func machineDir(dir, name string) string { return filepath.Join(dir, "machines", name) }

// Open opens a deployment that exists.
func Open(dir string) (*Deployment, error) {
	if _, err := os.Stat(caDir(dir)); err != nil {
		return nil, fmt.Errorf("%w; name the directory that `farsnap init` wrote with --dir", err)
	}
	return open(dir, pki.OpenAuthority)
}

func open(dir string, authority func(caDir string) (*pki.Authority, error)) (*Deployment, error) {
	lock, err := dirlock.Take("--dir", caDir(dir))
	if err != nil {
		return nil, err
	}
	ca, err := authority(caDir(dir))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Deployment{Closer: lock, dir: dir, ca: ca}, nil
}

// Certificate describes the certificate in a machine's directory.
type Certificate struct {
	Name    string     `json:"name"`
	Roles   []pki.Role `json:"roles"`
	Expires time.Time  `json:"expires"`
	Due     bool       `json:"due"` // for renewal
	Revoked bool       `json:"revoked"`
	Dir     string     `json:"dir"`
	cert    *x509.Certificate
}

func (c Certificate) path() string { return filepath.Join(c.Dir, machineTLS.Cert) }

// describedRoles returns those of the machine's config. A revoked certificate may still have others.
func (c Certificate) describedRoles() ([]pki.Role, error) {
	var described config.Config
	if err := config.Decode(filepath.Join(c.Dir, configFile), &described); errors.Is(err, fs.ErrNotExist) { // Only `init` changes roles, and it writes the config.
		return c.Roles, nil
	} else if err != nil {
		return nil, fmt.Errorf("the roles of %q are unknown: %w; run `farsnap init` again", c.Name, err)
	}
	return RolesOf(&described), nil
}

func (d *Deployment) certificate(name string) (c Certificate, err error) {
	c = Certificate{Name: name, Dir: machineDir(d.dir, name)}
	if c.cert, err = pki.ReadCertificate(c.path()); err != nil {
		return c, err
	}
	revoked, err := d.ca.Revoked()
	what, _ := pki.ExpiryProblem(c.cert)
	c.Roles, c.Expires, c.Due, c.Revoked = pki.Roles(c.cert), c.cert.NotAfter, what != "", revoked.Has(c.cert)
	return c, err
}

// List describes the certificates of those machines, or else of all.
func (d *Deployment) List(names ...string) ([]Certificate, error) {
	if len(names) == 0 {
		// The pattern is valid, and the directory's own name is no part of it.
		paths, _ := fs.Glob(os.DirFS(machineDir(d.dir, "")), "*/"+machineTLS.Cert)
		for _, path := range paths {
			names = append(names, filepath.Dir(path))
		}
	}
	certs := []Certificate{}
	for _, name := range names {
		c, err := d.certificate(name)
		if errors.Is(err, fs.ErrNotExist) || !validName.MatchString(name) {
			return nil, fmt.Errorf("there is no machine %q; see `farsnap cert list`, or describe it and run `farsnap init`", name)
		} else if err != nil {
			return nil, err
		}
		certs = append(certs, c)
	}
	return certs, nil
}

// Renew gives those machines, or else all that aren't revoked, a new certificate
// for the key that they have. It returns what it renewed.
func (d *Deployment) Renew(names ...string) ([]Certificate, error) {
	certs, err := d.List(names...)
	if err != nil {
		return nil, err
	}
	isRevoked := func(c Certificate) bool { return c.Revoked }
	if i := slices.IndexFunc(certs, isRevoked); i >= 0 && len(names) > 0 {
		return nil, fmt.Errorf("%q is revoked, so its key can't be trusted; make a new one with `farsnap cert issue %s`", names[i], names[i])
	}
	certs = slices.DeleteFunc(certs, isRevoked)
	for i, c := range certs {
		roles, err := c.describedRoles()
		if err != nil {
			return nil, err
		}
		if err := d.ca.Certify(c.path(), c.cert.PublicKey, c.Name, roles...); err != nil {
			return nil, err
		}
		if certs[i], err = d.certificate(c.Name); err != nil {
			return nil, err
		}
	}
	return certs, nil
}

// Issue gives those machines a new key and certificate. Their earlier ones stay
// valid unless revoked.
func (d *Deployment) Issue(names ...string) ([]Certificate, error) {
	certs, err := d.List(names...)
	if err != nil {
		return nil, err
	}
	for _, c := range certs {
		roles, err := c.describedRoles()
		if err != nil {
			return nil, err
		}
		if err := d.newKey(c.Name, roles); err != nil {
			return nil, err
		}
	}
	return d.List(names...)
}

func (d *Deployment) newKey(name string, roles []pki.Role) error {
	dir := machineDir(d.dir, name)
	files, err := d.ca.Issue(dir, name, roles...)
	if err != nil {
		return err
	}
	if err := os.Rename(files.Key, filepath.Join(dir, machineTLS.Key)); err != nil {
		return err
	}
	if err := os.Rename(files.Cert, filepath.Join(dir, machineTLS.Cert)); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

// Revoke revokes every certificate that a machine ever had, or all but its
// current one, and returns how many were still unrevoked.
func (d *Deployment) Revoke(name string, keepCurrent bool) (int, error) {
	certs, err := d.ca.Issued(name)
	if err != nil {
		return 0, err
	}
	// A machine whose directory is gone can still be revoked.
	var spare *x509.Certificate
	if keepCurrent || len(certs) == 0 {
		current, err := d.List(name)
		if err != nil && !keepCurrent && validName.MatchString(name) {
			// A typing mistake looks like a machine that a restored deployment has forgotten.
			err = fmt.Errorf("there is no machine %q here, so check the name; in case it is newer than this deployment's backup, %s now revokes it all the same",
				name, d.RevokedList())
			return 0, cmp.Or(d.ca.RevokeName(name, nil, nil), d.distribute(), err)
		} else if err != nil {
			return 0, err
		}
		if keepCurrent && current[0].Revoked {
			return 0, fmt.Errorf("the certificate of %q here is revoked, so a newer one may be in use; run `farsnap cert issue %s`, and hand that out first", name, name)
		}
		certs = slices.DeleteFunc(certs, current[0].cert.Equal)
		if keepCurrent {
			spare = current[0].cert
		}
	}
	revoked, err := d.ca.Revoked()
	if err != nil {
		return 0, err
	}
	if err := d.ca.RevokeName(name, spare, certs); err != nil {
		return 0, err
	}
	return len(slices.DeleteFunc(certs, revoked.Has)), d.distribute()
}

// RevokedList returns the path of the CA's list.
func (d *Deployment) RevokedList() string { return filepath.Join(caDir(d.dir), pki.RevokedFile) }

// distribute copies the CA's public files into each machine's directory.
func (d *Deployment) distribute() error {
	certs, err := d.List()
	if err != nil {
		return err
	}
	for _, file := range []string{pki.CAFile, pki.RevokedFile} {
		text, err := os.ReadFile(filepath.Join(caDir(d.dir), file))
		if err != nil {
			return err
		}
		for _, c := range certs {
			if err := durable.WriteFile(filepath.Join(c.Dir, file), text, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}
