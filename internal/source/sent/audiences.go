package sent

import (
	"sync"
	"sync/atomic"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

const (
	// maxDirs bounds the directories that are remembered, at about 150 bytes each.
	maxDirs = 1 << 17
	// maxDepth bounds the directories that are looked up for one file. One that lies deeper matches nothing.
	maxDepth = 256
)

// Tree is one snapshot of a catalog.
type Tree interface {
	Snapshot() tree.Snapshot
	Stat(tree.Ino) (tree.Entry, error)
}

// Audiences works out who may get at files. The zero value is ready, for any number of goroutines.
type Audiences struct {
	dirs  sync.Map // dirKey -> access.Reach
	added atomic.Int64
}

type dirKey struct {
	snapshot tree.Version
	dir      tree.Ino
}

// Of returns a file's audience, which is unknown if a directory above it can't be looked up.
func (a *Audiences) Of(t Tree, file *tree.Entry) access.Audience {
	reach, ok := a.reach(t, file.Parent, maxDepth)
	if !ok {
		return access.Audience{}
	}
	return reach.Audience(&file.Attr)
}

func (a *Audiences) reach(t Tree, ino tree.Ino, depth int) (reach access.Reach, ok bool) {
	key := dirKey{t.Snapshot().Version(), ino}
	if known, ok := a.dirs.Load(key); ok {
		return known.(access.Reach), true
	}
	dir, err := t.Stat(ino)
	if err != nil || depth == 0 {
		return reach, false
	}
	if ino != tree.Root {
		if reach, ok = a.reach(t, dir.Parent, depth-1); !ok {
			return reach, false
		}
	}
	if a.added.Add(1)%maxDirs == 0 {
		a.dirs.Clear()
	}
	reach = reach.Into(&dir.Attr)
	a.dirs.Store(key, reach)
	return reach, true
}
