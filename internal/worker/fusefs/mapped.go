package fusefs

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Listing a process's mappings takes its lock of them. A page fault can hold that lock until the agent
// answers, so no answer may depend on the listing.
const (
	// mappingsTime is how long a request waits for a listing, from its start.
	mappingsTime = 200 * time.Millisecond
	// holdingsTime takes its place where a job fails without the listing.
	holdingsTime = 5 * time.Second
	// maxListings bounds the threads that stuck listings take.
	maxListings = 64
)

// heldFile is a file that a process has open or mapped.
type heldFile struct {
	ino, size  uint64
	path       string
	dev, mount uint64
	kind       uint16 // as in a mode
	rdev       uint64
}

// is compares only the low bits, since an overlay may put a mark of its own in the others.
func (h heldFile) is(node uint64) bool { return uint32(h.ino) == uint32(node) }

// heldAt returns the file that a link in /proc leads to.
func heldAt(link string) (heldFile, error) {
	stat, err := cachedStat(unix.AT_FDCWD, link)
	path, _ := os.Readlink(link) // It may have been closed since.
	return heldFile{stat.Ino, stat.Size, path, unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Mnt_id, stat.Mode & unix.S_IFMT, unix.Mkdev(stat.Rdev_major, stat.Rdev_minor)}, err
}

// held returns the files that the links in one of the thread's directories in /proc lead to.
func (t thread) held(dir string) (files []heldFile) {
	for _, link := range t.links(dir) {
		if file, err := heldAt(link); err == nil {
			files = append(files, file)
		}
	}
	return files
}

func (t thread) openFiles() []heldFile { return t.held("fd") }

type listing struct {
	began time.Time
	done  chan struct{}
	files []heldFile
}

// listings has those that are under way, by process.
var listings = struct {
	sync.Mutex
	of map[string]*listing
}{of: map[string]*listing{}}

// mappedFiles returns nil if it can't tell soon.
func (t thread) mappedFiles() []heldFile {
	files, _ := t.mappedWithin(mappingsTime)
	return files
}

func (t thread) mappedWithin(limit time.Duration) (files []heldFile, known bool) {
	status, _ := t.read("status")
	process := field(status, "Tgid")
	listings.Lock()
	l := listings.of[process]
	if l == nil && len(listings.of) < maxListings {
		l = &listing{began: time.Now(), done: make(chan struct{})}
		listings.of[process] = l
		go func() {
			defer close(l.done)
			l.files = t.held("map_files")
			listings.Lock()
			defer listings.Unlock()
			delete(listings.of, process)
		}()
	}
	listings.Unlock()
	if l == nil {
		return nil, false
	}
	select {
	case <-l.done:
		return l.files, true
	case <-time.After(limit - time.Since(l.began)):
		return nil, false
	}
}

// surelyMaps is true only if a thread's process has a mapping of a node of this very mount.
func (f *FS) surelyMaps(t thread, node uint64) bool {
	return slices.ContainsFunc(t.mappedFiles(), func(h heldFile) bool {
		return h.is(node) && (h.dev == f.dev || slices.Contains(f.overlays(int(t)), h.mount))
	})
}

func hasNode(files []heldFile, node uint64) bool {
	return slices.ContainsFunc(files, func(h heldFile) bool { return h.is(node) })
}
