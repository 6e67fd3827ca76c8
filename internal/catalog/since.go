package catalog

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"farsnap/internal/model/tree"
)

// WriteSince is Write, in mode Changes, for records that are the difference from an older
// snapshot than the base. Whatever else has changed since that one is put back as it was.
func (b *Batch) WriteSince(ctx context.Context, older tree.Snapshot, r Range, fill func(put func(key, value []byte) error) error) error {
	type record struct{ key, was, is []byte }
	var failed error
	next, stop := iter.Pull(func(yield func(record) bool) {
		failed = b.catalog.eachChange(ctx, older, b.base, r, func(cur *cursor, ch change) error {
			was, err := cur.get(ch.key, older.Number)
			if err == nil && !yield(record{ch.key, was, ch.value}) {
				return errEnough
			}
			return err
		})
	})
	defer stop()
	between, more := next()
	return b.Write(r, func(put func(key, value []byte) error) error {
		// The writer takes each record for a change.
		settle := func(value []byte) (err error) {
			if !bytes.Equal(value, between.is) {
				err = put(between.key, value)
			}
			between, more = next()
			return err
		}
		undoBefore := func(key []byte) (err error) {
			for err == nil && more && (key == nil || bytes.Compare(between.key, key) < 0) {
				err = settle(between.was)
			}
			return errors.Join(err, failed)
		}
		err := fill(func(key, value []byte) error {
			if err := undoBefore(key); err != nil {
				return err
			} else if more && bytes.Equal(between.key, key) {
				return settle(value)
			}
			return put(key, value)
		})
		if err != nil {
			return err
		}
		return undoBefore(nil)
	})
}
