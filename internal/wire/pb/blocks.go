package pb

import "time"

// Terms of a call for blocks, which readers, stores and neighbours share.
const (
	// MaxCallBlocks is the most blocks in one BlockRequest.
	MaxCallBlocks = 8192
	// FramesField is the number of BlockReply's frames.
	FramesField = 1
	// Heartbeat is the longest that a server is silent while a call waits.
	Heartbeat = 500 * time.Millisecond
)
