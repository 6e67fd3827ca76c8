package fusefs

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// Survey is one look at what the machine's processes have open, which can take seconds. Mounts that end together share it.
type Survey struct{ namespaces func() []*namespace }

// namespace has the processes with the same mounts.
type namespace struct {
	processes []thread
	tops      []string // the devices, as "0:52", of which it shows Top or something below that
	open      func() openFiles
}

type openFiles struct {
	starts  []tree.Ino // the directories where a path can begin
	regular map[openFile]bool
}

type openFile struct{ dev, mount, ino uint64 }

// NewSurvey returns one that looks only when it is first asked.
func NewSurvey() *Survey { return &Survey{sync.OnceValue(looks.next)} }

// NoUsers returns the survey for a mount that no process has any more.
func NoUsers() *Survey { return &Survey{func() []*namespace { return nil }} }

// looker makes one look at a time, so that many short jobs beside many long ones can't take more than a core.
type looker struct {
	looking sync.Mutex

	mu      sync.Mutex
	pending func() []*namespace // the look that has yet to begin, if anyone waits for it
}

var looks looker

// next returns a look that began after this call did.
func (l *looker) next() []*namespace {
	l.mu.Lock()
	if l.pending == nil {
		l.pending = sync.OnceValue(l.look)
	}
	look := l.pending
	l.mu.Unlock()
	return look()
}

func (l *looker) look() []*namespace {
	l.looking.Lock()
	defer l.looking.Unlock()
	l.mu.Lock()
	l.pending = nil
	l.mu.Unlock()
	return findNamespaces()
}

func findNamespaces() (all []*namespace) {
	byName := map[string]*namespace{}
	for _, process := range threadsIn("/proc") {
		name, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", process))
		if err != nil {
			continue
		} else if byName[name] == nil {
			n := &namespace{tops: process.shownTops()}
			n.open, byName[name], all = sync.OnceValue(n.findOpen), n, append(all, n)
		}
		byName[name].processes = append(byName[name].processes, process)
	}
	return all
}

// shownTops parses little, since each job's table lists the masters of all others.
func (t thread) shownTops() (devices []string) {
	table, _ := t.read("mountinfo") // The thread may have ended.
	for {
		before, after, found := strings.Cut(table, " /"+Top)
		if !found {
			return devices
		}
		devices, table = append(devices, strings.Clone(before[strings.LastIndexByte(before, ' ')+1:])), after
	}
}

func (n *namespace) findOpen() openFiles {
	open := openFiles{n.processes[0].mountTops(), map[openFile]bool{}}
	for _, process := range n.processes {
		for _, link := range process.pathStarts() {
			switch stat, _ := cachedStat(unix.AT_FDCWD, link); stat.Mode & unix.S_IFMT {
			case unix.S_IFDIR:
				open.starts = append(open.starts, tree.Ino(stat.Ino))
			case unix.S_IFREG:
				open.regular[openFile{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Mnt_id, stat.Ino}] = true
			}
		}
	}
	slices.Sort(open.starts)
	open.starts = slices.Compact(open.starts)
	return open
}

// Holding is something that a process has open.
type Holding struct {
	Device uint64 // a block device itself, or else the file's
	Mount  uint64 // or 0 for what has no path, such as a pipe
}

// HoldingsOf returns a process's descriptors, root, working directory and program.
func HoldingsOf(process int) (all []Holding) {
	for _, link := range append(thread(process).pathStarts(), fmt.Sprintf("/proc/%d/exe", process)) {
		if file, err := heldAt(link); err == nil {
			all = append(all, file.holding())
		}
	}
	return all
}

// MappingsOf returns the files that a process has mapped. It gives up on a process that is stuck.
func MappingsOf(process int) (all []Holding, known bool) {
	files, known := thread(process).mappedWithin(holdingsTime)
	for _, file := range files {
		all = append(all, file.holding())
	}
	return all, known
}

func (h heldFile) holding() Holding {
	switch {
	case h.kind == unix.S_IFBLK:
		return Holding{Device: h.rdev}
	case (h.kind == unix.S_IFREG || h.kind == unix.S_IFDIR) && strings.HasPrefix(h.path, "/") && !strings.HasSuffix(h.path, " (deleted)"):
		return Holding{h.dev, h.mount}
	}
	return Holding{Device: h.dev}
}
