// Package pebbledb is the one way to open Pebble. Whatever farsnap keeps in it can be made
// again, so a bad disk may cost the database, but never the process or a right answer:
//
//   - There is no log. Pebble panics when it can't write one, and takes a damaged record of its
//     manifest for the end, so it would replay the newest log over older tables. Without a log,
//     every beginning of the manifest is a database that once was. A write is durable after Save.
//   - A full disk stalls writes, and says so. Reads go on, and Pebble tries again each second.
//   - A failed write of the manifest halts the database. Its files then stay as a crash would
//     have left them, until it is opened again.
//   - Damage of any kind is ErrDamaged, and is remembered. The owner then starts afresh. A read
//     error is damage only once it has lasted.
package pebbledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
)

var (
	// ErrDamaged reports files that aren't as Pebble wrote them.
	ErrDamaged = errors.New("the database is damaged")
	// ErrHalted reports a database that takes no more writes until it is opened again.
	ErrHalted = errors.New("the database can't be written")
)

// stallPoll is how often Save looks for a failure.
const stallPoll = 50 * time.Millisecond

// DB is an open database.
type DB struct {
	*pebble.DB
	name                    string
	notify                  func(error)
	files                   *guardedFS
	damage, halted, stalled atomic.Pointer[error]
	// failed says that background work has, since it was last paced.
	failed atomic.Bool
	// idle has a value while no flush for Save is under way.
	idle chan error

	// One read that has failed is tried again at a time, until open ends.
	rereading sync.Mutex
	open      context.Context
	close     context.CancelFunc
}

// Open opens the database in dir, or makes an empty one. The name, such as "the catalog", is
// for the log. It sets the options that the policy depends on. Unless notify is nil, it hears of
// damage, of a halt and of each failure of background work, and mustn't use the database.
func Open(name, dir string, options *pebble.Options, notify func(error)) (db *DB, err error) {
	damaged, err := durable.Reread(context.Background(), func() (err error) {
		db, err = open(name, dir, options.Clone(), notify)
		return err
	})
	if damaged {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return db, err
}

func open(name, dir string, options *pebble.Options, notify func(error)) (*DB, error) {
	db := &DB{name: name, notify: func(error) {}, idle: make(chan error, 1)}
	db.idle <- nil
	db.open, db.close = context.WithCancel(context.Background())
	if notify != nil {
		db.notify = notify
	}
	db.files = &guardedFS{cmp.Or(options.FS, vfs.Default), db}
	options.FS = db.files
	options.DisableWAL, options.Logger = true, logger{db}
	options.EventListener = &pebble.EventListener{
		BackgroundError: db.backgroundError,
		FlushEnd:        db.flushEnded,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = db.Damaged(info.Details) }, // The default ends the process.
	}
	var err error
	if db.DB, err = pebble.Open(dir, options); err != nil {
		db.stopRereading()
		// Pebble doesn't class a lost marker, or a table of the wrong length, as corruption.
		if errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
			return nil, db.Damaged(err)
		}
		return nil, db.Check(err)
	}
	if err := cmp.Or(db.Halted(), db.checkSequence()); err != nil {
		_ = db.Close()
		return nil, err
	}
	return db, nil
}

// OpenTable opens one of the database's tables for a reader that goes round Pebble.
func (db *DB) OpenTable(path string) (vfs.File, error) { return db.files.Open(path) }

// Close closes the database. What wasn't saved is lost.
func (db *DB) Close() error {
	db.stopRereading()
	<-db.idle // Pebble panics at a flush that begins after Close.
	return db.DB.Close()
}

// checkSequence refuses a database whose tables have keys from its future. A manifest
// that replaces another lists the tables in its first record, and has the sequence
// number only in the second. If that is damaged, Pebble counts from the start again,
// and hides some of the keys.
func (db *DB) checkSequence() error {
	now := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	_ = now.Close() // It fails only if it is closed twice.
	levels, err := db.SSTables()
	if slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.LargestSeqNum >= next }) {
		return db.Damaged(errors.New("its manifest has lost the sequence number"))
	}
	return db.Check(err)
}

func load(p *atomic.Pointer[error]) error {
	if err := p.Load(); err != nil {
		return *err
	}
	return nil
}

// Damage returns the first damage that any read or background work has met, or nil.
func (db *DB) Damage() error { return load(&db.damage) }

// Halted returns the ErrHalted that the database has met, or nil.
func (db *DB) Halted() error { return load(&db.halted) }

// Unwritable says why writes don't reach the disk just now, or is nil. A writer that goes on
// regardless fills the memory tables, and then waits for the disk.
func (db *DB) Unwritable() error { return cmp.Or(db.Damage(), db.Halted(), load(&db.stalled)) }

// IsDamage reports whether an error from a database shows damage.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)
}

// Check takes an error of Pebble's, and returns it as ErrDamaged if that is what it shows.
func (db *DB) Check(err error) error {
	if IsDamage(err) && !errors.Is(err, ErrDamaged) {
		return db.Damaged(err)
	}
	return err
}

// Damaged remembers and returns an ErrDamaged with that cause.
func (db *DB) Damaged(cause error) error {
	// The cause isn't wrapped: a missing table must never pass for a missing name.
	err := fmt.Errorf("%w: %s", ErrDamaged, cause.Error())
	if db.damage.CompareAndSwap(nil, &err) {
		slog.Error(db.name+" is damaged", "error", cause.Error())
	}
	db.notify(err)
	return err
}

// Save makes all writes so far durable. Unlike Flush, it returns if the disk won't take them, or ctx ends.
//
// Each flush queues a memory table, and once that queue is full even AsyncFlush waits, and holds up
// writers and Close. So Save begins no flush beside another of its own, or while flushes fail.
func (db *DB) Save(ctx context.Context) error {
	if err := load(&db.stalled); err != nil {
		return cmp.Or(db.Unwritable(), err)
	}
	if err := db.await(ctx, db.idle); err != nil {
		return err
	}
	flushed := make(chan error, 1)
	go func() {
		flushed <- db.flush()
		db.idle <- nil
	}()
	return db.await(ctx, flushed)
}

// flush is Flush, but also returns when the database is being closed.
func (db *DB) flush() error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-db.open.Done():
		return pebble.ErrClosed
	}
}

// await returns the result, unless ctx ends or writes fail first.
func (db *DB) await(ctx context.Context, result <-chan error) (err error) {
	for err == nil {
		select {
		case err = <-result:
			return err
		case <-time.After(stallPoll):
			err = cmp.Or(ctx.Err(), db.Unwritable())
		}
	}
	return err
}

func (db *DB) flushEnded(info pebble.FlushInfo) {
	// Pebble reports a flush that had nothing to write with an error that it doesn't export.
	if info.Err == nil || info.Err.Error() == "pebble: empty table" {
		db.stalled.Store(nil)
	} else {
		db.stalled.Store(new(fmt.Errorf("write %s: %w", db.name, info.Err)))
	}
}

func (db *DB) backgroundError(err error) {
	db.failed.Store(true)
	if pebble.IsCorruptionError(err) {
		_ = db.Damaged(err)
	} else if db.Halted() == nil {
		slog.Error(db.name+" can't tidy its files, and keeps trying; check its disk for space and errors", "error", err.Error())
		db.notify(err)
	}
}

type logger struct{ db *DB }

func (l logger) Infof(format string, args ...any) {
	slog.Debug("storage", "of", l.db.name, "detail", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	slog.Error("storage", "of", l.db.name, "error", fmt.Sprintf(format, args...))
}

// Fatalf is called when Pebble can't tell what is on disk, as after a failed write to its
// manifest. When it returns, Pebble fails the operation.
func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("%w: %s", ErrHalted, fmt.Sprintf(format, args...))
	if l.db.halted.CompareAndSwap(nil, &err) {
		slog.Error(l.db.name+" can't be written; check its disk for space and errors", "error", err)
		l.db.notify(err)
	}
}
