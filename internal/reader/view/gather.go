package view

import (
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
)

// gathersOut is how many batches of a gather are under way at once.
const gathersOut = 2

// gatherRoom is the part of the cache that a gather may fill.
func (v *View) gatherRoom() int64 { return v.host.blocks.capacity / 8 * 7 }

// gatheredEnough reports that so little room is left that a walk would be for next to nothing.
func (v *View) gatheredEnough() bool { return v.host.blocks.unreadBytes() > v.gatherRoom()/8*7 }

func (v *View) considerGathering(around []*region, gain int64) {
	warm := func(r *region) *tally { return &r.warm }
	price := func(r *region) int64 { return min(r.cost(smallFile, smallFile), 4*v.gatherRoom()) }
	if v.gatheredEnough() {
		return
	}
	if r := v.choose(around, warm, gain, price); r != nil {
		for _, inner := range around {
			if inner.warm.earned = 0; inner == r {
				break
			}
		}
		v.start(&r.warm, func() bool { return v.gather(r.dir, 0, smallFile) })
	}
}

// considerLarge gathers longer files too, for a leader whose waits for them hold up its
// followers.
func (v *View) considerLarge(around []*region, gain int64) {
	large, longest := func(r *region) *tally { return &r.large }, v.hintLength()
	price := func(r *region) int64 {
		return min(r.cost(longest, longest)-r.cost(smallFile, smallFile), 4*v.gatherRoom())
	}
	if v.gatheredEnough() {
		return
	}
	if r := v.choose(around, large, gain, price); r != nil {
		v.start(&r.large, func() bool { return v.gather(r.dir, 0, longest) })
	}
}

// considerChanges gathers the files that have changed since a trail was laid. They
// are taken to be few, so the price is that of the walk.
func (v *View) considerChanges(around []*region, gain int64, since uint64) {
	changed := func(r *region) *tally { return &r.changed }
	if r := v.choose(around, changed, gain, func(r *region) int64 { return r.cost(0, math.MaxInt64) }); r != nil {
		v.start(&r.changed, func() bool { return v.gather(r.dir, since, smallFile) })
	}
}

// gather copies into memory the files of a subtree, up to a length, that the stores have,
// until the cache is full of them. Nothing crosses the link. It takes only contents
// that appeared after the snapshot since.
func (v *View) gather(dir tree.Ino, since uint64, longest int64) (worthwhile bool) {
	files := v.filesUnder(dir, func(file tree.Stub, k known) bool {
		return file.Size <= longest && file.Version.Number > since && !k.read && !k.gathered
	})
	cache, asked := v.host.blocks, 0
	var got atomic.Int64
	var calls errgroup.Group
	calls.SetLimit(gathersOut)
	for len(files) > 0 && v.ctx.Err() == nil {
		var ids []block.ID
		room := min(v.gatherRoom()-cache.unreadBytes(), v.gatherRoom()/gathersOut/2, batchBytes)
		for ; len(files) > 0 && len(ids) < batchBlocks && files[0].Size <= room; files = files[1:] {
			if file := files[0]; !cache.has(block.ID{Stub: file}) {
				ids, room = block.Span(ids, file, 0, file.Size), room-file.Size
			}
		}
		if len(ids) == 0 {
			break
		}
		asked += len(ids)
		calls.Go(func() error {
			_, err := v.host.site.Read(v.ctx, site.Ask{Job: v.job, HydratedOnly: true}, ids, func(frame block.Frame) {
				cache.keep(frame)
				got.Add(1)
				v.regions.update(frame.ID().Stub.Ino, func(k *known) { k.gathered = true })
			})
			return err
		})
	}
	return calls.Wait() == nil && 8*got.Load() > int64(asked)
}
