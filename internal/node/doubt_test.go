package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/tunnel"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
)

// follower is a driver that adopts snapshots, keeps its own record of them, and can lose sight of them.
// The fileSystem's holds stand for the site's.
type follower struct {
	*fileSystem
	mu        sync.Mutex
	forgotten map[uuid.UUID]bool
	unseen    map[uuid.UUID]bool
	next      *driver.Snapshot // what Take adopts, in place of a new snapshot
	age       time.Time        // of new snapshots, unless zero
	ages      map[uuid.UUID]driver.Age
	failure   error // of each Open
}

// follow returns a running cluster whose source has a follower.
func follow(t *testing.T) (*cluster, *follower) {
	c := plan(t, options{})
	f := &follower{fileSystem: c.fs, forgotten: map[uuid.UUID]bool{}, unseen: map[uuid.UUID]bool{}, ages: map[uuid.UUID]driver.Age{}}
	c.source.run = func(ctx context.Context) error {
		return source.Run(ctx, c.source.cfg, func(*config.Config, string, bool) (driver.Driver, error) { return f, nil })
	}
	c.startAll()
	return c, f
}

func (f *follower) set(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *follower) forgetAll() {
	for _, id := range f.held() {
		f.set(func() { f.forgotten[id] = true })
	}
}

var errUnmounted = errors.New("it isn't mounted")

func (f *follower) look(id uuid.UUID) (err error) {
	f.set(func() {
		if f.forgotten[id] {
			err = driver.ErrGone
		} else if f.unseen[id] {
			err = errUnmounted
		}
	})
	return err
}

func (f *follower) Take(ctx context.Context) (driver.Snapshot, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if again := f.next; again != nil {
		f.next, f.forgotten[again.UUID] = nil, false
		return *again, nil
	}
	taken, err := f.fileSystem.Take(ctx)
	if !f.age.IsZero() {
		taken.Age = driver.Age{Time: f.age}
	}
	f.ages[taken.UUID] = taken.Age
	return taken, err
}

func (f *follower) Held(ctx context.Context) ([]driver.Snapshot, error) {
	held, err := f.fileSystem.Held(ctx)
	for i := range held {
		held[i].Doubt = f.look(held[i].UUID)
		f.set(func() { held[i].Age = f.ages[held[i].UUID] })
	}
	return slices.DeleteFunc(held, func(h driver.Snapshot) bool { return errors.Is(h.Doubt, driver.ErrGone) }), err
}

func (f *follower) Open(ctx context.Context, id uuid.UUID, file driver.Ref) (driver.Reader, error) {
	err := f.look(id)
	f.set(func() { err = errors.Join(err, f.failure) })
	if err != nil {
		return nil, err
	}
	return f.fileSystem.Open(ctx, id, file)
}

func (f *follower) Release(ctx context.Context, id uuid.UUID) error {
	if errors.Is(f.look(id), driver.ErrGone) {
		return nil
	}
	return f.fileSystem.Release(ctx, id)
}

func (f *follower) Same(a, b uuid.UUID) bool { return a == b }

func (f *follower) Recognizes(id uuid.UUID) bool { return slices.Contains(f.held(), id) }

func (f *follower) Rehold(_ context.Context, s driver.Snapshot, _ driver.Listing) (err error) {
	if !f.Recognizes(s.UUID) {
		return driver.ErrGone
	}
	f.set(func() {
		if err = errUnmounted; !f.unseen[s.UUID] {
			err, f.forgotten[s.UUID] = nil, false
		}
	})
	return err
}

func (f *follower) ReleaseStrays(context.Context) error {
	for _, id := range f.held() {
		if errors.Is(f.look(id), driver.ErrGone) {
			f.deleteByHand(id)
		}
	}
	return nil
}

var _ driver.Reholder = (*follower)(nil)

func (f *follower) TakeAgain(ctx context.Context) (driver.Snapshot, error) { return f.Take(ctx) }
func (*follower) MayBeOld()                                                {}
func (*follower) Outdated() bool                                           { return false }
func (*follower) Audit(context.Context, uuid.UUID) (string, error)         { return "", nil }

// readLater starts a job's reads, and returns what waits for them.
func readLater(j *job) (wait func()) {
	var reading sync.WaitGroup
	reading.Go(j.readAll)
	j.c.t.Cleanup(reading.Wait)
	return reading.Wait
}

// takeAlone asks for snapshots until the source's newest has that number. It must give out none meanwhile.
func (c *cluster) takeAlone(number uint64) {
	ctx, cancel := context.WithCancel(c.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	for newest := c.report().Newest.GetNumber(); newest < number; newest = c.report().Newest.GetNumber() {
		asking.Go(func() {
			_, err := c.operator.Snapshot(ctx, false)
			assert.Error(c.t, err)
		})
		c.eventually(func(t *assert.CollectT) { assert.Greater(t, c.report().Newest.GetNumber(), newest) })
	}
}

func (c *cluster) awaitSourceProblem(words string) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) { assert.Contains(t, fmt.Sprint(c.report().Problems), words) })
}

func TestAHoldOutOfSightStopsOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	c, f := follow(t)
	old := c.pin("old")
	c.snapshot()
	f.set(func() { f.unseen[old.uuid] = true })
	c.awaitSourceProblem("can't see snapshot")
	wait := readLater(old)
	head := c.snapshot()
	c.pin("fresh").readAll()
	c.awaitHeld(old.uuid, head.UUID)
	f.set(func() { clear(f.unseen) })
	wait()

	f.set(func() { f.unseen[old.uuid] = true })
	old.end()
	c.awaitHeld(head.UUID)
}

func TestAPassingErrorAtTheSourceOnlyDelaysReads(t *testing.T) {
	t.Parallel()
	c, f := follow(t)
	f.set(func() { f.failure = syscall.EMFILE })
	wait := readLater(c.pin("reader"))
	c.awaitSourceProblem("too many open files")
	f.set(func() { f.failure = nil })
	wait()
	c.eventually(func(t *assert.CollectT) { assert.Empty(t, c.report().Problems) })
}

func TestADriverThatHasLostItsStateGetsItsHoldsAgain(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*daemon){"its own": func(*daemon) {}, "all": func(d *daemon) { d.wipe() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := follow(t)
			old := c.pin("old")
			head := c.snapshot()
			stop(c.source)
			stray, err := c.fs.Take(c.ctx)
			require.NoError(t, err)
			f.forgetAll()
			f.set(func() { f.unseen[old.uuid] = true })
			lose(c.source)
			start(c.source)

			c.awaitSourceProblem("it isn't mounted")
			wait := readLater(old)
			c.awaitHead(head.Number + 1)
			require.Subset(t, c.fs.held(), []uuid.UUID{old.uuid, stray.UUID})
			f.set(func() { clear(f.unseen) })
			wait()
			c.awaitHeld(old.uuid, c.snapshot().UUID)
		})
	}
}

func TestWhatIsAdoptedAfterALossMayBePinned(t *testing.T) {
	t.Parallel()
	c, f := follow(t)
	pinned := c.pin("pinned")
	c.link.Cut()
	stop(c.source)
	c.source.wipe()
	f.forgetAll()
	f.set(func() { f.next = &driver.Snapshot{UUID: pinned.uuid, Taken: pinned.snapshot.Taken} })
	start(c.source)
	c.takeAlone(2)
	_, err := c.operator.Holds(c.ctx, &pb.Empty{}) // releases what is due
	require.NoError(t, err)
	require.Contains(t, c.fs.held(), pinned.uuid)
}

func TestAPlainRestartInAnOutageStillGivesNumbers(t *testing.T) {
	t.Parallel()
	c, _ := follow(t)
	head := c.snapshot()
	c.link.Cut()
	stop(c.source)
	restore := c.source.backUp()
	start(c.source)
	require.Greater(t, c.take(false).Number, head.Number)

	stop(c.source)
	for _, id := range c.fs.held() { // Such a driver's old state shows no later hold.
		if id != head.UUID {
			c.fs.deleteByHand(id)
		}
	}
	restore()
	start(c.source)
	c.report()
	_, err := c.operator.Snapshot(c.ctx, false)
	require.ErrorContains(t, err, "no number until a destination has called")
}

func TestALateDestinationsPinIsHeldAgain(t *testing.T) {
	t.Parallel()
	first, f := follow(t)
	late := first.another("late")
	pinned := late.pin("pinned")
	first.snapshot()
	head := first.snapshot()
	first.eventually(func(t *assert.CollectT) {
		assert.EqualValues(t, 1, first.status(first.catalogs[0]).Catalogs[0].Snapshots)
	})
	late.link.Cut()
	stop(first.source)
	first.source.wipe()
	f.forgetAll()
	f.set(func() { f.next = &driver.Snapshot{UUID: head.UUID, Taken: head.Taken} })
	start(first.source)
	first.pin("meanwhile").readAll()
	late.link.Heal()
	pinned.readAll()
}

func TestAnOlderSnapshotTakesTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c, f := follow(t)
	adopt := func(age time.Time, allowOlder bool) error {
		f.set(func() { f.age = age })
		c.report()
		_, err := c.operator.Take(c.ctx, &pb.TakeRequest{Wait: true, AllowOlder: allowOlder})
		return err
	}
	monday, tuesday := time.Now().Add(24*time.Hour), time.Now().Add(48*time.Hour)
	require.NoError(t, adopt(tuesday, false))
	head := c.awaitHead(0)
	require.ErrorContains(t, adopt(monday, false), "--allow-older")
	c.awaitHeld(head.UUID)

	stop(c.source)
	start(c.source)
	require.ErrorContains(t, adopt(monday, false), "older than a snapshot that was published")
	c.awaitProblem("older than a snapshot that was published")
	require.True(t, head.Same(c.awaitHead(0)))

	require.NoError(t, adopt(monday, true))
	require.Greater(t, c.awaitHead(0).Number, head.Number)
	require.Error(t, adopt(monday.Add(-time.Hour), false), "the word was for one snapshot")
}

func TestASecondSiteUnderOneNameSpeaksOnlyForItself(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	start(c.source)
	c.report()
	client := pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, pki.Catalog, pki.Source))
	call := func(site string, head *pb.Snapshot, needs ...*pb.Need) *pb.SyncReply {
		reply, err := client.Sync(c.ctx, &pb.SyncRequest{
			Destination: destinationName, Site: []byte(site), Head: head, Catalog: []*pb.Snapshot{head}, Needs: needs, Complete: true,
		})
		require.NoError(t, err)
		return reply
	}
	pinned := c.take(false)
	head := pb.FromSnapshot(pinned)
	call("the first site's id", head)
	head = pb.FromSnapshot(c.take(false))
	reply := call("the first site's id", head, &pb.Need{Hold: pinned.Number, Pins: []*pb.Claim{{Job: "job", Snapshot: pinned.Number}}})
	require.Equal(t, []uint64{pinned.Number, head.Number}, reply.Intact)

	for range 2 { // The second time, only the roll is left to tell the two apart.
		require.NotEqual(t, destinationName, call("the second site's id", head).Name)
		_, err := c.operator.Holds(c.ctx, &pb.Empty{}) // releases what is due
		require.NoError(t, err)
		require.Contains(t, c.fs.held(), pinned.UUID)
		stop(c.source)
		c.source.wipe("ledger.json")
		start(c.source)
		c.report()
	}
}

func TestASlowRecoveryDoesNotStopAnotherDestinationsReads(t *testing.T) {
	t.Parallel()
	ahead, lagging, head, jobs := twoApart(t)
	ahead.source.wipe("catalog")
	start(ahead.source)
	ahead.awaitHead(head.Number + 1)

	// The other destination says what it has, again and again, and never sends it.
	client := pb.NewSourceClient(ahead.ca.Dial(ahead.source.cfg.Source.Listen, pki.Catalog, pki.Source))
	theirs := pb.FromSnapshot(jobs[1].snapshot)
	stop(lagging.catalogs...)
	ctx, cancel := context.WithCancel(ahead.ctx)
	var calling sync.WaitGroup
	defer calling.Wait()
	defer cancel()
	calling.Go(func() {
		for last := new(pb.SyncReply); ctx.Err() == nil; {
			last, _ = client.Sync(ctx, &pb.SyncRequest{Destination: "lagging", Head: theirs, Catalog: []*pb.Snapshot{theirs}, Last: last})
		}
	})
	// Once the source speaks through a tunnel, it has rewound its catalog and waits for a tree.
	ahead.eventually(func(t *assert.CollectT) {
		stream, err := client.Lend(tunnel.AsLender(ctx, "lagging"))
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
	})
	jobs[2].readAll()
	require.Equal(t, "recovering", ahead.report().Activity)
}

func TestLosingBothCatalogsRepeatsNoNumberAndKeepsPinnedTrees(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	start(c.source)
	c.take(false)
	pinned := c.take(false)
	stop(c.source)
	c.source.wipe()
	start(c.source)
	c.report()

	client := pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, pki.Catalog, pki.Source))
	request := &pb.SyncRequest{Destination: destinationName, Site: []byte("the site's id"), Unvouched: true}
	reply, err := client.Sync(c.ctx, request)
	require.NoError(t, err)
	require.Zero(t, reply.Offer.GetNumber())

	request.Unvouched, request.Seen = false, pinned.Number+3
	request.Needs = []*pb.Need{{Hold: pinned.Number, Uuid: pinned.UUID[:], Pins: []*pb.Claim{{Job: "job", Snapshot: pinned.Number}}}}
	for reply.Offer.GetNumber() == 0 {
		request.Last = reply
		reply, err = client.Sync(c.ctx, request)
		require.NoError(t, err)
	}
	assert.Greater(t, reply.Offer.Number, request.Seen)
	assert.Equal(t, pinned.Version(), pb.History(reply.Path)[0].Version())
}

func TestASourceWhoseDirectoryIsReplacedEnds(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	ended := make(chan error, 1)
	go func() { ended <- c.source.run(c.ctx) }()
	c.take(false)
	require.NoError(t, os.Rename(c.source.dir+"/lock", c.source.dir+"/hidden"))
	require.ErrorContains(t, <-ended, "has been replaced")
}
