package catalog

import (
	"bytes"

	"farsnap/internal/model/tree"
)

// mark is an xattr by which the source says that it has left something out. The names that have
// one are indexed in a keyspace.
type mark struct {
	space byte
	xattr []byte
	is    func(*tree.Attr) bool
}

var (
	omittedMark  = &mark{omittedSpace, []byte(tree.OmittedXattr), (*tree.Attr).XattrsOmitted}
	unlistedMark = &mark{unlistedSpace, []byte(tree.UnreadableXattr), func(a *tree.Attr) bool { return a.IsUnlisted() || a.IsGap() }}
)

// in reports whether a stored value has the mark.
func (m *mark) in(value []byte) bool {
	if !bytes.Contains(value, m.xattr) {
		return false
	}
	var a tree.Attr
	return decodeAttr(value, &a) == nil && m.is(&a)
}

// noteMark keeps a mark's index in step with a change to a record.
func (w *writer) noteMark(m *mark, index *table, key, old, value []byte) error {
	was, is := m.in(old), m.in(value)
	if was == is {
		return nil
	}
	w.scratch = append(append(w.scratch[:0], m.space), key...)
	if is {
		return index.set(w.scratch, nil)
	}
	return index.delete(w.scratch)
}

// Omitted calls fn, while it returns true, for each name whose xattrs are omitted.
// It is complete only for the newest snapshot.
func (r *Reader) Omitted(fn func(tree.Entry) bool) error { return r.marked(omittedMark, fn) }

// Unlisted is Omitted for the directories that the source couldn't list.
func (r *Reader) Unlisted(fn func(tree.Entry) bool) error {
	return r.marked(unlistedMark, func(e tree.Entry) bool { return e.IsGap() || fn(e) })
}

// Gaps is Omitted for the directories that stand for nested subvolumes and mounts.
func (r *Reader) Gaps(fn func(tree.Entry) bool) error {
	return r.marked(unlistedMark, func(e tree.Entry) bool { return !e.IsGap() || fn(e) })
}

func (r *Reader) marked(m *mark, fn func(tree.Entry) bool) (err error) {
	index, err := r.points.clone()
	if err != nil {
		return err
	}
	defer index.close()
	indexErr := index.each([]byte{m.space}, []byte{m.space + 1}, func(stored, _ []byte) bool {
		k, _ := ParseKey(stored[1:])
		e := tree.Entry{Link: tree.Link{Parent: k.Parent, Name: string(k.Name)}}
		if _, err = r.points.attr(stored[1:], r.snapshot.Number, &e.Attr); err != nil {
			return false
		}
		return !m.is(&e.Attr) || fn(e) // A rollback leaves keys behind.
	})
	if err != nil {
		return err
	}
	return indexErr
}
