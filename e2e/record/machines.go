package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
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
	// lostVoters is set once most voters have lost their data, and so perhaps the rules of `keep`.
	lostVoters atomic.Bool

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

func (r *run) machines() []*machine {
	all := r.sources()
	for _, s := range r.sites {
		all = slices.Concat(all, s.nodes, s.workers)
	}
	return all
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

// halt returns once the daemon can run no more of its code. A signal to the process is given to one thread, and the
// others go on until that has had a core, or has left its system call. Once any thread has stopped, all have the order.
func (m *machine) halt() {
	p := m.process.Load()
	if p == nil {
		return
	}
	for {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", p.Pid))
		for _, thread := range threads {
			if stat, _ := os.ReadFile(thread + "/stat"); bytes.Contains(stat, []byte(") T ")) {
				return
			}
			id, _ := strconv.Atoi(filepath.Base(thread))
			_ = syscall.Tgkill(p.Pid, id, syscall.SIGSTOP) // It may have just ended.
		}
		if m.process.Load() != p {
			return
		}
		time.Sleep(time.Millisecond)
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
