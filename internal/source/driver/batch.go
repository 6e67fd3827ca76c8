package driver

import (
	"context"

	"farsnap/internal/model/tree"
)

// batchBytes is about how much memory a Batch keeps before it emits.
const batchBytes = 256 << 10

// Deleted returns what Changes emits for an inode number that is out of use.
func Deleted(ino tree.Ino) File { return File{Attr: tree.Attr{FileID: tree.FileID{Ino: ino}}} }

// Batch gathers one goroutine's files for an Emit.
type Batch struct {
	ctx   context.Context
	emit  Emit
	files []File
	bytes int
}

// NewBatch returns a Batch that fails once ctx has ended.
func NewBatch(ctx context.Context, emit Emit) *Batch { return &Batch{ctx: ctx, emit: emit} }

// Add takes a file, and emits the batch if that fills it.
func (b *Batch) Add(f File) error {
	b.files = append(b.files, f)
	b.bytes += 192 + 64*len(f.Links) + len(f.Attr.Target)
	for _, x := range f.Attr.Xattrs {
		b.bytes += 64 + len(x.Name) + len(x.Value)
	}
	if b.bytes < batchBytes {
		return nil
	}
	return b.Flush()
}

// Flush emits what is left.
func (b *Batch) Flush() error {
	files := b.files
	b.files, b.bytes = b.files[:0], 0
	if err := b.ctx.Err(); err != nil || len(files) == 0 {
		return err
	}
	return b.emit(files)
}
