package link

// These bound the reads that run at once, other than express ones. All together may use twice
// as much, so that a slow disk's backlog doesn't hold the express ones up.
const maxReads, maxReadBytes = 512, 64 << 20

// A diff has few reads under way, and each waits behind all of the jobs'. So while one runs, those get only
// as many slots as the disk empties in a tick, and leastReads. A fast disk still gives them all.
const leastReads = 8

// diskUse shares out the source's disk. Server.mu guards it.
type diskUse struct {
	bulkReads int // those running that aren't express
	bulkBytes int64
	diffs     int
	ended     [3]int // reads, in this tick and the two before
}

func (d *diskUse) tick() { d.ended = [3]int{0, d.ended[0], d.ended[1]} }

func (d *diskUse) slots() int {
	if d.diffs == 0 {
		return maxReads
	}
	return min(max(d.ended[0], (d.ended[1]+d.ended[2])/2, leastReads), maxReads)
}

// ShareDisk leaves a part of the disk to a diff or a scan, until done is called.
func (s *Server) ShareDisk() (done func()) {
	add := func(diffs int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.diskUse.diffs += diffs
	}
	add(1)
	return func() { add(-1) }
}

// mayReadLocked lets an express read pass another only while those others have their half.
func (s *Server) mayReadLocked(r *request) bool {
	d := &s.diskUse
	slots := d.slots()
	return len(s.started) < 2*slots && s.readBytes < 2*maxReadBytes && (r.express() || d.bulkReads < slots && d.bulkBytes < maxReadBytes)
}

func (s *Server) countReadLocked(r *request, sign int) {
	s.readBytes += int64(sign) * r.cost
	if !r.express() {
		s.diskUse.bulkReads += sign
		s.diskUse.bulkBytes += int64(sign) * r.cost
	}
}
