package view

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

// maxDemand bounds the bytes that one reader waits for at once.
const maxDemand = 4 << 20

// ReadAt fills p from a regular file. It returns fewer bytes only at the end of
// the file, and none with an error.
func (v *View) ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	if offset < 0 || !file.IsRegular() {
		return 0, fs.ErrInvalid
	}
	p = p[:max(min(int64(len(p)), file.Size-offset), 0)]
	for done := 0; done < len(p); done += maxDemand {
		r := demand{view: v, file: file, offset: offset + int64(done), into: p[done:min(done+maxDemand, len(p))]}
		if err := r.run(ctx); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// demand is a read that someone waits for.
type demand struct {
	view   *View
	file   *tree.Entry
	offset int64
	into   []byte
	class  pb.Class
}

func (r *demand) run(ctx context.Context) error {
	v := r.view
	v.stats.read.Add(int64(len(r.into)))
	v.budget.earn(len(r.into))
	if v.regions.noteRead(r.file.Ino) {
		v.step(ctx, r.file)
	}
	r.class = v.readAhead(r.file.Stub(), r.offset, r.offset+int64(len(r.into)))
	var lacking []block.ID
	for _, id := range block.Span(make([]block.ID, 0, maxDemand/block.Size+1), r.file.Stub(), r.offset, r.offset+int64(len(r.into))) {
		if found, err := r.fromCache(id); err != nil {
			return err
		} else if !found {
			lacking = append(lacking, id)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return v.wait(ctx, func(ctx context.Context) (err error) {
		for len(lacking) > 0 && err == nil {
			lacking, err = r.obtain(ctx, lacking)
		}
		return err
	})
}

// obtain fetches the blocks that nobody else is fetching, and waits for the
// others. It returns those of the others that didn't reach the cache.
func (r *demand) obtain(ctx context.Context, ids []block.ID) (lacking []block.ID, err error) {
	var mine, theirs []block.ID
	var landings []<-chan struct{}
	for _, id := range ids {
		if done := r.view.host.blocks.flights.begin(id); done != nil {
			theirs, landings = append(theirs, id), append(landings, done)
		} else if found, err := r.fromCache(id); found && err == nil {
			r.view.host.blocks.flights.end(id) // It landed just before the flight began.
		} else {
			mine = append(mine, id)
		}
	}
	if err := r.fetch(ctx, mine); err != nil {
		return nil, err
	}
	for i, id := range theirs {
		started := time.Now()
		if err := await(ctx, landings[i]); err != nil {
			return nil, err
		} else if r.view.files.isCold(r.file.Ino) {
			r.view.stats.coldNanos.Add(int64(time.Since(started)))
		}
		if found, err := r.fromCache(id); err != nil {
			return nil, err
		} else if !found {
			lacking = append(lacking, id)
		}
	}
	return lacking, nil
}

func (r *demand) fetch(ctx context.Context, ids []block.ID) error {
	if len(ids) == 0 {
		return nil
	}
	v, started := r.view, time.Now()
	var once sync.Once
	var damage error
	outcome, err := v.fly(ctx, site.Ask{Class: r.class}, ids, func(frame block.Frame) {
		v.host.blocks.put(frame, r.finishes(frame.ID()))
		if err := r.fill(frame); err != nil {
			once.Do(func() { damage = err })
		}
	})
	switch {
	case err != nil:
		return err
	case len(outcome.Gone) > 0:
		return fmt.Errorf("%v: %w", outcome.Gone[0], ErrGone)
	case len(outcome.Failed) > 0:
		return fmt.Errorf("%v: %w", outcome.Failed[0], ErrSourceRead)
	case len(outcome.Missing) > 0 || damage != nil:
		return fmt.Errorf("%v: %w", ids[0], block.ErrDamaged)
	}
	v.stats.storeWaits.Add(1)
	v.budget.charge(outcome.PulledWireBytes - int64(len(r.into)))
	m := miss{dir: r.file.Parent, file: r.file.Stub(), waited: time.Since(started), cold: outcome.ColdBytes > 0}
	m.crowd = v.trail.noteWait(m.cold)
	if m.cold {
		v.stats.waitedCold(m.waited)
		v.waitedOnFile(m)
	}
	if newest, following := v.trail.following(); m.cold || !following {
		v.regions.noteMiss(m)
	} else if m.file.Version.Number > newest {
		m.changedSince = newest
		v.regions.noteMiss(m)
	}
	return nil
}

// fly reads blocks whose flights the caller has begun, and ends each as it lands.
func (v *View) fly(ctx context.Context, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	flights := &v.host.blocks.flights
	ask.Job, ask.Popular = v.job, ask.Popular || v.trail.amidHints()
	outcome, err := v.host.site.Read(ctx, ask, ids, func(frame block.Frame) {
		deliver(frame)
		flights.end(frame.ID())
	})
	if err == nil {
		ids = slices.Concat(outcome.Missing, outcome.Gone, outcome.Failed)
	}
	// After an error this may end another's flight, whose waiters then ask again.
	for _, id := range ids {
		flights.end(id)
	}
	return outcome, err
}

func (r *demand) fromCache(id block.ID) (found bool, err error) {
	frame, found := r.view.host.blocks.get(id, r.finishes(id))
	if !found {
		return false, nil
	}
	return true, r.fill(frame)
}

func (r *demand) finishes(id block.ID) bool {
	return r.offset+int64(len(r.into)) >= id.Offset()+int64(id.Len())
}

// fill copies the block's part of the read.
func (r *demand) fill(frame block.Frame) error {
	at, streaming := frame.ID().Offset()-r.offset, r.class == pb.Class_CLASS_AHEAD
	if streaming && at >= 0 {
		r.view.host.unpackAhead(frame.ID())
	}
	return r.view.host.unpacker.copyOut(r.into[max(at, 0):], frame, max(-at, 0), streaming)
}
