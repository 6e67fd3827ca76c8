package quorum

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"farsnap/internal/base/monitor"
)

// keptChanges is a few seconds' worth of the fastest burst. A reader that lags further reads everything again.
const keptChanges = 1 << 17

// changeLog has the keys that a member has changed lately, so that nobody need read the others again.
type changeLog struct {
	mu       monitor.Monitor
	from, to int64          // it has every change of the revisions in (from, to]; to is 0 until the member serves
	changes  []change       // oldest first
	counts   map[string]int // the keys under some prefixes at revision to
	waiting  map[string]*waiters
}

type change struct {
	revision int64
	key      string
	added    int // 1 for a new key, and -1 for a deleted one
}

type waiters struct {
	changed chan struct{}
	count   int
}

// watch keeps the log, and closes Changed, until the member stops.
func (m *Member) watch(e *etcd) {
	stream := e.Watchable().NewWatchStream()
	defer stream.Close()
	// etcd ends a watch whose last event has been compacted, when it installs a
	// leader's snapshot.
	for ended := true; ; {
		if ended {
			start := e.KV().Rev()
			e.log.mu.Update(func() { e.log.restartLocked(start) })
			if _, err := stream.Watch(e.ctx, 0, []byte{0}, []byte{0xff}, start+1); err != nil {
				e.abandon(err)
			}
			m.notify()
		}
		select {
		case reply := <-stream.Chan():
			if ended = reply.CompactRevision != 0; ended {
				_ = stream.Cancel(reply.WatchID)
			} else if e.log.add(reply.Events) {
				m.notify()
			}
		case <-e.ctx.Done():
			return
		}
	}
}

func (l *changeLog) restartLocked(revision int64) {
	l.from, l.to, l.changes, l.counts = revision, revision, nil, map[string]int{}
}

// add takes the events of whole revisions, and reports whether any key isn't Quiet.
func (l *changeLog) add(events []*mvccpb.Event) (loud bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range events {
		c := change{revision: event.Kv.ModRevision, key: string(event.Kv.Key)}
		if event.Type == mvccpb.Event_DELETE {
			c.added = -1
		} else if event.Kv.Version == 1 {
			c.added = 1
		}
		if c.revision != l.to && c.revision != l.to+1 { // Every revision has an event.
			l.restartLocked(c.revision - 1)
		}
		l.to, l.changes, loud = c.revision, append(l.changes, c), loud || !strings.HasPrefix(c.key, Quiet)
		l.countLocked(c)
		if w := l.waiting[c.key]; w != nil {
			close(w.changed)
			delete(l.waiting, c.key)
		}
	}
	if excess := len(l.changes) - keptChanges; excess > 0 {
		l.from, l.changes = l.changes[excess-1].revision, l.changes[excess:]
	}
	l.mu.NotifyLocked()
	return loud
}

// afterLocked returns the changes of later revisions, which stay as they are.
func (l *changeLog) afterLocked(revision int64) []change {
	i, _ := slices.BinarySearchFunc(l.changes, revision+1, func(c change, first int64) int { return cmp.Compare(c.revision, first) })
	return l.changes[i:]
}

// withLog runs use under the log's lock, once that has reached the transaction's revision.
// It doesn't if the member keeps no log yet.
func (tx *Tx) withLog(use func(*changeLog)) {
	l := &tx.e.log
	if !l.mu.AwaitFor(tx.e.ctx, CallTimeout, func() bool {
		if l.to >= tx.revision {
			use(l)
		}
		return l.to >= tx.revision || l.to == 0
	}) {
		tx.fail(errAgain)
	}
}

// Cursor is a place in the state's history. The zero value is before all of it.
type Cursor struct{ epoch, revision int64 }

// Cursor returns the place at which the transaction reads.
func (tx *Tx) Cursor() Cursor { return Cursor{tx.e.epoch, tx.revision} }

// ChangedSince returns the keys that were put or deleted between an earlier transaction's
// place and this one's. If they aren't known, the caller must read all that it needs again.
func (tx *Tx) ChangedSince(last Cursor) (keys map[string]bool, known bool) {
	var later []change
	tx.withLog(func(l *changeLog) {
		later, known = l.afterLocked(last.revision), last.epoch == tx.e.epoch && l.from <= last.revision && last.revision <= tx.revision
	})
	if !known {
		return nil, false
	}
	keys = map[string]bool{}
	for _, c := range later {
		if c.revision <= tx.revision {
			keys[c.key] = true
		}
	}
	return keys, true
}

// AwaitChange waits until a key has changed since a transaction's place, but at most for limit.
// Unlike Changed, it wakes nobody who waits for another key.
func (m *Member) AwaitChange(ctx context.Context, last Cursor, key string, limit time.Duration) {
	e, _ := m.current()
	if e == nil || e.epoch != last.epoch {
		return
	}
	l := &e.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(l.afterLocked(last.revision), func(c change) bool { return c.key == key }) {
		return
	}
	if l.waiting == nil {
		l.waiting = map[string]*waiters{}
	}
	w := cmp.Or(l.waiting[key], &waiters{changed: make(chan struct{})})
	l.waiting[key] = w
	w.count++
	l.mu.Unlock()
	select {
	case <-w.changed:
	case <-time.After(limit):
	case <-ctx.Done():
	}
	l.mu.Lock()
	if w.count--; w.count == 0 && l.waiting[key] == w {
		delete(l.waiting, key)
	}
}
