package quorum

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A member's directory has a file that names its own identity, as a store's copy of the pins does. A new
// one replaces it after each change of the state. So a backup's mark fits neither a new file, nor the one that it is written over.
const (
	markName = "mark.json"
	// A mark that can't be replaced gets this name, which a full disk allows. The directory then counts as restored.
	staleMarkName = "mark.stale"
	markFormat    = 1
	markInterval  = time.Second // between two marks that nobody waits for
)

type mark struct {
	File string `json:"file"`
	// The log had this entry before the mark was made. A backup may copy the log earlier than the mark.
	Index uint64 `json:"index,omitempty"`
}

// marks is a running member's progress, as indexes of its log.
type marks struct {
	mu           monitor.Monitor
	wanted, made uint64
}

func saveMark(dir string, index uint64) error {
	return durable.SaveWithIdentity(filepath.Join(dir, markName), markFormat, func(identity string) any { return mark{identity, index} })
}

// replaceMark returns nil once no earlier backup of dir can pass for its own files.
func replaceMark(dir string, index uint64) error {
	stale := filepath.Join(dir, staleMarkName)
	if saveMark(dir, index) == nil {
		_ = os.Remove(stale) // One that stays costs only doubt.
		return nil
	}
	if _, err := os.Lstat(stale); err == nil {
		return durable.SyncDir(dir)
	}
	return cmp.Or(os.Rename(filepath.Join(dir, markName), stale), durable.SyncDir(dir))
}

// mayBeRestored is given the end of the log. It is true of a mark that can't be read, and false of an earlier release's directory, which has none.
func mayBeRestored(dir string, logged uint64) bool {
	if _, err := os.Lstat(filepath.Join(dir, staleMarkName)); !errors.Is(err, fs.ErrNotExist) {
		return true
	}
	var saved mark
	path := filepath.Join(dir, markName)
	if err := durable.Load(path, markFormat, &saved); err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	identity, err := durable.IdentityOf(path)
	return err != nil || identity != saved.File || saved.Index > logged
}

// keepMark runs until the member stops.
func (e *etcd) keepMark() {
	for m := &e.marks; e.ctx.Err() == nil; {
		m.mu.AwaitFor(e.ctx, markInterval, func() bool { return m.wanted > m.made })
		applied := e.AppliedIndex()
		if applied == m.made { // Only this goroutine changes it.
			continue
		}
		// etcd may apply an entry before it has logged it, but does both before it answers a later read.
		if e.LinearizableReadNotify(e.ctx) == nil && replaceMark(e.Cfg.DataDir, applied) == nil {
			m.mu.Update(func() { m.made = applied })
		} else {
			monitor.Sleep(e.ctx, pollInterval)
		}
	}
}

// awaitMark reports whether the mark has come to cover all that e had applied.
func (e *etcd) awaitMark(ctx context.Context) bool {
	m, applied := &e.marks, e.AppliedIndex()
	m.mu.Update(func() { m.wanted = max(m.wanted, applied) })
	return m.mu.Await(ctx, func() bool { return m.made >= applied })
}

// Mark returns nil once a majority of the nodes would know a backup that lacks anything committed so far. See pb.Roster.Restored.
func (m *Member) Mark(ctx context.Context) error {
	e, phase := m.current()
	if phase != pb.Standing_PHASE_SERVING {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	seats := e.roster().Seats
	if needed := majority(len(seats)); len(m.confirmers(ctx, seats, e.voters(), needed, true)) < needed {
		return ErrUnavailable
	}
	return nil
}
