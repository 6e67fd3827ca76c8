package feed

import (
	"math/rand/v2"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// A worker leaves a feed that its own jobs haven't used for membership. From then on its
	// machine does nothing for it.
	membership  = time.Minute
	joinTimeout = 5 * time.Second

	// A worker that streams a file alone asks again after as long as it has streamed, within these bounds.
	// So one that has finished is soon forgotten, and a long stream costs few calls.
	firstAskGap, lastAskGap = 250 * time.Millisecond, 8 * time.Second
	// A stream has ended after streamPause without read-ahead.
	streamPause = 750 * time.Millisecond
)

// member is a worker's place in one feed.
type member struct {
	joined chan struct{} // closed when place is set
	place  *pb.JoinReply
	line   *line

	// These are guarded by Worker.mu.
	used     time.Time
	stream   stream
	askAgain time.Time // if it has no parents
}

// stream is a worker's reading of a file, as the home node knows it.
type stream struct {
	reader uint64
	start  list.Segment
	began  time.Time
}

func (m *member) isPlaced() bool {
	if m == nil {
		return false
	}
	select {
	case <-m.joined:
		return true
	default:
		return false
	}
}

func (m *member) hasParents() bool { return m.isPlaced() && !m.place.Direct }

// isRelayed reports whether its parents are workers.
func (m *member) isRelayed() bool { return m.hasParents() && len(m.place.Parents) > 0 }

func (w *Worker) member(feed list.Feed) *member {
	w.mu.Lock()
	defer w.mu.Unlock()
	if m, found := w.members.Peek(feed); found && time.Since(m.used) < membership {
		return m
	}
	return nil
}

// join notes that a job on this machine wants a segment, and asks for a place in its feed if that is due.
func (w *Worker) join(segment list.Segment, wave int) *member {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	m, found := w.members.Get(segment.Feed)
	switch {
	case !found || now.Sub(m.used) >= membership:
		m = w.askLocked(stream{rand.Uint64(), segment, now}, wave, now)
	case !m.isPlaced() || m.hasParents():
	case now.Sub(m.used) > w.site.Stretch(streamPause):
		m = w.askLocked(stream{m.stream.reader, segment, now}, wave, now)
	case now.After(m.askAgain):
		m = w.askLocked(m.stream, wave, now)
	}
	m.used = now
	return m
}

func (w *Worker) askLocked(s stream, wave int, now time.Time) *member {
	gap := min(max(now.Sub(s.began), w.site.Stretch(firstAskGap)), lastAskGap)
	m := &member{joined: make(chan struct{}), line: newLine(), stream: s, askAgain: now.Add(gap)}
	w.members.Add(s.start.Feed, m)
	request := &pb.JoinRequest{
		Feed: pb.FromSegment(s.start), Wave: int32(wave), Address: *w.address.Load(),
		Reader: s.reader, ReadingMillis: uint32((gap + w.site.Stretch(streamPause)).Milliseconds()),
	}
	go func() {
		defer close(m.joined)
		m.place = w.findPlace(request)
	}()
	return m
}

func (w *Worker) findPlace(request *pb.JoinRequest) *pb.JoinReply {
	ctx, cancel := site.WithTimeout(w.ctx, joinTimeout, w.site.Stretch)
	defer cancel()
	request.Stores = int32(len(w.site.Stores(block.ID{})))
	place, err := w.site.HomeLists().Join(ctx, request)
	if err != nil {
		return &pb.JoinReply{Direct: request.Feed.List == 0, Store: rand.Uint32()}
	}
	return place
}
