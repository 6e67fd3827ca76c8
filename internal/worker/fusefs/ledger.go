package fusefs

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ProbePrefix begins the names that farsnap itself looks up, to see whether a view has ended.
const ProbePrefix = ".farsnap-probe-"

const (
	// A line of a ledger has the start of a request, and then the job that made it.
	lineSize = 128
	jobAt    = 120
	// jobDelay spares quick requests the search for their job.
	jobDelay = 10 * time.Millisecond
)

// Ledger lists a mount's unanswered requests in a mapped file, for a kernel that fails them when the agent ends.
// The kernel itself writes each there as it hands it over, so an agent can't die with one unlisted.
type Ledger struct {
	file  *os.File
	jobOf func(thread int) int

	mu     sync.Mutex
	pages  [][]byte
	free   [][]byte
	loader [][]byte // the lines that name its threads
}

// OpenLedger adds to the file at path, which should be in memory. Aborted returns what jobOf has said of a thread.
func OpenLedger(path string, jobOf func(thread int) int) (*Ledger, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	l := &Ledger{file: file, jobOf: jobOf}
	if err := l.grow(); err != nil {
		file.Close()
		return nil, err
	}
	return l, nil
}

// KeepLedger has requests listed in l, which Serve closes. Call it before Serve.
func (f *FS) KeepLedger(l *Ledger) { f.ledger = l }

func (l *Ledger) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, page := range l.pages {
		_ = unix.Munmap(page) // It fails only for what isn't mapped.
	}
	l.pages = nil
	l.file.Close()
}

func (l *Ledger) grow() error {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	fd := int(l.file.Fd())
	if err := unix.Fallocate(fd, 0, info.Size(), int64(pageSize)); err != nil {
		return os.NewSyscallError("fallocate", err)
	}
	page, err := unix.Mmap(fd, info.Size(), int(pageSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	clear(page) // The kernel wouldn't fault it in for a dying process.
	l.pages, l.free = append(l.pages, page), slices.AppendSeq(l.free, slices.Chunk(page, lineSize))
	return nil
}

// line is one worker's part of a ledger.
type line struct {
	ledger *Ledger
	text   []byte
	search *time.Timer // for the job of the request, if it needs one
	found  chan struct{}
}

// take waits while there is no room, since no request may go unlisted.
func (l *Ledger) take() *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.free) == 0 && l.grow() != nil {
		l.mu.Unlock()
		time.Sleep(signalCheckInterval)
		l.mu.Lock()
	}
	text := l.free[len(l.free)-1]
	l.free = l.free[:len(l.free)-1]
	return &line{ledger: l, text: text, found: make(chan struct{}, 1)}
}

func (n *line) release() {
	n.ledger.mu.Lock()
	defer n.ledger.mu.Unlock()
	n.ledger.free = append(n.ledger.free, n.text)
}

// read reads a request, and lists it.
func (n *line) read(device uintptr, request []byte) (int, unix.Errno) {
	size, err := unix.Readv(int(device), [][]byte{n.text[:jobAt], request[jobAt:]})
	if errno, failed := errors.AsType[unix.Errno](err); failed {
		return 0, errno
	}
	copy(request, n.text[:jobAt])
	if thread := int(as[fuse.InHeader](request).Pid); reachesProgram(n.text) {
		n.search = time.AfterFunc(jobDelay, func() {
			*as[int64](n.text[jobAt:]) = int64(n.ledger.jobOf(thread))
			n.found <- struct{}{}
		})
	}
	return size, 0
}

// send answers the request, and only then strikes it out.
func (n *line) send(device uintptr, reply []byte) {
	if n.search != nil && !n.search.Stop() {
		<-n.found
	}
	send(device, reply)
	as[fuse.InHeader](n.text).Opcode, n.search = 0, nil
	clear(n.text)
}

// reachesProgram reports whether a program may see a request's failure. After failed
// read-ahead the reader asks again, but that of one page looks like the reader's own request.
func reachesProgram(request []byte) bool {
	c := call{in: *as[fuse.ReadIn](request)}
	switch c.in.Opcode {
	case 0, opInit, opInterrupt, opStatFs, opForget, opBatchForget:
		return false
	case opLookup:
		if bytes.HasPrefix(request[unsafe.Sizeof(c.in.InHeader):], []byte(ProbePrefix)) {
			return false
		}
	}
	return !isFrame(c.in.NodeId) && (!c.mayBeReadAhead() || c.readsOnePage())
}

// Aborted reads the ledger of an agent that has ended, if there is one. For each request that
// may have failed a program, it returns the job, or 0 if that wasn't known yet.
func Aborted(path string) (jobs []int, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for loader := loaderThreads(text); len(text) >= lineSize; text = text[lineSize:] {
		if reachesProgram(text) && !slices.Contains(loader, as[fuse.InHeader](text).Pid) {
			jobs = append(jobs, int(*as[int64](text[jobAt:])))
		}
	}
	return jobs, err
}
