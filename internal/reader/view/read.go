package view

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/site"
)

const (
	// maxDemand bounds the bytes that one reader waits for at once.
	maxDemand       = 4 << 20
	maxDemandBlocks = maxDemand/block.Size + 1
	// flightWait is how long a read waits for another's fetch before it asks the stores.
	flightWait = 5 * time.Second
)

// ReadAt fills p from a regular file. It returns fewer bytes only at the end of
// the file, and none with an error. It may use all of p as scratch space.
func (v *View) ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	if offset < 0 || !file.IsRegular() {
		return 0, fs.ErrInvalid
	} else if v.lease.Wrong().File(file.Ino) {
		return 0, lease.ErrWrong
	}
	var n int
	err := v.relisted.try(file, func(file *tree.Entry) (err error) {
		if file.Holes != "" {
			n, err = v.readSparse(ctx, file, p, offset)
		} else {
			n, err = v.readData(ctx, file, p, offset)
		}
		return err
	})
	v.policies.read(file.Stub(), p[:n], offset)
	return n, err
}

// readData is ReadAt for a range that has no holes.
func (v *View) readData(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	length := int(max(min(int64(len(p)), file.Size-offset), 0))
	for done := 0; done < length; done += maxDemand {
		end := min(done+maxDemand, length)
		r := v.demandFor(file, tree.Range{Start: offset + int64(done), End: offset + int64(end)})
		r.into = p[done:end:len(p)]
		if err := r.run(ctx); err != nil {
			return 0, err
		}
	}
	return length, nil
}

// demand is a read that someone waits for.
type demand struct {
	readEvent
	view     *View
	identity identity
	into     []byte // Its spare capacity is the caller's too.
}

func (v *View) demandFor(file *tree.Entry, part tree.Range) demand {
	return demand{view: v, identity: identityOf(&file.Attr), readEvent: readEvent{file: v.describe(file), dir: file.Parent, part: part, at: time.Now()}}
}

// run allocates nothing, and doesn't look at ctx, if the cache has all the blocks and no loader is about to finish.
func (r *demand) run(ctx context.Context) error {
	v := r.view
	v.stats.read.Add(int64(len(r.into)))
	v.pool.Read(int64(len(r.into)))
	v.budget.Earn(r.part.Len())
	r.readEvent = v.policies.reading(ctx, r.readEvent)
	var lacking []block.ID
	for _, id := range r.blocks(make([]block.ID, 0, maxDemandBlocks)) {
		if !r.copyLocal(id) {
			lacking = append(lacking, id)
		}
	}
	if len(lacking) > 0 {
		if err := r.wait(ctx, lacking); err != nil {
			return err
		}
	}
	v.policies.answering(ctx, &r.readEvent)
	return nil
}

// wait has its own copy of the demand, so that run's stays on the stack.
func (r demand) wait(ctx context.Context, lacking []block.ID) error {
	defer r.view.policies.lacking()()
	fetch := func(ctx context.Context) (err error) {
		r.view.policies.await(ctx, &r.readEvent, lacking)
		for len(lacking) > 0 && err == nil {
			lacking, err = r.obtain(ctx, lacking)
		}
		return err
	}
	end := r.view.stats.presumeCold(r.view.host.site.Answering)
	err := r.view.wait(ctx, lease.ForContents, func(ctx context.Context) error { return r.recheckWhile(ctx, fetch) })
	end(err == nil)
	if errors.Is(err, ErrGone) {
		return r.recheckGone(ctx, err)
	}
	return err
}

// obtain fetches the blocks that nobody else is fetching, and waits for the
// others. It returns those of the others that didn't reach the cache.
//
// Another's fetch may be less urgent than this read, or be a pack that waits for a cold block
// beside a hydrated one. So a read that has waited long asks for itself.
func (r *demand) obtain(ctx context.Context, ids []block.ID) (lacking []block.ID, err error) {
	var mine, theirs []block.ID
	var landings []<-chan struct{}
	for _, id := range ids {
		if done := r.view.host.flights.begin(id); done != nil {
			theirs, landings = append(theirs, id), append(landings, done)
		} else if r.copyLocal(id) {
			r.view.host.flights.end(id) // It landed just before the flight began.
		} else {
			mine = append(mine, id)
		}
	}
	if err := r.fetch(ctx, mine); err != nil {
		return nil, err
	}
	if len(theirs) == 0 {
		return nil, nil
	}
	patient, stop := context.WithTimeout(ctx, r.view.hintWait(r.view.host.site.Stretch(flightWait)))
	defer stop()
	for i, id := range theirs {
		started := time.Now()
		if await(patient, landings[i]) != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		} else if r.view.policies.isCold(r.file.Ino) {
			r.view.stats.coldNanos.Add(int64(time.Since(started)))
		}
		if !r.copyLocal(id) {
			lacking = append(lacking, id)
		}
	}
	if patient.Err() != nil {
		return nil, r.fetch(ctx, lacking)
	}
	return lacking, nil
}

func (r *demand) fetch(ctx context.Context, ids []block.ID) error {
	if len(ids) == 0 {
		return nil
	} else if r.wantsTwoParts(ids) {
		var both errgroup.Group
		for _, id := range ids {
			both.Go(func() error { return r.fetch(ctx, []block.ID{id}) })
		}
		return both.Wait()
	}
	v, started := r.view, time.Now()
	v.policies.asking(&r.readEvent, started)
	var once sync.Once
	var damage error
	ask := site.Ask{Class: r.class, Job: v.job, Part: r.partToAsk(ids)}
	fill := func(frame block.Frame) {
		if err := r.take(frame, ask.Part); err != nil {
			once.Do(func() { damage = err })
		}
	}
	outcome, err := v.bring(ctx, want{Ask: ask, readTo: r.part.End, took: fill, claimed: true}, ids)
	switch {
	case err != nil:
		return err
	case len(outcome.Gone) > 0:
		return fmt.Errorf("%v: %w", outcome.Gone[0], ErrGone)
	case len(outcome.Failed) > 0:
		return fmt.Errorf("%v: %w", outcome.Failed[0], ErrSourceRead)
	case len(outcome.Missing) > 0 || damage != nil:
		return fmt.Errorf("%v: %w", ids[0], block.ErrDamaged)
	case outcome.Unasked:
		return nil
	}
	v.stats.storeWaits.Add(1)
	v.budget.Charge(outcome.PulledWireBytes - r.part.Len())
	m := prefetch.Miss{Dir: r.dir, Waited: time.Since(started), First: r.opensFile(), Cold: outcome.ColdBytes > 0, Code: beginsCode(r.into, r.part.Start)}
	if m.Cold {
		v.stats.waitedCold(m.Waited)
		v.budget.Waited(time.Now(), m.Waited)
	}
	v.policies.missed(r.file, ids[0], m)
	return nil
}

// copyLocal copies the block's part of the read, if this machine has it.
func (r *demand) copyLocal(id block.ID) bool {
	skip, into := r.partOf(id)
	return r.view.copyLocal(id, skip, into, r.streaming())
}

// partOf returns where in a block the read begins, and where those bytes go.
func (r *demand) partOf(id block.ID) (skip int, into []byte) {
	at := int(id.Offset() - r.part.Start)
	return max(-at, 0), r.into[max(at, 0):]
}

func (v *View) describe(file *tree.Entry) prefetch.File {
	return prefetch.File{Stub: file.Stub(), Holes: file.Holes, Executable: file.Mode&0o111 != 0, LookAhead: file.Size > block.Size && v.looksAhead()}
}
