package link

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

var nearby = wan.Options{RTT: 4 * time.Millisecond}

func TestBlocksCrossOnceAndAreAccountedFor(t *testing.T) {
	r := newRig(t, nearby)
	const large = 5<<20 + 17
	small := fetchAll(t, r.store(), waited, "import", smallFiles(text, 2000))
	fetchAll(t, r.store(), ahead, "stream\xff", fileBlocks(noise, 1, large)).wait()
	small.wait()

	r.eventually(func(report *pb.LinkReport) bool { return report.InFlightBytes == 0 && report.Connections == 18 })
	report := r.server.Report()
	jobs := map[string]*pb.LinkUse{}
	for _, job := range report.Jobs {
		jobs[job.Name] = job
	}
	assert.EqualValues(t, 2000*4096, jobs["import"].RawBytes)
	assert.Less(t, jobs["import"].WireBytes, jobs["import"].RawBytes*2/3)
	assert.EqualValues(t, large, jobs["stream?"].RawBytes)
	assert.EqualValues(t, large+21*block.HeaderSize, jobs["stream?"].WireBytes)
	assert.Equal(t, "ahead", report.Classes[3].Name)
	assert.EqualValues(t, large, report.Classes[3].RawBytes)
	assert.Zero(t, queued(report))
	assert.EqualValues(t, 2021, r.read.Load())
	r.eventually(func(*pb.LinkReport) bool { return r.open.Load() == 0 })
}

func TestOnlyTheSourcesOwnErrorsEndAFetch(t *testing.T) {
	r := newRig(t, nearby)
	c := r.store()
	for kind, want := range map[int]error{gone: storelink.ErrGone, unreadable: storelink.ErrSourceRead, short: storelink.ErrSourceRead} {
		got := make(chan error)
		c.Fetch(blockOf(kind, 1, 1<<20, 2), waited, "job", func(frame block.Frame, err error) {
			assert.Nil(t, frame)
			got <- err
		})
		assert.Equal(t, want, <-got)
	}
	assert.Zero(t, r.open.Load())
	fetchAll(t, c, waited, "job", smallFiles(noise, 1)).wait()
}

func TestFetchesSurviveCutsAndRestarts(t *testing.T) {
	r := newRig(t, wan.Options{RTT: 4 * time.Millisecond, Rate: 40 << 20})
	r.wan.Cut()
	b := fetchAll(t, r.store(), ahead, "job", fileBlocks(noise, 1, 32<<20))
	cut := func() { r.wan.Cut(); time.Sleep(400 * time.Millisecond); r.wan.Heal() }
	restart := func() { r.stop(); assert.Zero(t, r.open.Load()); r.start() }
	for _, fault := range []func(){cut, cut, restart, cut, func() { r.wan.Cut(); restart(); r.wan.Heal() }} {
		fault()
		left := b.left.Load()
		r.eventually(func(*pb.LinkReport) bool { return b.left.Load() < max(left, 1) })
	}
	b.wait()
}

func TestAnIdleClientCanTellWhetherTheSourceAnswers(t *testing.T) {
	t.Parallel()
	r := newRig(t, nearby)
	c := r.store()
	becomes := func(want bool) {
		require.Eventually(t, func() bool { return c.Answers(t.Context()) == want }, time.Minute, 50*time.Millisecond)
	}
	becomes(true)
	r.wan.Cut()
	becomes(false)
	r.wan.Heal()
	becomes(true)
}

func TestConnectionsFollowTheSizeOfTheSite(t *testing.T) {
	r := newRig(t, wan.Options{RTT: 4 * time.Millisecond, Rate: 40 << 20})
	c := r.dial(r.wan.Addr(), 0)
	b := fetchAll(t, c, ahead, "job", fileBlocks(noise, 1, 16<<20))
	for _, step := range [][2]int32{{0, 9}, {8, 17}, {1, 41}} {
		c.SetStores(int(step[0]))
		r.eventually(func(report *pb.LinkReport) bool { return report.Stores == 1 && report.Connections == step[1] })
	}
	c.SetStores(64)
	b.wait()
	assert.EqualValues(t, 64, r.read.Load())
	r.stop()
	r.start()
	r.eventually(func(report *pb.LinkReport) bool { return report.Connections == 9 })
}

// hold stops the server from starting anything until release is called.
func (r *rig) hold() (release func()) {
	r.server.mu.Lock()
	defer r.server.mu.Unlock()
	r.server.linkCap.next = time.Now().Add(time.Hour)
	return func() { r.limit(&pb.LinkLimits{LinkBytesPerSecond: new(int64(0))}) }
}

func TestPromoteAndCancelReachTheQueue(t *testing.T) {
	r := newRig(t, nearby)
	release := r.hold()
	b := fetchAll(t, r.store(), background, "warm", smallFiles(noise, 100))
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 100 })
	for i, f := range b.fetches {
		if i < 10 {
			f.Promote(waited, "reader")
			f.Promote(ahead, "no demotion")
		} else if i < 70 {
			f.Cancel()
			f.Cancel()
			f.Promote(waited, "too late")
		}
	}
	r.eventually(func(report *pb.LinkReport) bool {
		return report.Classes[1].QueuedRequests == 10 && report.Classes[4].QueuedRequests == 30 && report.OldestWaitingMillis > 0
	})
	assert.Len(t, r.server.Report().Jobs, 2)
	b.left.Add(-60)
	release()
	b.wait()
	assert.EqualValues(t, 40, r.read.Load())
}

func TestAHugeWarmUpDoesNotShutOthersOut(t *testing.T) {
	r := newRig(t, nearby)
	release := r.hold()
	c := r.store()
	const quota = 4 * pb.MaxAsked / 64 // of one store among 64
	warm := fetchAll(t, c, background, "warm", smallFiles(noise, quota+500))
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == quota })
	warm.fetches[quota+499].Promote(waited, "reader")
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == quota+1 })
	release()
	warm.wait()
}

func TestAStoreThatLeavesTakesItsRequestsWithIt(t *testing.T) {
	r := newRig(t, nearby)
	r.hold()
	c := r.store()
	fetchAll(t, c, background, "warm", smallFiles(noise, 100))
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 100 })
	require.NoError(t, c.Close())
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 0 && report.Stores == 0 })
}

func TestAPausedStoreBlocksNoOther(t *testing.T) {
	r := newRig(t, nearby)
	r.server.mu.Lock()
	r.server.window.size = minWindow
	r.server.mu.Unlock()
	paused := r.store()
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	var left atomic.Int64
	for _, id := range fileBlocks(noise, 1, 100<<20) {
		left.Add(1)
		paused.Fetch(id, waited, "job", func(block.Frame, error) { <-pause.Done(); left.Add(-1) })
	}
	r.eventually(func(*pb.LinkReport) bool {
		r.server.mu.Lock()
		defer r.server.mu.Unlock()
		for _, se := range r.server.sessions {
			return se.stalled || se.inFlight-se.reading >= minWindow // It has been sent all that it will be.
		}
		return false
	})
	fetchAll(t, r.store(), background, "job", fileBlocks(noise, 2, 20<<20)).wait()
	assert.Positive(t, queued(r.server.Report()), "the paused store's blocks stay at the source")
	resume()
	r.eventually(func(*pb.LinkReport) bool { return left.Load() == 0 })
}

func TestABackloggedStoreGetsOnlyWaitedBlocks(t *testing.T) {
	r := newRig(t, nearby)
	store := r.store()
	store.AddBacklog(2 * maxBacklog)
	stream := fetchAll(t, store, pb.Class_CLASS_AHEAD, "job", fileBlocks(noise, 1, 10*block.Size))
	for round := range 2 {
		fetchAll(t, store, waited, "job", fileBlocks(noise, 2+round, 4<<20)).wait()
		fetchAll(t, r.store(), background, "job", fileBlocks(noise, 4+round, 4<<20)).wait()
		r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 10 })
		assert.EqualValues(t, 10, stream.left.Load())
		r.stop() // The next source has to be told again.
		r.start()
	}
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 10 })
	stream.fetches[9].Promote(waited, "job")
	r.eventually(func(*pb.LinkReport) bool { return stream.left.Load() == 9 })
	store.AddBacklog(-maxBacklog * 5 / 4)
	stream.wait()
}

func TestAReadOutlivesTheSnapshotThatItsFileWasOpenedIn(t *testing.T) {
	d := &disk{}
	fs := newFiles(d.Open)
	p := make([]byte, block.Size)
	for i, id := range fileBlocks(noise, 1, 4*block.Size) {
		if i == 2 {
			d.releases.Add(1)
		}
		_, err := fs.read(t.Context(), id, p)
		require.NoError(t, err)
		assert.True(t, slices.Equal(contents(id), p))
	}
	assert.EqualValues(t, 2, d.opened.Load())
	for ino := range 2 * maxCachedFiles {
		_, err := fs.read(t.Context(), blockOf(noise, ino, block.Size+1, 1), p[:1])
		require.NoError(t, err)
	}
	assert.EqualValues(t, maxCachedFiles, d.open.Load())
	fs.closeAll()
	assert.Zero(t, d.open.Load())
}

func TestOnlyOpenSaysThatAVersionIsGone(t *testing.T) {
	for _, releases := range []int64{5, maxReopens} {
		d := &disk{}
		fs := newFiles(func(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
			reader, err := d.Open(ctx, stub)
			d.releases.Store(min(d.opened.Load(), releases))
			return reader, err
		})
		_, err := fs.read(t.Context(), blockOf(noise, 1, 1, 0), []byte{0})
		assert.NotErrorIs(t, err, driver.ErrGone)
		assert.Equal(t, releases < maxReopens, err == nil)
		assert.Zero(t, d.open.Load())
	}
}

func TestTheTreeIsPacedByTheLinkCapAlone(t *testing.T) {
	r := newRig(t, nearby)
	r.limit(&pb.LinkLimits{ReadBytesPerSecond: new(int64(1))})
	b := fetchAll(t, r.store(), waited, "job", smallFiles(noise, 10))
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 9 && b.left.Load() == 9 })
	for range 100 {
		require.NoError(t, r.server.PaceTree(t.Context(), 4<<20))
	}
	r.limit(&pb.LinkLimits{LinkBytesPerSecond: new(int64(1))})
	require.NoError(t, r.server.PaceTree(t.Context(), 4<<20))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, r.server.PaceTree(ctx, 1), context.DeadlineExceeded)
	assert.Equal(t, 9, queued(r.server.Report()))
	r.limit(&pb.LinkLimits{LinkBytesPerSecond: new(int64(0)), ReadBytesPerSecond: new(int64(0))})
	b.wait()
}

// liar is a source that spoils its first batches, one way each.
type liar struct {
	pb.LinkServer
	lies chan func(*pb.LinkReplies)
}

type lyingStream struct {
	pb.Link_CarryServer
	liar
}

func (l liar) Carry(stream pb.Link_CarryServer) error {
	return l.LinkServer.Carry(lyingStream{stream, l})
}

func (s lyingStream) SendMsg(message any) error {
	batch := &pb.LinkReplies{}
	if err := proto.Unmarshal(message.(replies).Buffers().Materialize(), batch); err != nil {
		return err
	}
	select {
	case lie := <-s.lies:
		lie(batch)
	default:
	}
	return s.Send(batch)
}

func TestDamagedRepliesAreFetchedAgain(t *testing.T) {
	other := blockOf(noise, 9, 4096, 0)
	lies := make(chan func(*pb.LinkReplies), 6)
	lies <- func(p *pb.LinkReplies) { p.Frames[0][100] ^= 1 }
	lies <- func(p *pb.LinkReplies) { p.Frames[0] = p.Frames[0][:1000] }
	lies <- func(p *pb.LinkReplies) { p.Frames[0] = append(p.Frames[0], 0) }
	lies <- func(p *pb.LinkReplies) { p.Frames[0] = block.Seal(nil, other, contents(other), block.Plain) }
	lies <- func(p *pb.LinkReplies) { p.Frames = nil }
	lies <- func(p *pb.LinkReplies) { p.Tickets, p.Frames = slices.Repeat(p.Tickets, 2), slices.Repeat(p.Frames, 2) }

	r := &rig{TB: t, disk: &disk{}, site: wiretest.NewSite(t)}
	server := r.site.Identity(pki.Source).NewServer()
	server.Register(&pb.Link_ServiceDesc, liar{service{Server: NewServer(r.Open, 0, 0)}, lies}, wire.Access{"Ask": {pki.Store}, "Carry": {pki.Store}})
	address, _ := r.site.Serve(server)
	fetchAll(t, r.dial(address, 64), waited, "job", smallFiles(noise, 1)).wait()
	assert.EqualValues(t, 6, r.read.Load())
}

func TestAServerEndsThoughAReadHangs(t *testing.T) {
	s, ended := NewServer(nil, 0, 0), make(chan struct{})
	s.readers.Go(func() { <-t.Context().Done() })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	go func() { s.Run(ctx); close(ended) }()
	select {
	case <-ended:
	case <-time.After(waitLimit):
		t.Fatal("it waits for the read")
	}
}
