package deploy

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
)

const configFile = "farsnap.toml"

// machineTLS names the files that lie beside each config.
var machineTLS = config.TLS{CA: pki.CAFile, Cert: "machine.crt", Key: "machine.key", Revoked: pki.RevokedFile}

// Change is what Write did for a machine.
type Change string

// The changes. Only the files of the first two need copying.
const (
	Added     Change = "new"
	Changed   Change = "changed"
	Unchanged Change = "unchanged"
	Revoked   Change = "revoked"     // its config is current, but it needs a new key
	Dropped   Change = "undescribed" // left as it was
	Elsewhere Change = "elsewhere"   // likewise, since it is another destination's
)

// Written reports on one machine's directory.
type Written struct {
	Name   string     `json:"name"`
	Roles  []pki.Role `json:"roles"`
	Dir    string     `json:"dir"`
	Change Change     `json:"change"`
}

// Write makes or updates the deployment in dir. It keeps the CA and every key.
// Without overwrite, it writes nothing if any config there would change.
func (p *Plan) Write(dir string, overwrite bool) ([]Written, error) {
	elsewhere := p.otherSites(dir)
	for _, m := range p.machines {
		if elsewhere[m.name] {
			return nil, fmt.Errorf("nothing is written, since %s in %s is a machine of another destination; give this one's another name", m.name, dir)
		}
	}
	changes, err := p.compare(dir, overwrite)
	if err != nil {
		return nil, err
	}
	d, err := openOrCreate(dir)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	before, err := d.ca.Revoked()
	if err != nil {
		return nil, err
	}
	var all []Written
	for i, m := range p.machines {
		w := Written{Name: m.name, Roles: RolesOf(m.config), Dir: machineDir(dir, m.name), Change: changes[i]}
		certified, err := d.certify(m.name, w.Roles)
		if err != nil {
			return nil, err
		}
		if w.Change != Unchanged {
			if err := m.config.Save(filepath.Join(w.Dir, configFile)); err != nil {
				return nil, err
			}
		}
		if certified != Unchanged {
			w.Change = certified
		}
		all = append(all, w)
	}
	after, err := d.ca.Revoked()
	if err != nil {
		return nil, err
	}
	for i := range all {
		if all[i].Change == Unchanged && !bytes.Equal(after.PEM(), before.PEM()) {
			all[i].Change = Changed
		}
	}
	certs, err := d.List()
	for _, c := range certs {
		if !slices.ContainsFunc(p.machines, func(m machine) bool { return m.name == c.Name }) {
			change := Dropped
			if elsewhere[c.Name] {
				change = Elsewhere
			}
			all = append(all, Written{Name: c.Name, Roles: c.Roles, Dir: c.Dir, Change: change})
		}
	}
	return all, errors.Join(err, d.distribute())
}

// otherSites returns the machines in dir that an earlier description gave to another destination. That has
// another name, and none of this one's catalog nodes. A worker's config has no name, so it goes with its nodes.
func (p *Plan) otherSites(dir string) map[string]bool {
	paths, _ := filepath.Glob(filepath.Join(machineDir(dir, "*"), configFile)) // A bad pattern finds none.
	sites, foreign := map[string]*config.Destination{}, map[string]bool{}
	isOurs := func(address string) bool { return slices.Contains(p.site.Catalogs, address) }
	for _, path := range paths {
		var old config.Config
		if config.Decode(path, &old) != nil || old.Destination == nil {
			continue
		}
		sites[filepath.Base(filepath.Dir(path))] = old.Destination
		if old.Node != nil && old.Destination.Name != p.site.Name && !slices.ContainsFunc(old.Destination.Catalogs, isOurs) {
			for _, address := range old.Destination.Catalogs {
				foreign[address] = true
			}
		}
	}
	machines := map[string]bool{}
	for name, site := range sites {
		machines[name] = slices.ContainsFunc(site.Catalogs, func(address string) bool { return foreign[address] })
	}
	return machines
}

// compare says how each config differs from the one in dir. Comments and layout
// are no difference.
func (p *Plan) compare(dir string, overwrite bool) ([]Change, error) {
	var changes []Change
	var differing []string
	var example string
	for _, m := range p.machines {
		var old config.Config
		err := config.Decode(filepath.Join(machineDir(dir, m.name), configFile), &old)
		if errors.Is(err, fs.ErrNotExist) {
			changes = append(changes, Added)
			continue
		} else if err != nil && !overwrite {
			return nil, err
		}
		before, _ := toml.Marshal(&old) // Every Config can be written.
		after, _ := toml.Marshal(m.config)
		if err == nil && bytes.Equal(before, after) {
			changes = append(changes, Unchanged)
			continue
		}
		changes, differing = append(changes, Changed), append(differing, m.name)
		if example == "" {
			example = fmt.Sprintf("%s would lose %q and gain %q", m.name, linesOnlyIn(before, after), linesOnlyIn(after, before))
		}
	}
	if len(differing) > 0 && !overwrite {
		return nil, fmt.Errorf("nothing is written, since the configs of %s would change (%s); add --overwrite to accept that", strings.Join(differing, ", "), example)
	}
	return changes, nil
}

func linesOnlyIn(text, other []byte) []string {
	others := strings.Split(string(other), "\n")
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return slices.Contains(others, line) })
}

// certify gives a machine a certificate with exactly those roles, unless it has
// one or is revoked.
func (d *Deployment) certify(name string, roles []pki.Role) (Change, error) {
	c, err := d.certificate(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Added, d.newKey(name, roles)
	case err != nil:
		return "", err
	case c.Revoked:
		return Revoked, nil
	case !slices.Equal(c.Roles, roles):
		if err := d.ca.Certify(c.path(), c.cert.PublicKey, name, roles...); err != nil {
			return "", err
		}
		return Changed, d.revokeWider(name, roles)
	}
	return Unchanged, nil
}

// revokeWider revokes a machine's certificates that have any other role than those. It spares those of a node that has only
// stopped being a worker too. Many do that at once, and while their files are handed out they would refuse each other.
func (d *Deployment) revokeWider(name string, roles []pki.Role) error {
	issued, err := d.ca.Issued(name)
	wider := slices.DeleteFunc(issued, func(cert *x509.Certificate) bool {
		had := pki.Roles(cert)
		return !slices.ContainsFunc(had, func(role pki.Role) bool {
			return !slices.Contains(roles, role) && (role != pki.Worker || len(had) == 1)
		})
	})
	if len(wider) == 0 {
		return err
	}
	return d.ca.Revoke(wider...)
}

// RolesOf returns the roles that a config's certificate needs, in order of name.
func RolesOf(c *config.Config) []pki.Role {
	var roles []pki.Role
	for role, needed := range map[pki.Role]bool{
		pki.Source:  c.Source != nil,
		pki.Catalog: c.Node != nil && c.Node.Catalog != nil,
		pki.Store:   c.Node != nil && c.Node.Store != nil,
		pki.Worker:  c.Agent != nil || c.Destination != nil && c.Node == nil,
	} {
		if needed {
			roles = append(roles, role)
		}
	}
	slices.Sort(roles)
	return roles
}

func openOrCreate(dir string) (*Deployment, error) {
	return open(dir, func(caDir string) (*pki.Authority, error) {
		if _, err := os.Stat(filepath.Join(caDir, pki.CAFile)); !errors.Is(err, fs.ErrNotExist) {
			return pki.OpenAuthority(caDir)
		}
		if machines, _ := os.ReadDir(machineDir(dir, "")); len(machines) > 0 {
			return nil, fmt.Errorf("%s has machines but no CA; restore %s, or start afresh in another directory", dir, caDir)
		}
		return pki.NewAuthority(caDir)
	})
}
