// Package disk keeps a store's frames on its local disk.
//
// Segment files and label files are the truth. The index, in Pebble, only says
// where to look: every frame is checked against the ID that was asked for, and
// an index that is behind, damaged or missing is rebuilt from the files. So
// Pebble runs without a log, and a frame is durable after one sync.
//
// The order of locks is Disk.keepMu, writer.mu, Disk.indexMu, Disk.editMu, and
// then any one of the others.
package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/block"
)

const (
	// formatFile is empty: its name carries the version.
	formatFile   = formatPrefix + "1"
	formatPrefix = "format-"

	// MinCapacity leaves room for a few frames in each open segment.
	MinCapacity = 8 << 20

	// maxReads bounds the threads that wait on the disk.
	maxReads = 128
)

// ErrClosed is the result of a write that Close overtook.
var ErrClosed = errors.New("the store is shutting down")

// Options configure a Disk.
type Options struct {
	Capacity int64
	FS       vfs.FS
	// Displaced is told of each block that was dropped or moved, and so has lost
	// its Use. It must not call the Disk.
	Displaced func(block.ID)
}

// Use is what eviction knows of a block's readers.
type Use struct {
	Job    uint32 // a hash of the first job that asked; zero if none has
	Shared bool   // another job has asked since the block was last written
}

// Disk is a directory of frames, with a bounded size.
type Disk struct {
	dir   string
	opts  Options
	lock  io.Closer
	reads chan struct{}

	indexMu sync.RWMutex // held for writing only to replace the index
	index   *index
	editMu  sync.Mutex // makes each read, change and write of the index one step

	keepMu sync.Mutex // no label is added while a segment is being emptied
	claims claims

	space          space
	lanes          [2]*lane // for urgent writes, and for the rest
	writers        []*writer
	carry          [pools]*writer
	spareProtected bool // the evictor's own

	tidyingPauses   atomic.Int32
	damaged, doubts atomic.Int64
	homeless        atomic.Pointer[error] // why the index is in memory, if it is
	failure         atomic.Pointer[error] // of the last write, if it failed

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Open opens or makes the directory, and recovers all that was synced.
func Open(dir string, opts Options) (*Disk, error) {
	if opts.Capacity < MinCapacity {
		return nil, fmt.Errorf("node.store.capacity is %d bytes; set it to 8 MiB or more", opts.Capacity)
	}
	d := &Disk{dir: dir, opts: opts, reads: make(chan struct{}, maxReads)}
	if err := d.claimDir(); err != nil {
		return nil, err
	}
	d.space.init(opts.Capacity)
	if err := d.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w; mend or replace the disk", dir, err), d.lock.Close())
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.startWriters()
	d.running.Go(d.maintain)
	return d, nil
}

// CheckFormat refuses a directory that another release wrote, as Open does, and changes nothing.
func CheckFormat(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("node.dir: %w", err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, formatPrefix) && name != formatFile {
			return fmt.Errorf("%s is in %q, and this release reads only %q; run the release that wrote it", dir, name, formatFile)
		}
	}
	return nil
}

// claimDir checks the format, and keeps other processes out.
func (d *Disk) claimDir() (err error) {
	fs := d.opts.FS
	if err := fs.MkdirAll(d.dir, 0o700); err != nil {
		return fmt.Errorf("node.dir: %w", err)
	}
	if err := CheckFormat(fs, d.dir); err != nil {
		return err
	}
	if d.lock, err = fs.Lock(d.path("lock")); err != nil {
		return fmt.Errorf("lock %s: %w; give each node a node.dir of its own", d.dir, err)
	}
	if _, err := fs.Stat(d.path(formatFile)); err != nil {
		if err := errors.Join(d.writeFile(formatFile, nil), d.syncDir(fs.PathDir(d.dir))); err != nil {
			return errors.Join(fmt.Errorf("node.dir: %w", err), d.lock.Close())
		}
	}
	return nil
}

// Close fails the writes that are still queued. No other call may be running
// or follow, except Put.
func (d *Disk) Close() error {
	d.cancel()
	d.space.close()
	for _, l := range d.lanes {
		l.close()
	}
	d.running.Wait()
	for _, w := range d.writers {
		w.seal(nil)
	}
	d.saveSegments()
	return errors.Join(d.index.close(), d.lock.Close())
}

// Has reports whether the block is on the disk, without checking its frame.
func (d *Disk) Has(id block.ID) (Use, bool) {
	at, _, ok := d.locate(id)
	return at.use, ok
}

// Get returns a checked frame. One that is damaged is dropped, and is missing.
func (d *Disk) Get(id block.ID) (block.Frame, Use, bool) {
	for {
		at, seg, ok := d.locate(id)
		if !ok {
			return nil, Use{}, false
		}
		frame, err := d.read(seg, id, at)
		if err == nil {
			return frame, at.use, true
		}
		if transient(err) {
			d.failure.Store(&err)
			time.Sleep(pollInterval) // The block is still listed, so the caller will be back.
			return nil, Use{}, false
		}
		// If the entry has changed, eviction got there first, and may have moved it.
		if d.dropAt(id, at) {
			d.noteDamage(seg.name(), err)
		}
	}
}

// Note records that a job asked for a block.
func (d *Disk) Note(id block.ID, job uint32) (use Use) {
	d.edit(func(x *index) {
		at, ok := x.location(id)
		if !ok {
			return
		}
		if at.use.Job == 0 {
			at.use.Job = job
		}
		at.use.Shared = at.use.Shared || at.use.Job != job
		x.set(blockKey(id), at.encode())
		use = at.use
	})
	return use
}

// Remove drops those of the blocks that aren't kept, and returns them. Their
// space comes back when half of their segment is dead, or when it is evicted.
func (d *Disk) Remove(ids []block.ID) (removed []block.ID) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	for _, id := range ids {
		if at, _, ok := d.locate(id); ok && !d.kept(id) && d.dropAt(id, at) {
			removed = append(removed, id)
		}
	}
	return removed
}

// Walk gives fn the IDs of all blocks in order, a page at a time, until it
// fails. Blocks that come or go meanwhile may be left out.
func (d *Disk) Walk(fn func([]block.ID) error) error {
	const pageSize = 4096
	for from := []byte{blockPrefix}; ; {
		var page []block.ID
		err := d.view(func(x *index) error {
			return x.scan(from, []byte{blockPrefix + 1}, func(key, _ []byte) bool {
				if id, err := block.ParseID(key[1:]); err == nil {
					page = append(page, id)
				}
				return len(page) < pageSize
			})
		})
		if err != nil || len(page) == 0 {
			return err
		}
		from = append(blockKey(page[len(page)-1]), 0)
		if err := fn(page); err != nil {
			return err
		}
	}
}

// Stats describe a Disk. Sizes are in bytes.
type Stats struct {
	Used, Kept, KeptLimit int64
	Evicted               int64 // since Open
	Damaged               int64 // frames, labels and indexes found damaged since Open
	Doubts                int64 // rises whenever a kept frame may have been lost
	Failure               error // why the disk can't be written, if it can't
}

// Stats returns the present figures.
func (d *Disk) Stats() Stats {
	s := Stats{Kept: d.claims.bytes.Load(), KeptLimit: d.keptLimit(), Damaged: d.damaged.Load(), Doubts: d.doubts.Load()}
	s.Used, s.Evicted = d.space.figures()
	if err := cmp.Or(d.failure.Load(), d.homeless.Load()); err != nil {
		s.Failure = *err
	}
	return s
}

func (d *Disk) locate(id block.ID) (at location, seg *segment, ok bool) {
	for last := (location{}); ; last = at {
		_ = d.view(func(x *index) error {
			at, ok = x.location(id)
			return x.err()
		})
		if !ok || at == last {
			return location{}, nil, false
		}
		// If the segment has just gone, the block may have been moved out of it.
		if seg = d.space.segment(at.salt); seg != nil {
			return at, seg, true
		}
	}
}

// dropAt removes the block's entry if it still points there.
func (d *Disk) dropAt(id block.ID, at location) (dropped bool) {
	d.edit(func(x *index) {
		if now, ok := x.location(id); ok && now.samePlace(at) {
			x.delete(blockKey(id))
			d.space.addDead(at)
			dropped = true
		}
	})
	if dropped {
		d.opts.Displaced(id)
	}
	return dropped
}

// noteDamage logs ever more rarely, since one bad segment is many bad frames.
func (d *Disk) noteDamage(file string, err error) {
	d.doubts.Add(1)
	if n := d.damaged.Add(1); n&(n-1) == 0 {
		slog.Warn("found damage in the store", "file", d.path(file), "err", err, "count", n)
	}
}
