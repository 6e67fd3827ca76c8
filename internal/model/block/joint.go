package block

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// jointWindow is how far back a joint looks for what it has had before.
	jointWindow = 4 << 20
	// MaxJoint bounds the contents of a joint.
	MaxJoint = jointWindow + Size
	// JointScratchSize is the room in which Joint.Contents is fastest.
	JointScratchSize = MaxJoint + ScratchSize - Size
)

// Joint is the contents of many blocks, end to end and compressed as one stream. The files of one
// program have much in common, so it is a fifth smaller than their frames. It is for feeds alone.
type Joint []byte

// joiner is what Join needs, which is too large to make for each.
type joiner struct {
	*zstd.Encoder
	contents []byte
}

var joiners, thoroughJoiners = joinersOf(zstd.SpeedDefault), joinersOf(zstd.SpeedBetterCompression)

func joinersOf(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		return &joiner{must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(jointWindow), zstd.WithEncoderConcurrency(1))), make([]byte, JointScratchSize)}
	}}
}

// Join moves the contents of the compressed frames into a joint, in their order and as far as they fit. It puts a frame
// that is Joined in the place of each. A thorough one has 5% fewer bytes, and takes two to five times as long.
func Join(frames []Frame, thorough bool) Joint {
	pool := joiners
	if thorough {
		pool = thoroughJoiners
	}
	j := pool.Get().(*joiner)
	defer pool.Put(j)
	length, packed := 0, 0
	for i, frame := range frames {
		id := frame.ID()
		if !frame.Compressed() || length+id.Len() > MaxJoint {
			continue
		}
		if contents, err := frame.Contents(j.contents[length:]); err == nil { // Otherwise its reader will meet the error.
			length, packed = length+copy(j.contents[length:], contents), packed+len(frame)
			frames[i] = finish(begin(nil, id), encodingJoined)
		}
	}
	if length == 0 {
		return nil
	}
	return j.EncodeAll(j.contents[:length], make([]byte, 0, packed))
}

// Joined reports whether f only names its block, whose contents are in the joint that came with it.
func (f Frame) Joined() bool { return f[encodingAt] == encodingJoined }

var jointDecoders = sync.Pool{New: func() any {
	return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxJoint)))
}}

// Contents unpacks the joint into scratch. length is that of its frames' blocks together.
func (j Joint) Contents(scratch []byte, length int) ([]byte, error) {
	decoder := jointDecoders.Get().(*zstd.Decoder)
	defer jointDecoders.Put(decoder)
	contents, err := decoder.DecodeAll(j, scratch[:0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if len(contents) != length {
		return nil, fmt.Errorf("%w: a joint has %d bytes, not %d", ErrDamaged, len(contents), length)
	}
	return contents, nil
}
