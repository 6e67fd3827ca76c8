package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func makeDisk(dir, size, kind string) {
	must(os.MkdirAll(dir, 0o755))
	sh("truncate", "-s", size, dir+".img")
	sh("mkfs."+kind, "-q", dir+".img")
	sh("mount", "-o", "loop,discard", dir+".img", dir)
}

// leaveOthersMounts drops this namespace's copies of other tests' disks and views, which it would keep alive.
func (r *run) leaveOthersMounts() {
	table, err := os.ReadFile("/proc/self/mounts")
	must(err)
	for line := range strings.Lines(string(table)) {
		if f := strings.Fields(line); (strings.HasPrefix(f[0], "/dev/loop") || strings.HasPrefix(f[2], "fuse.")) && !strings.HasPrefix(r.dir, f[1]) {
			go func() { _ = unix.Unmount(f[1], unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) }()
		}
	}
}

// layOut names the machines, and gives them their ports.
func (r *run) layOut() {
	r.source = &machine{run: r, name: "source", verb: "source", port: sourcePort}
	r.addReaders()
	port := sourcePort
	for _, name := range []string{"x", "y"}[:r.options.sites] {
		s := &site{run: r, name: name}
		add := func(to *[]*machine, role, verb string, i int) *machine {
			port += 10
			*to = append(*to, &machine{run: r, name: fmt.Sprint(name, "-", role, i), verb: verb, port: port})
			return (*to)[len(*to)-1]
		}
		for i := range r.voterCount {
			m := add(&s.nodes, "catalog", "node", i)
			m.voter, m.store = true, r.combined
		}
		for i := range r.workerCount {
			if m := add(&s.workers, "worker", "agent", i); r.caches && i > 0 { // Only one without a cache reads parts of blocks.
				m.addDrives(2)
			}
		}
		for i := 0; i < r.storeCount && !r.combined; i++ {
			add(&s.nodes, "store", "node", i).store = true
		}
		add(&s.nodes, "mirror", "node", 0).mirror = true
		r.sites = append(r.sites, s)
		for i, host := range s.hosts() {
			for _, m := range host {
				m.addDrives(r.dirs)
				if m.host = host[0].name; r.rackCount > 0 {
					m.rack = fmt.Sprint("rack", i%r.rackCount)
				}
			}
		}
		for role, nodes := range map[string][]*machine{"voter": s.voters(), "store": s.stores()} {
			for _, m := range nodes {
				r.rec.add(event{Kind: role, Site: name, Who: m.name, Name: cmp.Or(m.rack, m.host)})
			}
		}
	}
}

func (r *run) setUp() {
	r.leaveOthersMounts()
	sh("ip", "link", "set", "lo", "up")
	sh("mkdir", r.path("logs"), r.path("at"), r.path("backups"))
	r.tree = newTree(r)
	r.layOut()
	r.writeConfigs()
	go r.serveLink()
	for _, m := range r.machines() {
		if m.inGuest() {
			sh("mkdir", "-p", m.dir())
			r.guest.setUp()
		} else {
			for _, at := range m.mounts() {
				makeDisk(at, diskSize, "ext4")
			}
			go m.keepScraping()
		}
		m.start()
	}
	if r.readers != nil {
		must(within(time.Minute, func() error { return r.source.ask(time.Minute, 0, nil, "handover", "--first") }))
	}
	limit := 2 * time.Minute
	if r.guest != nil { // The first scan runs under emulation.
		limit *= 3
	}
	if !r.step("recovers", "the sites start", limit, r.healthy) {
		must(errors.New("the sites didn't start"))
	}
}

// writeConfigs takes only the certificates from `farsnap init`, which describes a single destination.
func (r *run) writeConfigs() {
	interval := "2s"
	if r.guest != nil {
		interval = "8s"
	}
	description := "[source]\naddress = '127.0.0.1:7000'\n[source.synthetic]\nfiles = 1\n[destination]\nlook_ahead = false\n"
	configs := map[*machine]string{}
	for _, m := range r.sources() {
		rest := r.tree.config()
		if r.fresh {
			rest = "fresh_interval = '1s'\n" + rest
		}
		if r.readers != nil {
			rest = fmt.Sprintf("advertise = '127.0.0.1:%d'\n", m.port) + rest
		}
		configs[m] = fmt.Sprintf("[source]\nlisten = '127.0.0.1:%d'\ndir = '%s'\ninterval = '%s'\nhold_budget = '1 MB'\nlink_rate = '20 MB/s'\n%s",
			m.port, m.data(), interval, rest)
	}
	if r.readers != nil {
		description = "[source]\naddress = '127.0.0.1:7000'\n" + r.tree.config() + "[destination]\nlook_ahead = false\n"
	}
	for _, m := range r.readers {
		description += fmt.Sprintf("[[reader]]\nname = '%s'\naddress = '127.0.0.1:%d'\n", m.name, m.port)
	}
	called := sourcePort
	if r.delay > 0 {
		called = linkPort
	}
	capacity := "700 MB"
	if r.tight {
		capacity = "48 MB"
	}
	for _, s := range r.sites {
		catalogs := "[destination]\ncatalogs = ["
		for _, m := range s.voters() {
			catalogs += fmt.Sprintf("'127.0.0.1:%d',", m.port)
		}
		catalogs += "]\n"
		acceptOneCopy := s.hasOneStore() || r.storeCount == 3 && !r.combined && slices.Contains(r.askedFaults(), "retire-two") // That leaves one.
		for _, m := range s.nodes {
			description += fmt.Sprintf("[[node]]\nname = '%s'\naddress = '127.0.0.1:%d'\ncatalog = %t\nmirror = %t\n", m.name, m.port, m.voter, m.mirror)
			text := catalogs + fmt.Sprintf("source = '127.0.0.1:%d'\nname = '%s'\ncopies = %d\npin_lifetime = '%v'\naccept_one_copy = %t\n[node]\nname = '%s'\nmachine = '%s'\nlisten = '127.0.0.1:%d'\ndir = '%s'\n",
				called, s.name, r.copies, pinLifetime, acceptOneCopy, m.name, cmp.Or(m.host, m.name), m.port, m.data())
			if m.rack != "" {
				text += "rack = '" + m.rack + "'\n"
			}
			if m.voter {
				text += fmt.Sprintf("[node.catalog]\ncache_size = '32 MiB'\npeer_listen = '127.0.0.1:%d'\n", m.port+1)
			} else if m.mirror {
				text += "[node.catalog]\ncache_size = '32 MiB'\nmirror = true\n"
			}
			if m.store {
				description += "store = '1 GB'\n"
				text += "[node.store]\ncapacity = '" + capacity + "'\ncache_size = '8 MiB'\nreclaim_interval = '3s'\n" + m.dirsKey("/data")
			}
			configs[m] = text
		}
		for _, m := range s.workers {
			memory, more := "64 MiB", ""
			if m.drives != nil {
				memory, more = "16 MiB", "[agent.disk]\ncapacity = '128 MiB'\npool_after = '1s'\n"+m.dirsKey("")
			}
			description += fmt.Sprintf("[[worker]]\nname = '%s'\n", m.name)
			configs[m] = catalogs + fmt.Sprintf("[agent]\ndir = '%s'\nsocket = '%s'\ncache_size = '%s'\npeer_listen = '127.0.0.1:%d'\n", m.data(), m.dir()+"/socket", memory, m.port) + more
		}
	}
	must(os.WriteFile(r.path("sites.toml"), []byte(description), 0o644))
	sh("env", "-C", r.dir, r.program, "init", "sites.toml")
	for m, text := range configs {
		if !m.inGuest() {
			text += "[status]\nlisten = '" + m.statusAddress() + "'\n"
		}
		must(os.WriteFile(m.config(), []byte("[tls]\nca = 'ca.crt'\ncert = 'machine.crt'\nkey = 'machine.key'\n"+text), 0o644))
	}
	sh("find", r.path("deployment"), "-type", "d", "-exec", "chmod", "755", "{}", "+")
}
