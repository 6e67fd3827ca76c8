package publish

import (
	"slices"
	"sync"
	"time"
)

// Users can make mounts, so only so many paths are remembered. Beyond maxStays, the oldest of a path are merged.
const maxPoints, maxStays = 1 << 14, 16

// stay is a time for which a path had a mount.
type stay struct {
	after  time.Time // when it last had none, or zero
	seen   time.Time
	missed time.Time // or zero, while it lasts
}

// pointLog has the tree's mount points by their paths, even those that no adoption has seen.
type pointLog struct {
	mu     sync.Mutex
	looked time.Time
	stays  map[string][]stay // oldest first
}

// note takes in a look that began at that time.
func (l *pointLog) note(began time.Time, points []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, path := range points {
		stays := l.stays[path]
		if stays == nil && len(l.stays) >= maxPoints {
			continue
		} else if stays == nil || !stays[len(stays)-1].missed.IsZero() {
			stays = append(stays, stay{after: l.looked})
		}
		if len(stays) > maxStays {
			stays[1].after, stays = stays[0].after, stays[1:]
		}
		stays[len(stays)-1].seen, l.stays[path] = began, stays
	}
	for _, stays := range l.stays {
		if last := &stays[len(stays)-1]; last.seen.Before(began) && last.missed.IsZero() {
			last.missed = time.Now()
		}
	}
	l.looked = began
}

// during returns the last stay of each path that may have had a mount between those times. It forgets what ended before.
func (l *pointLog) during(from, to time.Time) map[string]stay {
	l.mu.Lock()
	defer l.mu.Unlock()
	points := map[string]stay{}
	for path, stays := range l.stays {
		stays = slices.DeleteFunc(stays, func(s stay) bool { return !s.missed.IsZero() && s.missed.Before(from) })
		if l.stays[path] = stays; len(stays) == 0 {
			delete(l.stays, path)
		} else if !stays[0].after.After(to) {
			points[path] = stays[len(stays)-1]
		}
	}
	return points
}
