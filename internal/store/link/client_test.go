package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
	sourcelink "farsnap/internal/source/link"
)

// The tests of both ends together are with the source's.

// noiseFile is one block that doesn't compress.
type noiseFile struct{}

func (noiseFile) ReadAt(p []byte, _ int64) (int, error) { return rand.Read(p) }
func (noiseFile) Data(offset int64) tree.Range          { return tree.Range{Start: offset, End: block.Size} }
func (noiseFile) Close() error                          { return nil }

// dialSource returns a client of a source that has only files of one whole block.
func dialSource(t *testing.T) (*Client, *wan.Link) {
	site := wiretest.NewSite(t)
	server := site.Identity(pki.Source).NewServer()
	sourcelink.NewServer(func(_ context.Context, stub tree.Stub) (driver.Reader, error) {
		if stub.Size != block.Size {
			return nil, driver.ErrGone
		}
		return noiseFile{}, nil
	}, 0, 0).Register(server)
	address, _ := site.Serve(server)
	path, err := wan.Listen("127.0.0.1:0", address, wan.Options{RTT: 4 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(func() { _ = path.Close() })
	c, err := Dial(site.Identity(pki.Store), path.Addr(), "", 64)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c, path
}

func TestPartsOfABlockAndLatePingsAreWordFromTheSource(t *testing.T) {
	t.Parallel()
	c, path := dialSource(t)
	answers := make(chan error, 1)
	c.Fetch(block.ID{Stub: tree.Stub{Size: block.Size}}, pb.Class_CLASS_WAITED, "job", func(_ block.Frame, err error) { answers <- err })
	require.NoError(t, <-answers)
	assert.NotNil(t, c.heard.Swap(nil))

	require.Eventually(t, func() bool {
		path.Cut()
		answered := c.machines[0].pings(t.Context())
		path.Heal()
		for began := time.Now(); c.heard.Load() == nil && time.Since(began) < 5*time.Second; {
			time.Sleep(time.Millisecond)
		}
		return !answered && c.heard.Load() != nil
	}, 40*time.Second, time.Millisecond)
}

func TestASilentConnectionIsGivenUp(t *testing.T) {
	t.Parallel()
	c, path := dialSource(t)
	answers := make(chan error, 1)
	fetch := func() *Fetch {
		return c.Fetch(block.ID{Stub: tree.Stub{Size: 1}}, pb.Class_CLASS_WAITED, "job", func(_ block.Frame, err error) { answers <- err })
	}

	fetch()
	assert.Equal(t, ErrGone, <-answers)
	path.Cut()
	f := fetch()
	for _, state := range []fetchState{asked, unasked} {
		require.Eventually(t, func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return f.state == state
		}, 40*time.Second, time.Millisecond)
	}
	path.Heal()
	assert.Equal(t, ErrGone, <-answers)
}

func TestALightFrameIsCheckedAndHandedOnAsItCame(t *testing.T) {
	c := new(Client).newMachine("")
	id, data := block.ID{Stub: tree.Stub{Size: 2 * block.SharedFile}}, make([]byte, block.Size)
	_, _ = rand.Read(data[:200])
	var stored block.Frame
	c.asked[1] = &Fetch{id: id, ticket: 1, done: func(frame mem.Buffer, _ error) { stored = frame.ReadOnlyData() }}
	sent := block.Seal(nil, id, data, block.Light)
	damaged := bytes.Clone(sent)
	damaged[len(damaged)-1]++
	require.ErrorIs(t, c.deliver(&pb.LinkReplies{Tickets: []uint64{1}}, mem.BufferSlice{mem.SliceBuffer(damaged)}), block.ErrDamaged)
	require.Nil(t, stored)
	require.NoError(t, c.deliver(&pb.LinkReplies{Tickets: []uint64{1}}, mem.BufferSlice{mem.SliceBuffer(bytes.Clone(sent))}))
	assert.Equal(t, sent, stored)
	assert.Less(t, len(stored), 1000, "a nearly empty block takes little room")
}
