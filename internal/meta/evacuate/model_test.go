package evacuate

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/meta/control"
	"farsnap/internal/meta/quorum/quorumtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/store"
)

var (
	modelSeeds = flag.Uint64("seeds", 4, "how many histories the model test runs")
	modelSteps = flag.Int("steps", 100, "the length of each")
)

// The evacuator, the catalog, the control state and the stores are the real ones. The model is the source, which
// releases each snapshot the moment that no pin holds it, and the leader, which tries whatever the seed says.
func TestNoNeededBlockIsFreedAndEveryOtherIs(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range *modelSteps {
				m.step()
				m.check()
			}
			assert.Positive(t, m.promisesChecked, "the history must evacuate something")
			for len(m.jobs) > 0 {
				m.unpin(m.anyJob())
				m.check()
			}
		})
	}
}

// Each history ends with the catalog node's death just after a try, and its return from an image that lacks that try.
func TestARestoreFreesNoBlockThatAPinWasPromised(t *testing.T) {
	for seed := range (*modelSeeds + 1) / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range *modelSteps / 10 {
				m.step()
				m.check()
			}
			m.pin()
			promised := m.forgetATry()
			require.NotEmpty(t, promised)
			m.Log("their holds are pruned, and the stores have no room for the rescue")
			m.mu.Lock()
			for _, j := range m.jobs {
				m.pruned[j.Hold], m.held[j.Hold] = true, true
			}
			m.mu.Unlock()
			stores := &faultyStores{Stores: store.Remote{Site: m.site}, fault: func(store.Move) error { return store.ErrNoRoom }}
			(&Evacuator{Catalog: m.catalog, Control: m.control, Stores: stores, Leader: m}).Move(t.Context(), m.pins())
			copies := m.survivors(m.lastIno)
			for id := range promised {
				require.Equal(t, 2, copies[id], "copies of %v", id)
			}
		})
	}
}

// forgetATry returns the blocks that the pins were promised before the restore, and leaves the jobs as the image has them.
func (m *model) forgetATry() (promised blockSet) {
	awaitWitnesses := func() {
		m.await("the witnesses to be heard", func() bool {
			err := errors.Join(m.control.Hear(m.Context(), m.head, nil), m.control.SourceAgrees(m.Context()))
			state, failure := m.control.State(m.Context())
			return err == nil && failure == nil && !state.Unvouched
		})
	}
	for _, ino := range slices.Sorted(maps.Keys(m.files.Files)) {
		if f := m.files.Files[ino]; f.Attr.IsRegular() {
			m.files.Overwrite(ino)
		}
	}
	m.diff()
	m.refresh()
	m.catalogNode.restart() // A new site may be yet to be vouched for, and would doubt every try.
	awaitWitnesses()
	before, image := m.pins(), quorumtest.Image(m, m.catalogNode.cfg.Node.Dir)
	m.lag.Store(int64(100 * time.Millisecond))
	(&Evacuator{Catalog: m.catalog, Control: m.control, Stores: store.Remote{Site: m.site}, Leader: m}).Move(m.Context(), before)
	m.refresh()
	m.catalogNode.stop()
	m.catalogNode.cfg.Node.Dir = image
	m.lag.Store(0)
	m.catalogNode.start()
	promised = blockSet{}
	for i, j := range m.jobs {
		for id := range j.reach {
			if m.promised(j, id) == 2 {
				promised[id] = true
			}
		}
		j.Pin = before[i]
	}
	awaitWitnesses()
	return promised
}

func (m *model) pins() (pins []*pb.Pin) {
	for _, j := range m.jobs {
		pins = append(pins, j.Pin)
	}
	return pins
}

type blockSet = map[block.ID]bool

// job is a live pin, and what the model knows of it.
type job struct {
	*pb.Pin
	reach   blockSet
	lost    blockSet // the site pruned those before any store was said to have them
	doubted bool     // the catalog node has restarted since it began, which may have been a restore
}

type model struct {
	*destination
	random          *rand.Rand
	files           *catalogtest.Model
	catalog         *catalog.Catalog
	jobs            []*job
	lastIno         tree.Ino // of all snapshots
	promisesChecked int

	mu       sync.Mutex // guards what the source and the leader read
	states   map[uint64]*catalogtest.State
	head     uint64
	held     map[uint64]bool
	expiring map[uint64]bool
	pruned   map[uint64]bool
}

func newModel(t *testing.T, seed uint64) *model {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	m := &model{
		random: rand.New(rand.NewPCG(seed, 56)), files: catalogtest.New(seed), catalog: c,
		states: map[uint64]*catalogtest.State{}, held: map[uint64]bool{}, expiring: map[uint64]bool{}, pruned: map[uint64]bool{},
	}
	m.files.Fill("data", 6)
	m.files.Fill("env", 6)
	first := m.files.Fold(t, c, catalog.Full)
	m.adopt(first)
	m.destination = newDestination(t, m.open, func(node *control.Node) {
		require.Eventually(t, func() bool { return node.Publish(t.Context(), tree.Snapshot{}, first.Snapshot) == nil }, hang, pollEvery/10)
	})
	return m
}

func (m *model) adopt(head *catalogtest.State) {
	m.lastIno = max(m.lastIno, slices.Max(slices.Collect(maps.Keys(head.Files))))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.head = head.Snapshot.Number
	m.states[m.head], m.held[m.head] = head, true
}

func blocksBelow(state *catalogtest.State, top tree.Ino) blockSet {
	return lostByMove(top, state, state, &catalogtest.State{})
}

func (m *model) step() {
	switch n := m.random.IntN(100); {
	case n < 20 || len(m.jobs) == 0:
		m.pin()
	case n < 42:
		m.diff()
	case n < 74:
		m.try("none", "none", "none", "crash", "no room", "no room for two", "unreadable", "unreadable and no room for two")
	case n < 78:
		m.crowd()
	case n < 86:
		m.unpin(m.anyJob())
	case n < 92:
		m.expire()
	case n < 97:
		m.prune()
	case n < 99:
		m.Log("a store restarts")
		m.stores[m.random.IntN(len(m.stores))].restart()
	default:
		m.Log("the catalog node restarts")
		m.catalogNode.restart()
		for _, j := range m.jobs {
			j.doubted = true
		}
	}
}

func (m *model) anyJob() *job { return m.jobs[m.random.IntN(len(m.jobs))] }

func (m *model) pin() {
	subtrees := []tree.Subtrees{"", "", "data", "env", tree.JoinSubtrees("data", "env")}
	request := &pb.PinRequest{Id: uuid.NewString(), Owner: &pb.Owner{Uid: uint32(m.random.IntN(5) / 4)}}
	j := &job{reach: blockSet{}, lost: blockSet{}}
	if request.Subtree = []byte(subtrees[m.random.IntN(len(subtrees))]); len(m.jobs) > 0 && m.random.IntN(3) == 0 {
		like := m.anyJob()
		if m.random.IntN(2) == 0 {
			defer m.unpin(like)
		}
		request.Name, request.Like, request.Owner, request.Subtree = request.Id, like.Id, like.Owner, nil
		j.lost, j.doubted = maps.Clone(like.lost), like.doubted
	}
	m.await("a pin", func() bool {
		reply, err := m.site.Control().Pin(m.Context(), request)
		j.Pin = reply.GetPin()
		require.Contains(m, []codes.Code{codes.OK, codes.Unavailable}, status.Code(err), err)
		return err == nil
	})
	state := m.states[j.Snapshot.Number]
	for _, path := range j.Subtrees().Paths() {
		for _, e := range state.Entries() {
			if e.Ino == tree.Root && path == "" || e.IsDir() && e.Link == (tree.Link{Parent: tree.Root, Name: path}) {
				maps.Copy(j.reach, blocksBelow(state, e.Ino))
			}
		}
	}
	m.jobs = append(m.jobs, j)
	m.Logf("pin %.8s of uid %d on %d, subtrees %q, like %.8q", j.Id, j.Owner.GetUid(), j.Snapshot.Number, j.Subtree, request.Like)
}

func (m *model) unpin(j *job) {
	m.Logf("unpin %.8s", j.Id)
	m.await("an unpin", func() bool {
		_, err := m.site.Control().Unpin(m.Context(), &pb.UnpinRequest{Id: j.Id, Caller: j.Owner})
		return err == nil
	})
	m.jobs = slices.DeleteFunc(m.jobs, func(other *job) bool { return other == j })
}

func (m *model) diff() {
	m.files.Mutate(3)
	for _, ino := range slices.Sorted(maps.Keys(m.files.Files)) {
		if f := m.files.Files[ino]; f.Attr.IsRegular() && m.random.IntN(6) == 0 {
			m.files.Overwrite(ino)
		}
	}
	old, next := m.states[m.head], m.files.Fold(m, m.catalog, catalog.Changes)
	m.await("a head", func() bool { return m.control.Publish(m.Context(), old.Snapshot, next.Snapshot) == nil })
	m.adopt(next)
	m.Logf("head %d", m.head)
}

// expire has a hold, and all older ones, near the end of kept_for.
func (m *model) expire() {
	last := slices.Max(m.anyJob().Holds())
	m.Logf("the snapshots up to %d expire", last)
	m.mu.Lock()
	defer m.mu.Unlock()
	for number := range m.held {
		m.expiring[number] = m.expiring[number] || number <= last
	}
}

// prune deletes a hold behind the source's back.
func (m *model) prune() {
	hold := m.anyJob().Hold
	if hold == m.head {
		return
	}
	m.Logf("snapshot %d is pruned", hold)
	for _, j := range m.jobs {
		for id := range j.reach {
			kept := slices.ContainsFunc(j.Holds(), func(n uint64) bool { return n != hold && !m.pruned[n] && m.states[n].Has(id.Stub) })
			j.lost[id] = j.lost[id] || slices.Contains(j.Holds(), hold) && !kept && m.promised(j, id) == 0
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pruned[hold] = true
}

// crowd has expiring pins live on first copies for a while, which single steps seldom bring about.
func (m *model) crowd() {
	m.expire()
	for range 3 {
		m.diff()
		m.try("no room for two", "unreadable and no room for two", "unreadable and no room for two")
		m.check()
	}
}

// try moves some of the pins, with one of those faults.
func (m *model) try(faults ...string) {
	whole, every, hold := m.expiring[m.head] && m.random.IntN(2) == 0, m.random.IntN(2) == 0, m.anyJob().Hold
	var pins []*pb.Pin
	for _, j := range m.jobs {
		if every || j.Hold == hold {
			pins = append(pins, j.Pin)
		}
	}
	ctx, crash := context.WithTimeout(m.Context(), hang)
	defer crash()
	stores := &faultyStores{Stores: store.Remote{Site: m.site}}
	stores.calls.Store(int64(m.random.IntN(6)))
	fault := faults[m.random.IntN(len(faults))]
	m.Logf("a try of %d pins (hold %d, every %t, whole %t), with the fault: %s", len(pins), hold, every, whole, fault)
	switch fault {
	case "crash":
		stores.fault = func(store.Move) error { crash(); return ctx.Err() }
	case "no room":
		stores.fault = func(store.Move) error { return store.ErrNoRoom }
	case "no room for two":
		stores.fault = roomForOne
	case "unreadable and no room for two":
		stores.fault = roomForOne
		fallthrough
	case "unreadable":
		defer m.spoilAFile(stores)()
	}
	e := &Evacuator{Catalog: m.catalog, Control: m.control, Stores: stores, Leader: m}
	if word, _ := m.Known(); strings.HasSuffix(fault, "no room for two") && !whole {
		e.Control = evicting{m.control, m, word, stores.unreadable}
		if m.head%4 != 0 { // A leader has died just after it began these moves.
			pins = m.beginAndDie(pins)
		}
	}
	if whole {
		e.MoveWhole(ctx, pins)
	} else {
		e.Move(ctx, pins)
	}
	require.NotErrorIs(m, ctx.Err(), context.DeadlineExceeded)
}

// beginAndDie returns the pins as the next leader finds them.
func (m *model) beginAndDie(pins []*pb.Pin) (now []*pb.Pin) {
	m.await("moves to begin", func() bool {
		_, err := m.control.BeginMove(m.Context(), pins)
		return err == nil
	})
	m.refresh()
	for _, j := range m.jobs {
		if slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return pin.Id == j.Id }) {
			now = append(now, j.Pin)
		}
	}
	return now
}

// evicting evicts all that it can the moment that a try for which one copy fits is given up. An endangered pin must still have that copy.
type evicting struct {
	Control
	*model
	word       *pb.SyncReply
	unreadable tree.Stub
}

func (e evicting) AbandonMove(ctx context.Context, moving []*pb.Pin) error {
	defer e.checkFirstCopies(moving)
	return e.Control.AbandonMove(ctx, moving)
}

func (e evicting) AbandonRescue(ctx context.Context, moving []*pb.Pin) error {
	defer e.checkFirstCopies(moving)
	return e.Control.AbandonRescue(ctx, moving)
}

func (e evicting) checkFirstCopies(moving []*pb.Pin) {
	copies := e.survivors(e.lastIno)
	for _, j := range e.jobs {
		if !slices.ContainsFunc(moving, func(pin *pb.Pin) bool { return pin.Id == j.Id }) || !endangers(e.word, j.Hold) {
			continue
		}
		for id := range j.reach {
			if !j.lost[id] && id.Stub != e.unreadable && !e.states[e.head].Has(id.Stub) {
				assert.Positive(e, copies[id], "copies of %v, for %v", id, j.Pin)
			}
		}
	}
}

func roomForOne(move store.Move) error {
	if move.FirstCopy {
		return nil
	}
	return store.ErrNoRoom
}

// spoilAFile makes one unreadable for a try. A first copy may then lack it, unless an earlier one had it.
func (m *model) spoilAFile(stores *faultyStores) (forgive func()) {
	entries := m.states[m.anyJob().Snapshot.Number].Entries()
	stays := func(e tree.Entry) bool { return !e.IsRegular() || e.Size == 0 || m.states[m.head].Has(e.Stub()) }
	if changed := slices.DeleteFunc(slices.Clone(entries), stays); len(changed) > 0 {
		entries = changed
	}
	stores.unreadable = entries[m.random.IntN(len(entries))].Stub()
	first := block.ID{Stub: stores.unreadable}
	lacking := slices.DeleteFunc(slices.Clone(m.jobs), func(j *job) bool { return m.promised(j, first) > 0 })
	return func() {
		m.refresh()
		for _, j := range lacking {
			for id := range j.reach {
				j.lost[id] = j.lost[id] || id.Stub == first.Stub && m.promised(j, id) == 1
			}
		}
	}
}

// faultyStores fails after some calls, each of which has labelled some of its blocks.
type faultyStores struct {
	Stores
	calls      atomic.Int64 // left before the fault
	fault      func(store.Move) error
	unreadable tree.Stub
}

func (f *faultyStores) Keep(ctx context.Context, move store.Move, ids []block.ID, waiting func(error)) (store.Shortfall, error) {
	var readable, unreadable []block.ID
	for _, id := range ids {
		if id.Stub == f.unreadable {
			unreadable = append(unreadable, id)
		} else {
			readable = append(readable, id)
		}
	}
	if f.calls.Add(-1) < 0 && f.fault != nil {
		_, err := f.Stores.Keep(ctx, move, readable[:len(readable)/2], waiting)
		if err = errors.Join(err, f.fault(move)); err != nil {
			return store.Shortfall{}, err
		}
	}
	short, err := f.Stores.Keep(ctx, move, readable, waiting)
	short.Unreadable = unreadable
	return short, err
}

// refresh reads the pins, and releases the snapshots that none holds.
func (m *model) refresh() {
	var state control.State
	m.await("a whole list of the pins", func() bool {
		var err error
		state, err = m.control.State(m.Context())
		return err == nil && state.Complete
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = map[uint64]bool{m.head: true}
	for _, j := range m.jobs {
		j.Pin = state.Pins.Get(j.Id)
		require.NotNil(m, j.Pin)
		for _, hold := range j.Holds() {
			m.held[hold] = true
		}
	}
}

// promised returns how many copies of one of its blocks a pin has been told that the stores have.
func (m *model) promised(j *job, id block.ID) int {
	switch {
	case j.lost[id]:
		return 0
	case j.KeptWhole || !m.states[j.Hold].Has(id.Stub):
		return 2
	case j.HasCopiedAll() || j.CopiedTo != 0 && !m.states[j.CopiedTo].Has(id.Stub):
		return 1
	}
	return 0
}

// mayRely reports whether the stores have any reason to keep a block for the pin.
func (m *model) mayRely(j *job, id block.ID) bool {
	moves := j.Move != 0 || j.Moved != 0 || j.KeptWhole || j.FirstCopies != nil
	return m.states[j.Snapshot.Number].Has(id.Stub) && (moves || j.doubted || len(j.Inherits) > 0)
}

func (m *model) check() {
	m.refresh()
	var copies map[block.ID]int
	m.await("the stores to free what no pin needs", func() bool {
		copies = m.survivors(m.lastIno)
		for id := range copies {
			if !slices.ContainsFunc(m.jobs, func(j *job) bool { return m.mayRely(j, id) }) {
				return false
			}
		}
		return true
	})
	for _, j := range m.jobs {
		for id := range j.reach {
			promised := m.promised(j, id)
			require.GreaterOrEqual(m, copies[id], promised, "copies of %v, for %v", id, j.Pin)
			m.promisesChecked += promised
		}
	}
}

// open is the source's file system.
func (m *model) open(_ context.Context, stub tree.Stub) (driver.Reader, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number := range m.held {
		if !m.pruned[number] && m.states[number].Has(stub) {
			return zeros(stub), nil
		}
	}
	return nil, driver.ErrGone
}

// zeros is any file. The stores' own tests check contents.
type zeros tree.Stub

func (zeros) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}

func (f zeros) Data(offset int64) tree.Range { return tree.Range{Start: offset, End: f.Size} }

func (zeros) Close() error { return nil }

func (m *model) Known() (*pb.SyncReply, uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	word := &pb.SyncReply{}
	for number := range m.held {
		if m.pruned[number] {
			word.Broken, word.Rescue = append(word.Broken, number), append(word.Rescue, number)
		} else if word.Intact = append(word.Intact, number); m.expiring[number] {
			word.Expiring = append(word.Expiring, number)
		}
	}
	return word, m.head
}

func (m *model) AskSource(context.Context) (*pb.SyncReply, error) {
	word, _ := m.Known()
	return word, nil
}

func (m *model) Live([]string) bool { return true }

func (m *model) Waiting([]*pb.Pin, error) {}

func (m *model) Ended(pins []*pb.Pin, err error) {
	m.Logf("  %.8s and %d more: %v", pins[0].Id, len(pins)-1, err)
}
