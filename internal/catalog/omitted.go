package catalog

import (
	"bytes"

	"farsnap/internal/model/tree"
)

// isOmitted reports whether a stored value is of a file whose xattrs are omitted.
func isOmitted(value []byte) bool {
	if !bytes.Contains(value, []byte(tree.OmittedXattr)) {
		return false
	}
	var a tree.Attr
	return decodeAttr(value, &a) == nil && a.XattrsOmitted()
}

// noteOmitted keeps the omitted keyspace in step with a change to a record.
func (w *writer) noteOmitted(key, old, value []byte) error {
	was, is := isOmitted(old), isOmitted(value)
	if was == is {
		return nil
	}
	w.scratch = append(append(w.scratch[:0], omittedSpace), key...)
	if is {
		return w.omitted.set(w.scratch, nil)
	}
	return w.omitted.delete(w.scratch)
}

// Omitted calls fn, while it returns true, for each name whose xattrs are omitted.
// It is complete only for the newest snapshot.
func (r *Reader) Omitted(fn func(tree.Entry) bool) (err error) {
	index, err := r.points.clone()
	if err != nil {
		return err
	}
	defer index.close()
	indexErr := index.each([]byte{omittedSpace}, []byte{omittedSpace + 1}, func(stored, _ []byte) bool {
		k, _ := ParseKey(stored[1:])
		e := tree.Entry{Link: tree.Link{Parent: k.Parent, Name: string(k.Name)}}
		if _, err = r.points.attr(stored[1:], r.snapshot.Number, &e.Attr); err != nil {
			return false
		}
		return !e.XattrsOmitted() || fn(e) // A rollback leaves keys behind.
	})
	if err != nil {
		return err
	}
	return indexErr
}
