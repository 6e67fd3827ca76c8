// Package publish puts a held snapshot into the source's catalog. To what the driver reports, it adds
// the directories that guard the tree, and marks the gaps. Its Guard refuses a snapshot that would go back.
//
// It knows nothing of destinations. Its caller takes the snapshot, gives it a number, and chooses what to compare it with.
package publish

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

var (
	filesScannedTotal = promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_source_files_scanned_total", Help: "Files read by full scans."})
	changesReadTotal  = promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_source_changes_read_total", Help: "Changed files read from diffs."})
)

// Publisher folds one snapshot at a time. Its other methods may be called meanwhile.
type Publisher struct {
	Scans, Diffs Tally

	cfg     *config.Source
	driver  driver.Driver
	catalog *catalog.Catalog
	recheck atomic.Pointer[recheckState]
	marked  atomic.Pointer[marked]
	mounts  mountLog
	points  pointLog
}

// New returns one that writes to c.
func New(cfg *config.Source, d driver.Driver, c *catalog.Catalog) *Publisher {
	p := &Publisher{cfg: cfg, driver: d, catalog: c, points: pointLog{stays: loadStays(cfg.Dir)}}
	p.recheck.Store(new(loadRecheck(cfg)))
	return p
}

// Tally counts the folds of one kind.
type Tally struct {
	files atomic.Int64
	last  atomic.Pointer[pb.FoldReport]
}

// Files returns how many the driver has reported so far.
func (t *Tally) Files() int64 { return t.files.Load() }

// Last describes the last fold that succeeded, or is nil.
func (t *Tally) Last() *pb.FoldReport { return t.last.Load() }

// Next is a held snapshot that is to be folded.
type Next struct {
	tree.Snapshot
	// Held has all the holds, oldest first.
	Held []driver.Snapshot
	// Relisted says that it was published before, by a catalog that is lost.
	Relisted bool
	// Took is how long the driver needed to take it.
	Took time.Duration
}

// Scan lists next in full. Each of its files gets a new stub.
func (p *Publisher) Scan(ctx context.Context, next Next) error {
	err := p.fold(ctx, next, catalog.Full, func(emit driver.Emit) error { return p.driver.Scan(ctx, next.UUID, emit) })
	if err == nil {
		p.noteRechecked(recheckState{Snapshot: next.Number, Last: tree.LastIno})
	}
	return err
}

// Diff folds in the changes since older, which needn't be the snapshot just before next. If its
// error is driver.ErrGone, another older may do. After driver.ErrNoDiff, only Scan will.
func (p *Publisher) Diff(ctx context.Context, older tree.Snapshot, next Next) error {
	base := p.catalog.Before(next.Number)
	changes, rechecked := p.changesSince(ctx, older, next.Snapshot, recheckFiles)
	err := p.fold(ctx, next, catalog.Changes, func(emit driver.Emit) error {
		if older.Same(base) {
			return changes(emit)
		}
		return p.catalog.Rebase(ctx, older, base, changes, emit)
	})
	if err == nil {
		p.noteRechecked(*rechecked)
	}
	return err
}

// Repeat folds a snapshot that has the very files of the one before it. Its gaps and ways may differ.
func (p *Publisher) Repeat(ctx context.Context, next Next) error {
	return p.fold(ctx, next, catalog.Changes, func(driver.Emit) error { return nil })
}

func (p *Publisher) fold(ctx context.Context, next Next, mode catalog.Mode, produce producer) error {
	tally, metric := &p.Diffs, changesReadTotal
	if mode == catalog.Full {
		tally, metric = &p.Scans, filesScannedTotal
	}
	produce, err := p.guarded(ctx, next, mode, p.withGaps(ctx, next, mode, produce))
	if err != nil {
		return err
	}
	var files atomic.Int64
	began := time.Now()
	_, err = p.catalog.Fold(ctx, next.Snapshot, mode, func(emit driver.Emit) error {
		return produce(func(batch []driver.File) error {
			files.Add(int64(len(batch)))
			tally.files.Add(int64(len(batch)))
			metric.Add(float64(len(batch)))
			return emit(batch)
		})
	})
	if err == nil {
		tally.last.Store(&pb.FoldReport{Snapshot: next.Number, TakeSeconds: next.Took.Seconds(), Files: files.Load(), FoldSeconds: time.Since(began).Seconds()})
	}
	return err
}

// Listing opens the catalog for the driver.
func (p *Publisher) Listing(id uuid.UUID) (driver.Listing, error) {
	for _, snapshot := range p.catalog.Snapshots() {
		if snapshot.UUID == id {
			return p.catalog.At(snapshot.Version())
		}
	}
	return nil, fmt.Errorf("%w: the catalog lacks snapshot %s", driver.ErrGone, id)
}
