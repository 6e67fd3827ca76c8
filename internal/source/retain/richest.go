package retain

import (
	"slices"

	"farsnap/internal/source/driver"
)

// richestRun returns the shortest run of neighbours among some holds that is sure to free so many bytes, as when only they have
// a large file that came and went. It is nil unless that takes at most so many holds. Of equal runs it takes the oldest.
func (s Budget) richestRun(holds []uint64, staying driver.Space, bytes int64, most int) (best []uint64) {
	var costs []driver.SnapshotSpace
	var numbers []uint64 // 0 for a hold that this destination can't end
	for i, h := range s.Holds() {
		cost, stays := staying.Snapshots[s.Held[i].UUID]
		if !stays {
			continue
		}
		costs, numbers = append(costs, cost), append(numbers, 0)
		if slices.Contains(holds, h.Number) && len(h.Destinations) == 1 {
			numbers[len(numbers)-1] = h.Number
		}
	}
	for first := 1; first < len(numbers); first++ {
		// What ends within the run goes, but for what the hold before it has too.
		ending, exclusive := costs[first-1].Last-costs[first-1].Referenced, int64(0)
		for i := first; i < min(len(numbers), first+most) && numbers[i] != 0; i++ {
			ending, exclusive = ending+costs[i].Last, exclusive+costs[i].Exclusive
			if max(ending, exclusive) >= bytes {
				best, most = numbers[first:i+1], i-first
			}
		}
	}
	return best
}
