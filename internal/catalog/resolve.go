package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"farsnap/internal/catalog/extsort"
	"farsnap/internal/driver"
	"farsnap/internal/tree"
)

// resolveBatch is how many changed files have their old entries looked up
// together, in key order.
const resolveBatch = 32 << 10

// sortChanges turns changed files into records. It sorts them by inode first, so
// that finding their old names is one pass over the files keyspace.
func (b *Batch) sortChanges(ctx context.Context, records *extsort.Sorter, fresh tree.Version, produce func(driver.Emit) error) error {
	files, err := b.catalog.newSorter(Changes)
	if err != nil {
		return err
	}
	defer files.Close()
	if err := sortFiles(ctx, files, produce, (*recorder).change); err != nil {
		return err
	}
	err = inParallel(ctx, AllWorkers(), Range{}.Cut(files.Splits(4*AllWorkers())), func(r Range) error {
		cur, err := b.catalog.newCursor()
		if err != nil {
			return err
		}
		defer cur.close()
		res := resolver{old: cur, base: b.base.Number, fresh: fresh, records: records}
		if err := files.Merge(r.Lo, r.Hi, res.add); err != nil {
			return err
		}
		return res.flush()
	})
	if err != nil {
		return err
	}
	return records.Finish()
}

// change records f under its inode number: SameContents, the attributes, and
// each link's parent and name, ended by a NUL.
func (r *recorder) change(f *driver.File) {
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

func decodeChange(value []byte, f *driver.File) error {
	rest, err := tree.DecodeAttr(value[1:], &f.Attr, &tree.Usual)
	f.SameContents = value[0] == 1
	for len(rest) > 0 {
		end := 8 + slices.Index(rest[8:], 0)
		f.Links = append(f.Links, tree.Link{Parent: inoAt(rest), Name: string(rest[8:end])})
		rest = rest[end+1:]
	}
	return err
}

// resolver compares changed files, given in inode order, with the base snapshot.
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
	driver.File
	oldLinks []tree.Link
	contents tree.Version
}

func (r *resolver) add(_, value []byte) error {
	c := changedFile{contents: r.fresh}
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
	r.pending, r.size = append(r.pending, c), r.size+len(value)
	if err != nil || len(r.pending) < resolveBatch && r.size < TableBytes {
		return err
	}
	return r.flush()
}

func (r *resolver) flush() error {
	var kept []*changedFile
	for i := range r.pending {
		if c := &r.pending[i]; c.SameContents && c.Attr.IsRegular() && len(c.oldLinks) > 0 {
			kept = append(kept, c)
		}
	}
	slices.SortFunc(kept, func(a, b *changedFile) int {
		x, y := &a.oldLinks[0], &b.oldLinks[0]
		return cmp.Or(cmp.Compare(x.Parent, y.Parent), strings.Compare(x.Name, y.Name))
	})
	var was tree.Attr
	for _, c := range kept {
		found, err := r.old.attr(c.oldLinks[0], r.base, &was)
		if err != nil {
			return err
		}
		if found && was.IsRegular() && was.FileID == c.Attr.FileID && was.Size == c.Attr.Size {
			c.contents = was.Version
		}
	}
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
			into.file(&c.File, c.contents, old)
			if clear(old); len(c.oldLinks) > 8 {
				old = map[tree.Link]bool{} // A grown map stays slow to range over.
			}
		}
		return nil
	})
}
