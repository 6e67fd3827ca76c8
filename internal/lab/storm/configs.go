package storm

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
	"farsnap/internal/rpc/pki"
)

// table is a section of a config. These aren't config.Config, so that they have only
// keys that every release knows, and can take any that a user sets.
type table = map[string]any

// siteConfig names a worker machine's config that has no agent.
const siteConfig = "site"

// names returns this machine's processes.
func (m *machine) names() (names []string) {
	switch m.role {
	case source:
		return []string{lab.Source}
	case worker:
		if m.Clients > 0 {
			return nil
		}
		first, count := m.workersOn(m.Index)
		for i := range count {
			names = append(names, burst.WorkerName(first+i))
		}
		return names
	}
	return []string{fmt.Sprint(m.role, "-", m.rank)}
}

// maxVoters is how many of the catalog nodes vote. The rest are mirrors.
const maxVoters = 5

// config returns that of this machine's i-th process, without its certificates.
func (m *machine) config(name string, i int) table {
	var catalogs []string
	for _, machine := range m.Catalogs[:min(len(m.Catalogs), maxVoters)] {
		catalogs = append(catalogs, m.address(machine, daemonPort))
	}
	dir := m.cluster.Data(name)
	switch m.role {
	case source: // Every run begins with a restart.
		tree := table{"files": m.Plan.Files, "seed": m.Plan.Seed, "changes": append([]int64{0}, burst.Changes(m.Plan)...)}
		if m.Plan.Variant == workload.Similar {
			tree["similar"] = true
		}
		return table{"source": table{"listen": m.listen(daemonPort), "dir": dir, "interval": "1000h", "synthetic": tree}}
	case worker:
		agent := table{"dir": dir, "socket": filepath.Join(dir, "agent.sock"), "cache_size": m.CacheSize}
		if m.Peers {
			agent["peer_listen"] = m.listen(firstPeerPort + i)
		}
		return table{"destination": table{"catalogs": catalogs}, "agent": agent}
	}
	node := table{"name": name, "listen": m.listen(daemonPort), "advertise": m.address(m.Index, daemonPort), "dir": dir}
	if rack := lab.RackName(name, m.Plan.Variant.Racks()); rack != "" {
		node["rack"] = rack
	}
	if m.role == catalog && m.rank >= maxVoters {
		node["catalog"] = table{"mirror": true}
	} else if m.role == catalog {
		node["catalog"] = table{"peer_listen": m.listen(consensusPort), "peer_advertise": m.address(m.Index, consensusPort)}
	} else {
		node["store"] = table{"capacity": m.StoreCapacity}
	}
	site := table{"catalogs": catalogs, "source": m.address(m.Source, daemonPort)}
	if m.emulatesLink() {
		site["source"] = m.address(m.Source, linkPort)
	}
	return table{"destination": site, "node": node, "status": table{"listen": m.statusAddress()}}
}

// statusAddress is where this machine's node has its metrics, for this machine alone.
func (m *machine) statusAddress() string {
	host, port, _ := net.SplitHostPort(m.listen(statusPort))
	return net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port)
}

// writeConfigs issues this machine's certificates, and writes its configs.
func (m *machine) writeConfigs(settings []string) error {
	extra, err := parseSettings(settings)
	if err != nil {
		return err
	}
	// An authority writes to its directory, so each machine works on a copy.
	certs := filepath.Join(m.Dir, "certs")
	if err := os.RemoveAll(certs); err != nil {
		return err
	}
	if err := copyTree(m.Authority, certs); err != nil {
		return fmt.Errorf("%w; make the directory with `farsnap lab burst authority`, and copy it to every machine", err)
	}
	ca, err := pki.OpenAuthority(certs)
	if err != nil {
		return err
	}
	names := m.names()
	if m.role == worker {
		names = append(names, siteConfig)
	}
	for i, name := range names {
		cfg := m.config(name, i)
		if name == siteConfig {
			delete(cfg, "agent")
		}
		overlay(cfg, extra)
		if cfg["tls"], err = ca.Issue(certs, name, pki.Role(m.role)); err != nil {
			return err
		}
		if err := m.writeConfig(name, cfg); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) writeConfig(name string, cfg table) error {
	text, err := toml.Marshal(cfg)
	if err != nil {
		return err
	}
	return os.WriteFile(m.cluster.Config(name), text, 0o644)
}

func parseSettings(settings []string) (extra table, _ error) {
	if err := toml.Unmarshal([]byte(strings.Join(settings, "\n")), &extra); err != nil {
		return nil, fmt.Errorf(`--set: %w; write it like 'node.store.cache_size="2 GiB"'`, err)
	}
	for key, value := range extra {
		if _, isSection := value.(table); !isSection {
			return nil, fmt.Errorf("--set: %q has no section; write it like agent.%s", key, key)
		}
	}
	return extra, nil
}

// overlay sets the keys of extra in those of their sections that cfg has.
func overlay(cfg, extra table) {
	for key, value := range extra {
		section, isSection := value.(table)
		if own, has := cfg[key].(table); isSection && has {
			overlay(own, section)
		} else if !isSection {
			cfg[key] = value
		}
	}
}
