package link

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// busyBytes of contents waiting for each core make a store busy. They take about 70 ms.
const busyBytes = 8 << 20

// maxSwelling is how many times its size on the link a light frame may take on the disk. Text takes about twice.
const maxSwelling = 3

// unpack returns a light frame as a plain one. One that is to be resealed lies in a pooled buffer.
func unpack(light block.Frame) (block.Frame, error) {
	id := light.ID()
	var buffer []byte
	if resealed(light) {
		buffer = *wire.Buffers().Get(block.HeaderSize + id.Len())
	} else {
		buffer = make([]byte, block.HeaderSize+id.Len())
	}
	data, err := light.Contents(buffer[block.HeaderSize:])
	if err != nil {
		return nil, err
	}
	return block.Seal(buffer[:0], id, data, block.Plain), nil
}

// resealed reports whether a light frame is worth compressing again. A shared file is
// sent to every worker, so its size counts far more here than on the link. A block that is
// mostly zeros would take many times the room that it has at the source.
func resealed(light block.Frame) bool {
	id := light.ID()
	return id.Stub.Size <= block.SharedFile || maxSwelling*len(light) < id.Len()
}

// reseal compresses a block that the source had no cores for, and ends its fetch.
func (c *Client) reseal(f *Fetch, plain []byte) {
	c.addResealing(f.id.Len())
	line := c.lineOf(f)
	c.running.Go(func() {
		line.Take()
		scratch := wire.Buffers().Get(block.SealRoom(f.id.Len()))
		data, _ := block.Frame(plain).Contents(nil) // A frame that unpack made has nothing left to fail.
		frame := slices.Clone(block.Seal((*scratch)[:0], f.id, data, block.Fast))
		wire.Buffers().Put(scratch)
		wire.Buffers().Put(&plain)
		line.Give()
		c.addResealing(-f.id.Len())
		f.done(frame, nil)
	})
}

func (c *Client) lineOf(f *Fetch) block.Cores {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.class == pb.Class_CLASS_WAITED {
		return c.waitedCores
	}
	return c.cores
}

func (c *Client) addResealing(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resealing += bytes
	limit := busyBytes * cap(c.cores)
	if c.busy {
		limit /= 2
	}
	c.busy = c.resealing > limit
	c.wakeAllLocked(func(m *machine) bool { return m.busy != m.toldBusy })
}
