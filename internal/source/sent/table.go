package sent

import (
	"sync"
	"time"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// A full table forgets the oldest of its generations.
	generations = 4
	// What a block, a file and a file's place in generation.numbers take in memory.
	blockBytes, fileBytes, numberBytes = 16, 48, 64
	// settled is when a copy takes the first one's place, since the newer is evicted or deleted later.
	// If it did so at once, copies that are read together would each wait for the one before.
	settled = 5 * time.Second
	// A table has room for one successor to so many of its bytes.
	bytesPerSuccessor = 1024
)

// key is a fingerprint of a block's bytes, its place in its file, its audience and its destination.
// As two halves it packs tighter in a map.
type key [2]uint32

type file struct {
	stub     tree.Stub
	audience access.Audience
}

// table maps keys to files. Its bulk has no pointers, so it gives the garbage collector no work.
type table struct {
	limit int // in bytes

	mu          sync.Mutex
	generations []*generation // newest first
	added       int           // bytes, since the newest began
	successors  []successor   // oldest first
}

type generation struct {
	blocks  map[key]uint32 // indexes into files
	files   []file
	numbers map[file]uint32 // of the files that have several blocks
}

// successor is a copy that will take the place of the file that its key has, unless another has by then.
// So the copies of those seconds share one original, whose look-up and digest serve them all.
type successor struct {
	key  key
	of   tree.Stub
	file file
	due  time.Time
}

// match reports whether the key has another file that suits. Otherwise f is entered as its file.
func (t *table) match(own key, f file, now time.Time, suits func(file) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; len(t.successors) > 0 && now.After(t.successors[0].due); t.successors = t.successors[1:] {
		next := &t.successors[0]
		if present, g := t.getLocked(next.key); g == nil || present.stub == next.of {
			t.setLocked(g, next.key, next.file)
		}
	}
	first, g := t.getLocked(own)
	if g != nil && first.stub != f.stub && suits(first) {
		if len(t.successors) < t.limit/bytesPerSuccessor {
			t.successors = append(t.successors, successor{own, first.stub, f, now.Add(settled)})
		}
		return true
	}
	t.setLocked(g, own, f)
	return false
}

func (t *table) replaceLocked(k key, f file) {
	_, g := t.getLocked(k)
	t.setLocked(g, k, f)
}

func (t *table) getLocked(k key) (file, *generation) {
	for _, g := range t.generations {
		if number, ok := g.blocks[k]; ok {
			return g.files[number], g
		}
	}
	return file{}, nil
}

// setLocked takes the generation that has the key, or nil.
func (t *table) setLocked(g *generation, k key, f file) {
	several := f.stub.Size > block.Size
	if g != nil && !several {
		g.files[g.blocks[k]] = f
		return
	}
	if len(t.generations) == 0 || t.added >= t.limit/generations {
		newest := &generation{blocks: map[key]uint32{}, numbers: map[file]uint32{}}
		t.generations, t.added = append([]*generation{newest}, t.generations[:min(len(t.generations), generations-1)]...), 0
	}
	if g == nil {
		g = t.generations[0]
		t.added += blockBytes
	}
	number, known := g.numbers[f]
	if !known {
		number, g.files = uint32(len(g.files)), append(g.files, f)
		if t.added += fileBytes; several {
			g.numbers[f] = number
			t.added += numberBytes
		}
	}
	g.blocks[k] = number
}
