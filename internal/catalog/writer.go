package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/model/tree"
)

// TableBytes is the length of the keys and values after which a table ends.
const TableBytes = 6 << 20

// writer turns one range's records into tables. It looks up what each record
// replaces, which gives the digest and drops records that change nothing.
//
// In a diff it looks up only names. The files keyspace is their inverse, so the
// stored names say exactly how it must change, and Commit checks that it does.
type writer struct {
	batch *Batch
	keys  Range
	old   *cursor // nil in a seed
	later *cursor // nil unless the batch goes below the newest

	versions, changes *table
	nextChanges       *table
	omitted, unlisted *table
	size              int // of the records in those tables
	added, removed    tally
	unmatched         tree.Digest // its share of the batch's
	last, scratch     []byte
}

func (b *Batch) newWriter(r Range) (w *writer, err error) {
	w = &writer{batch: b, keys: r, versions: b.newTable(), changes: b.newTable(), nextChanges: b.newTable(), omitted: b.newTable(), unlisted: b.newTable()}
	if b.base.Number != 0 {
		if w.old, err = b.stored.newCursor(); err != nil {
			return nil, err
		}
	}
	if b.next.Number != 0 {
		if w.later, err = b.stored.newCursor(); err != nil {
			w.later = nil
			w.close()
			return nil, err
		}
	}
	return w, nil
}

func (w *writer) close() {
	if w.old != nil {
		w.old.close()
	}
	if w.later != nil {
		w.later.close()
	}
}

func (w *writer) put(key, value []byte) error { return w.putOver(key, value, w.stored) }

// stored returns a record's value in the base.
func (w *writer) stored(key []byte) ([]byte, error) { return w.old.get(key, w.batch.base.Number) }

// putOver is put for a caller that has its own way to what is stored.
func (w *writer) putOver(key, value []byte, stored func(key []byte) ([]byte, error)) (err error) {
	if _, ok := ParseKey(key); !ok || !w.keys.Contains(key) || bytes.Compare(w.last, key) >= 0 {
		return fmt.Errorf("%w: %q", ErrRecord, key)
	}
	var old []byte
	switch {
	case w.old == nil:
	case w.batch.mode == Full:
		if err = w.deleteUpTo(key); err == nil {
			old, err = stored(key)
		}
	case key[0] == NamesSpace:
		if old, err = stored(key); err == nil {
			err = w.expectFiles(key, old, value)
		}
	case len(value) == 0:
		old, w.unmatched = Present, w.unmatched.Add(tree.DigestOf(key, Present))
	default:
		w.unmatched = w.unmatched.Sub(tree.DigestOf(key, value))
	}
	if err != nil {
		return err
	}
	w.last = append(w.last[:0], key...)
	return w.replace(key, old, value)
}

// expectFiles notes the changes to the files keyspace that follow from a change
// to a name.
func (w *writer) expectFiles(key, old, value []byte) error {
	var was, is tree.Attr
	if len(old) > 0 {
		if err := decodeAttr(old, &was); err != nil {
			return w.batch.catalog.check(err)
		}
	}
	if len(value) > 0 {
		if _, err := tree.DecodeAttr(value, &is, &tree.Usual); err != nil {
			return fmt.Errorf("%w: %q", ErrRecord, key)
		}
	}
	if was.Ino != is.Ino {
		w.unmatched = w.unmatched.Add(w.inverseDigest(key, is.Ino)).Sub(w.inverseDigest(key, was.Ino))
	}
	return nil
}

// inverseDigest returns the digest of the files record for a name of an inode.
// Inode 0 has none.
func (w *writer) inverseDigest(name []byte, ino tree.Ino) tree.Digest {
	if ino == 0 {
		return tree.Digest{}
	}
	w.scratch = append(numbered(w.scratch[:0], FilesSpace, ino), name[1:]...)
	return tree.DigestOf(w.scratch, Present)
}

// deleteUpTo deletes, in mode Full, the base's records between the last key put
// and end.
func (w *writer) deleteUpTo(end []byte) (err error) {
	if w.old == nil || w.batch.mode != Full {
		return nil
	}
	gap := Range{w.keys.Lo, end}
	if len(w.last) > 0 {
		gap.Lo = pastVersions(nil, w.last)
	}
	scanErr := w.old.scanTree(gap, w.batch.base.Number, func(key, old []byte) bool {
		err = w.replace(key, old, nil)
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

func (w *writer) replace(key, old, value []byte) error {
	if bytes.Equal(old, value) {
		return nil
	}
	w.batch.dirs.note(key)
	if len(old) > 0 {
		w.removed.add(key, old)
	}
	if len(value) > 0 {
		w.added.add(key, value)
	}
	if w.size >= TableBytes {
		if err := w.endTables(); err != nil {
			return err
		}
	}
	w.size += len(key) + len(value)
	var err error
	if w.later != nil {
		err = w.keepNext(key, old, value)
	} else { // The marks are those of the newest.
		err = cmp.Or(w.noteMark(omittedMark, w.omitted, key, old, value), w.noteMark(unlistedMark, w.unlisted, key, old, value))
	}
	if err != nil {
		return err
	}
	w.scratch = versioned(w.scratch[:0], key, w.batch.number)
	if err := w.versions.set(w.scratch, value); err != nil || w.old == nil {
		return err
	}
	w.scratch = changeKey(w.scratch[:0], w.batch.number, key)
	return w.changes.set(w.scratch, value)
}

func (w *writer) endTables() error {
	w.size = 0
	return cmp.Or(w.versions.finish(), w.changes.finish(), w.nextChanges.finish(), w.omitted.finish(), w.unlisted.finish())
}

func (w *writer) finish() error {
	if err := w.deleteUpTo(w.keys.Hi); err != nil {
		return err
	}
	return w.endTables()
}

// table builds a batch's sstables, one after another, each in memory first.
type table struct {
	batch  *Batch
	writer *sstable.Writer // nil until the first record
	memory *objstorage.MemObj
}

var spareTables = sync.Pool{New: func() any { return new(objstorage.MemObj) }}

func (b *Batch) newTable() *table { return &table{batch: b} }

func (t *table) set(key, value []byte) error { return t.open().Set(key, value) }

func (t *table) delete(key []byte) error { return t.open().Delete(key) }

func (t *table) open() *sstable.Writer {
	if t.writer == nil {
		t.memory = spareTables.Get().(*objstorage.MemObj)
		t.memory.Abort() // This empties it.
		t.writer = sstable.NewWriter(t.memory, t.batch.db.tableOptions)
	}
	return t.writer
}

// finish syncs the table to disk, unless it is empty.
func (t *table) finish() error {
	if t.writer == nil {
		return nil
	}
	defer spareTables.Put(t.memory)
	err := t.writer.Close()
	t.writer = nil
	if err != nil {
		return err
	}
	b := t.batch
	path := b.catalog.scratchPath()
	file, err := b.catalog.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b.mu.Lock()
	b.tables = append(b.tables, path)
	b.mu.Unlock()
	_, err = file.Write(t.memory.Data())
	return cmp.Or(err, file.Sync(), file.Close())
}
