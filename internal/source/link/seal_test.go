package link

import (
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	storelink "farsnap/internal/store/link"
)

// occupy takes all the cores until release is called.
func occupy(c block.Cores) (release func()) {
	for range cap(c) {
		c.Take()
	}
	return func() {
		for range cap(c) {
			c.Give()
		}
	}
}

// awaitOverload returns once a block has waited too long for a core. It sees all goroutines, so its tests
// aren't parallel.
func (r *rig) awaitOverload() {
	r.eventually(func(*pb.LinkReport) bool {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
		return waitsForCore.MatchString(stacks.String())
	})
	time.Sleep(2 * block.OverloadedWait)
}

var waitsForCore = regexp.MustCompile(`\[chan send.*\n.*block\.Cores\.Take\(`)

// fetchFromBusySource returns a block that has waited for the source's cores.
func (r *rig) fetchFromBusySource(c *storelink.Client, id block.ID) (*storelink.Fetch, chan block.Frame) {
	release, got := occupy(r.server.cores), make(chan block.Frame, 1)
	f := c.Fetch(id, lookAhead, "job", func(frame block.Frame, _ error) { got <- frame })
	r.awaitOverload()
	release()
	return f, got
}

func TestAStoreGetsABusySourcesLightFrameAsItWasSent(t *testing.T) {
	r := newRig(t, nearby)
	for _, size := range []int64{4096, block.SharedFile, block.SharedFile + 1} {
		id := blockOf(text, 1, size, 0)
		f, got := r.fetchFromBusySource(r.store(), id)
		frame := <-got
		assert.Equal(t, block.Seal(nil, id, contents(id), block.Light), frame)
		assert.Len(t, frame, f.WireBytes())
		_, _, err := block.Parse(frame)
		require.NoError(t, err)
		data, err := frame.Contents(make([]byte, block.Size))
		require.NoError(t, err)
		assert.Equal(t, contents(id), data)
	}
}

func TestAWaitedBlockIsCompressedAheadOfAPrefetch(t *testing.T) {
	r := newRig(t, nearby)
	defer occupy(r.server.cores)()
	fetchAll(t, r.store(), waited, "job", []block.ID{blockOf(text, 1, 30<<20, 7)}).wait()
}

func TestOnlyALargeFileOnARoomyLinkGoesUncompressed(t *testing.T) {
	s := NewServer(nil, 0, 0)
	compressed := func(size int64, waited time.Duration, roomy bool, zeros int) bool {
		r := &request{session: &session{}, id: blockOf(text, 1, size, 0)}
		buffer := slices.Concat(make([]byte, block.HeaderSize+zeros), contents(r.id)[zeros:])
		s.roomy.Store(roomy)
		return block.Frame(s.seal(r, &buffer, waited).ReadOnlyData()).Compressed()
	}
	const large = block.SharedFile + 1
	assert.False(t, compressed(large, time.Second, true, 0))
	assert.True(t, compressed(large, -time.Hour, true, 0), "there are cores to spare")
	assert.True(t, compressed(large, time.Second, false, 0), "the link is full")
	assert.True(t, compressed(large, time.Second, true, block.Size/2), "it would swell on the store's disk")
	assert.True(t, compressed(block.SharedFile, time.Second, true, 0), "all workers may read it")
}
