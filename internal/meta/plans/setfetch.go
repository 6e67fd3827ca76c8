package plans

import (
	"context"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// stepEntries take a few milliseconds to list.
	stepEntries = 4096
	// A data set has so many batches under way, of about that length. They fill 60 Gb/s at 60 ms.
	setBatchesOut, setBatchBytes = 32, 16 << 20
	// frameCost is about what a store needs for a block beside its contents.
	frameCost = 256
	// probeTimeout bounds the question of what is cold, which no store has to fetch for.
	probeTimeout = 5 * time.Second
)

// coldShare returns the part of some files' bytes that the stores lack. In doubt that is all.
func (p *setPlan) coldShare(files []selection.File) float64 {
	var ids []block.ID
	var all, cold float64
	sizes := map[block.ID]float64{}
	for _, f := range files {
		if data := slices.Collect(block.Data(f.Stub, f.Holes)); len(data) > 0 {
			last := data[len(data)-1] // Only a whole file's is likely to be there.
			ids, sizes[last], all = append(ids, last), float64(f.Size), all+float64(f.Size)
		}
	}
	ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
	defer cancel()
	outcome, err := p.service.stores.Hydrate(ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, HydratedOnly: true}, ids)
	if err != nil || all == 0 {
		return 1
	}
	for _, id := range outcome.Missing {
		cold += sizes[id]
	}
	return cold / all
}

// fetch returns once the set has landed, or as much of it as has room if its jobs go by name.
func (p *setPlan) fetch(c *cursor) error {
	if p.set.Files == 0 {
		return nil
	}
	promised, err := p.awaitStart()
	if err != nil {
		return err
	}
	spare, limit := &p.service.spare, promised
	defer func() { spare.release(p.user, promised) }()
	end := p.set.Stretches[len(p.set.Stretches)-1].To.Files
	var at int64
	var due []selection.File
	for len(due) > 0 || at < end && !c.ended() {
		if len(due) == 0 {
			if due, err = p.step(c); err != nil {
				return err
			}
			due = slices.DeleteFunc(due, func(selection.File) bool { at++; return !p.set.Has(at - 1) })
			continue
		}
		files, room, err := p.send(due)
		if err != nil {
			return err
		}
		kept := max(promised-room, 0)
		spare.release(p.user, promised-kept)
		if due, promised = due[files:], kept; promised == 0 && limit < p.need() {
			break
		}
	}
	p.Await(p.ctx, func() bool { return p.out == 0 })
	return p.ctx.Err()
}

// need is the room that the set's cold files would take. It is for run's goroutine, which alone changes those figures.
func (p *setPlan) need() int64 {
	frames := float64(p.set.Files+p.set.Bytes/block.Size) * float64(p.cold) / float64(max(p.set.Bytes, 1))
	return p.cold + int64(frames)*frameCost
}

// awaitStart waits until the jobs have earned the set, and their user has room for it. Part of a shuffled set would save few waits.
func (p *setPlan) awaitStart() (promised int64, err error) {
	least := p.need()
	if p.set.InOrder {
		least = min(least, setBatchesOut*setBatchBytes)
	}
	for p.Await(p.ctx, func() bool { return p.set.InOrder || p.misses*filesPerMiss >= p.set.Files }) {
		room, promised := p.service.spare.promise(p.ctx, p.user, least, p.need())
		stage := pb.CoverReply_UNFIT
		if room >= least {
			stage = pb.CoverReply_FETCHING
		}
		p.Update(func() { p.stage, p.room = stage, room })
		if room >= least {
			return promised, nil
		}
		monitor.Sleep(p.ctx, spareLifetime)
	}
	return 0, p.ctx.Err()
}

// send starts a batch of the first files, once an asker has bought some and the stores have room. It returns how many, and that room.
func (p *setPlan) send(due []selection.File) (files int, room int64, err error) {
	var payer *setAsker
	var ids []block.ID
	var length int64
	bought := p.Await(p.ctx, func() bool {
		if payer = p.richestLocked(); payer.credit <= 0 || p.out == setBatchesOut {
			return false
		}
		for ; files < len(due) && payer.credit > 0 && len(ids) < batchBlocks && length < setBatchBytes; files++ {
			for id := range block.Data(due[files].Stub, due[files].Holes) {
				ids, length = append(ids, id), length+int64(id.Len())
			}
			payer.credit--
		}
		return true
	})
	if !bought {
		return 0, 0, p.ctx.Err()
	}
	room = length + int64(len(ids))*frameCost
	for pause := leastLifetime; !p.service.spare.take(p.ctx, room); pause = min(pause+pause/4, spareLifetime) {
		if !monitor.Sleep(p.ctx, pause) {
			return 0, 0, p.ctx.Err()
		}
	}
	p.Update(func() { p.out, p.askedBytes = p.out+1, p.askedBytes+length })
	askedBytes.Add(float64(length))
	memory := p.service.setRoom.claim(p.user)
	memory.grow(int64(len(ids)) * (blockCost + askedCost))
	go func() {
		// A job that opens what couldn't be fetched asks for that itself, and hears why.
		outcome, _ := p.service.stores.Hydrate(p.ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: payer.job}, ids)
		memory.release()
		p.service.spare.landed(room)
		p.Update(func() {
			payer.pulled, payer.wire = payer.pulled+outcome.PulledBytes, payer.wire+outcome.PulledWireBytes
			p.out, p.landedBytes, p.wireBytes = p.out-1, p.landedBytes+length, p.wireBytes+outcome.PulledWireBytes
		})
	}()
	return files, room, nil
}

func (p *setPlan) richestLocked() *setAsker {
	richest := &setAsker{}
	for _, a := range p.askers {
		if a.credit > richest.credit {
			richest = a
		}
	}
	return richest
}
