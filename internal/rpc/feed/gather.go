package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/site"
)

// coldWait is how long a pack waits for the next of its blocks to cross the link.
const coldWait = time.Second

// gathering is the reading of one pack's frames. A whole crowd asks one store for each block that a
// pack lacks, so only a block that is still cold is left out, and never one whose store is slow.
type gathering struct {
	site Site
	ask  site.Ask
	ids  []block.ID

	mu  sync.Mutex
	got map[block.ID]block.Frame
}

func (g *gathering) add(frame block.Frame) {
	frame = slices.Clone(frame)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.got[frame.ID()] = frame
}

func (g *gathering) lacking() []block.ID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(g.ids), func(id block.ID) bool { return g.got[id] != nil })
}

// frames returns them in the feed's order, where a file's blocks, and files that are alike, lie together.
func (g *gathering) frames() (frames []block.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range g.ids {
		if frame := g.got[id]; frame != nil {
			frames = append(frames, frame)
			delete(g.got, id) // A list may have a block twice.
		}
	}
	return frames
}

func (g *gathering) readHydrated(ctx context.Context) error {
	ask, ids := g.ask, g.lacking()
	if len(ids) == 0 {
		return nil
	}
	ask.HydratedOnly = true
	_, err := g.site.Read(ctx, ask, ids, g.add)
	return err
}

// readCold stops once no block has come for coldWait, so that cold ones don't hold up the rest.
// With needsOne, it waits for the pack's first block for as long as that takes.
func (g *gathering) readCold(ctx context.Context, needsOne bool) error {
	ids := g.lacking()
	if len(ids) == 0 {
		return nil
	}
	cold, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := g.site.Stretch(coldWait)
	late := time.AfterFunc(patience, cancel)
	defer late.Stop()
	if needsOne && len(ids) == len(g.ids) {
		late.Stop()
	}
	_, err := g.site.Read(cold, g.ask, ids, func(frame block.Frame) {
		g.add(frame)
		late.Reset(patience)
	})
	if cold.Err() != nil && ctx.Err() == nil {
		return g.readHydrated(ctx)
	} else if needsOne {
		return err
	}
	return ctx.Err()
}
