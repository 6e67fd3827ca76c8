package workload

import (
	"math"
	"time"
)

// Latencies counts requests by how long they took. Each bucket ends 19% above the one before, and the first at a microsecond.
type Latencies []int64

const bucketsPerDoubling = 4

func (l *Latencies) note(took time.Duration) {
	bucket := int(math.Ceil(bucketsPerDoubling * math.Log2(max(took.Seconds()*1e6, 1))))
	l.grow(bucket + 1)
	(*l)[bucket]++
}

func (l *Latencies) grow(buckets int) {
	if more := buckets - len(*l); more > 0 {
		*l = append(*l, make([]int64, more)...)
	}
}

// Add counts another's requests too.
func (l *Latencies) Add(other Latencies) {
	l.grow(len(other))
	for bucket, count := range other {
		(*l)[bucket] += count
	}
}

// Percentile returns the end of the bucket that has it, or infinity if nothing was counted.
func (l Latencies) Percentile(percent int) Seconds {
	var all int64
	for _, count := range l {
		all += count
	}
	left := (all*int64(percent) + 99) / 100
	for bucket, count := range l {
		if left -= count; left <= 0 {
			return Seconds(math.Exp2(float64(bucket)/bucketsPerDoubling) / 1e6)
		}
	}
	return Seconds(math.Inf(1))
}

// Requests has the latencies of the steps that make many.
type Requests struct {
	Listings    Latencies `json:"listings,omitempty"`     // of one directory, with its check
	SharedFiles Latencies `json:"shared_files,omitempty"` // each with the failed lookup before it
}

// Add counts another's requests too.
func (r *Requests) Add(other Requests) {
	r.Listings.Add(other.Listings)
	r.SharedFiles.Add(other.SharedFiles)
}
