package disk

import (
	"errors"
	"time"

	"farsnap/internal/model/evict"
)

const (
	// A full folder has about segmentsInShare segments, unless they would be too large.
	segmentsInShare = 256
	// The index has room for a block in each bytesPerRow of a folder's share, and for minRows anyway.
	bytesPerRow, minRows = 32 << 10, 2 << 20
	// A folder shrinks to leave one part in freePart of its share free on the file system.
	freePart = 10
	// freeingTime is how long a file system may take to count a deleted file as free. btrfs takes up to 30 s.
	freeingTime = 40 * time.Second
)

var errNoRoom = errors.New("its file system is full")

func (f *folder) takeShare(total int64) {
	options := f.drive.cache.options
	if f.share = min(options.Capacity/int64(len(options.Dirs)), total); options.Capacity == 0 {
		f.share = total / 5 * 4
	}
	f.segmentSize = min(max(f.share/segmentsInShare, batchSize), maxSegmentSize)
	f.policy = evict.New[*segment](f.share)
	f.policy.Runs = f.drive.cache.jobs.has
}

// makeRoom evicts until so many more bytes fit in the share, in the index and on the file system.
func (f *folder) makeRoom(bytes int64) error {
	// The room falls only as far as is certain. Otherwise each eviction would call for another.
	reserve := f.share / freePart
	least := f.used.Load() + f.free - reserve
	f.room.Store(max(min(max(f.room.Load(), least), least+f.freeing.total(), f.share), 0))
	for {
		left := min(f.room.Load()-f.used.Load(), (max(f.share/bytesPerRow, minRows)-f.rows.Load())*pageSize)
		// An eviction frees a whole segment. If that counted as spare, any block would take it.
		f.spare.Store(left - f.segmentSize)
		// Each start and each failed write leaves a short segment.
		if left >= bytes && int64(len(f.segments)) <= f.share/f.segmentSize+4*segmentsInShare {
			if f.free < reserve/2 {
				return errNoRoom
			}
			return nil
		}
		victim, _ := f.policy.Victim()
		if victim == nil {
			return errNoRoom
		}
		f.drive.watch.upkeep.begin()
		evictedBytes.Add(float64(victim.Value.size))
		f.freeing.add(victim.Value.size)
		f.forget(victim.Value)
		if err := victim.Value.delete(); err != nil {
			return err
		}
	}
}

// freeing is the segments that were deleted within freeingTime.
type freeing struct {
	bytes   int64
	deleted []deletion
}

type deletion struct {
	at    time.Time
	bytes int64
}

func (f *freeing) add(bytes int64) {
	f.bytes, f.deleted = f.bytes+bytes, append(f.deleted, deletion{time.Now(), bytes})
}

func (f *freeing) total() int64 {
	for len(f.deleted) > 0 && time.Since(f.deleted[0].at) > freeingTime {
		f.bytes, f.deleted = f.bytes-f.deleted[0].bytes, f.deleted[1:]
	}
	return f.bytes
}
