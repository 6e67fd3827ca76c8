package disk

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A job is light if a quarter of probation is filled by jobs that are lightFactor times as large, or by none that runs.
	lightFactor = 1.5
	// The lightest are spared first. Among those with under one part in smallPart, it is those that have fetched last.
	smallPart = 8
	// A light job's blocks are spared for this long after it last fetched one.
	lightGrace = 24 * time.Hour
	// A sealed segment remembers about so many of the jobs that filled it.
	talliedJobs = 32
)

// tally says how many bytes each job has written, second copies included. It is only a hint.
type tally map[uint32]int64

// sample bounds a tally of that many bytes. A few of the small entries stand for all of
// them, so that sums over many segments stay right however many jobs share each.
func (t tally) sample(total int64) tally {
	rest, least := tally{}, total/talliedJobs+1
	for job, bytes := range t {
		if bytes > rand.N(least) {
			rest[job] = max(bytes, least)
		}
	}
	return rest
}

func tallyOf(residents []resident) tally {
	t := tally{}
	for _, r := range residents {
		t[r.at.use.Job] += saltSize + int64(r.at.length)
	}
	return t
}

// charge tallies a batch. Fetched says that it is new, and not being moved.
func (s *space) charge(seg *segment, batch []write, fetched bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.ungrouped = seg.ungrouped || !fetched && s.regrouping.Load()
	for _, wr := range batch {
		size := saltSize + int64(len(wr.frame))
		seg.records += size
		seg.authors = seg.authors.with(wr.use.Job, size, seg.records)
		seg.filled[wr.use.Job] += size
		if fetched {
			s.noteFetchLocked(wr.use.Job, now)
		}
	}
}

func (s *space) noteFetchLocked(job uint32, at time.Time) {
	if job != 0 && job != markedJob && at.After(s.lastFetch[job]) {
		if s.lastFetch[job] = at; s.dwindled[job] { // Its size starts again from what it has.
			delete(s.dwindled, job)
			delete(s.peak, job)
		}
	}
}

func (s *space) forgetIdleLocked() {
	now := time.Now()
	for job, last := range s.lastFetch {
		if now.Sub(last) > lightGrace {
			s.forgetLocked(job)
		}
	}
}

func (s *space) forgetLocked(job uint32) {
	delete(s.lastFetch, job)
	delete(s.peak, job)
	delete(s.dwindled, job)
}

// StopSparing ends the jobs' lightGrace, until they fetch again.
func (s *Set) StopSparing(jobs []uint32) {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			d.space.mu.Lock()
			for _, job := range jobs {
				d.space.forgetLocked(job)
			}
			d.space.mu.Unlock()
		}
	}
}

// tallyRow is how the index keeps one job of a segment's tally.
type tallyRow struct {
	Job              uint32
	Bytes, LastFetch int64
}

func (s *space) encodeTallyLocked(t tally) (buf []byte) {
	for job, bytes := range t {
		buf, _ = binary.Append(buf, binary.BigEndian, tallyRow{job, bytes, s.lastFetch[job].Unix()})
	}
	return buf
}

// restoreTally gives a segment that was found at Open what encodeTallyLocked made of its tally.
func (s *space) restoreTally(seg *segment, saved []byte) {
	rows := make([]tallyRow, len(saved)/binary.Size(tallyRow{}))
	_, _ = binary.Decode(saved, binary.BigEndian, rows)
	s.adoptTally(seg, rows)
}

func (s *space) adoptTally(seg *segment, rows []tallyRow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.filled != nil {
		return
	}
	seg.filled = tally{}
	for _, r := range rows {
		seg.filled[r.Job] += r.Bytes
		s.noteFetchLocked(r.Job, time.Unix(r.LastFetch, 0))
	}
}

// addProbation adds what each job has on probation to a tally, and returns the bytes of that pool.
func (s *space) addProbation(to tally) (total int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.pool == probation {
			total += seg.records
			for job, bytes := range seg.filled {
				to[job] += bytes
			}
		}
	}
	return total
}

// addProbation is space.addProbation for all disks.
func (s *Set) addProbation(to tally) (total int64) {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			total += d.space.addProbation(to)
		}
	}
	return total
}

// evenShares returns what each job would have of this disk's probation if the store's disks filled alike.
// Neighbouring files share a disk, so there a small job could pass for a large one.
func (d *Disk) evenShares(here tally, total int64) tally {
	if d.opts.probation == nil {
		return here
	}
	shares := tally{}
	whole := max(d.opts.probation(shares), total, 1)
	for job, bytes := range shares {
		shares[job] = int64(float64(bytes) * float64(total) / float64(whole))
	}
	return shares
}

// sparedJobs returns the light jobs. The others have half of probation, and so can make room by
// themselves: sparing copies about as much as eviction frees.
// Their second copies are spared too, unless they have over a quarter. The remains of large jobs
// get only the room that is left after that, and only for first copies.
func (d *Disk) sparedJobs() (spared, copies map[uint32]bool) {
	s, here := &d.space, tally{}
	total := s.addProbation(here)
	all := d.evenShares(here, total)
	s.mu.Lock()
	defer s.mu.Unlock()
	// A job's size is the most that it has had here, up to four times what it has now. Otherwise
	// what is left of each job would pass for light among its equals.
	yielding := total
	for job := range s.lastFetch {
		if s.peak[job] > max(4*all[job], total/smallPart) {
			s.dwindled[job] = true
		}
		s.peak[job], yielding = min(max(s.peak[job], all[job]), 4*all[job]), yielding-here[job]
	}
	jobs := slices.SortedFunc(maps.Keys(s.lastFetch), func(a, b uint32) int { return cmp.Compare(s.peak[a], s.peak[b]) })
	heavy := int64(math.MaxInt64)
	for _, job := range slices.Backward(jobs) {
		if yielding <= total/4 {
			heavy, yielding = s.peak[job], yielding+here[job]
		}
	}
	rank := func(job uint32) int64 {
		if s.dwindled[job] {
			return math.MaxInt64
		}
		return max(all[job], total/smallPart)
	}
	slices.SortFunc(jobs, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), s.lastFetch[b].Compare(s.lastFetch[a]))
	})
	s.spared = 0
	spared, copies = map[uint32]bool{}, map[uint32]bool{}
	var sizes int64 // as before their second copies went, so that no further jobs take that room
	for _, job := range jobs {
		size := max(s.peak[job], here[job])
		if lightFactor*float64(s.peak[job]) >= float64(heavy) || sizes+size > total/2 || s.spared+here[job] > s.sparedLimitLocked() {
			continue
		}
		switch spared[job], s.spared, sizes = true, s.spared+here[job], sizes+size; {
		case s.dwindled[job]:
		case sizes <= total/4:
			copies[job] = true
		default:
			clear(copies)
		}
	}
	return spared, copies
}
