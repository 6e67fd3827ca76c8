package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sourcePort  = 7000
	diskSize    = "1500M"
	pinLifetime = 150 * time.Second
)

// machine is one daemon, with a disk, ports and a group id of its own. The firewall knows it by that group.
type machine struct {
	*run
	name, verb           string
	host                 string // its node.machine, which stores may share
	rack                 string
	drives               []string // the mount points of a store's dirs, or of a worker's cache
	port                 int
	voter, mirror, store bool

	busy    sync.Mutex // held by the fault that it has
	process atomic.Pointer[os.Process]
	exited  chan struct{}
}

// site is one destination.
type site struct {
	*run
	name           string
	nodes, workers []*machine
	// Only one catalog and one store may have lost data at a time.
	catalogLoss, storeLoss sync.Mutex
	// shown is the snapshot that a new job got last.
	shown atomic.Int64
	// restores counts the times that all nodes were put back from backups.
	restores atomic.Int64

	mu     sync.Mutex
	leases []*lease // the long ones
}

func (m *machine) dir() string    { return m.path("disks", m.name) }
func (m *machine) data() string   { return m.dir() + "/data" }
func (m *machine) config() string { return m.path("deployment", "machines", m.name, "farsnap.toml") }

// mounts lists all of its disks.
func (m *machine) mounts() []string { return append([]string{m.dir()}, m.drives...) }

// wipe empties all disks of a stopped server.
func (m *machine) wipe() {
	for _, at := range m.mounts() {
		sh(m.there("rm", "-rf", at+"/data")...)
	}
}

// putBack restores a wiped server from a backup.
func (m *machine) putBack(backup string) {
	for _, at := range m.mounts() {
		sh(m.there("mv", backup+filepath.Base(at), at+"/data")...)
	}
}

func (m *machine) addDrives(count int) {
	for i := range count {
		m.drives = append(m.drives, fmt.Sprint(m.dir(), "-disk", i))
	}
}

// dirsKey returns the line of a config that names a directory on each drive.
func (m *machine) dirsKey(below string) string {
	if m.drives == nil {
		return ""
	}
	return "dirs = ['" + strings.Join(m.drives, below+"', '") + below + "']\n"
}

func (s *site) those(which func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool { return !which(m) })
}
func (s *site) voters() []*machine { return s.those(func(m *machine) bool { return m.voter }) }
func (s *site) stores() []*machine { return s.those(func(m *machine) bool { return m.store }) }

func (s *site) hasOneStore() bool { return len(s.stores()) == 1 }

// hosts groups the stores that share a machine.
func (s *site) hosts() [][]*machine { return slices.Collect(slices.Chunk(s.stores(), s.disks)) }

// without kills a rack's stores, and returns what starts them again. An only store is just restarted.
func (s *site) without(host []*machine) func() {
	for _, m := range host {
		m.stop(kill)
	}
	start := func() {
		for _, m := range host {
			m.start()
		}
	}
	if s.hasOneStore() {
		start()
		return func() {}
	}
	return start
}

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

func (r *run) setUp() {
	r.leaveOthersMounts()
	sh("ip", "link", "set", "lo", "up")
	sh("mkdir", r.path("logs"), r.path("at"), r.path("backups"))
	r.tree, r.source = newTree(r), &machine{run: r, name: "source", verb: "source", port: sourcePort}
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
	limit := 2 * time.Minute
	if r.guest != nil { // The first scan runs under emulation.
		limit *= 3
	}
	if !r.step("recovers", "the sites start", limit, r.healthy) {
		must(errors.New("the sites didn't start"))
	}
}

func (r *run) machines() []*machine {
	all := []*machine{r.source}
	for _, s := range r.sites {
		all = slices.Concat(all, s.nodes, s.workers)
	}
	return all
}

// writeConfigs takes only the certificates from `farsnap init`, which describes a single destination.
func (r *run) writeConfigs() {
	interval := "2s"
	if r.guest != nil {
		interval = "8s"
	}
	description := "[source]\naddress = '127.0.0.1:7000'\n[source.synthetic]\nfiles = 1\n[destination]\nlook_ahead = false\n"
	configs := map[*machine]string{r.source: fmt.Sprintf("[source]\nlisten = '127.0.0.1:%d'\ndir = '%s'\ninterval = '%s'\nhold_budget = '1 MB'\nlink_rate = '20 MB/s'\n%s",
		sourcePort, r.source.data(), interval, r.tree.config())}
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
		for i, m := range s.workers {
			memory, more := "64 MiB", ""
			if r.crowd > 0 && i < 2 { // Each runner takes one of the host's inotify instances.
				more = "runners = 'always'\n"
			}
			if m.drives != nil {
				memory, more = "16 MiB", more+"[agent.disk]\ncapacity = '128 MiB'\npool_after = '1s'\n"+m.dirsKey("")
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

// start starts the daemon. One that exits by itself is recorded, and started again as systemd would.
func (m *machine) start() {
	log, err := os.OpenFile(m.path("logs", m.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	args := m.there(m.program, m.verb, "--config", m.config())
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=3")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(m.port)}}
	must(cmd.Start())
	exited := make(chan struct{})
	m.exited = exited
	m.process.Store(cmd.Process)
	go func() {
		err := cmd.Wait()
		unasked := m.process.CompareAndSwap(cmd.Process, nil)
		close(exited)
		if unasked {
			m.rec.add(event{Kind: "exit", Who: m.name, Start: now()}.ended(fmt.Errorf("it exited: %w", err)))
			time.Sleep(2 * time.Second)
			m.busy.Lock()
			defer m.busy.Unlock()
			if m.process.Load() == nil {
				m.start()
			}
		}
	}()
}

func (m *machine) stop(signal syscall.Signal) {
	if p := m.process.Swap(nil); p != nil {
		_ = p.Signal(m.spoken(signal)) // It may have just exited.
		defer time.AfterFunc(30*time.Second, func() { _ = p.Kill() }).Stop()
	}
	<-m.exited
}

func (m *machine) signal(signal syscall.Signal) {
	if p := m.process.Load(); p != nil {
		_ = p.Signal(m.spoken(signal))
	}
}

func (m *machine) command(ctx context.Context, uid int, args ...string) *exec.Cmd {
	args = m.there(append([]string{m.program}, args...)...)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env = "/", []string{"FARSNAP_CONFIG=" + m.config(), "PATH=" + os.Getenv("PATH"), "GOMAXPROCS=2"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(uid)}}
	cmd.WaitDelay = time.Second
	return cmd
}

// ask runs a verb with the machine's config, and decodes its output if there is an answer to fill.
func (m *machine) ask(limit time.Duration, uid int, answer any, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var said bytes.Buffer
	cmd := m.command(ctx, uid, args...)
	cmd.Stderr = &said
	out, err := cmd.Output()
	if answer != nil && json.Unmarshal(out, answer) == nil {
		return nil
	} else if err != nil || answer != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, lastLine(said.String()))
	}
	return nil
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

type storeDisk struct{ Dir, State string }

type status struct {
	Problems []struct{ What string }
	Head     struct{ Number int64 }
	Nodes    []struct {
		Name, Role, State string
		Newest            int64
		Witness           bool
		Disks             []storeDisk
	}
	Source struct {
		Scanned int64 `json:"files_scanned"`
		Stale   bool
	}
	Stores struct {
		Kept int64 `json:"kept_bytes"`
	}
}

func (s *site) status() (st status, err error) {
	return st, s.nodes[0].ask(15*time.Second, 0, &st, "status", "--json")
}

// whole succeeds if each node of that role is in service, with all that it should have of that snapshot.
func (s *site) whole(role string, number int64) error {
	st, err := s.status()
	good := 0
	for _, n := range st.Nodes {
		if slices.ContainsFunc(n.Disks, func(d storeDisk) bool { return d.State != "serving" }) {
			continue
		} else if n.Role == role && (n.State == "serving" || slices.Contains([]string{"leader", "follower", "mirror"}, n.State) && n.Newest >= number) {
			good++
		}
	}
	if want := len(s.those(func(m *machine) bool { return role == "store" && m.store || role != "store" && (m.voter || m.mirror) })); err == nil && good < want {
		err = fmt.Errorf("site %s wants snapshot %d, and has %+v", s.name, number, st)
	}
	return err
}

// catchesUp returns a test of whether every catalog node has a snapshot from after its first call.
func (s *site) catchesUp() func() error {
	var after int64
	return func() error {
		if after == 0 {
			st, err := s.status()
			if err != nil || st.Head.Number == 0 {
				return errors.Join(err, fmt.Errorf("site %s has no head: %v", s.name, st.Problems))
			}
			after = st.Head.Number
		}
		return s.whole("catalog", after+1)
	}
}

// healthy succeeds once all nodes serve, and a new job at each site sees the present generation.
func (r *run) healthy() error {
	for _, s := range r.sites {
		if err := errors.Join(s.whole("catalog", 1), s.whole("store", 0)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
		want, at := r.tree.generation.Load()-3, r.path("at")
		out, err := s.workers[0].command(ctx, 0, "run", "--at", at, "--", "readlink", at+"/"+generationLink).CombinedOutput()
		cancel()
		var got int64
		if _, _ = fmt.Sscan(lastLine(string(out)), &got); err != nil || got < want {
			st, _ := s.status()
			return errors.Join(err, fmt.Errorf("a job at %s wants generation %d, and says %q; %v", s.name, want, out, st.Problems))
		}
	}
	return nil
}
