package catalog

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/tree"
)

const (
	// keptFor is how long a Lender's readers are kept, and so how long they can hold up Wipe and Close.
	keptFor = 100 * time.Millisecond
	// maxIdleReaders is enough for the cores. Look-ups that wait for the disk gain little from one.
	maxIdleReaders = 64
)

// Lender serves many single look-ups of inodes, from any goroutines. Opening a Reader costs more than
// a look-up does, so it keeps them for a moment.
type Lender struct {
	catalog *Catalog

	mu   sync.Mutex
	idle []*Lent
}

// Lent is a Reader whose Stat has a cursor for each keyspace, so that each stays in its tables.
type Lent struct {
	*Reader
	inodes  *Reader
	expired bool // guarded by Lender.mu
}

// NewLender returns one that has nothing open, and needs no closing.
func (c *Catalog) NewLender() *Lender { return &Lender{catalog: c} }

// Read lends use a reader of a snapshot, and returns its error or At's.
func (l *Lender) Read(v tree.Version, use func(*Lent) error) error {
	r, err := l.take(v)
	if err != nil {
		return err
	}
	err = use(r)
	l.giveBack(r, err == nil || errors.Is(err, fs.ErrNotExist))
	return err
}

func (l *Lender) take(v tree.Version) (*Lent, error) {
	l.mu.Lock()
	for i, r := range slices.Backward(l.idle) {
		if r.snapshot.Version() == v {
			l.idle = slices.Delete(l.idle, i, i+1)
			l.mu.Unlock()
			return r, nil
		}
	}
	l.mu.Unlock()
	names, err := l.catalog.At(v)
	if err != nil {
		return nil, err
	}
	inodes, err := names.points.clone()
	if err != nil {
		names.Close()
		return nil, err
	}
	r := &Lent{Reader: names, inodes: &Reader{snapshot: names.snapshot, points: inodes}}
	time.AfterFunc(keptFor, func() { l.expire(r) })
	return r, nil
}

func (l *Lender) giveBack(r *Lent, sound bool) {
	l.mu.Lock()
	keep := sound && !r.expired && len(l.idle) < maxIdleReaders
	if keep {
		l.idle = append(l.idle, r)
	}
	l.mu.Unlock()
	if !keep {
		r.close()
	}
}

func (l *Lender) expire(r *Lent) {
	l.mu.Lock()
	r.expired = true
	i := slices.Index(l.idle, r)
	if i >= 0 {
		l.idle = slices.Delete(l.idle, i, i+1)
	}
	l.mu.Unlock()
	if i >= 0 {
		r.close()
	}
}

func (r *Lent) close() {
	r.inodes.Close()
	r.Close()
}

// Stat is Reader.Stat.
func (r *Lent) Stat(ino tree.Ino) (tree.Entry, error) {
	link, err := r.inodes.firstLink(ino)
	if err != nil {
		return tree.Entry{}, err
	}
	return r.Lookup(link.Parent, link.Name)
}
