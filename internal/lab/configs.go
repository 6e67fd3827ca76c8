package lab

import (
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
)

// Ports, counted from Cluster.FirstPort.
const (
	sourcePort      = 0
	linkPort        = 1
	linkControlPort = 2
	catalogPorts    = 10
	peerPorts       = 20
	storePorts      = 30
)

// maxStoreBytes is the default capacity of all stores together.
const maxStoreBytes = 30e9

func (c *Cluster) address(port int) string {
	return net.JoinHostPort(c.Host, strconv.Itoa(c.FirstPort+port))
}

// statusAddress counts down from the first port, since the stores count up.
func (c *Cluster) statusAddress(name string) string {
	names, _ := c.Names(All)
	return c.address(-2 - slices.Index(names, name))
}

// StatusURL returns the address of a process's status page. Its metrics are at
// "metrics" below it.
func (c *Cluster) StatusURL(name string) string { return "http://" + c.statusAddress(name) + "/" }

// CacheDisk returns the directory that stands for a worker's local disk.
func (c *Cluster) CacheDisk(name string) string { return filepath.Join(c.Data(name), "disk") }

func (c *Cluster) writeConfigs() error {
	o := &c.Options
	if o.StoreCapacity == 0 {
		var disk unix.Statfs_t
		if err := unix.Statfs(c.Dir, &disk); err != nil {
			return err
		}
		o.StoreCapacity = config.Size(min(maxStoreBytes, int64(disk.Bavail)*disk.Bsize/2) / int64(o.Stores))
	}
	site := &config.Destination{Source: c.address(linkPort), Copies: o.Copies, LookAhead: o.LookAhead, PinLifetime: o.PinLifetime, MaxPins: o.MaxPins}
	configs := map[string]*config.Config{Source: {Source: &config.Source{
		Listen: c.address(sourcePort), Dir: c.Data(Source), Interval: o.Interval, FreshInterval: o.FreshInterval, HoldBudget: o.HoldBudget,
		Btrfs: o.Btrfs, ZFS: o.ZFS, Directory: o.Directory, Command: o.Command, Synthetic: o.Synthetic,
	}}}
	if err := c.giveShelter(configs[Source].Source); err != nil {
		return err
	}
	c.addReaders(configs)
	for i, name := range numbered("catalog", o.Catalogs) {
		node := &config.Node{Name: name, Listen: c.address(catalogPorts + i), Dir: c.Data(name), Catalog: &config.Catalog{PeerListen: c.address(peerPorts + i), CacheSize: o.CatalogCache}}
		site.Catalogs = append(site.Catalogs, node.Listen)
		configs[name] = &config.Config{Destination: site, Node: node}
	}
	for i, name := range numbered("catalog", o.Catalogs+o.Mirrors)[o.Catalogs:] {
		port := storePorts + o.Stores + max(o.Workers, 1) + i
		node := &config.Node{Name: name, Listen: c.address(port), Dir: c.Data(name), Catalog: &config.Catalog{Mirror: true, CacheSize: o.CatalogCache}}
		configs[name] = &config.Config{Destination: site, Node: node}
	}
	for i, name := range numbered("store", o.Stores) {
		node := &config.Node{Name: name, Listen: c.address(storePorts + i), Dir: c.Data(name)}
		node.Store = &config.Store{Capacity: o.StoreCapacity, CacheSize: o.StoreCache, ReclaimInterval: o.ReclaimInterval}
		for disk := range o.Disks {
			node.Store.Dirs = append(node.Store.Dirs, c.Disk(name, disk))
		}
		configs[name] = &config.Config{Destination: site, Node: node}
	}
	for i, name := range numbered("worker", max(o.Workers, 1)) {
		configs[name] = &config.Config{
			Destination: &config.Destination{Catalogs: site.Catalogs},
			Agent:       &config.Agent{Dir: c.Data(name), Socket: filepath.Join(c.Dir, "run", name+".sock"), CacheSize: o.AgentCache},
		}
		if o.DiskCache != 0 {
			configs[name].Agent.Disk = config.DiskCache{Dirs: []string{c.CacheDisk(name)}, Capacity: o.DiskCache, PoolAfter: o.PoolAfter}
		}
		if o.Neighbours {
			configs[name].Agent.PeerListen = c.address(storePorts + o.Stores + i)
		}
	}
	certs := filepath.Join(c.Dir, "certs")
	ca, err := pki.NewAuthority(certs)
	if err != nil {
		return err
	}
	for name, cfg := range configs {
		cfg.Status = &config.Status{Listen: c.statusAddress(name)}
		if cfg.Node != nil && !o.Foreign { // Another release may refuse these keys.
			cfg.Node.Machine, site.AcceptOneCopy = name, o.AcceptOneCopy
			cfg.Node.Rack = RackName(name, o.Racks)
		}
		if cfg.TLS, err = ca.Issue(certs, name, roleOf(name)); err != nil {
			return err
		}
		if err := cfg.Save(c.Config(name)); err != nil {
			return err
		}
	}
	return c.FoundReign()
}
