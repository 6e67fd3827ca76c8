package config

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// Load reads a file and fills in the defaults.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read config: %w", err)
	}
	c := &Config{}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	c.SetDefaults()
	return c, nil
}

// Save writes c to path.
func (c *Config) Save(path string) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o644)
}

// SetDefaults fills in what the file left out.
func (c *Config) SetDefaults() {
	if s := c.Source; s != nil {
		s.Interval = cmp.Or(s.Interval, Duration(5*time.Minute))
	}
	if d := c.Destination; d != nil {
		d.Name = cmp.Or(d.Name, "destination")
		d.Copies = cmp.Or(d.Copies, 2)
		d.PinLifetime = cmp.Or(d.PinLifetime, Duration(24*time.Hour))
	}
	if n := c.Node; n != nil {
		n.Advertise = cmp.Or(n.Advertise, n.Listen)
		if n.Catalog != nil {
			n.Catalog.PeerAdvertise = cmp.Or(n.Catalog.PeerAdvertise, n.Catalog.PeerListen)
			n.Catalog.CacheSize = cmp.Or(n.Catalog.CacheSize, 1<<30)
		}
		if n.Store != nil {
			n.Store.CacheSize = cmp.Or(n.Store.CacheSize, 1<<30)
		}
	}
	if a := c.Agent; a != nil {
		a.Socket = cmp.Or(a.Socket, filepath.Join(a.Dir, "agent.sock"))
		a.CacheSize = cmp.Or(a.CacheSize, 1<<30)
	}
}
