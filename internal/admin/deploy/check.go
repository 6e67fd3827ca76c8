package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"

	"farsnap/internal/base/config"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/wire"
)

const maxVoters = 5

// validName suits a directory, a certificate and a shell.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func (d *description) check(machines []machine) error {
	if err := config.CheckReachable("source.address", withPort(d.Source.Address)); err != nil {
		return err
	}
	if err := cmp.Or(d.checkNodes(), d.checkPlaces()); err != nil {
		return err
	}
	names := map[string]bool{}
	for _, m := range machines {
		if !validName.MatchString(m.name) || names[m.name] {
			return fmt.Errorf("%q can't name a machine; give each a name of its own, of letters, digits and . _ -", m.name)
		}
		names[m.name] = true
		if err := m.check(); err != nil {
			return fmt.Errorf("for %s, %w", m.name, err)
		}
	}
	if d.Destination.LookAhead == nil {
		return ErrNoChoice
	}
	return nil
}

func (d *description) checkNodes() error {
	catalogs, mirrors, stores := 0, 0, 0
	users := map[string]string{withPort(d.Source.Address): sourceName}
	for _, r := range d.Readers {
		address := withPort(r.Address)
		if err := config.CheckReachable(fmt.Sprintf("the address of reader %q", r.Name), address); err != nil {
			return err
		} else if other, taken := users[address]; taken {
			return fmt.Errorf("%q and %q both use %s; give each its own address", other, r.Name, address)
		}
		users[address] = r.Name
	}
	for _, n := range d.Nodes {
		addresses := []string{withPort(n.Address)}
		if err := config.CheckReachable(fmt.Sprintf("the address of node %q", n.Name), addresses[0]); err != nil {
			return err
		}
		if n.Mirror {
			mirrors++
		} else if n.Catalog {
			catalogs++
			addresses = append(addresses, config.NextPort(addresses[0]))
		}
		if n.Store != 0 {
			stores++
		} else if !n.Catalog && !n.Mirror {
			return fmt.Errorf(`node %q has no role; add catalog = true, store = "2 TiB" or both`, n.Name)
		}
		for _, address := range addresses {
			if other, taken := users[address]; taken {
				return fmt.Errorf("%q and %q both use %s; give one another port (a catalog node also takes the next)", other, n.Name, address)
			}
			users[address] = n.Name
		}
	}
	if catalogs > maxVoters+1 { // One more is there while it replaces another.
		return fmt.Errorf("%d catalog nodes would vote, and more than %d only slow each other; give the rest mirror = true", catalogs, maxVoters)
	}
	if stores > wire.MaxStores {
		return fmt.Errorf("%d nodes have a store, and the limit is %d stores; use fewer and larger ones", stores, wire.MaxStores)
	}
	if mirrors > wire.MaxMirrors {
		return fmt.Errorf("%d nodes are mirrors, and the limit is %d; remove some", mirrors, wire.MaxMirrors)
	}
	if catalogs == 0 || stores == 0 {
		return errors.New(`the destination needs a [[node]] with catalog = true, and one with a store such as store = "2 TiB"`)
	}
	return nil
}

// checkPlaces refuses what would have one machine pass for two, or stand in two racks.
func (d *description) checkPlaces() error {
	byHost, byMachine := map[string]node{}, map[string]node{}
	for _, n := range d.Nodes {
		if n.Store == 0 {
			continue
		}
		host := place.Machine("", withPort(n.Address))
		if other, seen := byHost[host]; seen && (other.Machine == "" || n.Machine == "") && other.machine() != n.machine() {
			return fmt.Errorf("the stores %q and %q share a host, and only one names its machine; set `machine` on both or on neither", other.Name, n.Name)
		}
		if other, seen := byMachine[n.machine()]; seen && other.Rack != n.Rack {
			return fmt.Errorf("the stores %q and %q are on one machine, but not in one rack; give them the same `rack`", other.Name, n.Name)
		}
		byHost[host], byMachine[n.machine()] = n, n
	}
	return nil
}

func (n node) machine() string { return place.Machine(n.Machine, withPort(n.Address)) }

func (m machine) check() error {
	sections := *m.config
	sections.TLS = config.TLS{}
	for _, path := range sections.Paths() {
		if *path != "" && !filepath.IsAbs(*path) {
			return fmt.Errorf("%q is a relative path; write it from / on that machine", *path)
		}
	}
	if s := m.config.Source; s != nil && s.Directory != nil {
		if err := s.Directory.CheckHolding(); err != nil {
			return err
		}
	}
	return m.config.CheckAsLoaded()
}
