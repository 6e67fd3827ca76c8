package feed

import (
	"context"
	"slices"
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/wire"
)

// A pack is made once for all of its followers, in the codec that suits their network. Recoding costs the stores
// 5 to 9 CPU-seconds for a program of 700 MB. journal/compress-once.md and journal/crowds.md have the figures.
const (
	// largeCrowd is how many followers repay the dearer codecs, at 0.3 to 0.7 CPU-seconds each.
	largeCrowd = 20
	// hugeCrowd is how many repay a thorough joint. Its packs come later, but so many workers then wait for their networks.
	hugeCrowd = 256
	// recodeWait is how long a pack waits for a core. Every follower waits for every pack, so a
	// store that is behind sends the frames as they are.
	recodeWait = heartbeatInterval

	// fastRate, in bytes a second, brings packs about as fast as idle cores can load them.
	fastRate = 400e6
	// timedBytes must have gone to a worker before TCP knows the rate. Less shows only the round trip.
	timedBytes = 1 << 20
	// maxLead is how many packs in a row overturn a settled judgement of the network.
	maxLead = 16
)

// codec is what has been done to a pack's frames.
type codec int

const (
	stored codec = iota
	quick        // to unpack
	// These are ever smaller.
	small
	joined
	thorough
)

// gauge judges the workers' network by the packs that a store has lately sent over it. It takes the rate from
// TCP, since by the clock a worker that is short of cores looks like a slow network. It is safe for concurrent use.
type gauge struct {
	mu   sync.Mutex
	lead int // of the fast packs over the slow
}

func (g *gauge) note(sent wire.Sent) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case sent.All < timedBytes:
	case sent.Rate >= fastRate:
		g.lead = min(g.lead+1, maxLead)
	default:
		g.lead = max(g.lead-1, -maxLead)
	}
}

// codecFor returns the codec for a crowd on the workers' network. Of an unknown network it fears the worse: more bytes
// cost a slow one more than slower unpacking costs a fast one.
func (g *gauge) codecFor(crowd int) codec {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case crowd >= largeCrowd && g.lead > 0:
		return quick
	case crowd >= hugeCrowd:
		return thorough
	case crowd >= largeCrowd:
		return joined
	case g.lead < 0:
		return small
	}
	return stored
}

// changes reports whether a frame must be sealed anew.
func (c codec) changes(frame block.Frame) bool {
	return (c == quick || c >= joined) && frame.Compressed() || c == small && frame.Light()
}

// recipe is what a pack was made of, and how.
type recipe struct {
	codec  codec
	frames uint64 // the sum of their checksums as they are stored
}

func recipeFor(frames []block.Frame, c codec) recipe {
	r := recipe{codec: c}
	for _, frame := range frames {
		r.frames += frame.Checksum()
	}
	return r
}

// serves reports whether a recoded pack will do for one that is wanted.
func (r recipe) serves(wanted recipe) bool {
	suits := r.codec == wanted.codec || wanted.codec == stored || small <= wanted.codec && wanted.codec < r.codec
	return r.codec != stored && r.frames == wanted.frames && suits
}

// pack makes a segment's pack for a crowd. It takes the frames.
func (r *root) pack(ctx context.Context, segment list.Segment, frames []block.Frame, crowd int) (*Pack, error) {
	var used recipe
	var joint block.Joint
	wanted := recipeFor(frames, r.packs.gauge.codecFor(crowd))
	if earlier := r.packs.made(segment, wanted); earlier != nil {
		frames, joint, used = earlier.Frames, earlier.Joint, earlier.recipe
	} else if slices.ContainsFunc(frames, wanted.codec.changes) {
		used.frames = wanted.frames
		used.codec, joint = r.recode(ctx, frames, wanted.codec)
	}
	pack, err := seal(r.network, segment, frames, joint)
	if err == nil {
		pack.recipe = used
	}
	return pack, err
}

// recode does as much as the store's cores allow. Only a huge crowd may have more than half of them.
func (r *root) recode(ctx context.Context, frames []block.Frame, c codec) (done codec, _ block.Joint) {
	ctx, cancel := context.WithTimeout(ctx, recodeWait)
	defer cancel()
	cores := r.resealing
	if !cores.TryAcquire(1) {
		if c == thorough {
			c, cores = joined, r.otherCores
		}
		if !cores.TryAcquire(1) && cores.Acquire(ctx, 1) != nil {
			return stored, nil
		}
	}
	defer cores.Release(1)
	return c, c.recode(frames)
}

// recode changes frames, and returns the joint that some may then need.
func (c codec) recode(frames []block.Frame) block.Joint {
	if c >= joined {
		return block.Join(frames, c == thorough)
	}
	effort := map[codec]block.Effort{quick: block.ForMany, small: block.Fast}[c]
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	room := wire.Buffers().Get(block.SealRoom(block.Size))
	defer wire.Buffers().Put(room)
	for i, frame := range frames {
		if !c.changes(frame) {
			continue
		}
		if contents, err := frame.Contents(*scratch); err == nil { // Otherwise its reader will meet the error.
			frames[i] = slices.Clone(block.Seal((*room)[:0], frame.ID(), contents, effort))
		}
	}
	return nil
}
