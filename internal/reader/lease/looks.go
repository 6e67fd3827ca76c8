package lease

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// These stand in a look for a name, which no file has.
const (
	// Listing is a directory's names and their types.
	Listing   = "."
	someName  = ""
	everyName = "/"
)

// A lease remembers so many names, and after those directories, in about 20 MB. With more, it may have looked anywhere.
const maxNames, maxLooks = 500_000, 900_000

// looks is what a lease's views have shown, so that a finding elsewhere fails none of their jobs.
type looks struct {
	kept bool // set before the lease has a view
	mu   sync.Mutex
	keys map[uint64]struct{} // nil if they aren't known
	file *os.File            // has them too, unless it is nil
}

func keyOf(dir tree.Ino, name string) uint64 { return xxh3.HashStringSeed(name, uint64(dir)) }

// beginLooks takes what is known as the pin is granted.
func (l *Lease) beginLooks(source *pb.SourceNews) {
	if source.GetAudits() {
		l.looks.mu.Lock()
		l.looks.kept, l.looks.keys = true, map[uint64]struct{}{}
		l.looks.mu.Unlock()
	}
	l.RecallWrong(source.GetOmissions()...)
}

// Audited reports whether the snapshot may yet be found wrong, so that looks count.
func (l *Lease) Audited() bool { return l.looks.kept }

// LookIn comes before a view shows whether a name exists, or anything of its file. It returns Wrong.
//
//	view:    notes the name, then loads what is wrong
//	renewal: stores what is wrong under the same lock, having read the names
func (l *Lease) LookIn(dir tree.Ino, name string) *Wrong {
	if k := &l.looks; k.kept {
		k.mu.Lock()
		if len(k.keys) >= maxNames && name != Listing {
			name = everyName
		}
		k.addLocked(keyOf(dir, someName))
		k.addLocked(keyOf(dir, name))
		k.mu.Unlock()
	}
	return l.Wrong()
}

func (k *looks) addLocked(key uint64) {
	if _, old := k.keys[key]; old || k.keys == nil {
		return
	} else if len(k.keys) == maxLooks {
		k.keys = nil
		k.dropFileLocked()
		return
	}
	k.keys[key] = struct{}{}
	if k.file != nil {
		k.writeLocked(binary.NativeEndian.AppendUint64(nil, key))
	}
}

func (k *looks) writeLocked(keys []byte) {
	if _, err := k.file.Write(keys); err != nil {
		warnOfLostLooks(err)
		k.dropFileLocked()
	}
}

func warnOfLostLooks(err error) {
	slog.Warn("the next agent won't know where a view has looked, so any finding of an audit would fail its jobs", "error", err)
}

func (k *looks) dropFileLocked() {
	if k.file != nil {
		_ = os.Remove(k.file.Name()) // Its view may have ended.
		k.file.Close()
		k.file = nil
	}
}

// KeepLooks names a new file, which should be in memory, from which ResumeLooks can take them.
func (l *Lease) KeepLooks(path string) {
	k := &l.looks
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys == nil {
		return
	}
	var err error
	if k.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		warnOfLostLooks(err)
		return
	}
	var keys []byte
	for key := range k.keys {
		keys = binary.NativeEndian.AppendUint64(keys, key)
	}
	k.writeLocked(keys)
}

// ResumeLooks goes on with the file of KeepLooks, if there is one. Call it before the lease has a view.
func (l *Lease) ResumeLooks(path string) {
	k := &l.looks
	k.mu.Lock()
	defer k.mu.Unlock()
	keys, err := os.ReadFile(path)
	if err == nil {
		k.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			warnOfLostLooks(errors.Join(err, os.Remove(path)))
		}
		return
	}
	k.kept, k.keys = true, map[uint64]struct{}{}
	for ; len(keys) >= 8; keys = keys[8:] {
		k.keys[binary.NativeEndian.Uint64(keys)] = struct{}{}
	}
}

// endLooks follows the end of the lease's views.
func (l *Lease) endLooks() {
	l.looks.mu.Lock()
	defer l.looks.mu.Unlock()
	l.looks.dropFileLocked()
}

func (k *looks) reachLocked(o *pb.Omission) bool {
	has := func(dir uint64, name string) bool {
		_, found := k.keys[keyOf(tree.Ino(dir), name)]
		return found
	}
	return o.Whole || k.keys == nil || slices.ContainsFunc(o.Names, func(n *pb.WrongName) bool {
		if n.Below {
			return has(n.Ino, someName)
		}
		return has(n.Parent, n.Link().Name) || has(n.Parent, everyName) || !n.Listed && has(n.Parent, Listing)
	})
}
