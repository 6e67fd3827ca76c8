package link

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// A read that hangs can't be cancelled. Once it has taken far longer than others it is set aside: it gives up its slot and its part
// of the windows, so that other files cross. It still has a thread and a buffer, so such reads are bounded
// for each block, for each file and in all. A request beyond those bounds is postponed, which costs neither.

const (
	// A read is set aside after hungFactor times the usual time, within these bounds. After longRead it is reported.
	shortestHang, longRead, hungFactor = time.Second, 10 * time.Second, 8
	// maxAside bounds the reads that are set aside. Any more keep their slots.
	maxAside = 1024
	// maxTrials bounds the running reads of a file that began after one of them hung. Repetitions
	// get only half of this and of maxAside, so that they don't stop a file's sound blocks.
	maxTrials = 32
	// maxTries bounds the running reads of one block of such a file.
	maxTries = 3
)

// readTime is the mean of the last few hundred reads. Server.mu guards it, but get needs no lock.
type readTime struct {
	mean      time.Duration
	published atomic.Int64
}

func (t *readTime) add(took time.Duration) { t.mean += (min(took, longRead) - t.mean) / 256 }

func (t *readTime) publish() time.Duration {
	t.published.Store(int64(t.mean))
	return t.mean
}

func (t *readTime) get() time.Duration { return time.Duration(t.published.Load()) }

// hungFile is a file with reads that are set aside. Server.mu guards it.
type hungFile struct {
	path   string
	reads  []*request
	trials int
	tries  map[int64]int // by block
}

// setAsideHungLocked sets aside the reads that have taken too long.
func (s *Server) setAsideHungLocked(now time.Time) {
	patience := min(max(hungFactor*s.usualRead.publish(), shortestHang), longRead)
	for _, r := range slices.Backward(s.started) { // Each one's slot goes to a later one.
		if now.Sub(r.since) >= patience && s.aside < maxAside {
			s.setAsideLocked(r)
		}
	}
}

// giveUpIfStuckLocked doubts every request while reads hang and none ends, as on a mount that hangs.
// The stores then turn to the source's other machines, though this one answers their pings.
func (s *Server) giveUpIfStuckLocked(now time.Time) {
	if s.allowances.machines < 2 || len(s.hung) == 0 || now.Sub(s.lastRead) < shortestHang {
		return
	}
	doubt := func(r *request) {
		if se := r.session; !r.doubted && se.ctx.Err() == nil && len(se.lanes) > 0 {
			answer := reply{ticket: r.ticket, err: errDoubt}
			r.doubted = true
			s.addLoadLocked(se, load{inFlight: answer.size()})
			se.chooseLane(r.express()).post(answer, false)
		}
	}
	for _, f := range s.hung {
		for _, r := range f.reads {
			doubt(r)
		}
	}
	for _, r := range s.started {
		doubt(r)
	}
	for _, se := range s.sessions {
		for _, r := range se.requests {
			doubt(r)
		}
	}
}

func (s *Server) setAsideLocked(r *request) {
	stub := r.id.Stub
	f := s.hung[stub]
	if f == nil {
		f = &hungFile{path: fmt.Sprintf("inode %d", stub.Ino), tries: map[int64]int{}}
		s.hung[stub] = f
		s.readers.Go(func() { // The catalog may be on the disk that hangs.
			if path := s.PathOf(stub); path != "" {
				s.mu.Lock()
				defer s.mu.Unlock()
				f.path = path
			}
		})
	}
	s.vacateLocked(r)
	r.aside, f.reads = true, append(f.reads, r)
	s.countAsideLocked(f, r, 1)
}

func (s *Server) endAsideLocked(r *request) {
	f := s.hung[r.id.Stub]
	s.countAsideLocked(f, r, -1)
	r.aside, r.trial = false, false
	if f.reads = slices.DeleteFunc(f.reads, func(other *request) bool { return other == r }); len(f.reads) == 0 {
		delete(s.hung, r.id.Stub)
	}
}

func (s *Server) countAsideLocked(f *hungFile, r *request, sign int) {
	s.aside += sign
	if r.trial {
		f.trials += sign
	}
	if f.tries[r.id.Index] += sign; f.tries[r.id.Index] == 0 {
		delete(f.tries, r.id.Index)
	}
}

// mayTryLocked reports whether one more read of f may start.
func (s *Server) mayTryLocked(f *hungFile, r *request) bool {
	if tries := f.tries[r.id.Index]; tries > 0 {
		return tries < maxTries && f.trials < maxTrials/2 && s.aside < maxAside/2
	}
	return f.trials < maxTrials && s.aside < maxAside
}

// Hung returns the sorted paths of the files whose reads hang, and how long the oldest read has taken.
func (s *Server) Hung(now time.Time) (paths []string, longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.hung {
		oldest := slices.MinFunc(f.reads, func(a, b *request) int { return a.since.Compare(b.since) })
		if age := now.Sub(oldest.since); age >= longRead {
			paths, longest = append(paths, f.path), max(longest, age)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), longest
}
