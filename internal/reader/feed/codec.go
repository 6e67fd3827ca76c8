package feed

import (
	"context"
	"os"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/wire"
)

const recodeWait = heartbeatInterval

func (r *root) recode(ctx context.Context, frames []block.Frame, crowd int) block.Joint {
	ctx, cancel := context.WithTimeout(ctx, recodeWait)
	defer cancel()
	if os.Getenv("X_PACK") == "stored" || r.resealing.Acquire(ctx, 1) != nil {
		return nil
	}
	defer r.resealing.Release(1)
	if os.Getenv("X_PACK") == "joint" {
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
