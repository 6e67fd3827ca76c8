package lists

import (
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// A file is popular once fileCrowd workers stream it at once. All of them then take it as a feed, and
	// so does whoever comes within seatLifetime, while they still have its packs.
	fileCrowd = 8
	// They must have begun in the same startBlocks of it. Workers that each read a part of their own have nothing to pass on.
	startBlocks = 32 << 20 / block.Size
	// maxReading bounds how long a worker counts as a reader without asking again.
	maxReading = time.Minute
)

// start is where in a file some streams began.
type start struct {
	file tree.Stub
	part int64
}

type stream struct {
	reader uint64
	ends   time.Time
}

// gathering is the streams that have one start, until they are a crowd.
type gathering struct {
	streams []stream
	crowded time.Time // when they last were one
}

// streams tells which files are popular. It is safe for concurrent use.
type streams struct {
	mu     sync.Mutex
	starts *lru.Cache[start, *gathering]
}

func newStreams() *streams { return &streams{starts: lru.New[start, *gathering](maxFeeds)} }

// isPopular counts a worker among a file's readers, and reports whether it should take a feed.
func (s *streams) isPopular(file tree.Stub, r *pb.JoinRequest, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := start{file, r.Feed.From / startBlocks}
	g, known := s.starts.Get(key)
	if !known {
		g = &gathering{}
		s.starts.Add(key, g)
	}
	if now.Sub(g.crowded) < seatLifetime {
		return true
	}
	g.streams = slices.DeleteFunc(g.streams, func(other stream) bool { return other.reader == r.Reader || now.After(other.ends) })
	reading := min(time.Duration(r.ReadingMillis)*time.Millisecond, maxReading)
	g.streams = append(g.streams, stream{r.Reader, now.Add(reading)})
	if len(g.streams) < fileCrowd {
		return false
	}
	g.streams, g.crowded = nil, now
	return true
}
