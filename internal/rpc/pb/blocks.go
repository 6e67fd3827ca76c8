package pb

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
)

// Terms of a call for blocks, which readers and stores share.
const (
	// MaxCallBlocks is the most blocks in one BlockRequest.
	MaxCallBlocks = 8192
	// FramesField is the number of the frames in BlockReply and StoreFrames.
	FramesField = 1
	// LinkFramesField is that of the frames in LinkReplies.
	LinkFramesField = 2
	// Heartbeat is the usual time between two beats of Heart.
	Heartbeat = 500 * time.Millisecond
	// LongestHeartbeat bounds how long a death can pass for load.
	LongestHeartbeat = 4 * time.Second
)

// BeatAfter returns the time between the beats of a server whose work waits so long for a core.
func BeatAfter(delay time.Duration) time.Duration {
	return min(max(Heartbeat, 4*delay), LongestHeartbeat)
}

// RequestedIDs decodes the blocks of a request, or returns the status that refuses it.
func RequestedIDs(packed []byte) ([]block.ID, error) {
	if len(packed) > MaxCallBlocks*block.IDSize {
		return nil, status.Errorf(codes.InvalidArgument, "a call may name at most %d blocks", MaxCallBlocks)
	}
	ids, err := block.UnpackIDs(packed)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, "the request names a block that no file can have")
	}
	return ids, nil
}
