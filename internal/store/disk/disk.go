// Package disk keeps a store's frames on its local disks. A Disk is one of them, and a Set is all.
//
// Segment files and label files are the truth. The index, in Pebble, only says
// where to look: every frame is checked against the ID that was asked for, and
// an index that is behind, damaged or missing is rebuilt from the files. So
// Pebble runs without a log, and a frame is durable after one sync.
//
// The order of locks is Disk.echoMu, Disk.labelMu, writer.mu, Disk.indexMu, Disk.editMu, and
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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/config"
	"farsnap/internal/base/pace"
	"farsnap/internal/model/block"
)

const (
	// formatFile is empty: its name carries the version.
	formatFile   = formatPrefix + "5"
	formatPrefix = "format-"
	lockFile     = "lock"

	// MinCapacity is the least that Open takes.
	MinCapacity = config.MinCapacity

	// maxReads bounds the threads that wait on the disk.
	maxReads = 128
)

// oldFormatFiles name formats that are a part of this one. Labels got their user in 2,
// and their move in 3, which also has maps among its blocks. The index got its groups in 4.
// From 5 on, a frame may be in S2 or an echo, and a label may name a range of pins.
var oldFormatFiles = []string{formatPrefix + "1", formatPrefix + "2", formatPrefix + "3", formatPrefix + "4"}

var errOtherRelease = errors.New("run the release that wrote it")

// ErrClosed is the result of a write that Close overtook.
var ErrClosed = errors.New("the store is shutting down")

// Options configure a Disk.
type Options struct {
	Capacity int64
	FS       vfs.FS
	// Displaced is told of each block that was dropped, moved or marked, and so has lost
	// its Use. It must not call the Disk.
	Displaced func(block.ID)
	// Forgotten, unless nil, is told when any block may have gone. It must not call the Disk.
	Forgotten func()
	// Covered returns those of some marked blocks that a rule still covers. Eviction waits for it.
	Covered func([]block.ID) []block.ID
	// Owns, unless nil, reports whether a block is more than a second copy here.
	Owns func(block.ID) bool
	// Doubled, unless nil, returns those of some blocks that their owners, which are other stores, have. Eviction waits for it.
	Doubled func([]block.ID) []block.ID
	// OtherStores, unless nil, returns what their Set.Pace has just been.
	OtherStores func() []pace.Pace
	// Scrub is how often every frame is checked. Zero is never.
	Scrub time.Duration

	promptRows int                                   // unless zero, in place of the constant
	lent       func() int64                          // unless nil, what the store's other disks leave of their parts
	probation  func(tally) int64                     // unless nil, Set.addProbation
	owed       func() int64                          // unless nil, what of its own part they need for evacuated data
	rehome     func(from *Disk, ids []block.ID) bool // unless nil, Set.rehome
}

func (o Options) forgetAll() {
	if o.Forgotten != nil {
		o.Forgotten()
	}
}

// Disk is a directory of frames, with a bounded size.
type Disk struct {
	dir   string
	opts  Options
	lock  io.Closer
	reads reads

	indexMu  sync.RWMutex // held for writing only to replace the index
	index    *index
	editMu   sync.Mutex              // makes each read, change and write of the index one step
	digests  atomic.Pointer[digests] // the index's
	indexing atomic.Bool             // some segments are yet to be added to the index
	dangling atomic.Int64            // reasons for dropDangling

	echoMu  sync.Mutex // versions that arrive together take turns, so that the later find the first
	labelMu sync.Mutex // no label is added while a segment is being emptied
	claims  claims
	saved   int64 // of the share, as Terms.HandOver says; guarded by labelMu

	regroupMu      sync.Mutex // comes before the other locks
	labelledToSend pager
	labelledUnsent []block.ID

	space          space
	lanes          [lanes]*lane
	writers        []*writer
	carry          [pools]*writer
	spareProtected bool // the evictor's own

	marksUntilReview atomic.Int64 // in bytes; none at first, since the last run's aren't known
	reviewDue        chan struct{}
	excess           atomic.Int64 // what evacuated data makes it take beyond its capacity

	tidyingPauses   atomic.Int32
	damaged, doubts atomic.Int64
	shed            atomic.Int64
	verified        atomic.Int64          // damaged, as of the last NoteVerified
	homeless        atomic.Pointer[error] // why the index is in memory, if it is
	failure         atomic.Pointer[error] // of the last write, if it failed
	stalls          atomic.Int32          // the batches that are past stallLimit
	lateBatches     atomic.Int64
	unreadable      atomic.Pointer[unreadable]

	gauge   gauge
	verdict pace.Judge            // Set.watchPaces' own
	lag     atomic.Pointer[error] // how it lags its peers, if it does
	probed  atomic.Int64          // its last probe's pace.Pace.Cost, while it lags

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Open opens or makes the directory, and recovers all that was synced.
func Open(dir string, opts Options) (*Disk, error) {
	if opts.Capacity < MinCapacity {
		return nil, fmt.Errorf("node.store.capacity is %d bytes; set it to 8 MiB or more", opts.Capacity)
	}
	d := &Disk{dir: dir, opts: opts, reviewDue: make(chan struct{}, 1), verdict: pace.Judge{Harmless: harmlessWait}}
	d.reads.init()
	d.claims.init()
	if err := d.claimDir(); err != nil {
		return nil, err
	}
	d.space.init(opts.Capacity)
	if err := d.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w; mend or replace the disk", dir, err), d.lock.Close())
	}
	d.markUngrouped()
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.startWriters()
	d.running.Go(d.maintain)
	d.running.Go(d.reviewMarks)
	d.running.Go(d.saveIndex)
	d.running.Go(d.watchReads)
	d.running.Go(d.retryReads)
	d.running.Go(d.rehouseIndex)
	if opts.Scrub > 0 {
		d.running.Go(d.scrub)
	}
	return d, nil
}

// CheckFormat refuses a directory that another release wrote, as Open does, and changes nothing.
func CheckFormat(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("the store's directory: %w", err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, formatPrefix) && !strings.HasSuffix(name, tempSuffix) && name != formatFile && !slices.Contains(oldFormatFiles, name) {
			return fmt.Errorf("%s is in %q, and this release reads up to %q; %w", dir, name, formatFile, errOtherRelease)
		}
	}
	return nil
}

// claimDir checks the format, and keeps other processes out.
func (d *Disk) claimDir() (err error) {
	fs := d.opts.FS
	if err := fs.MkdirAll(d.dir, 0o700); err != nil {
		return fmt.Errorf("the store's directory: %w", err)
	}
	if err := CheckFormat(fs, d.dir); err != nil {
		return err
	}
	if d.lock, err = fs.Lock(d.path(lockFile)); errors.Is(err, syscall.EROFS) { // It can still serve what it has.
		d.lock, err = lockForReading(fs, d.path(lockFile))
	}
	if err != nil {
		return fmt.Errorf("lock %s: %w; give each node a directory of its own", d.dir, err)
	}
	if _, err := fs.Stat(d.path(formatFile)); err != nil {
		if slices.ContainsFunc(oldFormatFiles, func(old string) bool { return fs.Rename(d.path(old), d.path(formatFile)) == nil }) {
			err = nil
		} else {
			err = d.writeFile(formatFile, nil)
		}
		if err := errors.Join(err, d.syncDir(d.dir), d.syncDir(fs.PathDir(d.dir))); err != nil {
			return errors.Join(fmt.Errorf("the store's directory: %w", err), d.lock.Close())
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
	_, gone := d.opts.FS.Stat(d.path(formatFile))
	d.index.fail(gone) // There is then nowhere to save it.
	return errors.Join(d.index.close(), d.lock.Close())
}

// Stats describe a Disk. Sizes are in bytes.
type Stats struct {
	Used, Evacuated, EvacuatedLimit int64
	Usable                          int64 // the capacity, or less if the file system has less room
	Evicted                         int64 // since Open
	RuleRoom                        int64 // what the rules of `farsnap keep` may count on
	Shed                            int64 // of the evicted, what such a rule covered
	Damaged                         int64 // frames, labels and indexes found damaged since Open
	Doubts                          int64 // rises whenever an evacuated frame may have been lost
	LateBatches                     int64 // that were written after their callers had been told of a stall
	LabelsAdded                     int64 // rises whenever Claims gains one
	Changes                         int64 // rises whenever a disk of a Set goes out of use, or comes into it
	Recoveries                      int64 // rises whenever one of several disks takes writes again
	Unverified                      bool  // there has been damage since the last NoteVerified
	Indexing                        bool  // the index, and so the digests, are being brought up to date
	Failure                         error // why the disk can't be written, if it can't
	ReadFailure                     error // why some of it can't be read
}

// Stats returns the present figures.
func (d *Disk) Stats() Stats {
	s := Stats{Evacuated: d.claims.charged(), EvacuatedLimit: d.evacuatedLimit(), Damaged: d.damaged.Load(), Doubts: d.doubts.Load(), LateBatches: d.lateBatches.Load()}
	s.Unverified = s.Damaged > d.verified.Load()
	s.Used, s.Evicted = d.space.figures()
	s.Usable, s.LabelsAdded = d.space.usable(), d.claims.added.Load()
	s.RuleRoom, s.Shed = ruleRoom(s.Usable, s.Evacuated), d.shed.Load()
	if err := d.WriteFailure(); err != nil {
		s.Failure = err
	} else if err := d.homeless.Load(); err != nil {
		s.Failure = *err
	}
	s.Indexing, s.ReadFailure = d.indexing.Load() || d.dangling.Load() > 0, d.stuckRead()
	if err := d.unread(); !errors.Is(err, ErrIndexing) {
		s.ReadFailure = cmp.Or(s.ReadFailure, err)
	}
	if u := d.unreadable.Load(); u != nil {
		s.ReadFailure = cmp.Or(s.ReadFailure, u.err)
	}
	return s
}

// noteDamage logs ever more rarely, since one bad segment is many bad frames.
func (d *Disk) noteDamage(file string, err error) {
	d.doubts.Add(1)
	if n := d.damaged.Add(1); n&(n-1) == 0 {
		slog.Warn("found damage in the store", "file", d.path(file), "err", err, "count", n)
	}
}
