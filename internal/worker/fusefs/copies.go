package fusefs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// overlayfs maps the file that a descriptor was opened on, even once it has copied that up. Reads go to the copy.
// So at a copy-up the view drops the file's pages, and fails each later fault: nothing else can ask for them.

var errStaleMapping = errors.New("the job maps a descriptor from before it first changed the file, which would give old bytes; " +
	"open the file for writing first, as with `: >>FILE`")

// Layer describes the one writable layer that lies over a view.
type Layer struct {
	User access.User
	Top  string // the path of the view's top
	// Copies names a file, which should be in memory, through which the agents of this mount tell each other of the layer's copy-ups.
	Copies string
	// Links returns the names of an inode, or only some if it reports more. It is nil unless the layer's writes are kept.
	Links func(context.Context, tree.Ino) (links []tree.Link, more bool, err error)
}

// copied says what a copy-up has done to a node.
type copied uint8

const (
	// copiedToWrite fails all faults. copiedAsIs, as for a chmod, fails only those of shared mappings: the contents may never
	// change, and git maps a pack after it has set its time.
	copiedToWrite copied = 1 << iota
	copiedAsIs
	copiedLinked // The file has several names.
)

// copyNote is the record of one copy-up.
type copyNote struct {
	Node uint64
	How  copied
	_    [7]byte // No note lies across two pages, so a write is whole or fails.
}

// underLayer is the state of a view under a layer. The layer's count of inodes bounds it.
type underLayer struct {
	Layer
	lastTwins lastTwins
	roster    roster

	mu     sync.Mutex
	notes  *os.File
	broken error // why the notes can't be trusted
	nodes  map[uint64]copied
	pushes map[*[]uint64]bool      // the nodes of which a loader is giving the kernel pages
	dirs   map[tree.Ino]tree.Entry // see namedDir
}

// LieUnder says that only that layer uses the view. Call it before Serve.
func (f *FS) LieUnder(layer Layer) {
	u := &underLayer{Layer: layer, nodes: map[uint64]copied{}, pushes: map[*[]uint64]bool{}, dirs: map[tree.Ino]tree.Entry{}}
	u.notes, u.broken = os.OpenFile(layer.Copies, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	for note := (copyNote{}); u.broken == nil; u.nodes[note.Node] |= note.How {
		u.broken = binary.Read(u.notes, binary.NativeEndian, &note)
	}
	if errors.Is(u.broken, io.EOF) {
		u.broken = nil
	}
	context.AfterFunc(f.live, func() { u.notes.Close() })
	f.under = u
}

func (f *FS) howCopied(node uint64) copied {
	if f.under == nil {
		return 0
	}
	f.under.mu.Lock()
	defer f.under.mu.Unlock()
	return f.under.nodes[node]
}

// IsCopied reports whether the kernel must get no pages of a node. A push asks for each of its nodes.
func (f *FS) IsCopied(node uint64) bool { return f.howCopied(node)&^copiedLinked != 0 }

func (u *underLayer) notePush(nodes []uint64) (done func()) {
	if u == nil {
		return func() {}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.pushes[&nodes] = true
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.pushes, &nodes)
	}
}

// noteCopy must succeed before a copy-up does.
func (f *FS) noteCopy(node uint64, how copied) error {
	u := f.under
	u.mu.Lock()
	err := u.broken
	if err == nil {
		err = binary.Write(u.notes, binary.NativeEndian, copyNote{Node: node, How: how})
	}
	if err == nil {
		u.nodes[node] |= how
	}
	isPushed := false
	for nodes := range u.pushes {
		isPushed = isPushed || slices.Contains(*nodes, node)
	}
	u.mu.Unlock()
	if err != nil {
		return fmt.Errorf("note a layer's copy of a file: %w", err)
	} else if !f.IsCopied(node) {
		return nil
	}
	if isPushed { // It may wait for a lock that the copy-up has, so it can't be waited for.
		f.endLoader()
	}
	if slices.ContainsFunc(f.waiting.of(opRead), func(w waiter) bool { return w.in.NodeId == node }) {
		return f.evict([]uint64{node}) // That waits for the read, which this process must live to answer.
	}
	f.invalidate(fuse.NotifyInvalInodeOut{Ino: node})
	return nil
}

// checkCopied fails a read whose pages a mapping would show after their file has changed.
func (f *FS) checkCopied(c *call) error {
	t, node := thread(c.in.Pid), c.in.NodeId
	if !f.IsCopied(node) || !c.mayBeReadAhead() { // A direct read leaves no page.
		return nil
	}
	c.Done()
	if f.howCopied(node)&copiedToWrite == 0 && !t.mapsShared(tree.Ino(node)) {
		return nil
	}
	if !t.settle().within("ovl_read_iter", "ovl_splice_read", "ovl_copy_up") { // The copy-up has yet to end, or has failed.
		return errStaleMapping
	}
	go func() { _ = f.evict([]uint64{node}) }() // It fails only once the mount has ended.
	return nil
}

// mapsShared reports whether the thread's process has a shared mapping of a file with that number. See mappingsTime for why it may not learn that.
func (t thread) mapsShared(ino tree.Ino) bool {
	found := make(chan bool, 1)
	go func() {
		found <- slices.ContainsFunc(t.mappingsOf(ino), func(m mapping) bool { return m.shared })
	}()
	select {
	case shared := <-found:
		return shared
	case <-time.After(holdingsTime):
		return false
	}
}

type mapping struct {
	start, end uint64
	shared     bool
}

// mappingsOf goes by the inode's number alone.
func (t thread) mappingsOf(ino tree.Ino) (found []mapping) {
	text, _ := t.read("maps") // The process may have ended.
	for line := range strings.Lines(text) {
		fields := strings.Fields(line) // the range, permissions, offset, device and inode
		if len(fields) < 5 {
			continue
		}
		if number, _ := strconv.ParseUint(fields[4], 10, 64); number != 0 && (heldFile{ino: number}).is(ino.Shown()) {
			m := mapping{shared: strings.HasSuffix(fields[1], "s")}
			_, _ = fmt.Sscanf(fields[0], "%x-%x", &m.start, &m.end) // The kernel wrote it.
			found = append(found, m)
		}
	}
	return found
}
