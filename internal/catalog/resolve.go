package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"farsnap/internal/catalog/extsort"
	"farsnap/internal/model/tree"
)

// resolveBytes is about how much of the changed files is recorded at a time.
const resolveBytes = 32 << 10

// sortChanges turns changed files into records. It sorts them by inode first, so
// that finding their old names is one pass over the files keyspace.
func (b *Batch) sortChanges(ctx context.Context, records *extsort.Sorter, fresh tree.Version, produce func(tree.Emit) error) error {
	files, err := b.catalog.newSorter(Changes)
	if err != nil {
		return err
	}
	defer files.Close()
	if err := sortFiles(ctx, files, produce, (*recorder).change); err != nil {
		return err
	}
	err = inParallel(ctx, min(AllWorkers(), files.Merges()), Range{}.Cut(files.Splits(4*AllWorkers())), func(r Range) error {
		return b.stored.read(func(cur *cursor) error {
			res := resolver{old: cur, base: b.base.Number, fresh: fresh, records: records}
			if err := files.Merge(r.Lo, r.Hi, res.add); err != nil {
				return err
			}
			return res.flush()
		})
	})
	if err != nil {
		return err
	}
	return records.Finish()
}

// change records f under its inode number: SameContents, the attributes, and
// each link's parent and name, ended by a NUL.
func (r *recorder) change(f *tree.File) {
	r.value = append(r.value[:0], 0)
	if f.SameContents {
		r.value[0] = 1
	}
	r.value = tree.AppendAttr(r.value, &f.Attr, &tree.Usual)
	for _, l := range f.Links {
		r.value = append(append(binary.BigEndian.AppendUint64(r.value, uint64(l.Parent)), l.Name...), 0)
	}
	r.key = binary.BigEndian.AppendUint64(r.key[:0], uint64(f.Attr.Ino))
	r.buffer.Put(r.key, r.value)
}

func decodeChange(value []byte, f *tree.File) error {
	rest, err := tree.DecodeAttr(value[1:], &f.Attr, &tree.Usual)
	f.SameContents = value[0] == 1
	for len(rest) > 0 {
		end := 8 + slices.Index(rest[8:], 0)
		f.Links = append(f.Links, tree.Link{Parent: inoAt(rest), Name: string(rest[8:end])})
		rest = rest[end+1:]
	}
	return err
}

// resolver finds the old names of changed files, given in inode order.
type resolver struct {
	old     *cursor
	base    uint64
	fresh   tree.Version
	records *extsort.Sorter
	pending []changedFile
	size    int // of the pending files, encoded
	last    tree.Ino
}

type changedFile struct {
	tree.File
	oldLinks []tree.Link
}

func (r *resolver) add(_, value []byte) error {
	r.pending = append(r.pending, changedFile{})
	c := &r.pending[len(r.pending)-1]
	if err := decodeChange(value, &c.File); err != nil {
		return err
	}
	if c.Attr.Ino == r.last {
		return fmt.Errorf("the driver reported inode %d twice", r.last)
	}
	r.last = c.Attr.Ino
	err := r.old.links(c.Attr.Ino, r.base, func(l tree.Link) bool {
		c.oldLinks = append(c.oldLinks, l)
		return true
	})
	if r.size += len(value); err != nil || r.size < resolveBytes {
		return err
	}
	return r.flush()
}

func (r *resolver) flush() error {
	pending := r.pending
	r.pending, r.size = r.pending[:0], 0
	return r.records.Add(func(buffer *extsort.Buffer) error {
		into := recorder{buffer: buffer}
		old := map[tree.Link]bool{}
		for i := range pending {
			c := &pending[i]
			for _, l := range c.oldLinks {
				old[l] = true
			}
			into.formerly = into.formerly[:0]
			if c.SameContents && c.Attr.IsRegular() && len(c.oldLinks) > 0 {
				into.formerly = nameKey(into.formerly, c.oldLinks[0])
			}
			into.file(&c.File, r.fresh, old)
			clear(old)
			if len(c.oldLinks) > 8 {
				old = map[tree.Link]bool{} // A grown map stays slow to range over.
			}
		}
		return nil
	})
}
