package link

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
	storelink "farsnap/internal/store/link"
)

const (
	background = pb.Class_CLASS_BACKGROUND
	ahead      = pb.Class_CLASS_AHEAD
	lookAhead  = pb.Class_CLASS_LOOK_AHEAD
	waited     = pb.Class_CLASS_WAITED
	waitLimit  = 40 * time.Second
)

// The version number of a test file says what it holds.
const (
	noise = iota
	text
	gone
	unreadable
	short
	doubtful
)

var corpus = sync.OnceValue(func() (c [2][]byte) {
	random := rand.NewChaCha8([32]byte{})
	c[noise] = make([]byte, 4<<20)
	_, _ = random.Read(c[noise])
	words := rand.NewZipf(rand.New(random), 1.1, 2, 5000)
	for len(c[text]) < len(c[noise]) {
		c[text] = fmt.Appendf(c[text], "%x ", words.Uint64()*2654435761%(1<<28))
	}
	return c
})

func contents(id block.ID) []byte {
	at := (int64(id.Stub.Ino)*7919 + id.Index*104729) % (3 << 20)
	return corpus()[id.Stub.Version.Number%2][at:][:id.Len()]
}

func blockOf(kind, ino int, size, index int64) block.ID {
	return block.ID{Stub: tree.Stub{Ino: tree.Ino(ino), Version: tree.Version{Number: uint64(kind)}, Size: size}, Index: index}
}

func fileBlocks(kind, ino int, size int64) (ids []block.ID) {
	for i := range block.Count(size) {
		ids = append(ids, blockOf(kind, ino, size, i))
	}
	return ids
}

func smallFiles(kind, n int) (ids []block.ID) {
	for i := range n {
		ids = append(ids, blockOf(kind, i, 4096, 0))
	}
	return ids
}

// disk is a source's file system.
type disk struct {
	latency            time.Duration
	opened, open, read atomic.Int64
	releases           atomic.Int64 // each spoils the files then open
	mended             atomic.Bool  // doubtful files open
	doubts             atomic.Int64
	stranger           atomic.Bool // the source doesn't know the destination's needs
}

type diskFile struct {
	*disk
	stub    tree.Stub
	release int64
}

func (d *disk) Open(_ context.Context, stub tree.Stub) (driver.Reader, error) {
	if stub.Version.Number == gone {
		return nil, fmt.Errorf("inode %d: %w", stub.Ino, driver.ErrGone)
	}
	if stub.Version.Number == doubtful && !d.mended.Load() {
		d.doubts.Add(1)
		return nil, syscall.EMFILE
	}
	d.opened.Add(1)
	d.open.Add(1)
	return diskFile{d, stub, d.releases.Load()}, nil
}

func (f diskFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(f.latency)
	f.read.Add(1)
	switch {
	case f.release != f.releases.Load():
		return 0, driver.ErrGone
	case f.stub.Version.Number == unreadable:
		return 0, driver.ErrUnreadable
	case f.stub.Version.Number == short:
		return len(p) - 1, nil
	}
	return copy(p, contents(block.ID{Stub: f.stub, Index: offset / block.Size})), nil
}

func (f diskFile) Close() error { f.open.Add(-1); return nil }

// rig is a source behind an emulated link.
type rig struct {
	testing.TB
	*disk
	site    *wiretest.Site
	server  *Server
	address string
	stop    func()
	wan     *wan.Link
}

func newRig(t testing.TB, options wan.Options) *rig {
	r := &rig{TB: t, disk: &disk{}, site: wiretest.NewSite(t), address: "127.0.0.1:0"}
	r.start()
	var err error
	r.wan, err = wan.Listen("127.0.0.1:0", r.address, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = r.wan.Close(); r.stop() })
	return r
}

func (r *rig) start() {
	listener, err := wire.Listen("listen", r.address)
	require.NoError(r, err)
	r.address, r.server = listener.Addr().String(), NewServer(r.Open, 0, 0)
	r.server.IsLost = func(destination string, _ tree.Stub) bool {
		r.doubts.Add(1)
		return destination == "kestrel" && !r.stranger.Load()
	}
	server := r.site.Identity(pki.Source).NewServer()
	r.server.Register(server)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.server.Run(ctx) })
	running.Go(func() { assert.NoError(r, server.Serve(ctx, listener)) })
	r.stop = func() { cancel(); running.Wait() }
}

func (r *rig) dial(address string, stores int) *storelink.Client {
	c, err := storelink.Dial(r.site.Identity(pki.Store), address, "kestrel", stores)
	require.NoError(r, err)
	r.Cleanup(func() { _ = c.Close() })
	return c
}

// store returns a client with few connections.
func (r *rig) store() *storelink.Client { return r.dial(r.wan.Addr(), 64) }

func (r *rig) limit(change *pb.LinkLimits) {
	_, err := service{Server: r.server}.Limit(context.Background(), change)
	require.NoError(r, err)
}

func (r *rig) eventually(condition func(*pb.LinkReport) bool) {
	r.Helper()
	require.Eventually(r, func() bool { return condition(r.server.Report()) }, waitLimit, time.Millisecond)
}

func queued(report *pb.LinkReport) (n int) {
	for _, class := range report.Classes {
		n += int(class.QueuedRequests)
	}
	return n
}

// batch is fetches whose contents are checked as they arrive.
type batch struct {
	testing.TB
	fetches []*storelink.Fetch
	left    atomic.Int64
}

func fetchAll(t testing.TB, c *storelink.Client, class pb.Class, job string, ids []block.ID) *batch {
	b := &batch{TB: t}
	b.left.Store(int64(len(ids)))
	for _, id := range ids {
		b.fetches = append(b.fetches, c.Fetch(id, class, job, func(frame block.Frame, err error) {
			defer b.left.Add(-1)
			if assert.NoError(t, err) {
				data, err := frame.Contents(make([]byte, id.Len()))
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(contents(id), data), "%v", id)
			}
		}))
	}
	return b
}

func (b *batch) wait() {
	b.Helper()
	require.Eventually(b, func() bool { return b.left.Load() <= 0 }, waitLimit, time.Millisecond)
	require.Zero(b, b.left.Load())
}
