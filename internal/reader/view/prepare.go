package view

import (
	"context"
	"sync"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// keptShare is the part of the cache that one call of Prepare may fill for the reads that follow.
	keptShare = 8

	maxObtainedBytes = 4 << 20
	// What a file costs of those, and each group of its blocks.
	fileCost, groupCost = 400, 48
	groupBlocks         = 64
)

// Prepare waits until a part of a regular file can be read, or fails as a read of it would. It passes
// over each block's piece that the caller has cached. It needs a read timeout.
//
// At a block's first reading, prefetch takes it for the read, and passes over the calls of ReadAt that then collect the block.
func (v *View) Prepare(ctx context.Context, file *tree.Entry, part tree.Range, cached func(tree.Range) bool) error {
	part.End = min(part.End, file.Size)
	kept := part.Len() <= v.host.blocks.capacity/keptShare
	return v.relisted.try(file, func(file *tree.Entry) error {
		for data := range file.Holes.Data(part) {
			for data.Len() > 0 {
				piece, again := v.firstLacking(file, data, cached)
				if data.Start = piece.End; piece.Len() == 0 {
					continue
				}
				r := v.demandFor(file, piece)
				r.kept, r.again = kept, again
				if err := r.run(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// firstLacking returns the first piece of a part, of up to maxDemand, that isn't cached, and whose blocks have
// all been obtained before, or none. If there is none, it is empty and lies at the part's end.
func (v *View) firstLacking(file *tree.Entry, part tree.Range, cached func(tree.Range) bool) (piece tree.Range, again bool) {
	piece = tree.Range{Start: part.Start, End: part.Start}
	for piece.End < part.End && piece.Len() <= maxDemand-block.Size {
		next := tree.Range{Start: piece.End, End: piece.End + min(block.Size-piece.End%block.Size, part.End-piece.End)}
		skip, obtained := cached(next), file.Size <= block.Size || v.obtained.has(file.Ino, next.Start/block.Size)
		if piece.Len() > 0 && (skip || obtained != again) {
			break
		} else if skip {
			piece.Start = next.End
		}
		piece.End, again = next.End, obtained
	}
	return piece, again
}

// Obtained reports whether the view is known to have obtained all of a file of several blocks.
func (v *View) Obtained(file *tree.Entry) bool {
	lacking := -v.obtained.count(file.Ino)
	for first, end := range block.Runs(file.Stub(), file.Holes) {
		lacking += end - first
	}
	return lacking <= 0
}

// obtained remembers which blocks of its latest files a view has read or prepared. It is nil without a read timeout.
type obtained struct {
	mu    sync.Mutex
	files *lru.Sized[tree.Ino, obtainedFile]
}

type obtainedFile struct {
	groups       map[int64]group
	blocks, cost int64
}

// A group has a bit for each of its blocks. One is prepared until a read reaches its end.
type group struct{ obtained, prepared uint64 }

func newObtained() *obtained {
	return &obtained{files: lru.NewSized[tree.Ino](func(f obtainedFile) int64 { return f.cost })}
}

func (f obtainedFile) groupOf(index int64) (g group, bit uint64) {
	return f.groups[index/groupBlocks], 1 << (index % groupBlocks)
}

// note takes the blocks of a demand that has succeeded.
func (o *obtained) note(r *demand, ids []block.ID) {
	if o == nil || r.again || r.file.Size <= block.Size {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	f, found := o.files.Peek(r.file.Ino)
	if !found {
		f.groups = map[int64]group{}
	}
	for _, id := range ids {
		g, bit := f.groupOf(id.Index)
		if g.obtained&bit == 0 {
			g.obtained, f.blocks = g.obtained|bit, f.blocks+1
		}
		if r.kept {
			g.prepared |= bit
		} else if r.finishes(id) {
			g.prepared &^= bit
		}
		f.groups[id.Index/groupBlocks] = g
	}
	f.cost = fileCost + groupCost*int64(len(f.groups))
	o.files.Add(r.file.Ino, f)
	o.files.Trim(maxObtainedBytes)
}

// prepared reports whether all of these blocks of one file are.
func (o *obtained) prepared(ids []block.ID) bool {
	if o == nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	f, _ := o.files.Peek(ids[0].Stub.Ino)
	for _, id := range ids {
		if g, bit := f.groupOf(id.Index); g.prepared&bit == 0 {
			return false
		}
	}
	return true
}

func (o *obtained) has(file tree.Ino, index int64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, _ := o.files.Get(file)
	g, bit := f.groupOf(index)
	return g.obtained&bit != 0
}

func (o *obtained) count(file tree.Ino) int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, _ := o.files.Peek(file)
	return f.blocks
}
