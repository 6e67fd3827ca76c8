// Package warm hydrates, sizes up or evicts the files that a user names.
//
// The user's process reads the paths, and sorts them into those within the tree
// and those in mounted views. Run, in the agent or in the same process, walks them
// and keeps no list of files. For a warm it walks them twice at once: a quick walk
// gives the totals, and the other does the work. A third then asks the stores what they
// still have, since a full one may have evicted the start by the end.
package warm

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// maxQueuedParts bounds how far the count runs ahead of the work in a long list.
	maxQueuedParts = 64
	// maxArguments is more than Linux lets a command have.
	maxArguments   = 1 << 20
	reportInterval = 200 * time.Millisecond
)

// Task is one call of a verb.
type Task struct {
	Site *site.Site
	Verb pb.WarmVerb
	// Open returns a view of the snapshot that targets with this view id mean. It is
	// called once for each id, and the views must stay open until Run returns.
	Open func(ctx context.Context, id string) (*view.View, error)
	// May says whether the user has a permission on a file.
	May func(*tree.Attr, access.Bit) bool
	// Next returns more targets, or io.EOF. For a warm, it then gives them all again.
	Next func() ([]*pb.WarmTarget, error)
	// Progress is called now and then, one call at a time.
	Progress func(Report)
	// SourcePath is where the tree lies at the source. By default the source says.
	SourcePath string

	sourcePath sourcePath
	opening    sync.Mutex
	views      map[string]*view.View // by the id that Open got
	trees      sync.Map              // *viewTree by a view's id and those in it
	treesBytes atomic.Int64          // of those keys
	ownDirs    atomic.Int64          // how many viewTree.own has, in all of them
	forRules   bool                  // a rule is a path in one tree, so it knows no layer and no outer view
	confirming bool                  // the stores have said that they fetched everything
}

// Run does the task. Ending ctx also cancels the fetches that nobody else wants.
func (t *Task) Run(ctx context.Context) (Report, error) {
	totals := &tally{started: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	t.sourcePath, t.views = askSourcePath(ctx, t.Site, t.SourcePath), map[string]*view.View{}
	fetching, endFetching := context.WithCancel(ctx)
	defer endFetching()
	if t.Verb == pb.WarmVerb_WARM_VERB_WARM {
		group.Go(func() error { t.makeWay(fetching, totals); return nil })
	}
	group.Go(func() error {
		err := t.pass(ctx, t.Verb, totals)
		if endFetching(); err != nil || t.Verb != pb.WarmVerb_WARM_VERB_WARM {
			return err
		}
		audit := &tally{}
		t.confirming = totals.report().FailedBytes == 0
		err = t.pass(ctx, pb.WarmVerb_WARM_VERB_ESTIMATE, audit)
		totals.update(func(r *Report) { r.ColdBytes, r.SilentStores = audit.sums.MissingBytes, audit.sums.SilentStores })
		return err
	})
	if t.Verb != pb.WarmVerb_WARM_VERB_EVICT {
		group.Go(func() error { return t.measureRoom(ctx, totals) })
	}
	ended := make(chan error)
	go func() { ended <- group.Wait() }()
	for tick := time.Tick(reportInterval); ; {
		select {
		case <-tick:
			t.Progress(totals.report())
		case err := <-ended:
			totals.update(func(r *Report) { r.Counted = r.Counted || err == nil })
			return totals.report(), err
		}
	}
}

// pass does one verb to all the targets.
func (t *Task) pass(ctx context.Context, verb pb.WarmVerb, totals *tally) error {
	group, ctx := errgroup.WithContext(ctx)
	parts := make(chan []selection, maxQueuedParts)
	group.Go(func() error { return t.count(ctx, verb, totals, parts) })
	group.Go(func() error { return t.work(ctx, verb, totals, parts) })
	return group.Wait()
}

// count checks the targets, hands them on, and for a warm adds up their files.
func (t *Task) count(ctx context.Context, verb pb.WarmVerb, totals *tally, parts chan<- []selection) error {
	defer close(parts)
	counter := walker{may: t.May, seen: map[*view.View]seen{}, denied: totals.deny, badLine: totals.badLine, unfollowed: totals.unfollowed}
	counter.visit = func(_ *view.View, files []file) error {
		totals.found(files)
		return nil
	}
	for last := false; !last; {
		part, err := t.selectNext(ctx, totals)
		if last = errors.Is(err, io.EOF); err != nil && !last {
			return err
		}
		select {
		case parts <- part:
		case <-ctx.Done():
			return ctx.Err()
		}
		if verb != pb.WarmVerb_WARM_VERB_WARM {
			continue
		}
		if err := counter.walk(ctx, part); err != nil {
			return err
		}
	}
	totals.update(func(r *Report) { r.Counted = r.Counted || verb == pb.WarmVerb_WARM_VERB_WARM })
	return nil
}

// selectNext checks the next part. It goes on to the end of the arguments, so that a bad
// one stops the task before anything is done. What comes with io.EOF is the last.
func (t *Task) selectNext(ctx context.Context, totals *tally) (all []selection, err error) {
	for len(all) < maxArguments {
		targets, err := NextUntil(ctx, t.Next)
		if err != nil {
			return all, err
		}
		part, err := t.selectAll(ctx, targets, totals)
		if all = append(all, part...); err != nil || len(targets) == 0 || targets[len(targets)-1].Line > 0 {
			return all, err
		}
	}
	return nil, errors.New("there are too many arguments; give a list with --from")
}

// NextUntil gives up on next, which may be reading a terminal, when ctx ends.
func NextUntil(ctx context.Context, next func() ([]*pb.WarmTarget, error)) ([]*pb.WarmTarget, error) {
	var targets []*pb.WarmTarget
	done := make(chan error, 1)
	go func() {
		var err error
		targets, err = next()
		done <- err
	}()
	select {
	case err := <-done:
		return targets, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// callPool makes a task's calls to the stores, a bounded number at a time.
type callPool struct {
	ctx   context.Context
	calls *errgroup.Group
}

func (t *Task) work(ctx context.Context, verb pb.WarmVerb, totals *tally, parts <-chan []selection) error {
	c := &callPool{}
	c.calls, c.ctx = errgroup.WithContext(ctx)
	worker := walker{may: t.May, seen: map[*view.View]seen{}, badLine: totals.badLine}
	var flush func()
	if verb == pb.WarmVerb_WARM_VERB_WARM {
		b := &batcher{callPool: c, totals: totals}
		worker.visit, worker.denied, worker.unfollowed, flush = b.add, func(error) {}, func(int64) {}, b.flush
		worker.badLine = func(string) {} // The count reports them.
		c.calls.SetLimit(batchesOut)
	} else {
		a := &auditor{callPool: c, site: t.Site, totals: totals, evicting: verb == pb.WarmVerb_WARM_VERB_EVICT}
		if t.confirming {
			a.doubtEnds = sync.OnceValue(func() time.Time { return time.Now().Add(doubtWait) })
		}
		worker.visit, worker.denied, flush = a.add, totals.deny, a.flush
		if !a.evicting {
			worker.unfollowed = totals.unfollowed
		}
		c.calls.SetLimit(auditsOut)
	}
	for part := range parts {
		if err := worker.walk(c.ctx, part); err != nil {
			// A call's error, which may have caused this one, comes first.
			c.calls.Go(func() error { return err })
			break
		}
		flush()
	}
	return c.calls.Wait()
}
