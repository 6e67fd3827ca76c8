package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// occupy takes all the cores until release is called.
func occupy(c cores) (release func()) {
	for range cap(c) {
		c.take()
	}
	return func() {
		for range cap(c) {
			c.give()
		}
	}
}

// fetchFromBusySource returns a block that has waited for the source's cores.
func (r *rig) fetchFromBusySource(c *Client, id block.ID) (*Fetch, chan block.Frame) {
	release, got, reads := occupy(r.server.cores), make(chan block.Frame, 1), r.read.Load()
	f := c.Fetch(id, lookAhead, "job", func(frame block.Frame, _ error) { got <- frame })
	r.eventually(func(*pb.LinkReport) bool { return r.read.Load() > reads })
	time.Sleep(20 * overloadedWait)
	release()
	return f, got
}

func TestAStoreCompressesWhatABusySourceDidNot(t *testing.T) {
	r := newRig(t, nearby)
	for _, size := range []int64{4096, sharedFile, sharedFile + 1} {
		id := blockOf(text, 1, size, 0)
		f, got := r.fetchFromBusySource(r.store(), id)
		frame := <-got
		assert.Equal(t, len(block.Seal(nil, id, contents(id), block.Light)), f.WireBytes())
		assert.False(t, frame.Light(), "a light frame is never stored")
		assert.Equal(t, size <= sharedFile, len(frame) < f.WireBytes())
		_, _, err := block.Parse(frame)
		require.NoError(t, err)
		data, err := frame.Contents(make([]byte, block.Size))
		require.NoError(t, err)
		assert.Equal(t, contents(id), data)
	}
}

func TestABusyStoreIsLeftNoCompressing(t *testing.T) {
	r := newRig(t, nearby)
	c := r.store()
	becomes := func(busy bool) {
		r.eventually(func(*pb.LinkReport) bool {
			r.server.mu.Lock()
			defer r.server.mu.Unlock()
			for _, se := range r.server.sessions {
				return se.busy.Load() == busy
			}
			return false
		})
	}
	c.addResealing(busyBytes*cap(c.cores) + 1)
	becomes(true)
	f, got := r.fetchFromBusySource(c, blockOf(text, 1, 1<<20, 0))
	frame := <-got
	assert.Len(t, frame, f.WireBytes())
	assert.True(t, frame.Compressed())
	c.addResealing(-busyBytes * cap(c.cores))
	becomes(false)
}
