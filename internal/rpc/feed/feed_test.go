package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/testenv"
	"farsnap/internal/meta/lists"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
)

const (
	hop      = 10 * time.Millisecond
	segments = 30
)

var popular = tree.Stub{Ino: 5, Size: segments * list.SegmentBytes}

// fault changes what a machine sends.
type fault func(ctx context.Context, pack []byte, heard func(bool)) ([]byte, error)

// world is stores and workers whose every call takes one hop.
type world struct {
	inDebt atomic.Bool // so no store may be left for being late

	pb.ListsClient
	t       *testing.T
	lists   *lists.Service
	stores  []string
	servers map[string]*Packs
	workers []*Worker
	faults  map[string]fault
	read    atomic.Int64 // blocks, from their owners
	joins   atomic.Int64
	cold    func(block.ID) bool

	mu   sync.Mutex
	sent map[string]int // packs
}

func newWorld(t *testing.T, stores, workers int) *world {
	w := &world{t: t, lists: lists.New(nil), servers: map[string]*Packs{}, faults: map[string]fault{}, sent: map[string]int{}}
	for i := range stores {
		address := fmt.Sprint("store-", i)
		w.stores, w.servers[address] = append(w.stores, address), NewRoot(t.Context(), w, w, address, 1<<30, func(int) {})
	}
	for range 7 {
		require.False(t, w.joined(NewWorker(t.Context(), w, w)), "the first readers go to the stores")
	}
	for i := range workers {
		worker := NewWorker(t.Context(), w, w)
		worker.Offer(workerAddress(i), 1<<30)
		w.workers, w.servers[workerAddress(i)] = append(w.workers, worker), worker.Packs
		require.True(t, w.joined(worker))
	}
	return w
}

func workerAddress(i int) string { return fmt.Sprint("192.0.2.1:", 1000+i) }

func (w *world) joined(worker *Worker) bool {
	worker.Popular(block.ID{Stub: popular})
	synctest.Wait()
	joined, _ := worker.Popular(block.ID{Stub: popular})
	return joined
}

func (w *world) MayRepeat() bool { return !w.inDebt.Load() }

func (*world) Stretch(d time.Duration) time.Duration { return d }

func (w *world) HomeLists() pb.ListsClient { return w }

func (w *world) Join(ctx context.Context, r *pb.JoinRequest, _ ...grpc.CallOption) (*pb.JoinReply, error) {
	w.joins.Add(1)
	return w.lists.Join(ctx, r)
}

func (w *world) Blocks(ctx context.Context, s *pb.Segment, _ ...grpc.CallOption) (*pb.SegmentBlocks, error) {
	return w.lists.Blocks(ctx, s)
}

func (w *world) Stores(id block.ID) (order []string) {
	var stores []place.Store
	for _, name := range w.stores {
		stores = append(stores, place.Store{Name: name})
	}
	for _, i := range place.NewRing(stores).Order(id) {
		order = append(order, w.stores[i])
	}
	return order
}

func (w *world) Read(ctx context.Context, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	waits := false
	var outcome site.Outcome
	for _, id := range ids {
		if w.cold != nil && w.cold(id) {
			waits, outcome.Missing = !ask.HydratedOnly, append(outcome.Missing, id)
			continue
		}
		w.read.Add(1)
		deliver(block.Seal(nil, id, nil, block.Plain))
	}
	if waits {
		<-ctx.Done()
	}
	return outcome, ctx.Err()
}

func (w *world) Sign(digest [sha256.Size]byte) (certificate, signature []byte, err error) {
	return []byte("store"), digest[:], nil
}

func (w *world) Verify(digest [sha256.Size]byte, _, signature []byte) error {
	if !slices.Equal(digest[:], signature) {
		return errors.New("not signed")
	}
	return nil
}

func (w *world) Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func(bool)) ([]byte, error) {
	monitor.Sleep(ctx, hop)
	bad := w.faults[from.Address]
	pack, err := w.servers[from.Address].Answer(ctx, request, func() error {
		if bad == nil {
			heard(false)
		}
		return nil
	})
	if err == nil && bad != nil {
		return bad(ctx, slices.Clone(pack), heard)
	} else if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sent[from.Address]++
	}
	return pack, err
}

// run has every worker take the file, four packs at a time, and returns how long the last took.
func (w *world) run() time.Duration { return w.take(segments) }

// take is run for the file's first segments.
func (w *world) take(segments int64) time.Duration {
	started := time.Now()
	var readers sync.WaitGroup
	for _, worker := range w.workers {
		var next atomic.Int64
		for range 4 {
			readers.Go(func() {
				for n := next.Add(1) - 1; n < segments; n = next.Add(1) - 1 {
					segment := list.FileSegment(block.ID{Stub: popular, Index: n * list.FileSegmentBlocks})
					if pack, err := worker.Get(w.t.Context(), segment, "job", 0); assert.NoError(w.t, err) {
						assert.Equal(w.t, segment.FileBlocks(), idsOf(pack))
					}
				}
			})
		}
	}
	readers.Wait()
	return time.Since(started)
}

func idsOf(pack *Pack) (ids []block.ID) {
	for _, frame := range pack.Frames {
		ids = append(ids, frame.ID())
	}
	return ids
}

func TestNoMachinesLoadGrowsWithTheWorkers(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 6, 300)
		w.run()
		assert.Equal(t, block.Count(popular.Size), w.read.Load(), "owners send each block once")
		for address, packs := range w.sent {
			if slices.Contains(w.stores, address) {
				assert.LessOrEqual(t, packs, 8*segments, address)
			} else {
				assert.LessOrEqual(t, packs, maxSends*segments, address)
			}
		}
	})
}

func TestABadParentCostsAMoment(t *testing.T) {
	for name, c := range map[string]struct {
		fault fault
		costs time.Duration
	}{
		"dead": {func(context.Context, []byte, func(bool)) ([]byte, error) { return nil, errors.New("refused") }, 300 * time.Millisecond},
		"paused": {func(ctx context.Context, _ []byte, _ func(bool)) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}, time.Second},
		"crawling": {func(ctx context.Context, _ []byte, heard func(bool)) ([]byte, error) {
			for monitor.Sleep(ctx, hop) {
				heard(true)
			}
			return nil, ctx.Err()
		}, 2500 * time.Millisecond},
		"changed bytes": {func(_ context.Context, pack []byte, _ func(bool)) ([]byte, error) {
			other := block.Frame(pack).ID()
			other.Stub.Ino++
			copy(pack, block.Seal(nil, other, nil, block.Plain))
			return pack, nil
		}, 300 * time.Millisecond},
		"cut short": {func(_ context.Context, pack []byte, _ func(bool)) ([]byte, error) { return pack[:3], nil }, 300 * time.Millisecond},
		"another pack": {func(context.Context, []byte, func(bool)) ([]byte, error) {
			pack, err := seal(&world{}, list.Segment{Feed: list.Feed{List: 1}, To: 1}, nil, nil)
			return pack.bytes, err
		}, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Synctest(t, func(t *testing.T) {
				usual, w := newWorld(t, 4, 100).run(), newWorld(t, 4, 100)
				for _, address := range []string{workerAddress(0), workerAddress(9), workerAddress(40), "store-1"} {
					w.faults[address] = c.fault
				}
				// Each level that has a bad machine may lose that moment.
				assert.Less(t, w.run(), usual+3*c.costs)
			})
		})
	}
}

func TestAFilesFirstReadersMoveToItsFeedOnceACrowdHasCome(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 2, 0)
		time.Sleep(time.Minute)
		first := NewWorker(t.Context(), w, w)
		for range 200 {
			require.False(t, w.joined(first))
			require.False(t, w.joined(NewWorker(t.Context(), w, w)), "these read it in turn")
			time.Sleep(streamPause / 3)
		}
		assert.Less(t, w.joins.Load(), int64(7+200+15), "a long stream asks seldom")
		time.Sleep(streamPause / 3)
		for range 7 {
			w.joined(NewWorker(t.Context(), w, w))
		}
		for began := time.Now(); !w.joined(first); time.Sleep(streamPause / 2) {
			require.Less(t, time.Since(began), 2*lastAskGap)
		}
	})
}

func TestAWorkerThatIsBehindPassesNothingOnAndHoldsUpNobody(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 4, 30)
		slow := w.workers[5]
		w.workers = slices.Delete(w.workers, 5, 6)
		slow.parents.network = stuck{w}
		for n := range int64(segments) {
			go func() {
				_, _ = slow.Get(t.Context(), list.FileSegment(block.ID{Stub: popular, Index: (segments - 1 - n) * list.FileSegmentBlocks}), "job", 0)
			}()
			synctest.Wait()
		}
		started := time.Now()
		w.take(segments - lineWidth)
		assert.Less(t, time.Since(started), minStall, "nobody has had to give up on it")
		assert.Zero(t, w.sent[workerAddress(5)])
	})
}

func TestASlowWorkerDoesNotBlameItsParents(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 4, 30)
		w.run()
		slow, network := NewWorker(t.Context(), w, w), &sluggish{world: w}
		slow.parents.network, w.workers = network, []*Worker{slow}
		require.True(t, w.joined(slow))
		w.run()
		assert.Less(t, network.fetches.Load(), int64(segments+lineWidth))
	})
}

// sluggish is the network of a worker that needs two seconds for any pack.
type sluggish struct {
	*world
	fetches atomic.Int64
}

func (s *sluggish) Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func(bool)) ([]byte, error) {
	pack, err := s.world.Fetch(ctx, from, request, heard)
	if err != nil {
		return nil, err
	}
	s.fetches.Add(1)
	for until := time.Now().Add(2 * time.Second); time.Now().Before(until) && monitor.Sleep(ctx, hop); {
		heard(true)
	}
	return pack, ctx.Err()
}

// stuck is the network of a worker to which packs come very slowly.
type stuck struct{ *world }

func (stuck) Fetch(ctx context.Context, _ Peer, _ *pb.PackRequest, heard func(bool)) ([]byte, error) {
	for monitor.Sleep(ctx, hop) {
		heard(true)
	}
	return nil, ctx.Err()
}

func TestAWorkersHydratedPacksDoNotWaitBehindColdOnes(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 1, 5)
		w.cold = func(id block.ID) bool { return id.Index >= list.FileSegmentBlocks }
		get := func(n int64) error {
			_, err := w.workers[4].Get(t.Context(), list.FileSegment(block.ID{Stub: popular, Index: n * list.FileSegmentBlocks}), "job", 0)
			return err
		}
		for n := range int64(lineWidth) {
			go func() { _ = get(n + 1) }()
		}
		synctest.Wait()
		started := time.Now()
		require.NoError(t, get(0))
		assert.Less(t, time.Since(started), 2*heartbeatInterval)
	})
}

func TestAWorkerDoesOnlySoMuchForOthers(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		worker, segment := newWorld(t, 2, 1).workers[0], list.FileSegment(block.ID{Stub: popular})
		ask := func(segment list.Segment, rank int64) error {
			_, err := worker.Answer(t.Context(), &pb.PackRequest{Segment: pb.FromSegment(segment), Rank: rank}, func() error { return nil })
			return err
		}
		later := time.Now().Add(time.Second).UnixNano()
		assert.Equal(t, errBusy, ask(segment, 1), "a child that ranks before it")
		assert.Equal(t, errBusy, ask(list.Segment{Feed: list.Feed{List: 3}, To: 1}, later), "a feed that it doesn't read")
		for range maxSends {
			assert.NoError(t, ask(segment, later))
		}
		assert.Equal(t, errBusy, ask(segment, later))
		time.Sleep(packLifetime + time.Second)
		assert.Equal(t, errBusy, ask(segment, later))
		worker.Packs.mu.Lock()
		defer worker.Packs.mu.Unlock()
		assert.Zero(t, worker.held.Bytes())
	})
}

func TestAListsPackLeavesOutColdBlocks(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w, ids := newWorld(t, 1, 1), block.Span(nil, popular, 0, 4*block.Size)
		w.cold = func(id block.ID) bool { return id.Index%2 == 1 }
		place, err := w.lists.Report(t.Context(), &pb.PathReport{Path: block.PackIDs(ids)})
		require.NoError(t, err)
		get := func(from int64) time.Duration {
			started := time.Now()
			pack, err := w.workers[0].Get(t.Context(), list.Segment{Feed: list.Feed{List: place.List}, From: from, To: from + 2}, "job", 0)
			require.NoError(t, err)
			assert.Equal(t, ids[from:from+1], idsOf(pack))
			return time.Since(started)
		}
		assert.Equal(t, hop+coldWait, get(0), "a job has just opened them")
		time.Sleep(time.Hour)
		assert.Equal(t, hop, get(2), "nobody has, so nothing crosses the link")
	})
}

// Giving up would fail all who wait below, and each would then ask the same busy store for each block.
func TestAWorkerStaysWithItsLastParentWhileThatShowsLife(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 1, 1)
		w.faults["store-0"] = func(ctx context.Context, pack []byte, heard func(bool)) ([]byte, error) {
			for until := time.Now().Add(3 * time.Second); time.Now().Before(until) && monitor.Sleep(ctx, hop); {
				heard(true)
			}
			return pack, ctx.Err()
		}
		_, err := w.workers[0].Get(t.Context(), list.FileSegment(block.ID{Stub: popular}), "job", 0)
		assert.NoError(t, err)
	})
}

// A child gives up on both parents, but one only waited for a fault further up.
func TestAParentThatOnlyWaitedComesBeforeOneThatFailed(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 2, 0)
		mended := time.Now().Add(2 * time.Second)
		w.faults["store-0"] = func(ctx context.Context, pack []byte, heard func(bool)) ([]byte, error) {
			for time.Now().Before(mended) && monitor.Sleep(ctx, hop) {
				heard(false)
			}
			return pack, ctx.Err()
		}
		w.faults["store-1"] = func(ctx context.Context, _ []byte, heard func(bool)) ([]byte, error) {
			for monitor.Sleep(ctx, hop) {
				heard(true)
			}
			return nil, ctx.Err()
		}
		parents := newParents(w, w)
		_, err := parents.fetch(t.Context(), route{stores: w.stores, last: true}, list.FileSegment(block.ID{Stub: popular}), "job")
		require.NoError(t, err)
		assert.Less(t, time.Since(mended), heartbeatInterval)
		known := parents.findLocked(w.stores, pki.Store)
		assert.False(t, known[0].avoided.After(time.Now()), "it has brought a pack since")
		assert.True(t, known[1].avoided.After(time.Now()))
	})
}

func TestWithoutABudgetALateStoreIsNotLeft(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w := newWorld(t, 6, 20)
		w.inDebt.Store(true)
		for _, store := range w.stores {
			w.faults[store] = func(ctx context.Context, pack []byte, _ func(bool)) ([]byte, error) {
				monitor.Sleep(ctx, 3*time.Second)
				return pack, ctx.Err()
			}
		}
		w.run()
		assert.Equal(t, block.Count(popular.Size), w.read.Load(), "each pack is gathered once")
	})
}
