package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"farsnap/internal/model/tree"
)

// Mode says how a new snapshot's records relate to its base: the newest complete one below it.
type Mode int

const (
	// Changes gives what differs from the base.
	Changes Mode = iota
	// Full gives the whole tree: what it leaves out is gone.
	Full
)

// Batch builds a snapshot. Nothing shows before Commit. A catalog has one
// open batch at a time.
type Batch struct {
	catalog *Catalog
	db      *database
	base    tree.Snapshot
	next    tree.Snapshot // set if the batch goes below the newest; it then has the sweeping token too
	stored  *tableSet     // has the base
	number  uint64
	mode    Mode
	dirs    *dirChanges

	mu     sync.Mutex
	tables []string
	sum    tally // of the base and all that has been written
	// The digest of what the written names imply for the files keyspace, less that
	// of what was written there. A diff may be committed only if it comes to zero.
	unmatched tree.Digest
}

// tally is what a snapshot says of its records.
type tally struct {
	digest  tree.Digest
	entries int64
}

func (t *tally) add(key, value []byte) {
	t.digest = t.digest.Add(tree.DigestOf(key, value))
	if key[0] == NamesSpace {
		t.entries++
	}
}

func (t tally) plus(o tally) tally  { return tally{t.digest.Add(o.digest), t.entries + o.entries} }
func (t tally) minus(o tally) tally { return tally{t.digest.Sub(o.digest), t.entries - o.entries} }

func (t tally) matches(s tree.Snapshot) error {
	if t != (tally{s.Digest, s.Entries}) {
		return fmt.Errorf("%w: snapshot %d should have %d entries with digest %s, and has %d with %s",
			ErrDigest, s.Number, s.Entries, s.Digest, t.entries, t.digest)
	}
	return nil
}

func lock(ctx context.Context, token chan struct{}) error {
	select {
	case token <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Begin starts a snapshot with a number that none has, once no other
// batch is open. The caller must Close it.
func (c *Catalog) Begin(ctx context.Context, number uint64, mode Mode) (*Batch, error) {
	if err := lock(ctx, c.writing); err != nil {
		return nil, err
	}
	db, err := c.acquire()
	if err != nil {
		<-c.writing
		return nil, err
	}
	base := c.Before(number)
	b := &Batch{catalog: c, db: db, base: base, number: number, mode: mode, sum: tally{base.Digest, base.Entries}}
	if number > c.Newest().Number {
		err = c.purge(ctx, db)
	} else if err = lock(ctx, c.sweeping); err == nil {
		err = b.goBelow(ctx)
	}
	if err == nil {
		b.stored, err = c.newTableSet()
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.dirs = c.dirChangesFor(b.base, number)
	return b, nil
}

// goBelow takes over the sweeping token. Until it had that, its neighbours could be reclaimed.
func (b *Batch) goBelow(ctx context.Context) error {
	c := b.catalog
	list := c.listed()
	i := firstFrom(list, b.number)
	if b.number == 0 || list[i].Number == b.number {
		<-c.sweeping
		return fmt.Errorf("the catalog can't take another snapshot %d", b.number)
	}
	b.base, b.next = newestOf(list[:i]), list[i]
	b.sum = tally{b.base.Digest, b.base.Entries}
	return c.makeRoom(ctx, b.db, b.base, b.next)
}

// Base returns the snapshot that b builds on.
func (b *Batch) Base() tree.Snapshot { return b.base }

// Write adds the records of one range, which fill puts in rising key order. Calls
// may run at once, and their ranges must not overlap. In mode Full the ranges
// must cover the whole tree. After an error, the batch can only be closed.
func (b *Batch) Write(r Range, fill func(put func(key, value []byte) error) error) error {
	return b.write(r, func(w *writer) error { return fill(w.put) })
}

func (b *Batch) write(r Range, fill func(*writer) error) error {
	w, err := b.newWriter(r)
	if err != nil {
		return err
	}
	defer w.close()
	if err := fill(w); err != nil {
		return err
	}
	if err := w.finish(); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sum, b.unmatched = b.sum.plus(w.added).minus(w.removed), b.unmatched.Add(w.unmatched)
	return nil
}

// Commit makes s complete and durable, if the stored records and those written
// add up to its digest. Otherwise it returns ErrDigest.
func (b *Batch) Commit(ctx context.Context, s tree.Snapshot) error {
	if s.Number != b.number {
		return fmt.Errorf("snapshot %d was begun as %d", s.Number, b.number)
	}
	if err := b.sum.matches(s); err != nil {
		return err
	}
	if b.unmatched != (tree.Digest{}) {
		return fmt.Errorf("%w: the names and inodes that snapshot %d changes don't agree with those stored", ErrDigest, s.Number)
	}
	value := encodeSnapshot(s)
	list := b.newTable()
	// The bare keyspace letter makes each of these tiny tables overlap the last.
	// Pebble would otherwise never merge them.
	if err := cmp.Or(list.set([]byte{snapshotsSpace}, nil), list.set(numbered(nil, snapshotsSpace, s.Number), value)); err != nil {
		return err
	}
	if err := list.finish(); err != nil {
		return err
	}
	if err := b.ingest(ctx); err != nil {
		return err
	}
	b.tables = nil
	b.dirs.committed(s)
	stored, err := decodeSnapshot(value)
	b.catalog.editSnapshots(func(list []tree.Snapshot) []tree.Snapshot {
		return slices.Insert(list, firstFrom(list, s.Number), stored)
	})
	return err
}

// Close drops whatever has not been committed.
func (b *Batch) Close() {
	for _, path := range b.tables {
		_ = b.catalog.fs.Remove(path) // Open clears away any that stay.
	}
	if b.stored != nil {
		b.stored.close()
	}
	if b.next.Number > 0 {
		<-b.catalog.sweeping
	}
	b.catalog.release()
	<-b.catalog.writing
}
