package disk

import (
	"errors"

	"farsnap/internal/model/block"
)

// Thin makes room for that many bytes without evicting, and reports whether there is. It goes
// through the segments from the oldest, and drops the blocks that spare returns of each, unless
// they are evacuated. The next call goes on from there, or starts again if this one found too little.
//
// While busy holds, it is enough that so many bytes have gone since the call, dropped or evicted.
// Other writes may take the room faster than it is made, and add segments faster than they are gone through.
func (d *Disk) Thin(bytes int64, busy func() bool, spare func([]block.ID) []block.ID) (bool, error) {
	_, evictedBefore := d.space.figures()
	for dropped := int64(0); !d.space.hasSpare(bytes); {
		if _, evicted := d.space.figures(); dropped+evicted-evictedBefore >= bytes && busy() {
			break
		}
		seg := d.space.nextToThin()
		if seg == nil {
			return false, nil
		}
		rows, _, _ := d.rows(seg) // What can't be read stays.
		var ids []block.ID
		lengths := map[block.ID]int64{}
		for _, r := range rows {
			if d.isAt(seg, r) {
				ids, lengths[r.id] = append(ids, r.id), int64(r.length)
			}
		}
		removed := d.Remove(spare(ids))
		for _, id := range removed {
			dropped += lengths[id]
		}
		if len(removed) == 0 && len(ids) == len(rows) {
			continue
		}
		if err := d.empty(seg, false); err != nil && !errors.Is(err, errUnreadable) {
			return false, err
		}
	}
	return true, nil
}

func (s *space) hasSpare(n int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usedLocked()+n <= s.fullLocked()
}

// roomy reports whether the disk has more room than eviction ever leaves.
func (s *space) roomy() bool { return s.hasSpare(2*s.segmentSize + s.queued.Load()) }

func (s *space) nextToThin() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.firstLocked(func(seg *segment) bool { return !seg.thinned && seg.size > 0 }); seg != nil {
		seg.thinned = true
		return seg
	}
	for _, seg := range s.segments {
		seg.thinned = false
	}
	return nil
}
