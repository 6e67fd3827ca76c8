package check

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/block"
	reading "farsnap/internal/model/list"
)

// spoilParents lets the first agents of a crowd finish, spoils them all, and only then starts the
// rest. So each of those is given nothing but bad parents, and wants only what has just been hydrated.
func (r *rig) spoilParents(ctx context.Context, _ string) (func() error, error) {
	if err := r.resize(ctx, roomyStore, r.named("store")...); err != nil {
		return nil, err
	}
	pin := fmt.Sprint("crowd-", time.Now().UnixNano())
	if err := r.startCrowd(r.rand.Uint64(), "--pin", pin, "--late"); err != nil {
		return nil, err
	}
	c := r.crowd
	if !c.AwaitFor(ctx, healTimeout, func() bool { return slices.Contains(c.said, crowdParents) }) {
		return nil, notRecovered{fmt.Errorf("the first of crowd-%d didn't finish within %v", r.crowds, healTimeout)}
	}
	agents, libraries := crowdMembers(r.lab)
	how, stop, resume, err := r.spoil(ctx, agents[:earlyAgents]...)
	defer stop()
	began := time.Now()
	if err = errors.Join(err, c.late.Close()); err != nil {
		return nil, err
	}
	unfinished := r.awaitMembers(ctx, slices.Concat(agents[earlyAgents:], libraries))
	r.say("  its parents are %s; the others took %.1f s", how, time.Since(began).Seconds())
	if unfinished != nil {
		r.record.note(event{Kind: heldUp, Who: "all parents", What: fmt.Sprintf("they were %s, and %v", how, unfinished)})
	}
	return func() error {
		err := errors.Join(resume(), r.awaitCrowd(ctx))
		r.unpin(ctx, pin)
		return errors.Join(err, r.resize(ctx, storeCapacity, r.named("store")...))
	}, nil
}

// falsifyLists has a crowd leave a reading list, makes every saved list wrong, and runs the same crowd again.
func (r *rig) falsifyLists(ctx context.Context, _ string) (func() error, error) {
	pin, program := fmt.Sprint("crowd-", time.Now().UnixNano()), r.rand.Uint64()
	defer r.unpin(ctx, pin)
	if err := r.startCrowd(program, "--pin", pin); err != nil {
		return nil, err
	} else if err := r.awaitCrowd(ctx); err != nil {
		return nil, err
	}
	r.noteCrashes()
	// A node saves its lists as it stops.
	err := r.eachCatalog(func(who string) error { r.mayEnd[who] = true; return r.lab.Terminate(who) })
	lists, _ := filepath.Glob(filepath.Join(r.lab.Data("catalog-*"), "lists", "*.json"))
	lists = slices.DeleteFunc(lists, func(path string) bool { return r.falsifyList(path) != nil }) // Flipped bits may have damaged one.
	if err = errors.Join(err, r.settle(ctx)); err != nil {
		return nil, err
	} else if len(lists) == 0 {
		return nil, void(errors.New("no reading list was saved"))
	} else if err := r.startCrowd(program, "--pin", pin); err != nil {
		return nil, err
	}
	began := time.Now()
	agents, libraries := crowdMembers(r.lab)
	if err := r.awaitMembers(ctx, slices.Concat(agents, libraries)); err != nil {
		r.record.note(event{Kind: heldUp, Who: "a wrong reading list", What: err.Error()})
	}
	r.say("  %d saved lists are wrong; the crowd took %.1f s", len(lists), time.Since(began).Seconds())
	return nil, r.awaitCrowd(ctx)
}

// falsifyList leaves a list's start, by which views find it. Of the rest, it swaps a third with
// others, and makes a third name contents that never were, under wrong names.
func (r *rig) falsifyList(path string) error {
	const format, kept = 3, 2 * headStart
	var saved struct {
		User    uint32    `json:"user"`
		Created time.Time `json:"created"`
		Blocks  []byte    `json:"blocks"`
		Names   []byte    `json:"names"`
		Authors []uint64  `json:"authors"`
	}
	if err := durable.Load(path, format, &saved); err != nil {
		return err
	}
	ids, err := block.UnpackIDs(saved.Blocks)
	if err != nil {
		return err
	}
	steps, err := reading.UnpackSteps(saved.Names, len(ids))
	if err != nil {
		return err
	}
	rest, names := ids[min(kept, len(ids)):], steps[min(kept, len(ids)):]
	for i := range rest {
		switch other := r.rand.IntN(len(rest)); r.rand.IntN(3) {
		case 0:
			rest[i], rest[other] = rest[other], rest[i]
		case 1:
			rest[i].Stub.Ino = rest[other].Stub.Ino
			names[i].Path, names[i].Looks = names[other].Path, []reading.Look{{Path: names[i].Path, Listed: true}, {Path: "../" + names[i].Path}}
		}
	}
	saved.Blocks, saved.Names = block.PackIDs(ids), reading.PackSteps(steps)
	return durable.Save(path, format, saved)
}
