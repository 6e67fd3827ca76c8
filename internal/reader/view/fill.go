package view

import (
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

const (
	maxQueuedMisses = 1024
	maxDepth        = 256
	// maxLookedAhead bounds the files that are remembered. They are forgotten all at once.
	maxLookedAhead = 1 << 19
)

// filling carries out what prefetch.Regions decides.
type filling struct {
	misses chan prefetch.Miss
	latest chan missedFile
	// The job has waited for a file that no front brings across the link; it has read the start of a program or library.
	cold, code spell

	sync.Mutex
	*prefetch.Regions
	nearby        prefetch.Nearby
	lookedAhead   map[tree.Ino]lookedAhead
	asked, unread int64 // bytes of look-ahead
}

// lookedAhead is what look-ahead has asked for of a file.
type lookedAhead struct {
	bytes uint32 // from its start
	read  bool
}

func (v *View) looksAhead() bool {
	return v.options.LookAhead || v.host.site.Latest().GetLookAhead()
}

// offer doesn't wait. A miss that finds the queue full is dropped.
func (f *filling) offer(m prefetch.Miss) {
	select {
	case f.misses <- m:
	default:
	}
}

// noteOpened keeps count of the look-ahead that goes unread.
func (f *filling) noteOpened(ino tree.Ino) {
	f.Lock()
	defer f.Unlock()
	f.nearby.Opened(ino)
	if file, found := f.lookedAhead[ino]; found && !file.read {
		f.unread, f.lookedAhead[ino] = f.unread-int64(file.bytes), lookedAhead{file.bytes, true}
	}
}

// planFills turns misses into fills, until the view closes.
func (v *View) planFills() {
	f := &v.fills
	for {
		var m prefetch.Miss
		select {
		case m = <-f.misses:
		case <-v.ctx.Done():
			return
		}
		around := v.ancestors(m.Dir)
		f.Lock()
		unmeasured := f.Credit(m, around)
		f.Unlock()
		for _, dir := range unmeasured {
			size, _ := v.host.site.Catalog().Measure(v.ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir)})
			f.Lock()
			f.Measured(dir, size)
			f.Unlock()
			if size.GetTooLarge() {
				break
			}
		}
		b := v.newBatcher()
		f.Lock()
		fill, chosen := f.Choose(m, around, v.budget.Spare(b.account), v.stats.region.ReadBlocks.Load())
		f.Unlock()
		if chosen {
			v.background.Go(func() {
				defer v.runOver(fill.Dir)()
				brought := b.run(fill)
				f.Lock()
				defer f.Unlock()
				f.Filled(fill, brought)
			})
		}
	}
}

// ancestors returns dir and the directories above it, up to the view's root.
func (v *View) ancestors(dir tree.Ino) []tree.Ino {
	dirs := []tree.Ino{dir}
	for dir != v.root.Ino && dir != tree.Root && len(dirs) < maxDepth {
		link, found := v.walk.linkOf(dir)
		if !found {
			e, err := v.Stat(v.ctx, dir)
			if err != nil {
				break
			}
			v.walk.saw(&e)
			link = e.Link
		}
		dir = link.Parent
		dirs = append(dirs, dir)
	}
	return dirs
}

func (f *filling) hasLookedAhead(id block.ID) bool {
	f.Lock()
	defer f.Unlock()
	return id.Offset() < int64(f.lookedAhead[id.Stub.Ino].bytes)
}

func (f *filling) noteLookAhead(ids []block.ID) {
	f.Lock()
	defer f.Unlock()
	if len(f.lookedAhead) >= maxLookedAhead {
		clear(f.lookedAhead)
	}
	for _, id := range ids {
		file := f.lookedAhead[id.Stub.Ino]
		more := max(id.Offset()+int64(id.Len())-int64(file.bytes), 0)
		file.bytes += uint32(more)
		f.lookedAhead[id.Stub.Ino] = file
		f.asked += more
		if !file.read {
			f.unread += more
		}
	}
}
