// Package warm hydrates, sizes up or evicts the files that a user names.
//
// The user's process reads the paths, and sorts them into those within the tree
// and those in mounted views. Run, in the agent or in the same process, walks them
// and keeps no list of files. For a warm it walks them twice at once: a quick walk
// gives the totals, and the other does the work.
package warm

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

const (
	// maxQueuedParts bounds how far the count runs ahead of the work in a long list.
	maxQueuedParts = 64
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
	// Next returns more targets, or io.EOF.
	Next func() ([]*pb.WarmTarget, error)
	// Progress is called now and then, one call at a time.
	Progress func(Report)
	// SourcePath is where the tree lies at the source. By default the source says.
	SourcePath string

	sourcePath func() string
}

// Run does the task. Ending ctx also cancels the fetches that nobody else wants.
func (t *Task) Run(ctx context.Context) (Report, error) {
	totals := &tally{started: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	t.sourcePath = askSourcePath(ctx, t.Site, t.SourcePath)
	parts := make(chan []selection, maxQueuedParts)
	group.Go(func() error { return t.count(ctx, totals, parts) })
	group.Go(func() error { return t.work(ctx, totals, parts) })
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

// count checks each part of the targets, hands it on, and for a warm adds up its files.
func (t *Task) count(ctx context.Context, totals *tally, parts chan<- []selection) error {
	defer close(parts)
	views := map[string]*view.View{}
	counter := walker{may: t.May, sourcePath: t.sourcePath, seen: map[string]seen{}, denied: totals.deny, unfollowed: totals.unfollowed}
	counter.visit = func(_ string, files []file) error {
		totals.found(files)
		return nil
	}
	for {
		targets, err := t.next(ctx)
		if errors.Is(err, io.EOF) {
			totals.update(func(r *Report) { r.Counted = t.Verb == pb.WarmVerb_WARM_VERB_WARM })
			return nil
		} else if err != nil {
			return err
		}
		part, err := t.selectAll(ctx, views, targets, totals)
		if err != nil {
			return err
		}
		select {
		case parts <- part:
		case <-ctx.Done():
			return ctx.Err()
		}
		if t.Verb != pb.WarmVerb_WARM_VERB_WARM {
			continue
		}
		if err := counter.walk(ctx, part); err != nil {
			return err
		}
	}
}

// next gives up on Next, which may be reading a terminal, when ctx ends.
func (t *Task) next(ctx context.Context) ([]*pb.WarmTarget, error) {
	var targets []*pb.WarmTarget
	done := make(chan error, 1)
	go func() {
		var err error
		targets, err = t.Next()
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

func (t *Task) work(ctx context.Context, totals *tally, parts <-chan []selection) error {
	c := &callPool{}
	c.calls, c.ctx = errgroup.WithContext(ctx)
	worker := walker{may: t.May, sourcePath: t.sourcePath, seen: map[string]seen{}}
	var flush func()
	if t.Verb == pb.WarmVerb_WARM_VERB_WARM {
		b := &batcher{callPool: c, site: t.Site, totals: totals}
		worker.visit, worker.denied, worker.unfollowed, flush = b.add, func() {}, func(int64) {}, b.flush
		c.calls.SetLimit(batchesOut)
	} else {
		a := &auditor{callPool: c, site: t.Site, totals: totals, evicting: t.Verb == pb.WarmVerb_WARM_VERB_EVICT}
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
