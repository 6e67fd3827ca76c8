package lists

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

const (
	format       = 3 // Format 2 had no authors, and format 1 no names.
	fileName     = "%016x.json"
	saveInterval = time.Second
	// recutAfter is how long a list must be unused before it gets full segments. Until then
	// latecomers want the packs that the workers already have.
	recutAfter = 2 * time.Minute
)

// ownName matches a list's file, and one that was being written. Any other is the site's.
var ownName = regexp.MustCompile(`^\.?[0-9a-f]{16}\.json\d*$`)

// savedList is the state in a list's file, whose modification time is the list's last use.
type savedList struct {
	User    uint32    `json:"user"`
	Created time.Time `json:"created"`
	Blocks  []byte    `json:"blocks"`            // block.PackIDs
	Names   []byte    `json:"names,omitempty"`   // list.PackSteps
	Authors []uint64  `json:"authors,omitempty"` // ignored, since lists serve all users
}

// Run loads the lists in dir, and keeps it up to date until ctx ends. A list that can't be
// read or written is learned again.
func (s *Service) Run(ctx context.Context, dir string) {
	if err := s.load(dir); err != nil {
		slog.Warn("some reading lists can't be read, so jobs will learn them again", "error", err)
	}
	for since, running := time.Now(), true; running; {
		running = monitor.Sleep(ctx, saveInterval)
		started := time.Now()
		if err := s.save(dir, since, !running); err != nil {
			slog.Warn("reading lists can't be saved, so a restart will lose them", "error", err)
		}
		since = started
	}
}

func (s *Service) load(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !ownName.MatchString(entry.Name()) {
			continue
		}
		failed := s.loadList(dir, entry)
		if errors.Is(failed, durable.ErrDamaged) { // A later release's list stays.
			failed = errors.Join(failed, os.Remove(filepath.Join(dir, entry.Name())))
		}
		err = errors.Join(err, failed)
	}
	return err
}

func (s *Service) loadList(dir string, entry fs.DirEntry) error {
	var id uint64
	if _, err := fmt.Sscanf(entry.Name(), fileName, &id); err != nil {
		return fmt.Errorf("%s is %w", entry.Name(), durable.ErrDamaged) // as by a crash while it was written
	}
	var saved savedList
	info, err := entry.Info()
	if err = errors.Join(err, durable.LoadSince(filepath.Join(dir, entry.Name()), 1, format, &saved)); err != nil {
		return err
	}
	blocks, err := unpack(saved.Blocks, saved.Names)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lists.lists[id] == nil {
		l := s.lists.add(id, saved.User, saved.Created)
		s.lists.keep(l)
		s.lists.extend(l, blocks)
		l.used, l.saved = info.ModTime(), len(blocks)
		s.lists.trim()
	}
	return nil
}

// save writes the kept lists that have grown, once they have stopped growing or this is the last time.
func (s *Service) save(dir string, usedSince time.Time, last bool) (err error) {
	path := func(id uint64) string { return filepath.Join(dir, fmt.Sprintf(fileName, id)) }
	var writes []func() error
	s.mu.Lock()
	now := time.Now()
	for _, id := range s.lists.dropped {
		writes = append(writes, func() error { return os.RemoveAll(path(id)) })
	}
	s.lists.dropped = nil
	for id, l := range s.lists.lists {
		if l.ragged && now.Sub(l.used) > recutAfter {
			writes = append(writes, func() error { s.recut(l); return nil })
		}
		switch contents := l.contents; {
		case l.kept && l.saved < len(l.blocks) && (last || l.liveFor(now) == 0):
			l.saved = len(l.blocks)
			saved := savedList{User: l.user, Created: l.created}
			writes = append(writes, func() error {
				saved.Blocks, saved.Names = block.PackIDs(contents.blocks), packNames(contents.reads())
				return durable.Save(path(id), format, saved)
			})
		case l.saved > 0 && l.used.After(usedSince):
			writes = append(writes, func() error { return os.Chtimes(path(id), now, now) })
		}
	}
	s.mu.Unlock()
	for _, write := range writes {
		err = errors.Join(err, write())
	}
	return err
}

// recut gives a list full segments. Packing their names takes too long to hold the lock.
func (s *Service) recut(l *readingList) {
	s.mu.Lock()
	ragged, used := l.contents, l.used
	s.mu.Unlock()
	var full contents
	full.add(ragged.reads())
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.used.Equal(used) && len(l.blocks) == len(full.blocks) {
		l.contents, l.ragged = full, false
	}
}
