package catalog

import (
	"bytes"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/tree"
)

// stepsBeforeSeek is how many unwanted versions of a key a scan steps over
// before a seek is cheaper.
const stepsBeforeSeek = 8

// cursor reads one unchanging view of the database, for one goroutine. Reads in
// rising key order are the cheapest. What it returns is good until its next use.
type cursor struct {
	catalog          *Catalog
	it               *pebble.Iterator
	bulk             *bulkReader // if set, it chooses `it` at each move
	held             bool        // whether close releases the database
	seek, limit, key []byte
	// newest was complete before the view was taken. A later snapshot may show in
	// part: Pebble installs an ingest's tables, and may compact some of them into
	// view, before it makes the whole visible.
	newest uint64
}

// newCursor returns a view of the database as it is now.
func (c *Catalog) newCursor() (*cursor, error) { return c.openCursor(nil) }

func (c *Catalog) openCursor(options *pebble.IterOptions) (*cursor, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	newest := c.Newest().Number
	c.viewing.RLock()
	it, err := db.NewIter(options)
	c.viewing.RUnlock()
	if err != nil {
		c.release()
		return nil, err
	}
	return &cursor{catalog: c, it: it, held: true, newest: newest}, nil
}

// clone returns another cursor on the same view. Close it before c.
func (c *cursor) clone() (*cursor, error) {
	it, err := c.it.Clone(pebble.CloneOptions{})
	return &cursor{catalog: c.catalog, it: it, newest: c.newest}, err
}

func (c *cursor) close() {
	if c.bulk != nil {
		c.bulk.closeWindow()
		c.it = c.bulk.cached
	}
	_ = c.it.Close() // It repeats the last read's error.
	if c.held {
		c.catalog.release()
	}
}

// before reports whether a move that was given that limit ended below it. Limits
// keep Pebble from stepping over long runs of deleted keys beyond them.
func (c *cursor) before(state pebble.IterValidityState, limit []byte) bool {
	return state == pebble.IterValid && bytes.Compare(c.it.Key(), limit) < 0
}

func (c *cursor) seekTo(key, limit []byte) bool {
	for bytes.Compare(key, limit) < 0 {
		var end []byte
		if c.bulk != nil {
			c.it, end = c.bulk.iteratorAt(key)
			if c.bulk.err != nil {
				return false
			}
		}
		if state := c.it.SeekGEWithLimit(key, limit); !c.reached(state, end) {
			return c.before(state, limit)
		}
		key = end
	}
	return false
}

func (c *cursor) next(limit []byte) bool {
	var end []byte
	if c.bulk != nil {
		if c.it == c.bulk.cached {
			return c.seekTo(append(bytes.Clone(c.it.Key()), 0), limit)
		}
		c.bulk.moves++
		end = c.bulk.open.Hi
	}
	if state := c.it.NextWithLimit(limit); !c.reached(state, end) {
		return c.before(state, limit)
	}
	return c.seekTo(end, limit)
}

// reached reports whether a move ran into the end of a bulk reader's window.
func (c *cursor) reached(state pebble.IterValidityState, end []byte) bool {
	return end != nil && state == pebble.IterExhausted && c.it.Error() == nil
}

// err tells a failed move from one that found nothing.
func (c *cursor) err() error {
	if c.bulk != nil && c.bulk.err != nil {
		return c.catalog.check(c.bulk.err)
	}
	return c.catalog.check(c.it.Error())
}

// each calls fn for the stored keys from lo to hi, while it returns true.
func (c *cursor) each(lo, hi []byte, fn func(stored, value []byte) bool) error {
	for ok := c.seekTo(lo, hi); ok && fn(c.it.Key(), c.it.Value()); {
		ok = c.next(hi)
	}
	return c.err()
}

// get returns a record's value in a snapshot.
func (c *cursor) get(key []byte, number uint64) ([]byte, error) {
	c.seek, c.limit = versioned(c.seek[:0], key, number), pastVersions(c.limit[:0], key)
	// Only a name with a NUL, which no record has, can find another key's version.
	if c.seekTo(c.seek, c.limit) && len(c.it.Key()) == len(c.seek) {
		return c.it.Value(), nil
	}
	return nil, c.err()
}

// scan calls fn for a snapshot's records in r, while it returns true. Both of
// r's bounds lie in one keyspace.
func (c *cursor) scan(r Range, number uint64, fn func(key, value []byte) bool) error {
	c.key = c.key[:0]
	var answered bool
	var steps int
	for ok := c.seekTo(r.Lo, r.Hi); ok; {
		key, written := splitVersion(c.it.Key())
		if !bytes.Equal(key, c.key) {
			c.key, answered, steps = append(c.key[:0], key...), false, 0
		}
		if !answered && written <= number {
			answered, steps = true, 0
			if value := c.it.Value(); len(value) > 0 && !fn(key, value) {
				break
			}
		}
		switch steps++; {
		case steps <= stepsBeforeSeek:
			ok = c.next(r.Hi)
			continue
		case answered:
			c.seek = pastVersions(c.seek[:0], c.key)
		default:
			c.seek = versioned(c.seek[:0], c.key, number)
		}
		ok = c.seekTo(c.seek, r.Hi)
	}
	return c.err()
}

// scanTree is scan over both keyspaces.
func (c *cursor) scanTree(r Range, number uint64, fn func(key, value []byte) bool) error {
	more := true
	for _, space := range []byte{FilesSpace, NamesSpace} {
		err := c.scan(r.within(space), number, func(key, value []byte) bool {
			more = fn(key, value)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	return nil
}

// versions calls fn for each version of a key, newest first, with the snapshots
// that wrote and replaced it.
func (c *cursor) versions(key []byte, fn func(written, replaced uint64, value []byte)) error {
	c.limit = pastVersions(c.limit[:0], key)
	replaced := uint64(math.MaxUint64)
	return c.each(key, c.limit, func(stored, value []byte) bool {
		_, written := splitVersion(stored)
		fn(written, replaced, value)
		replaced = written
		return true
	})
}

// links calls fn for each name of an inode in a snapshot, while it returns true.
func (c *cursor) links(ino tree.Ino, number uint64, fn func(tree.Link) bool) error {
	r := Range{numbered(nil, FilesSpace, ino), numbered(nil, FilesSpace, ino+1)}
	return c.scan(r, number, func(key, _ []byte) bool {
		k, _ := ParseKey(key)
		return fn(tree.Link{Parent: k.Parent, Name: string(k.Name)})
	})
}

// attr reads the attributes under a name's key in a snapshot.
func (c *cursor) attr(key []byte, number uint64, a *tree.Attr) (found bool, err error) {
	value, err := c.get(key, number)
	if len(value) == 0 {
		return false, err
	}
	return true, c.catalog.check(decodeAttr(value, a))
}

// snapshot returns the listed snapshot with that name.
func (c *cursor) snapshot(v tree.Version) (s tree.Snapshot, err error) {
	key := numbered(nil, snapshotsSpace, v.Number)
	if c.seekTo(key, append(key, 0)) {
		s, err = decodeSnapshot(c.it.Value())
	} else {
		err = c.err()
	}
	if err == nil && (s.Number == 0 || s.Number > c.newest || s.Version() != v) {
		return tree.Snapshot{}, fmt.Errorf("%w: %d", ErrNoSnapshot, v.Number)
	}
	return s, c.catalog.check(err)
}

// expect checks that s is listed, with that digest.
func (c *cursor) expect(s tree.Snapshot) error {
	listed, err := c.snapshot(s.Version())
	if err == nil && !listed.Same(s) {
		return fmt.Errorf("%w: its snapshot %d is another tree", ErrNoSnapshot, s.Number)
	}
	return err
}

// snapshots returns the list, oldest first.
func (c *cursor) snapshots() (list []tree.Snapshot, err error) {
	end := []byte{snapshotsSpace + 1}
	for ok := c.seekTo([]byte{snapshotsSpace, 0}, end); ok; ok = c.next(end) {
		s, err := decodeSnapshot(c.it.Value())
		if err != nil {
			return nil, c.catalog.check(err)
		}
		list = append(list, s)
	}
	return list, c.err()
}
