// Package deploy turns a description of two sites into a directory with a CA and
// each machine's files, and keeps their certificates up to date.
package deploy

import (
	"cmp"
	_ "embed" // for Example
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"farsnap/internal/base/config"
)

// Example is a description to start from.
//
//go:embed example.toml
var Example string

// ErrNoChoice reports a description that leaves look-ahead open.
var ErrNoChoice = errors.New("destination.look_ahead is missing; set it to true or false")

const (
	defaultPort = "7400"
	stateDir    = "/var/lib/farsnap"
	sourceName  = "source"
)

// description is the operator's file. docs/config.md explains its keys.
type description struct {
	Source struct {
		config.Source
		Address string `toml:"address"`
		Status  string `toml:"status"`
	} `toml:"source"`
	Destination struct {
		Name           string          `toml:"name"`
		LookAhead      *bool           `toml:"look_ahead"`
		Copies         int             `toml:"copies"`
		AcceptOneCopy  bool            `toml:"accept_one_copy"`
		PinLifetime    config.Duration `toml:"pin_lifetime"`
		IdleLimit      config.Duration `toml:"idle_limit"`
		MaxPinLifetime config.Duration `toml:"max_pin_lifetime"`
		MaxPins        int             `toml:"max_pins"`
	} `toml:"destination"`
	Readers []reader `toml:"reader"`
	Nodes   []node   `toml:"node"`
	Workers []worker `toml:"worker"`
}

// reader is a further machine of the source.
type reader struct {
	Name          string `toml:"name"`
	Address       string `toml:"address"`
	PeerAdvertise string `toml:"peer_advertise"`
	Listen        string `toml:"listen"`
	Dir           string `toml:"dir"`
	Status        string `toml:"status"`
}

type node struct {
	Name         string      `toml:"name"`
	Address      string      `toml:"address"`
	Listen       string      `toml:"listen"`
	Dir          string      `toml:"dir"`
	Machine      string      `toml:"machine"`
	Rack         string      `toml:"rack"`
	Catalog      bool        `toml:"catalog"`
	Mirror       bool        `toml:"mirror"`
	CatalogCache config.Size `toml:"catalog_cache"`
	Store        config.Size `toml:"store"`
	StoreDirs    []string    `toml:"store_dirs"`
	StoreCache   config.Size `toml:"store_cache"`
	Worker       bool        `toml:"worker"`
	Status       string      `toml:"status"`
}

type worker struct {
	config.Agent
	Name   string `toml:"name"`
	Status string `toml:"status"`
}

// Plan is the config of every machine, in the description's order.
type Plan struct {
	LookAhead bool
	DiskCache bool                // some worker has one
	site      *config.Destination // as its nodes have it
	machines  []machine
}

type machine struct {
	name   string
	config *config.Config
}

// Describe reads and checks a description.
func Describe(path string) (*Plan, error) {
	var d description
	if err := config.Decode(path, &d); err != nil {
		return nil, err
	}
	p := &Plan{LookAhead: d.Destination.LookAhead != nil && *d.Destination.LookAhead}
	p.DiskCache = slices.ContainsFunc(d.Workers, func(w worker) bool { return len(w.Disk.Dirs) > 0 })
	p.machines, p.site = d.machines(p.LookAhead)
	if err := d.check(p.machines); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (d *description) machines(lookAhead bool) ([]machine, *config.Destination) {
	var all []machine
	add := func(name, status string, c *config.Config) {
		c.TLS = machineTLS
		if status != "" {
			c.Status = &config.Status{Listen: status}
		}
		all = append(all, machine{name, c})
	}
	source, address := d.Source.Source, withPort(d.Source.Address)
	source.Listen, source.Dir = cmp.Or(source.Listen, listenFor(address)), cmp.Or(source.Dir, stateDir+"/source")
	add(sourceName, d.Source.Status, &config.Config{Source: &source})
	for _, r := range d.Readers {
		source.Advertise = cmp.Or(source.Advertise, address)
		own := source
		own.Advertise, own.PeerAdvertise = withPort(r.Address), r.PeerAdvertise
		own.Listen, own.Dir = cmp.Or(r.Listen, listenFor(own.Advertise)), cmp.Or(r.Dir, source.Dir)
		add(r.Name, r.Status, &config.Config{Source: &own})
	}

	site := &config.Destination{
		Name: d.Destination.Name, Source: address, LookAhead: lookAhead, Copies: d.Destination.Copies,
		AcceptOneCopy: d.Destination.AcceptOneCopy, PinLifetime: d.Destination.PinLifetime, IdleLimit: d.Destination.IdleLimit,
		MaxPins: d.Destination.MaxPins, MaxPinLifetime: d.Destination.MaxPinLifetime,
	}
	for _, n := range d.Nodes {
		c := &config.Config{Destination: site, Node: n.config()}
		if n.Catalog && !n.Mirror {
			site.Catalogs = append(site.Catalogs, c.Node.Advertise)
		}
		if n.Worker {
			c.Agent = worker{}.config()
		}
		add(n.Name, n.Status, c)
	}
	if len(d.Workers) == 0 {
		d.Workers = []worker{{}}
	}
	for _, w := range d.Workers {
		add(cmp.Or(w.Name, "worker"), w.Status, &config.Config{Destination: &config.Destination{Catalogs: site.Catalogs}, Agent: w.config()})
	}
	return all, site
}

func (n node) config() *config.Node {
	c := &config.Node{Name: n.Name, Advertise: withPort(n.Address), Dir: cmp.Or(n.Dir, stateDir+"/node"), Machine: n.Machine, Rack: n.Rack}
	c.Listen = cmp.Or(n.Listen, listenFor(c.Advertise))
	if n.Mirror {
		c.Catalog = &config.Catalog{Mirror: true, CacheSize: n.CatalogCache}
	} else if n.Catalog {
		c.Catalog = &config.Catalog{PeerListen: config.NextPort(c.Listen), PeerAdvertise: config.NextPort(c.Advertise), CacheSize: n.CatalogCache}
	}
	if n.Store != 0 {
		c.Store = &config.Store{Dirs: n.StoreDirs, Capacity: n.Store, CacheSize: n.StoreCache}
	}
	return c
}

// feedAddress is where a worker passes on feeds, unless its entry says otherwise or "off".
const feedAddress = ":7410"

func (w worker) config() *config.Agent {
	w.Dir = cmp.Or(w.Dir, stateDir+"/agent")
	if w.PeerListen = cmp.Or(w.PeerListen, feedAddress); w.PeerListen == "off" {
		w.PeerListen = ""
	}
	return &w.Agent
}

func withPort(address string) string {
	if address != "" && (!strings.Contains(address, ":") || net.ParseIP(address) != nil) {
		return net.JoinHostPort(address, defaultPort)
	}
	return address
}

// listenFor listens on all interfaces, unless the address is for this machine only.
func listenFor(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}
