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
	// From jointCrowd on, nearly every worker also passes packs on, and networks fill before cores do.
	// A joint has a third fewer bytes than those frames, for 0.6 s more CPU.
	jointCrowd = 128
	// recodeWait is how long a pack waits for a core. Every follower waits for every pack, so a
	// store that is behind sends the frames as they are.
	recodeWait = heartbeatInterval
)

// codec is what has been done to a pack's frames.
type codec int

const (
	stored codec = iota
	quick
	joined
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
	if crowd >= jointCrowd {
		r.codec = joined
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
		made.Joint, made.recipe = recode(frames, wanted.codec), wanted
		r.resealing.Release(1)
	}
	pack, err := seal(r.network, segment, made.Frames, made.Joint)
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

// recode changes frames, and returns the joint that some may then need.
func recode(frames []block.Frame, to codec) block.Joint {
	if to == joined {
		return block.Join(frames)
	}
	for i := range frames {
		frames[i] = forMany(frames[i])
	}
	return nil
}

// forMany seals a frame anew, so that a crowd of loading jobs spends less on unpacking it. A
// large file's readers are short of network, not of cores, so its frames stay as they are.
func forMany(frame block.Frame) block.Frame {
	if !frame.Compressed() {
		return frame
	}
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	contents, err := frame.Contents(*scratch)
	if err != nil {
		return frame // Its reader will meet the error.
	}
	return block.Seal(nil, frame.ID(), contents, block.ForMany)
}
