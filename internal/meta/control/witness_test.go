package control

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	storewitness "farsnap/internal/store/witness"
)

// testStore is a store that is only a witness.
type testStore struct {
	pb.UnimplementedWitnessServer
	c             *cluster
	name, address string
	dir           string
	service       atomic.Pointer[storewitness.Service] // nil while it is down
	stalled       atomic.Bool                          // its writes hang until the caller gives up
	slow          atomic.Bool                          // its reads go on, but never end
	outdated      atomic.Bool                          // it lacks the protocol
	catalogs      []string                             // those that it follows from its next start
	client        pb.WitnessClient
}

var errDown = status.Error(codes.Unavailable, "the store is down")

func (s *testStore) Describe(ctx context.Context, request *pb.Empty) (*pb.WitnessSummary, error) {
	if s.outdated.Load() {
		return s.UnimplementedWitnessServer.Describe(ctx, request)
	}
	if service := s.service.Load(); service != nil {
		return service.Describe(ctx, request)
	}
	return nil, errDown
}

func (s *testStore) Read(request *pb.WitnessRevision, stream grpc.ServerStreamingServer[pb.WitnessPart]) error {
	for s.slow.Load() && stream.Send(&pb.WitnessPart{}) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	if service := s.service.Load(); service != nil {
		return service.Read(request, stream)
	}
	return errDown
}

func (s *testStore) Write(stream grpc.ClientStreamingServer[pb.WitnessPart, pb.Empty]) error {
	if s.stalled.Load() {
		<-stream.Context().Done()
		return errDown
	}
	if service := s.service.Load(); service != nil {
		return service.Write(stream)
	}
	return errDown
}

func (s *testStore) stop() { s.service.Store(nil) }

func (s *testStore) start() {
	service, err := storewitness.Open(s.dir, s.name)
	require.NoError(s.c.t, err)
	catalogs := s.catalogs
	service.Catalogs = func() []string { return catalogs }
	s.service.Store(service)
}

// backUp copies the files of a store that nothing writes to. restore starts it on them.
func (s *testStore) backUp() (restore func()) {
	backup := s.c.t.TempDir()
	require.NoError(s.c.t, os.CopyFS(backup, os.DirFS(s.dir)))
	return func() { s.dir = backup; s.start() }
}

func (s *testStore) header() *pb.WitnessHeader {
	summary, _ := s.Describe(s.c.ctx, &pb.Empty{})
	return summary.GetHeader()
}

func (s *testStore) pins() []*pb.Pin {
	for { // A read fails if a write has overtaken it.
		if all, err := readPages(s.c.ctx, s.client, s.header().GetRevision()); err == nil || s.c.ctx.Err() != nil {
			return all.GetPins()
		}
	}
}

// addStores returns once they all vote.
func (n *testNode) addStores(count int) (stores []*testStore) {
	stores = n.c.newStores(count)
	n.enrolAll(stores...)
	n.awaitVoters(stores...)
	return stores
}

func (c *cluster) newStores(count int) (stores []*testStore) {
	for i := range count {
		s, server := &testStore{c: c, name: fmt.Sprint("witness-", i), dir: c.t.TempDir()}, c.site.Identity(pki.Store).NewServer()
		s.start()
		server.Register(&pb.Witness_ServiceDesc, s, storewitness.Access)
		s.address, _ = c.site.Serve(server)
		s.client = pb.NewWitnessClient(c.site.Dial(s.address, pki.Catalog, pki.Store))
		stores = append(stores, s)
	}
	return stores
}

func (n *testNode) enrolAll(stores ...*testStore) {
	for _, s := range stores {
		n.enrol(s.name, s.address)
	}
}

// awaitVoters returns once those are the voters, and each of them knows it.
func (n *testNode) awaitVoters(stores ...*testStore) {
	n.c.t.Helper()
	var names []string
	for _, s := range stores {
		names = append(names, s.name)
	}
	n.c.eventually(func(t *assert.CollectT) {
		for _, s := range stores {
			assert.ElementsMatch(t, names, s.header().GetCustody().GetVoters())
			assert.Empty(t, s.header().GetCustody().GetNextVoters())
		}
	})
}

// hear does as the leader does when the source has answered.
func (n *testNode) hear(claimed bool, acknowledged uint64, stores int) {
	require.NoError(n.c.t, settle(func() error { return n.Identify(n.c.ctx, claimed) }))
	require.NoError(n.c.t, settle(func() error { return n.Hear(n.c.ctx, acknowledged, &pb.PinMark{Stores: uint32(stores)}) }))
}

func (n *testNode) sourceAgrees() {
	require.NoError(n.c.t, settle(func() error { return n.SourceAgrees(n.c.ctx) }))
}

func (n *testNode) state() (state State) {
	require.NoError(n.c.t, settle(func() (err error) { state, err = n.State(n.c.ctx); return err }))
	return state
}

func (n *testNode) awaitProblem(words string) {
	n.c.t.Helper()
	n.c.eventually(func(t *assert.CollectT) { assert.Contains(t, fmt.Sprint(n.Report(n.c.ctx).Problems), words) })
}

// witnessed returns a node whose head is snapshot 1, with stores and a source.
func witnessed(t *testing.T, stores int) (*testNode, []*testStore) {
	n := newCluster(t, 1, time.Hour).nodes[0]
	n.hear(false, 1, 0)
	return n, n.addStores(stores)
}

// backUpRunning restarts a node around a backup. restore starts it on that.
func (n *testNode) backUpRunning() (restore func()) {
	n.stop()
	putBack := n.backUp()
	n.c.start(n)
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Unvouched) })
	return func() { putBack(); n.c.start(n) }
}

// begin makes a call in the background, and returns a channel that is closed when it has succeeded.
func (c *cluster) begin(call func() error) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(c.t, call())
	}()
	return done
}

func TestMostStoresKnowAHeadBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	stores[0].stalled.Store(true)
	for head := uint64(1); head <= 18; head++ {
		n.publish(head, head+1)
		for _, s := range stores[1:] {
			require.Equal(t, head+1, s.header().Head)
		}
	}
	stores[1].stalled.Store(true)
	ctx, cancel := context.WithCancel(n.c.ctx)
	var publishing sync.WaitGroup
	defer publishing.Wait()
	defer cancel()
	publishing.Go(func() { _ = settle(func() error { return n.Publish(ctx, snapshot(19), snapshot(20)) }) })
	n.awaitProblem("wait for witness-0, witness-1")
	require.EqualValues(t, 19, n.state().Head.Number, "however long the stores are silent")
}

func TestNothingIsConfirmedBeforeMostStoresHaveIt(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	stores[0].stop()
	for head := uint64(1); head < 10; head++ {
		n.publish(head, head+1)
		for _, s := range stores[1:] {
			require.Equal(t, head+1, s.header().Head)
		}
		pin := n.pin(fmt.Sprint("job-", head))
		for _, s := range stores[1:] {
			require.Contains(t, ids(s.pins()...), pin.Id)
		}
	}
	stores[1].stop()
	asked := func(request *pb.PinRequest) func() error {
		return func() error { _, err := n.tryPin(request); return err }
	}
	calls := map[string]<-chan struct{}{}
	for what, call := range map[string]func() error{
		"a head":    func() error { return settle(func() error { return n.Publish(n.c.ctx, snapshot(10), snapshot(11)) }) },
		"a name":    asked(&pb.PinRequest{Name: "new"}),
		"a sharing": asked(&pb.PinRequest{Name: "job-1", Sharing: shared}),
		"a tie":     asked(&pb.PinRequest{Name: "job-2", Job: "slurm-7"}),
		"an end":    func() error { return n.unpin(&pb.UnpinRequest{Name: "job-3", Caller: alice}) },
	} {
		calls[what] = n.c.begin(call)
	}
	n.awaitProblem("wait for witness-0, witness-1")
	n.pin("job-4")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: n.pin("").Id, Caller: alice}))
	for what, done := range calls {
		select {
		case <-done:
			t.Errorf("%s was confirmed by one store of three", what)
		default:
		}
	}
	stores[0].start()
	for _, done := range calls {
		<-done
	}
	n.c.eventually(func(t *assert.CollectT) { assert.Empty(t, n.Report(n.c.ctx).Problems) })
}

// The nodes stop when one store knows of a snapshot that isn't the head yet.
func TestAnUnfinishedPublicationIsNoRestore(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	c := n.c
	stores[0].stop()
	stores[2].stop()
	ctx, cancel := context.WithCancel(c.ctx)
	var publishing sync.WaitGroup
	defer publishing.Wait()
	defer cancel()
	running := n.Node
	publishing.Go(func() { _ = running.Publish(ctx, snapshot(1), snapshot(2)) })
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 2, stores[1].header().GetHead()) })
	cancel()
	n.stop()
	stores[0].start()
	c.start(n)
	require.EqualValues(t, 2, n.pin("job").Snapshot.Number)
	require.True(t, n.pins().Complete)
}

func TestWhatWasConfirmedOutlivesTheCatalogNodesDisks(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 3)
			id := n.state().Site
			end := func(name string) { require.NoError(t, n.unpin(&pb.UnpinRequest{Name: name, Caller: alice})) }
			ended, finished, renamed := n.pin("ended"), n.pin(""), n.pin("renamed")
			closed, opened := n.mustPinAs(alice, "closed", shared), n.pin("opened")
			n.pin("again")
			end("again")
			restore := n.backUpRunning()
			stores[0].stop() // It comes back with an old copy.
			n.publish(1, 2)
			require.NoError(t, n.unpin(&pb.UnpinRequest{Id: finished.Id, Caller: alice}))
			n.pin("brief")
			for _, name := range []string{"ended", "renamed", "brief"} {
				end(name)
			}
			afresh := func(name string) *pb.Pin {
				reply, err := n.tryPin(&pb.PinRequest{Name: name, Afresh: true})
				require.NoError(t, err)
				return reply.Pin
			}
			successor, queued := afresh("renamed"), n.pin("queued")
			afresh("again")
			n.mustPinAs(alice, "closed", private)
			n.mustPinAs(alice, "opened", shared)

			stores[1].stop()
			stores[2].stop()
			head := uint64(1)
			if restore(); disk == "empty" {
				n.wipe()
				n.c.start(n)
				head = 0
			}
			n.hear(true, 2, 3)
			n.publish(head, 3)
			n.sourceAgrees()
			n.renew(closed, opened, ended, renamed) // as their agents first got them
			n.stop()
			n.c.start(n) // The doubt outlasts a restart.
			stores[0].start()
			n.enrolAll(stores[0])
			ending := n.c.begin(func() error { return n.unpin(&pb.UnpinRequest{Name: "again", Caller: alice}) })
			n.awaitProblem("witness-1, witness-2")
			n.requireWaits(&pb.PinRequest{Name: "queued"})
			stores[2].start()
			n.enrolAll(stores[2])
			<-ending

			require.Equal(t, id, n.state().Site)
			require.ElementsMatch(t, ids(closed, opened, successor, queued), ids(n.pins().Pins...))
			require.Equal(t, ids(ended, renamed), n.renew(ended, renamed))
			for _, name := range []string{"ended", "brief", "again"} {
				_, err := n.tryPin(&pb.PinRequest{Name: name})
				requireRefusal(t, err, codes.FailedPrecondition, "start it afresh")
			}
			for _, pin := range []*pb.Pin{successor, queued} {
				require.Equal(t, pin.Id, n.pin(pin.Name).Id)
			}
			_, err := n.pinAs(bob, "@1001/closed", asItIs)
			requireRefusal(t, err, codes.PermissionDenied, "isn't shared")
			n.mustPinAs(bob, "@1001/opened", asItIs)
			require.False(t, n.pins().Complete)
		})
	}
}

func TestAPinFromBeforeTheUpgradeStaysEnded(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	old := &pb.Pin{Id: "old", Name: "job", Owner: alice, Snapshot: pb.FromSnapshot(snapshot(1)), Hold: 1, Revision: 7, Sharing: private}
	require.NoError(t, settle(func() error {
		return n.member.Do(n.c.ctx, func(tx *quorum.Tx) error { addPin(tx, old, true); return nil })
	}))
	restore := n.backUpRunning()
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice}))
	_, err := n.tryPin(&pb.PinRequest{Name: "job", Afresh: true})
	require.NoError(t, err)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice}))
	restore()
	_, err = n.tryPin(&pb.PinRequest{Name: "job"})
	requireRefusal(t, err, codes.FailedPrecondition, "start it afresh")
	require.Equal(t, ids(old), n.renew(old))
}

// The backup is from before the nodes' clocks were a day ahead, and they are right again.
func TestACopyFromTheFuturePrevailsAndIsPassed(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	n.pin("ended")
	restore := n.backUpRunning()
	require.NoError(t, settle(func() error {
		return n.member.Do(n.c.ctx, func(tx *quorum.Tx) error { putInt(tx, leadKey, (24 * time.Hour).Microseconds()); return nil })
	}))
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
	future := n.pin("future")
	restore()
	next := n.pin("next")
	require.Greater(t, next.Revision, future.Revision)
	require.ElementsMatch(t, ids(future, next), ids(n.pins().Pins...))
}

func TestAStoreThatWasRestoredTooIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"the source's", "the operator's"} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 3)
			n.stop()
			restores := []func(){n.backUp()}
			for _, s := range stores {
				restores = append(restores, s.backUp())
			}
			n.c.start(n)
			n.pin("lost")
			for _, restore := range restores {
				restore()
			}
			n.c.start(n)
			n.awaitProblem("for the source")
			n.requireWaits(&pb.PinRequest{})
			if word == "the source's" {
				n.sourceAgrees()
			} else {
				_, err := retry(n.c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Witnesses: true})
				require.NoError(t, err)
			}
			n.pin("")
			n.requireRefused(&pb.PinRequest{Name: "lost"}, pb.NamesUnknown)
			require.False(t, n.pins().Complete, "the lost pin's snapshot stays until its agents have called")
		})
	}
}

func TestARestoreThatWipedStoresHideReleasesNothing(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	n.stop()
	restore := n.backUp()
	n.c.start(n)
	n.pin("lost")
	restore()
	stores[0].dir = t.TempDir()
	stores[0].start()
	n.c.start(n)
	n.awaitProblem("for the source")
	require.NoError(t, settle(func() error { return n.HearGiven(n.c.ctx, 3) }))
	n.sourceAgrees()
	n.pin("")
	n.requireRefused(&pb.PinRequest{Name: "lost"}, pb.NamesUnknown)
	require.False(t, n.pins().Complete, "the lost pin's snapshot stays until its agents have called")
}

// A store with a new disk is the first to enrol, and can't say that there are others.
func TestWipedNodesWaitForAsManyStoresAsTheSourceRemembers(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	queued := n.pin("queued")
	n.wipe()
	stores[0].dir = t.TempDir()
	stores[0].start()
	n.c.start(n)
	n.hear(true, 1, 3)
	n.publish(0, 2)
	n.sourceAgrees()
	n.enrolAll(stores[0])
	n.awaitProblem("too few stores")
	n.requireWaits(&pb.PinRequest{Name: "queued"})
	n.enrolAll(stores[1:]...)
	require.Equal(t, queued.Id, n.pin("queued").Id)
}

func TestWithEveryDiskLostALivePinsNameGivesNoSecondTree(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	n.pin("queued")
	running := n.pin("running")
	n.wipe()
	n.c.start(n)
	require.NoError(t, settle(func() error { return n.Identify(n.c.ctx, true) }))
	known := &pb.PinMark{Stores: 1}
	require.NoError(t, settle(func() error { return n.Hear(n.c.ctx, 1, known) }))
	n.publish(0, 2)
	n.sourceAgrees()
	n.enrolAll(n.c.newStores(1)...)
	for _, name := range []string{"queued", "running"} {
		_, err := n.tryPin(&pb.PinRequest{Name: name})
		requireRefusal(t, err, codes.FailedPrecondition, pb.NamesUnknown)
	}
	require.Empty(t, n.renew(running))
	n.requireRefused(&pb.PinRequest{Name: "running"}, pb.IsUnclaimed)
	require.Equal(t, running.Id, n.granted(&pb.PinRequest{Name: "running", Claim: "1"}).Id)
}

// A worker of an earlier set-up calls before the first snapshot, and no store has started.
func TestOnlyASourceThatKnewTheSiteIsToldToWaitForItsStores(t *testing.T) {
	t.Parallel()
	for _, claimed := range []bool{false, true} {
		c := planCluster(t, 1, time.Hour)
		n := c.nodes[0]
		c.start(n)
		n.askForUnknown(1)
		c.eventually(func(t *assert.CollectT) {
			assert.NoError(t, n.Identify(c.ctx, claimed))
			assert.Equal(t, claimed, len(n.state().Site) == 0)
		})
		require.True(t, n.state().Unvouched)
		require.Equal(t, claimed, n.state().Unanswered)
	}
}

// Nobody has called yet, so they can't tell that they were.
func TestWipedNodesDenyNoPin(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, time.Hour)
	n := c.nodes[0]
	c.start(n)
	n.requireWaits(&pb.PinRequest{Name: "@1001/job", Owner: bob})
	n.requireWaits(&pb.PinRequest{Name: "job", Owner: alice, JoinOnly: true})
	require.True(t, n.pins().Unvouched)
	require.NotEmpty(t, n.Report(c.ctx).Problems, "status would show no job, and nothing amiss")
}

func TestADismissedNumberHidesNoRestore(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	n.askForUnknown(2)
	_, err := retry(n.c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Snapshot: 2})
	require.NoError(t, err)
	restore := n.backUpRunning()
	n.publish(1, 2)
	pin := n.pin("job")
	restore()
	n.awaitProblem("has seen 2")
	require.Equal(t, pin.Id, n.pin("job").Id)
}

func TestOneOfTwoStoresGoesOnAlone(t *testing.T) {
	t.Parallel()
	for dead := range 2 {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 2)
			down, up := stores[dead], stores[1-dead]
			restore := n.backUpRunning()
			down.stop()
			queued := n.pin("queued")
			n.awaitVoters(up)
			n.stop()
			n.c.start(n)
			n.pin("after-a-restart")

			up.stop()
			down.start()
			restore()
			n.hear(true, 1, 2)
			n.sourceAgrees()
			n.awaitProblem("for " + up.name)
			n.requireWaits(&pb.PinRequest{Name: "queued"})
			up.start()
			require.Equal(t, queued.Id, n.pin("queued").Id)
			n.awaitVoters(stores...)
		})
	}
}

// Another store has taken over a dead one's address.
func TestOnlyTheListedStoreIsAWitness(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	n.stop()
	stores[0].stop()
	other, err := storewitness.Open(stores[1].dir, "other")
	require.NoError(t, err)
	stores[1].service.Store(other)
	n.c.start(n)
	n.awaitProblem("for witness-0, witness-1")
	n.requireWaits(&pb.PinRequest{})
}

func TestAStoreRetiresOnlyOnceTheOthersKnowThatItHasNoVote(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	leaving := stores[0].name
	stores[1].stop()
	stores[2].stop()
	require.NoError(t, n.retire(leaving, false))
	gone, request := n.asStore(leaving).Retire, &pb.RetireRequest{Name: leaving, Gone: true}
	ctx, cancel := context.WithTimeout(n.c.ctx, time.Second)
	defer cancel()
	_, err := retry(ctx, gone, request)
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	stores[1].start()
	stores[2].start()
	_, err = retry(n.c.ctx, gone, request)
	require.NoError(t, err)
	n.awaitVoters(stores[1:]...)
}

func TestRetiringDeadStoresEndsTheWaitForThem(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	stores[0].stop()
	stores[1].stop()
	done := n.c.begin(func() error { _, err := n.tryPin(&pb.PinRequest{Name: "job"}); return err })
	require.NoError(t, n.retire(stores[0].name, true))
	require.NoError(t, n.retire(stores[1].name, true))
	<-done
	n.awaitVoters(stores[2])
}

func TestAWaitForAStoreOfAnotherReleaseSaysToUpgradeIt(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	stores[0].outdated.Store(true)
	stores[0].stop()
	done := n.c.begin(func() error { _, err := n.tryPin(&pb.PinRequest{Name: "job"}); return err })
	n.awaitProblem("upgrade and restart the stores that run another release: " + stores[0].name)
	stores[0].outdated.Store(false)
	stores[0].start()
	<-done
}

// The store enrols after the site has gone on without it.
func TestAStoresWordEndsNoPin(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"without a source", "with a source", "with a copy from the future"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, time.Hour)
			n := c.nodes[0]
			if when != "without a source" {
				n.hear(false, 1, 0)
			}
			ended := n.pin("ended")
			restore := n.backUpRunning()
			if when == "with a copy from the future" {
				n.do(func(tx *quorum.Tx) { putInt(tx, leadKey, (24 * time.Hour).Microseconds()) })
			}
			store := n.addStores(1)[0]
			n.pin("taken")
			free := n.pin("free")
			require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
			restore()
			n.publish(1, 2)
			newcomer := n.pin("taken")
			n.enrolAll(store)
			// The leader writes to a store only when it has taken in all that the store had.
			c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 2, store.header().GetHead()) })
			require.ElementsMatch(t, ids(ended, free, newcomer), ids(n.pins().Pins...))
			require.Equal(t, newcomer.Id, n.pin("taken").Id)
			require.False(t, n.pins().Complete, "the other's snapshot stays until its agents have called")
		})
	}
}

func TestAnotherSetUpsPinGivesWay(t *testing.T) {
	t.Parallel()
	trial, stores := witnessed(t, 1)
	older := trial.pin("train")
	n := newCluster(t, 1, time.Hour).nodes[0]
	n.hear(false, 1, 0)
	n.publish(1, 2)
	trial.pin("other")
	own, other := n.pin("train"), n.pin("other")
	require.NoError(t, trial.unpin(&pb.UnpinRequest{Name: "other", Caller: alice}))
	newer, err := trial.tryPin(&pb.PinRequest{Name: "other", Afresh: true})
	require.NoError(t, err)
	trial.stop()

	moved := n.c.newStores(1)[0]
	moved.dir = stores[0].dir
	moved.start()
	n.enrolAll(moved)
	n.sourceAgrees()
	n.c.eventually(func(t *assert.CollectT) { assert.Equal(t, n.state().Site, moved.header().GetCustody().GetKnownAs()) })
	require.Equal(t, ids(older, newer.Pin), n.renew(older, newer.Pin))
	require.ElementsMatch(t, ids(own, other), ids(n.pins().Pins...))
	require.Equal(t, own.Id, n.pin("train").Id)
}

func TestStoresForgetTheNamesThatTheStateHas(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	for i := range 30 {
		require.NoError(t, n.unpin(&pb.UnpinRequest{Id: n.pin(fmt.Sprint("job-", i)).Id, Caller: alice}))
	}
	require.NoError(t, settle(func() error { return n.trimNames(n.c.ctx, 2) }))
	n.c.eventually(func(t *assert.CollectT) {
		all, err := readPages(n.c.ctx, stores[0].client, stores[0].header().Revision)
		assert.NoError(t, err)
		assert.Len(t, all.GetNames(), 2)
		assert.NoError(t, n.member.Do(n.c.ctx, func(tx *quorum.Tx) error { assert.Zero(t, tx.Count(unwitnessedPrefix)); return nil }))
	})
}

// Whatever sets of stores are well in turn, those that can vouch for an old state include one with the last change.
func TestAnyStoresThatRecallIncludeOneThatConfirmed(t *testing.T) {
	t.Parallel()
	all := strings.Split("abcde", "")
	among := func(set int) func(string) bool {
		return func(name string) bool { return set>>slices.Index(all, name)&1 != 0 }
	}
	for voters := 1; voters < 32; voters++ {
		for listed := 1; listed < 32; listed++ {
			for well := range 32 {
				old := &pb.Custody{Voters: without(all, among(^voters))}
				joint := &pb.Custody{Voters: old.Voters, NextVoters: nextVoters(old.Voters, without(all, among(^listed)), among(well))}
				if !confirms(joint, among(well)) {
					require.Empty(t, joint.NextVoters, "a change began that can't be finished")
					continue
				}
				for heard := range 32 {
					if recalls(old, among(heard)) && heard&well == 0 {
						t.Fatalf("%v: stores %05b confirm, and %05b vouch", joint, well, heard)
					}
				}
			}
		}
	}
}

// BenchmarkWitnesses times a new head, and the first pin after a restore, with the most stores and nearly the most pins.
func BenchmarkWitnesses(b *testing.B) {
	const pins = 9_000
	c := newCluster(b, 1, time.Hour)
	n := c.nodes[0]
	stores := n.addStores(wire.MaxStores)
	require.NoError(b, settle(func() error { return n.Hear(c.ctx, 1, nil) }))
	n.stop()
	restore := n.backUp()
	c.start(n)
	inParallel(b, pins, 200, func(i int) error {
		_, err := n.tryPin(&pb.PinRequest{Name: fmt.Sprint("job-", i), Owner: admin})
		return err
	})
	began := time.Now()
	n.publish(1, 2)
	published := time.Since(began)
	c.eventually(func(t *assert.CollectT) { assert.Equal(t, pins, len(stores[0].pins())) })
	var restored time.Duration
	for b.Loop() {
		restore()
		began = time.Now()
		c.start(n)
		_, err := n.tryPin(&pb.PinRequest{Name: "job-0", Owner: admin})
		require.NoError(b, err)
		restored = time.Since(began)
		require.Len(b, n.pins().Pins, pins)
	}
	b.ReportMetric(published.Seconds(), "publish-s")
	b.ReportMetric(restored.Seconds(), "restore-s")
}

// BenchmarkAllNames times a new name among the most ended ones, and the first pin after a wipe.
func BenchmarkAllNames(b *testing.B) {
	n := newCluster(b, 1, time.Hour).nodes[0]
	n.hear(false, 1, 0)
	var keys []string
	for i := range maxNames - 100 {
		keys = append(keys, nameKey(alice.Uid, fmt.Sprint("ended-", i)))
	}
	require.NoError(b, inBatches(n.c.ctx, n.Node, keys, func(tx *quorum.Tx, key string) { tx.Put(key, &pb.NamedPin{Id: uuid.NewString(), Revision: 1}) }))
	n.stop()
	n.c.start(n)
	n.sourceAgrees() // The new stores can't vouch for the restart.
	stores := n.addStores(3)
	began := time.Now()
	for i := range 20 {
		require.NoError(b, n.unpin(&pb.UnpinRequest{Id: n.pin(fmt.Sprint("job-", i)).Id, Caller: alice}))
	}
	changed := time.Since(began) / 40
	for b.Loop() {
		n.wipe()
		n.c.start(n)
		n.hear(true, 1, 3)
		n.publish(0, 1)
		n.enrolAll(stores...)
		n.pin("next")
	}
	b.ReportMetric(changed.Seconds(), "change-s")
}

func TestAStoreWhoseCopyIsBeingTakenInIsNotCalledSilent(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	restore := n.backUpRunning()
	n.pin("job")
	stores[0].slow.Store(true)
	restore()
	n.awaitProblem("taking in")
}

func TestTheHeadsWaysOutliveARestore(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	n.pin("old")
	open := n.state().Head
	restore := n.backUpRunning()
	n.publish(1, 2)
	closed := tree.Ways{{{Attr: tree.Attr{Mode: 0o40700}}}}
	require.NoError(t, settle(func() error { return n.KeepWays(n.c.ctx, n.state().Head, closed) }))
	n.pin("later") // Its record has all that came before.
	require.Len(t, stores[0].pins(), 2)
	restore()
	n.awaitVouched()
	require.NoError(t, settle(func() error { return n.KeepWays(n.c.ctx, open, nil) }))
	reply, err := retry(n.c.ctx, n.rpc.Pin, &pb.PinRequest{Id: uuid.NewString(), Name: "old", Owner: alice})
	require.NoError(t, err)
	require.NotEmpty(t, reply.HeadsWays)
	require.EqualValues(t, closed.Encode(), reply.HeadsWays)
}
