package plans

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/model/share"
)

const (
	// The stores' word on their room holds for spareLifetime, or for leastLifetime once it has been used up.
	spareLifetime, leastLifetime = 5 * time.Second, 200 * time.Millisecond
)

// spare deals out the room that the stores can give without evicting what is in use. Other nodes' plans
// and all reads take from the same room. So each answer is good for half of it, and then the stores are asked again.
type spare struct {
	stores Stores

	mu       sync.Mutex // is held while the stores are asked
	asked    time.Time
	bytes    int64            // as they said
	left     int64            // for batches
	out      int64            // in batches under way
	promised map[uint32]int64 // to each user's plans, and not yet asked for
}

func (s *spare) refreshLocked(ctx context.Context, lifetime time.Duration) {
	if time.Since(s.asked) >= lifetime {
		// A plan that ends meanwhile mustn't spoil the answer for the others.
		s.bytes, s.asked = s.stores.Spare(context.WithoutCancel(ctx)), time.Now()
		s.left = s.bytes/2 - s.out
	}
}

// promise returns how much more the user's plans may have. If that is at least least, it sets aside up to most.
func (s *spare) promise(ctx context.Context, user uint32, least, most int64) (room, promised int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refreshLocked(ctx, spareLifetime)
	left := s.bytes
	for other, bytes := range s.promised {
		if other != user {
			left -= bytes
		}
	}
	if room = max(share.Of(left)-s.promised[user], 0); room >= least {
		promised = min(room, most)
		s.addLocked(user, promised)
	}
	return room, promised
}

// release gives back some of what was promised.
func (s *spare) release(user uint32, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(user, -bytes)
}

func (s *spare) addLocked(user uint32, bytes int64) {
	if s.promised[user] += bytes; s.promised[user] == 0 {
		delete(s.promised, user)
	}
}

// take reports whether there is room for a batch. If so, landed must follow.
func (s *spare) take(ctx context.Context, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refreshLocked(ctx, spareLifetime); s.left < bytes {
		s.refreshLocked(ctx, leastLifetime)
	}
	if s.left < bytes {
		return false
	}
	s.left, s.out = s.left-bytes, s.out+bytes
	return true
}

func (s *spare) landed(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out -= bytes
}
