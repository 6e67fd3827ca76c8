package keep

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"time"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

// A diff holds up all rules. So once it has taken diffPatience, each further directory that it touches is listed again in its rule's turns.
const diffPatience = 2 * time.Second

// advance moves the index to a later snapshot. It reads the diff once, however many rules there are.
// Steps that have yet to be taken watch nothing, and will find the new tree. After an error the index is of no use.
func (x *index) advance(ctx context.Context, to tree.Snapshot, patience time.Duration) error {
	from, began := x.snapshot, time.Now()
	if x.snapshot = to; len(x.watchers) == 0 {
		return nil
	}
	before, err := x.catalog.At(from.Version())
	if err != nil {
		return err
	}
	defer before.Close()
	return x.reading(func() (failure error) {
		names := catalog.Range{Lo: []byte{catalog.NamesSpace}, Hi: []byte{catalog.NamesSpace + 1}}
		err := x.catalog.Diff(ctx, from, to, names, func(key, _ []byte) bool {
			k, _ := catalog.ParseKey(key)
			if x.watchers[tree.Link{Parent: k.Parent}] != nil || x.watchers[tree.Link{Parent: k.Parent, Name: string(k.Name)}] != nil {
				failure = x.change(before, tree.Link{Parent: k.Parent, Name: string(k.Name)}, began.Add(patience))
			}
			return failure == nil
		})
		return cmp.Or(err, failure)
	})
}

// change repeats what has depended on one name.
func (x *index) change(before *catalog.Reader, link tree.Link, deadline time.Time) error {
	old, oldErr := entryOf(before, link)
	now, err := entryOf(x.reader, link)
	if err = cmp.Or(oldErr, err); err != nil || reflect.DeepEqual(essence(old.Attr), essence(now.Attr)) {
		return err
	}
	lookups := x.watchers.of(link)
	for _, s := range lookups {
		if s.done {
			x.repeat(s)
		}
	}
	listings := x.watchers.of(tree.Link{Parent: link.Parent})
	var passed []*step // the listings that are beyond that name
	for _, s := range listings {
		if s.dropped || !s.done && link.Name > s.after {
			continue
		} else if time.Now().After(deadline) {
			x.repeat(s)
			continue
		}
		if x.watchers.drop(s, link.Name); old.IsRegular() {
			err = cmp.Or(err, x.visitIn(before, s, &old, s.removeFile))
		}
		passed = append(passed, s)
	}
	for _, s := range slices.Concat(lookups, listings) {
		s.rule.noteArrival(link, &old.Attr, &now.Attr)
	}
	for _, s := range passed {
		if now.Mode != 0 && !s.dropped {
			err = cmp.Or(err, x.visit(s, &now, func(e *tree.Entry) { s.addFile(e); s.rule.want(s, link.Name) }))
		}
	}
	return err
}

func (x *index) repeat(s *step) {
	if s.done {
		s.rule.todo = append(s.rule.todo, s)
	}
	x.watchers.undo(s)
}

// entryOf returns the zero entry for a name that the snapshot lacks.
func entryOf(r *catalog.Reader, link tree.Link) (tree.Entry, error) {
	e, err := r.Lookup(link.Parent, link.Name)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return e, err
}

// essence leaves out what no match depends on. A directory's times change with each of its entries.
func essence(a tree.Attr) tree.Attr {
	if a.Mtime, a.Ctime, a.Nlink, a.Blocks = (tree.Time{}), (tree.Time{}), min(a.Nlink, 2), 0; a.IsDir() {
		a.Size, a.Nlink = 0, 0
	}
	return a
}
