package publish

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/durable"
)

// Users can make mounts, so only so many paths are remembered. Beyond maxStays, the oldest of a path are merged.
const maxPoints, maxStays = 1 << 14, 16

const pointsFile, pointsFormat = "mounts.json", 1

// stay is a time for which a path had a mount.
type stay struct {
	After  time.Time `json:"after"` // when it last had none, or zero
	Seen   time.Time `json:"seen"`
	Missed time.Time `json:"missed"` // or zero, while it lasts
}

// pointLog has the tree's mount points by their paths, even those that no adoption has seen.
type pointLog struct {
	mu      sync.Mutex
	looked  time.Time
	stays   map[string][]stay // oldest first
	unsaved bool              // a stay has begun, ended or been forgotten
}

type savedPoint struct {
	Path  []byte `json:"path"`
	Stays []stay `json:"stays"`
}

// loadStays returns none if the file can't be read.
func loadStays(dir string) map[string][]stay {
	stays := map[string][]stay{}
	var saved []savedPoint
	if err := durable.Load(filepath.Join(dir, pointsFile), pointsFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't read the record of the tree's past mounts", "error", err)
		return stays
	}
	for _, point := range saved {
		stays[string(point.Path)] = point.Stays
	}
	return stays
}

// save does nothing unless there is news.
func (l *pointLog) save(dir string) error {
	l.mu.Lock()
	if !l.unsaved {
		l.mu.Unlock()
		return nil
	}
	saved := []savedPoint{}
	for path, stays := range l.stays {
		saved = append(saved, savedPoint{[]byte(path), slices.Clone(stays)})
	}
	l.unsaved = false
	l.mu.Unlock()
	err := durable.Save(filepath.Join(dir, pointsFile), pointsFormat, saved)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsaved = l.unsaved || err != nil
	return err
}

// note takes in a look that began at that time.
func (l *pointLog) note(began time.Time, points []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, path := range points {
		stays := l.stays[path]
		if stays == nil && len(l.stays) >= maxPoints {
			continue
		} else if stays == nil || !stays[len(stays)-1].Missed.IsZero() {
			stays, l.unsaved = append(stays, stay{After: l.looked}), true
		}
		if len(stays) > maxStays {
			stays[1].After, stays = stays[0].After, stays[1:]
		}
		stays[len(stays)-1].Seen, l.stays[path] = began, stays
	}
	for _, stays := range l.stays {
		if last := &stays[len(stays)-1]; last.Seen.Before(began) && last.Missed.IsZero() {
			last.Missed, l.unsaved = time.Now(), true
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
		stays = slices.DeleteFunc(stays, func(s stay) bool { return !s.Missed.IsZero() && s.Missed.Before(from) })
		l.unsaved = l.unsaved || len(stays) < len(l.stays[path])
		if l.stays[path] = stays; len(stays) == 0 {
			delete(l.stays, path)
		} else if !stays[0].After.After(to) {
			points[path] = stays[len(stays)-1]
		}
	}
	return points
}
