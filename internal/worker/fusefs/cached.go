package fusefs

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	nodeBytes = 8
	// maxRecentWords bounds the memory of the nodes that aren't noted again.
	maxRecentWords = 1 << 13
	// pruneAfter is how many notes must have come since the list was last pruned, besides as many as it then kept.
	pruneAfter = 1 << 20
)

// cached lists the files of which the kernel may have pages, for Drain. It is a file in memory, so that
// the next agent has it too. A FORGET can't take a node off it, since one may arrive after a later read.
type cached struct {
	mu         sync.Mutex
	file       *os.File // nil if there is none
	start, end int64    // of its notes. A hole lies before them.
	unsaved    []uint64 // what the file didn't take
	recent     map[uint64]uint64
	kept       int64 // by the last pruning
	pruning    bool
}

// KeepCached names a file, which should be in memory, through which the agents of this mount tell each
// other of which files the kernel has pages. Call it before Serve.
func (f *FS) KeepCached(path string) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		slog.Warn("the next agent won't know which files a view has read, and its unmount may cut reads short", "error", err)
		return
	}
	c := &f.cached
	c.file = file
	c.start, _ = file.Seek(0, unix.SEEK_DATA) // It fails for an empty file.
	c.end, _ = file.Seek(0, io.SeekEnd)
}

func (c *cached) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.file.Close()
}

// noteCached comes before a read is answered, or pages are pushed.
func (f *FS) noteCached(nodes ...uint64) {
	c := &f.cached
	c.mu.Lock()
	defer c.mu.Unlock()
	var notes []byte
	for _, node := range nodes {
		word, bit := node/64, uint64(1)<<(node%64)
		if c.recent[word]&bit != 0 {
			continue
		} else if c.recent == nil || len(c.recent) == maxRecentWords {
			c.recent = map[uint64]uint64{}
		}
		c.recent[word] |= bit
		notes = binary.NativeEndian.AppendUint64(notes, node)
	}
	if len(notes) == 0 {
		return
	}
	if _, err := c.file.WriteAt(notes, c.end); err == nil {
		c.end += int64(len(notes))
	} else {
		c.unsaved = append(c.unsaved, nodes...)
	}
	if !c.pruning && c.countLocked() >= 2*c.kept+pruneAfter {
		c.pruning = true
		go f.pruneCached()
	}
}

func (c *cached) countLocked() int64 { return (c.end-c.start)/nodeBytes + int64(len(c.unsaved)) }

func (c *cached) nodes() ([]uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodesLocked()
}

func (c *cached) nodesLocked() ([]uint64, error) {
	nodes := make([]uint64, (c.end-c.start)/nodeBytes)
	err := binary.Read(io.NewSectionReader(c.file, c.start, c.end-c.start), binary.NativeEndian, nodes)
	return append(nodes, c.unsaved...), err
}

// pruneCached notes again the nodes that the kernel still has, and only then drops the earlier notes.
func (f *FS) pruneCached() {
	c := &f.cached
	c.mu.Lock()
	nodes, err := c.nodesLocked()
	end, unsaved := c.end, len(c.unsaved)
	c.recent = nil
	c.mu.Unlock()
	if err != nil {
		return // The mount has ended.
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if !errors.Is(f.notify(fuse.NotifyInvalInodeOut{Ino: node, Off: -1}), unix.ENOENT) {
			f.noteCached(node)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = unix.Fallocate(int(c.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, end) // A failure costs only their space.
	c.start, c.unsaved, c.pruning = end, slices.Clone(c.unsaved[unsaved:]), false
	c.kept = c.countLocked()
}
