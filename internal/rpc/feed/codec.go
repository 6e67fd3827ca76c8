package feed

import (
	"context"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/wire"
)

// A list's pack is made once for all of its followers, so their number decides what is done to it. Either
// change costs a store about 8 CPU-seconds for a program of 700 MB. journal/joints.md has the figures.
const (
	// From quickCrowd on, frames are sealed ForMany: a quarter more bytes, and 0.6 s less CPU for each follower.
	quickCrowd = 20
	// From smallCrowd on, nearly every worker also passes packs on, and networks fill before cores do.
	// Fast frames have a seventh fewer bytes than those, for 0.6 s more CPU.
	smallCrowd = 128
	// recodeWait is how long a pack waits for a core. Every follower waits for every pack, so a
	// store that is behind sends the frames as they are.
	recodeWait = heartbeatInterval
)

// codec is what has been done to a pack's frames.
type codec int

const (
	stored codec = iota
	quick
	small
)

// recipe is what a pack was made of, and how.
type recipe struct {
	codec  codec
	frames uint64 // the sum of their checksums as they are stored
}

func recipeFor(frames []block.Frame, crowd int) (r recipe) {
	for _, frame := range frames {
		r.frames += frame.Checksum()
	}
	if crowd >= smallCrowd {
		r.codec = small
	} else if crowd >= quickCrowd {
		r.codec = quick
	}
	return r
}

// pack makes a list's pack to suit its crowd. It takes the frames.
func (r *root) pack(ctx context.Context, segment list.Segment, frames []block.Frame, crowd int) (*Pack, error) {
	made := Pack{Frames: frames}
	wanted := recipeFor(frames, crowd)
	if earlier := r.packs.made(segment, wanted); earlier != nil {
		made = *earlier
	} else if wanted.codec != stored && r.takeCore(ctx) {
		recode(frames, wanted.codec)
		made.recipe = wanted
		r.resealing.Release(1)
	}
	pack, err := seal(r.network, segment, made.Frames)
	if err == nil {
		pack.recipe = made.recipe
	}
	return pack, err
}

func (r *root) takeCore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, recodeWait)
	defer cancel()
	return r.resealing.TryAcquire(1) || r.resealing.Acquire(ctx, 1) == nil
}

// recode changes frames. A large file's readers are short of network, not of cores, so its frames stay as they are.
func recode(frames []block.Frame, to codec) {
	for i, frame := range frames {
		if to == quick && frame.Compressed() {
			frames[i] = reseal(frame, block.ForMany)
		} else if to == small && frame.Light() {
			frames[i] = reseal(frame, block.Fast)
		}
	}
}

func reseal(frame block.Frame, effort block.Effort) block.Frame {
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	contents, err := frame.Contents(*scratch)
	if err != nil {
		return frame // Its reader will meet the error.
	}
	return block.Seal(nil, frame.ID(), contents, effort)
}
