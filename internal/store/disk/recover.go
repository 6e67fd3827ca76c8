package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pebbledb"
	"farsnap/internal/model/block"
)

const firstRehousing, longestRehousing = 5 * time.Second, time.Hour

// Opening or replacing an index stops to add this many blocks, which is more than a crash forgets, and to
// scan segments that are being written up to this size. It adds the others while the disk serves.
const promptRows, promptScan = 1 << 18, 16 << 20

// recover finds the segments, and brings the index up to date with the files.
func (d *Disk) recover() error {
	fs := d.opts.FS
	names, err := fs.List(d.dir)
	if err != nil {
		return err
	}
	var segments []*segment
	written := map[*segment]time.Time{}
	for _, name := range names {
		if strings.HasSuffix(name, tempSuffix) {
			_ = fs.Remove(d.path(name))
		} else if seg, ok := parseSegmentName(name); ok {
			info, err := fs.Stat(d.path(name))
			if err != nil {
				return err
			}
			seg.size, seg.sizeAtOpen, written[seg] = info.Size(), new(info.Size()), info.ModTime()
			segments = append(segments, seg)
		}
	}
	slices.SortFunc(segments, func(a, b *segment) int {
		return cmp.Or(written[a].Compare(written[b]), cmp.Compare(a.number, b.number))
	})
	d.space.adopt(segments)
	if pebbledb.CheckRoom(fs, d.path(indexDir)) != nil {
		d.index = d.freshIndex() // Opening the old one would wait for room for ever, and nothing evicts until then.
	} else if d.index, err = d.loadIndex(fs); err != nil {
		d.index = d.rebuildIndex(err)
	}
	return nil
}

// replaceIndex rebuilds a broken index, unless another caller already has.
func (d *Disk) replaceIndex(broken *index) {
	d.indexMu.Lock()
	defer d.indexMu.Unlock()
	if d.index == broken {
		_ = broken.close()
		d.index = d.rebuildIndex(broken.err())
	}
}

// rebuildIndex counts no damage for an index that only couldn't be written, as on a full disk.
func (d *Disk) rebuildIndex(cause error) *index {
	if pebbledb.IsDamage(cause) || errors.Is(cause, block.ErrDamaged) || durable.IsReadError(cause) {
		d.noteDamage(indexDir, cause)
	} else {
		slog.Warn("making the store's index again; check its disk for space and errors", "error", cause)
	}
	return d.freshIndex()
}

// freshIndex starts from nothing. If the disk won't take an index, the new
// one is in memory, so that what the disk holds can still be read.
func (d *Disk) freshIndex() *index {
	defer d.opts.forgetAll()
	defer d.doubts.Add(1)                        // It lacks the frames and labels whose files have been damaged meanwhile.
	_, err := d.opts.FS.Stat(d.path(formatFile)) // After an unmount, Pebble would make the directory on the file system below.
	if err == nil {
		err = d.opts.FS.RemoveAll(d.path(indexDir))
	}
	var x *index
	if err = cmp.Or(err, pebbledb.CheckRoomForNew(d.opts.FS, d.dir)); err == nil {
		x, err = d.loadIndex(d.opts.FS)
	}
	if err == nil {
		d.homeless.Store(nil)
		return x
	}
	d.homeless.Store(new(fmt.Errorf("the index is in memory: %w", err)))
	if x, err = d.loadIndex(vfs.NewMem()); err != nil {
		panic(err) // Nothing that could fail is left.
	}
	return x
}

// rehouseIndex puts an index that is in memory back on the disk, once that takes
// writes. A try costs a rebuild, so those that fail get rarer.
func (d *Disk) rehouseIndex() {
	for rest := firstRehousing; monitor.Sleep(d.ctx, rest); {
		if d.homeless.Load() == nil {
			rest = firstRehousing
		} else if d.WriteFailure() == nil && pebbledb.CheckRoomForNew(d.opts.FS, d.dir) == nil {
			d.indexMu.Lock()
			_ = d.index.close()
			d.index = d.freshIndex()
			d.indexMu.Unlock()
			rest = min(2*rest, longestRehousing)
		}
	}
}

// loadIndex opens the index, and adds the segments and labels that it lacks.
func (d *Disk) loadIndex(fs vfs.FS) (*index, error) {
	x, err := openIndex(fs, d.path(indexDir))
	if err != nil {
		return nil, err
	}
	x.loadGroups()
	added, putOff := 0, false
	for _, seg := range d.space.all() {
		pool, size := d.space.describe(seg)
		if state, ok := x.segmentState(seg.salt); ok {
			if size < state.records {
				d.noteDamage(seg.name(), io.ErrUnexpectedEOF)
			}
			d.space.restore(seg, state, nil)
			x.get(tallyKey(seg.salt), func(saved []byte) { d.space.restoreTally(seg, saved) })
		} else if added >= cmp.Or(d.opts.promptRows, promptRows) || size > promptScan && d.space.writerOf(seg) != nil {
			d.space.restore(seg, segmentState{pool: pool}, ErrIndexing)
			putOff = true
		} else if x.err() == nil {
			added += d.indexSegment(x, seg)
		}
	}
	d.loadLabels(x)
	if err := x.err(); err != nil {
		return nil, errors.Join(err, x.close())
	}
	d.indexing.Store(putOff)
	d.digests.Store(x.digests)
	if d.hasDangling(x) {
		d.dangling.Add(1)
	}
	return x, nil
}

// persist waits out a lack of descriptors or memory, which says nothing of the disk.
func persist[T any](read func() (T, error)) (T, error) {
	for ; ; time.Sleep(pollInterval) {
		if result, err := read(); !transient(err) {
			return result, err
		}
	}
}

// indexSegment returns how many blocks it has added or moved.
func (d *Disk) indexSegment(x *index, seg *segment) (added int) {
	sealed := d.space.writerOf(seg) == nil
	// After kill -9 the file may hold a batch that only the page cache has.
	if f, err := d.opts.FS.Open(d.path(seg.name())); err == nil {
		_, _ = f.SyncData(), f.Close()
	}
	rows, err := persist(func() ([]row, error) { rows, _, err := d.rows(seg); return rows, err })
	if err != nil && d.proves(err) {
		d.noteDamage(seg.name(), err)
		err = nil
	}
	state, now := segmentState{}, time.Now().Unix()
	var jobs []tallyRow
	state.pool, _ = d.space.describe(seg)
	for some := range slices.Chunk(rows, maxBatchRows) {
		var seen []sighting
		var moves []relocation
		for _, r := range some {
			state.records += saltSize + int64(r.length)
			old := x.sight(r.id)
			at := seg.locationOf(r, old.at.use)
			jobs = append(jobs, tallyRow{at.use.Job, saltSize + int64(r.length), now})
			if at == old.at {
				continue
			} else if d.space.segment(old.at.salt) != nil {
				// One of two copies may be the damaged one that the other replaced.
				// An echo may be a dead one, whose basis has gone.
				frame, failed := persist(func() (block.Frame, error) { return d.read(nil, seg, r.id, at) })
				if _, isEcho := frame.Basis(); failed != nil || isEcho && old.at.length != block.EchoSize {
					if failed != nil && !d.proves(failed) {
						err = failed
					}
					state.dead += saltSize + int64(r.length)
					continue
				}
			}
			seen, moves = append(seen, old), append(moves, relocation{id: r.id, to: at})
		}
		d.editMu.Lock()
		for i := range moves {
			moves[i].from = x.current(seen[i])
		}
		x.relocate(moves)
		d.editMu.Unlock()
		d.noteReplaced(moves)
		added += len(moves)
		if slices.ContainsFunc(moves, func(m relocation) bool { return m.to.length == block.EchoSize && mayEcho(m.id) }) {
			d.dangling.Add(1) // A dead echo may be back.
		}
	}
	if sealed && err == nil {
		x.set(segmentKey(seg.salt), state.encode())
	}
	d.space.restore(seg, state, err)
	d.space.adoptTally(seg, jobs)
	d.space.touch(seg)
	return added
}
