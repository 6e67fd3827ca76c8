package view

import (
	"context"
	"path"
	"slices"

	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

// A crowd's cores idle while its front fills a region, and are then the limit. So its runners spend that time
// on a prelude: they put the region's names in the kernel, and the absences that habits suggest. That leaves
// a job one request for each file in place of three. journal/overlap.md has the figures.

// preludeDue needs the lock of u.follow. A list gets one.
func (u *guiding) preludeDue() bool {
	v := u.view
	place, _ := u.follow.Place()
	return u.follow.Idles() && place.List != u.preluded && v.looksAhead()
}

// playPrelude returns when it is done, or the front has stopped waiting.
func (u *guiding) playPrelude(ctx context.Context, r Runner) {
	u.follow.Lock()
	place, _ := u.follow.Place()
	u.preluded = place.List
	u.follow.Unlock()
	for batch := range slices.Chunk(u.prelude(ctx, place), batchErrands) {
		u.follow.Lock()
		idles := u.follow.Idles()
		u.follow.Unlock()
		if !idles || r.Send(ctx, batch) != nil {
			return
		}
	}
}

// prelude has the listings first, since each saves several lookups.
func (u *guiding) prelude(ctx context.Context, place prefetch.Place) errands {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	steps := u.firstSteps(ctx, place)
	dir := u.regionOf(ctx, steps)
	if dir == 0 {
		return nil
	}
	u.trail.habits.learn(steps)
	habits, listed := u.trail.habits.usual(), map[tree.Ino]bool{}
	var listings, lookups errands
	for _, file := range u.filesOf(ctx, dir) {
		if !listed[file.name.Parent] {
			listed[file.name.Parent] = true
			listings = append(listings, list.Errand{Task: list.List, Path: path.Dir(file.path)})
		}
		lookups = appendHabits(lookups, file.path, habits)
	}
	return append(listings, lookups...)
}

// firstSteps returns the start of the view's list.
func (u *guiding) firstSteps(ctx context.Context, place prefetch.Place) []list.Step {
	v := u.view
	reply, _ := v.host.site.Lists().Follow(ctx, &pb.FollowRequest{List: place.List, Home: place.Home, Names: true})
	segments, _ := stepsOf(reply, u.runnersAuthor()) // After an error there are none.
	return slices.Concat(segments...)
}

// regionOf returns the directory that has most of those files, or zero if that is too large to go over.
func (u *guiding) regionOf(ctx context.Context, steps []list.Step) tree.Ino {
	v := u.view
	m := u.newMapper()
	var files []string
	for _, step := range steps {
		if file, within := m.within(step.Path); within && step.Path != "" && step.Block == 0 {
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		return 0
	}
	dir := m.dir(ctx, aboveMost(files))
	size, err := v.host.site.Catalog().Measure(ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir)})
	if err != nil || size.TooLarge || size.Entries > maxGiven {
		return 0
	}
	return dir
}

// aboveMost returns the lowest directory that has over two thirds of the files below it.
func aboveMost(files []string) string {
	lowest, below := "", map[string]int{}
	for _, file := range files {
		for dir := path.Dir(file); dir != "." && dir != "/"; dir = path.Dir(dir) {
			if below[dir]++; 3*below[dir] > 2*len(files) && len(dir) > len(lowest) {
				lowest = dir
			}
		}
	}
	return path.Clean(lowest)
}
