// Package keep has the stores keep the files of users' rules hydrated, in each new snapshot.
//
// Only the rules and their room are stored, in the control state. The leading catalog node matches them against
// the head once, and then follows each diff. It has the stores fetch and mark what is new. A
// store asks it about marked blocks before evicting them, so nothing needs releasing: a block
// is protected exactly while some rule that has room covers it in the head.
package keep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

const (
	// Rules are matched for a slice at a time, each user's for a turn, so that a huge one holds up nobody else.
	slice, turn = 20 * time.Millisecond, 2 * time.Millisecond
	retryDelay  = time.Second
)

// Control is what control.Node does.
type Control interface {
	Site() *pb.Site
	Rules(ctx context.Context, last control.Rules) (control.Rules, error)
	AwaitRules(ctx context.Context, last control.Rules, limit time.Duration)
	RulePaths(ctx context.Context, keys []string) (map[string][]byte, error)
	ChangeRules(ctx context.Context, change *pb.RuleChange) error
	PromiseRoom(ctx context.Context, byKey map[string]*pb.Rule) error
}

// Stores is what store.Remote does.
type Stores interface {
	Mark(ctx context.Context, account string, ids []block.ID, hydratedOnly bool) (store.Shortfall, error)
	MarkState(ctx context.Context, address string) (*pb.MarkState, error)
}

// Node is one catalog node's part.
type Node struct {
	Catalog *catalog.Catalog
	Control Control
	Stores  Stores
	// NextHead is replica.Replica.NextHead.
	NextHead func(ctx context.Context, last tree.Snapshot) (head tree.Snapshot, sourcePath string, ok bool)

	current atomic.Pointer[term]
}

// term is the time in which the node leads. Nothing in it need outlast that.
type term struct {
	*Node
	wake     chan struct{}
	running  sync.WaitGroup
	problems atomic.Pointer[[]*pb.Problem]
	queued   atomic.Pointer[[]*pb.InputReport]

	mu      monitor.Monitor
	stored  control.Rules
	rules   map[string]*rule // nil until they have been read
	ordered []*rule          // oldest first
	trials  []*rule          // likewise
	index   index
	resting time.Time // until when, after the catalog has failed
	stores  fleet
	taken   int64
	asked   time.Time // when somebody last listed or tried rules
	turns   map[queue]*semaphore.Weighted
	inputs  inputs
}

// Lead keeps the rules until ctx ends.
func (n *Node) Lead(ctx context.Context) {
	t := &term{Node: n, wake: make(chan struct{}, 1), index: index{catalog: n.Catalog, watchers: watchers{}}, turns: map[queue]*semaphore.Weighted{}}
	t.problems.Store(new([]*pb.Problem))
	defer t.running.Wait()
	n.current.Store(t)
	context.AfterFunc(ctx, func() { n.current.CompareAndSwap(t, nil) }) // A disk that hangs may keep the rest from ending.
	for _, task := range []func(context.Context){t.watchRules, t.watchHead, t.watchStores, t.recordPromises} {
		t.running.Go(func() { task(ctx) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		}
		t.mu.Update(func() { t.workLocked(ctx) })
	}
}

func (t *term) readyLocked() bool {
	return t.rules != nil && t.index.snapshot.Number != 0 && time.Now().After(t.resting)
}

// workLocked takes one slice.
func (t *term) workLocked(ctx context.Context) {
	t.endTrialsLocked()
	if t.readyLocked() && t.stores.known {
		t.growLocked()
		t.fitLocked(ctx)
		t.fetchLocked()
		if slices.ContainsFunc(t.allLocked(), func(r *rule) bool { return len(r.todo) > 0 }) {
			monitor.Signal(t.wake)
		}
	}
	t.noteProblemsLocked()
	t.queued.Store(new(t.reportInputsLocked()))
}

func (t *term) growLocked() {
	byUser := map[uint32][]*rule{}
	for _, r := range t.allLocked() {
		if len(r.todo) > 0 {
			byUser[r.Owner.GetUid()] = append(byUser[r.Owner.GetUid()], r)
		}
	}
	if len(byUser) == 0 {
		return
	}
	t.readLocked(func() (err error) {
		for began := time.Now(); len(byUser) > 0; {
			for uid, rules := range byUser {
				r, started := rules[0], time.Now()
				for len(r.todo) > 0 && err == nil {
					if err = t.index.grow(r); time.Since(started) > turn {
						break
					}
				}
				if r.worked += time.Since(started); err != nil || time.Since(began) > slice {
					return err
				}
				if byUser[uid] = rules[1:]; len(r.todo) > 0 {
					byUser[uid] = append(rules[1:], r)
				} else if len(rules) == 1 {
					delete(byUser, uid)
				}
			}
		}
		return nil
	})
}

func (t *term) readLocked(fn func() error) { t.recoverLocked(t.index.reading(fn)) }

// recoverLocked starts the index afresh after an error of the catalog, which reports its own damage.
func (t *term) recoverLocked(err error) {
	if err == nil {
		return
	}
	slog.Debug("matching all rules of `keep` again", "error", err)
	for _, r := range t.allLocked() {
		t.forget(r)
	}
	t.resting = time.Now().Add(retryDelay)
}

var errMoved = errors.New("the source has the tree at another path")

func (t *term) watchHead(ctx context.Context) {
	for head, path, ok := t.NextHead(ctx, tree.Snapshot{}); ok; head, path, ok = t.NextHead(ctx, head) {
		t.mu.Update(func() {
			if t.recoverLocked(t.index.advance(ctx, head, diffPatience)); path != t.index.sourcePath && len(t.index.watchers) > 0 {
				t.recoverLocked(errMoved)
			}
			t.index.sourcePath = path
			for _, r := range t.allLocked() {
				if len(r.unsettled) > 0 {
					t.index.settle(r)
				}
			}
			t.workLocked(ctx) // before anything more is fetched
		})
	}
}

func (t *term) watchRules(ctx context.Context) {
	for last := (control.Rules{}); ctx.Err() == nil; {
		now, err := t.Control.Rules(ctx, last)
		var changed []string
		for key, stored := range now.ByKey {
			if stored.Changed != last.ByKey[key].GetChanged() {
				changed = append(changed, key)
			}
		}
		var paths map[string][]byte
		if err == nil && len(changed) > 0 {
			paths, err = t.Control.RulePaths(ctx, changed)
		}
		if err != nil {
			monitor.Sleep(ctx, retryDelay)
			continue
		}
		t.mu.Update(func() { t.adoptLocked(now, paths); t.workLocked(ctx) })
		last = now
		t.Control.AwaitRules(ctx, last, time.Minute)
	}
}

// adoptLocked takes the paths of the rules that have changed.
func (t *term) adoptLocked(stored control.Rules, paths map[string][]byte) {
	rules, trials := map[string]*rule{}, t.trialsLocked()
	for key, now := range stored.ByKey {
		packed, changed := paths[key]
		switch r, tried := t.rules[key], trials.of(key, now, packed); {
		case r != nil && !changed:
			rules[key] = r
		case tried != nil && tried.counted():
			tried.Rule, tried.asked, tried.recorded, rules[key] = now, time.Time{}, now, tried
		case r != nil && r.unfit == nil && r.matchesAs(now, packed):
			r.Rule, rules[key] = now, r // So a script may repeat its `keep` for nothing.
		case packed != nil:
			rules[key] = &rule{Rule: now, key: key, packed: packed, promised: now.PromisedBytes, fitted: now.FittedIn, arrivals: now.Arrivals, recorded: now}
		}
	}
	for key, r := range t.rules {
		if rules[key] != r {
			t.forget(r)
		}
	}
	t.stored, t.rules = stored, rules
	t.ordered = slices.SortedFunc(maps.Values(rules), func(a, b *rule) int { return byAge(a.Rule, b.Rule) })
}

func byAge(a, b *pb.Rule) int {
	return cmp.Or(cmp.Compare(a.Made, b.Made), bytes.Compare(a.Name, b.Name))
}
