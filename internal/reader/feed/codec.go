package feed

import (
	"context"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/wire"
)

// A list's pack is made once for all of its followers, so their number decides what is done to it. Either
// change costs a store about 8 CPU-seconds for a program of 700 MB. journal/joints.md has the figures.
const (
	// From quickCrowd on, frames are sealed with LZ4: a sixth more bytes, and 0.4 s less CPU for each follower.
	quickCrowd = 20
	// From jointCrowd on, nearly every worker also passes packs on, and networks fill before cores do.
	// A joint has 30% fewer bytes than LZ4, for 0.3 s more CPU.
	jointCrowd = 128
	// recodeWait is how long a pack waits for a core. Every follower waits for every pack, so a
	// store that is behind sends the frames as they are.
	recodeWait = heartbeatInterval
)

// recode changes frames to suit a crowd, and returns the joint that some may then need.
func (r *root) recode(ctx context.Context, frames []block.Frame, crowd int) block.Joint {
	ctx, cancel := context.WithTimeout(ctx, recodeWait)
	defer cancel()
	if crowd < quickCrowd || !r.resealing.TryAcquire(1) && r.resealing.Acquire(ctx, 1) != nil {
		return nil
	}
	defer r.resealing.Release(1)
	if crowd >= jointCrowd {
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
