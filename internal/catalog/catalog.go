// Package catalog keeps the entries of many snapshots, versioned, in Pebble. The
// source and the catalog nodes use the same one.
//
// A snapshot arrives in one atomic ingest, together with its place in the list
// of complete snapshots. Every read checks that list in the view that it reads,
// and only a snapshot whose ingest had returned before then counts.
package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/base/pebbledb"
	"farsnap/internal/model/tree"
)

var (
	// ErrNoSnapshot reports a snapshot that the catalog doesn't list as complete.
	ErrNoSnapshot = errors.New("the catalog doesn't have that snapshot")
	// ErrCorrupt reports damage on disk. Wipe the catalog and fetch it again.
	ErrCorrupt = errors.New("the catalog is damaged")
	// ErrDigest reports records that don't add up to their snapshot's digest.
	ErrDigest = errors.New("the tree doesn't match its digest")
	// ErrRecord reports a record that is malformed or out of place.
	ErrRecord = errors.New("a record is malformed or out of order")
	// ErrClosed reports a catalog that is closed, or in the middle of Wipe.
	ErrClosed = errors.New("the catalog is closed")
)

// Options configures a catalog. The zero value will do.
type Options struct {
	CacheSize int64  // of Pebble's blocks; 256 MiB if zero
	FS        vfs.FS // the real disk if nil
	// GiveWay, if set, is called often during folds and checks, and may hold them up.
	GiveWay func()
	// ReadIfFull opens the catalog for reading if its disk is full. Writes then fail until Mend succeeds.
	ReadIfFull bool

	manifestBytes int64 // for tests
}

// maxWorkers bounds the memory that a bulk job's buffers take.
const maxWorkers = 32

// Workers is how many goroutines a bulk job uses. It leaves a quarter of the
// cores to listings.
func Workers() int { return min(max(goruntime.Cores()*3/4, 1), maxWorkers) }

// AllWorkers is Workers where nothing is being listed: at the source, and in a
// catalog that is still empty.
func AllWorkers() int { return min(goruntime.Cores(), maxWorkers) }

// Catalog is safe for concurrent use.
type Catalog struct {
	dir     string
	fs      vfs.FS
	options Options

	writing  chan struct{} // held while a snapshot may be added or taken back
	sweeping chan struct{} // held while versions are deleted; taken after writing
	viewing  sync.RWMutex  // shared while a view is taken; see Batch.ingest
	// Whether versions newer than the newest snapshot may be stored.
	leftovers atomic.Bool
	scratches atomic.Int64
	deaths    deaths
	damage    atomic.Pointer[error]

	lifecycle sync.Mutex // orders Close and Wipe
	closed    bool
	users     sync.WaitGroup // those between acquire and release

	mu        sync.Mutex
	db        *database
	snapshots []tree.Snapshot // a copy of the stored list; replaced, never altered

	dirChanges *dirChanges // under mu too
}

func newCatalog(dir string, options Options) *Catalog {
	options.CacheSize = cmp.Or(options.CacheSize, 256<<20)
	return &Catalog{
		dir: dir, fs: cmp.Or(options.FS, vfs.Default), options: options,
		writing: make(chan struct{}, 1), sweeping: make(chan struct{}, 1),
	}
}

// Open opens the catalog in dir, or makes an empty one. One that is too damaged
// to open is ErrCorrupt.
func Open(dir string, options Options) (*Catalog, error) {
	c := newCatalog(dir, options)
	if err := CheckFormat(c.fs, dir); err != nil {
		return nil, err
	}
	if err := c.open(); err != nil {
		return nil, fmt.Errorf("open the catalog in %s: %w", dir, err)
	}
	return c, nil
}

// OpenOrEmpty is Open for a daemon that can fetch its catalog again: one that is
// too damaged to open is wiped.
func OpenOrEmpty(dir string, options Options) (*Catalog, error) {
	c, err := Open(dir, options)
	if !errors.Is(err, ErrCorrupt) {
		return c, err
	}
	slog.Error("the catalog is damaged; dropping it, to fetch it again", "error", err)
	c = newCatalog(dir, options)
	if err := c.Wipe(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Catalog) open() error {
	db, err := c.openDatabase()
	if err != nil {
		return err
	}
	snapshots, err := c.readSnapshots(db)
	if err != nil {
		_ = db.Close()
		return err
	}
	c.leftovers.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.db, c.snapshots = db, snapshots
	return nil
}

func (c *Catalog) readSnapshots(db *database) ([]tree.Snapshot, error) {
	it, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	cur := &cursor{catalog: c, it: it}
	defer cur.close()
	return cur.snapshots()
}

// Close waits for open readers and running calls. Later calls get ErrClosed.
func (c *Catalog) Close() error {
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	c.closed = true
	return c.shut()
}

// Wipe empties the catalog, however damaged it is. Like Close, it first waits
// for open readers and running calls.
func (c *Catalog) Wipe() error {
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	if c.closed {
		return ErrClosed
	}
	_ = c.shut() // A damaged database may also fail to close.
	if err := c.removeDatabase(); err != nil {
		return fmt.Errorf("wipe the catalog in %s: %w", c.dir, err)
	}
	c.damage.Store(nil)
	return c.open()
}

// Mend opens a catalog for writes that was opened for reading, or says why it can't. Like Close, it
// then waits for open readers and running calls. The snapshots stay listed meanwhile.
func (c *Catalog) Mend() error {
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	if c.closed {
		return ErrClosed
	} else if c.db != nil && c.db.Halted() == nil { // Only the holder of lifecycle sets it.
		return nil
	}
	if err := pebbledb.CheckRoom(c.fs, c.fs.PathJoin(c.dir, formatDir)); err != nil {
		return err
	}
	_ = c.closeDatabase() // It has nothing to save.
	if err := c.open(); err != nil {
		return err
	}
	return c.db.Halted()
}

func (c *Catalog) shut() error {
	defer c.editSnapshots(func([]tree.Snapshot) []tree.Snapshot { return nil })
	return c.closeDatabase()
}

func (c *Catalog) closeDatabase() error {
	c.mu.Lock()
	db := c.db
	c.db = nil
	c.mu.Unlock()
	if db == nil {
		return nil
	}
	c.users.Wait()
	return db.Close()
}

// acquire keeps the database open until release.
func (c *Catalog) acquire() (*database, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.db == nil {
		return nil, ErrClosed
	}
	c.users.Add(1)
	return c.db, nil
}

func (c *Catalog) release() { c.users.Done() }

// Writing reports whether a snapshot is being added or taken back.
func (c *Catalog) Writing() bool { return len(c.writing) > 0 }

// FS returns the file system that the catalog is on.
func (c *Catalog) FS() vfs.FS { return c.fs }

// Damage returns the first corruption that any read or background work has met
// since Open or Wipe, or nil. It is an ErrCorrupt.
func (c *Catalog) Damage() error {
	if err := c.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// check gives corruption its class, and remembers it.
func (c *Catalog) check(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrCorrupt) {
		if !pebbledb.IsDamage(err) {
			return err
		}
		// The cause isn't wrapped: a missing table must never pass for a missing name.
		err = fmt.Errorf("%w: %s", ErrCorrupt, err.Error())
	}
	damage := err
	c.damage.CompareAndSwap(nil, &damage)
	return err
}
