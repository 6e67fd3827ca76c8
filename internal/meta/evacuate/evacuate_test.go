package evacuate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
	"farsnap/internal/store/disk"
)

// world stands in for the stores, the control state and the source. It records what is kept and
// how each move ends, by pin.
type world struct {
	catalog *catalog.Catalog
	answer  func(ctx context.Context, uid uint32, ids []block.ID) (store.Shortfall, error) // nil keeps everything
	word    func() *pb.SyncReply                                                           // nil has every hold intact

	secondStoreUp chan struct{} // unless nil, that store is down until this is closed
	oneStore      bool
	capacity      int64

	mu        sync.Mutex
	kept      map[string]map[block.ID]bool
	calls     map[uint32]int
	moves     map[uint32][]int64 // the numbers of each user's calls
	abandoned []string           // pins
	released  []string           // those that were abandoned when the stores were last told
	known     *pb.SyncReply
	head      uint64
	steps     []string // of all moves, without repeats
	outcomes  map[string]outcome
	dead      bool
	pins      []*pb.Pin // whose moves have begun
	labels    []label
}

type label struct {
	uid     uint32
	subtree uint64
	block   block.ID
}

type outcome struct {
	arrived, lostFiles bool
	err                error
}

func (w *world) Keep(ctx context.Context, move store.Move, ids []block.ID, waiting func(error)) (short store.Shortfall, err error) {
	if w.secondStoreUp != nil && !move.FirstCopy {
		waiting(assert.AnError)
		select {
		case <-w.secondStoreUp:
		case <-ctx.Done():
			return short, ctx.Err()
		}
	}
	w.step(map[bool]string{true: "one copy", false: "two copies"}[move.FirstCopy])
	if w.oneStore && !move.Rescue && !move.FirstCopy {
		return short, store.ErrOneStore
	} else if w.answer != nil {
		short, err = w.answer(ctx, move.UID, ids)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls[move.UID]++
	w.moves[move.UID] = slices.Compact(append(w.moves[move.UID], move.Number))
	for _, id := range ids {
		if err == nil && !slices.Contains(short.Lost, id) && !slices.Contains(short.Unreadable, id) {
			w.labelLocked(move, id)
		}
	}
	return short, err
}

func (w *world) labelLocked(move store.Move, id block.ID) {
	w.labels = append(w.labels, label{move.UID, move.Pins.Subtree, id})
	for _, pin := range w.pins {
		hasSubtree := slices.ContainsFunc(pin.Subtrees().Paths(), func(path string) bool { return tree.HashSubtree(path) == move.Pins.Subtree })
		inRange := max(move.Pins.First, id.Stub.Version.Number) <= pin.Snapshot.Number && pin.Snapshot.Number <= move.Pins.Last
		if pin.Owner.GetUid() != move.UID || !hasSubtree || !inRange {
			continue
		} else if w.kept[pin.Id] == nil {
			w.kept[pin.Id] = map[block.ID]bool{}
		}
		w.kept[pin.Id][id] = true
	}
}

func (w *world) Find(_ context.Context, ids []block.ID) (store.Shortfall, error) {
	return store.Shortfall{Lost: slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return w.kept["job"][id] })}, nil
}

// Map shows data in every 1,000th block.
func (w *world) Map(_ context.Context, id block.ID) (block.Bitmap, error) {
	bitmap := make(block.Bitmap, id.Len())
	bitmap.Draw(id, func(offset int64) tree.Range {
		start := (offset/block.Size + 999) / 1000 * 1000 * block.Size
		return tree.Range{Start: start, End: start + 1}
	})
	return bitmap, nil
}

func (w *world) Release(context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.released = slices.Clone(w.abandoned)
}

func (w *world) step(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps = slices.Compact(append(w.steps, name))
}

func (w *world) hasDone(step string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.steps, step)
}

func (w *world) Known() (*pb.SyncReply, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known, w.head
}

// say gives the source's word for good.
func (w *world) say(word *pb.SyncReply, head uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known, w.head = word, head
}

func (w *world) NoteFirstCopies(_ context.Context, pins []*pb.Pin) error {
	if len(pins) > 0 {
		w.step("noted")
	}
	return nil
}

func (w *world) NoteChangesCopied(context.Context, []*pb.Pin) error {
	w.step("changes noted")
	return nil
}

func (w *world) ExtendFirstCopies(_ context.Context, pins []*pb.Pin) error {
	for _, pin := range pins {
		pin.CopiedTo = pin.NextHold
	}
	w.step("extended")
	return nil
}

func (w *world) PauseFirstCopies(context.Context, []*pb.Pin) error {
	w.step("paused")
	return nil
}

func (w *world) NoteAllCopied(context.Context, []*pb.Pin, bool) error {
	w.step("noted all")
	return nil
}

func (w *world) AbandonRescue(context.Context, []*pb.Pin) error {
	w.step("abandoned the recent")
	return nil
}

func (w *world) AbandonMove(_ context.Context, pins []*pb.Pin) error {
	w.step("abandoned")
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pin := range pins {
		w.abandoned = append(w.abandoned, pin.Id)
	}
	return nil
}

func (w *world) BeginMove(_ context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pins = append(w.pins, pins...)
	return pins, nil
}

func (w *world) BeginRescue(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	return w.BeginMove(ctx, pins)
}

func (w *world) EndMove(_ context.Context, pins []*pb.Pin, arrived, lostFiles bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pin := range pins {
		w.outcomes[pin.Id] = outcome{arrived: arrived, lostFiles: lostFiles}
	}
	return nil
}

func (w *world) Ended(pins []*pb.Pin, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pin := range pins {
		o := w.outcomes[pin.Id]
		o.err = err
		w.outcomes[pin.Id] = o
	}
}

func (w *world) outcome(pin *pb.Pin) outcome {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.outcomes[pin.Id]
}

func (w *world) AskSource(context.Context) (*pb.SyncReply, error) {
	if w.word != nil {
		return w.word(), nil
	} else if known, _ := w.Known(); known != nil {
		return known, nil
	}
	word := &pb.SyncReply{}
	for _, s := range w.catalog.Snapshots() {
		word.Intact = append(word.Intact, s.Number)
	}
	return word, nil
}

func (w *world) Live([]string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.dead
}

func (w *world) Waiting([]*pb.Pin, error) {}

func newEvacuator(t *testing.T) (*Evacuator, *world) {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	w := &world{catalog: c, kept: map[string]map[block.ID]bool{}, calls: map[uint32]int{}, moves: map[uint32][]int64{}, outcomes: map[string]outcome{}}
	return &Evacuator{Catalog: c, Control: w, Stores: w, Leader: w}, w
}

func movingPin(id string, uid uint32, shown, hold, next *catalogtest.State) *pb.Pin {
	return &pb.Pin{
		Id: id, Owner: &pb.Owner{Uid: uid},
		Snapshot: pb.FromSnapshot(shown.Snapshot), Hold: hold.Snapshot.Number, NextHold: next.Snapshot.Number,
	}
}

// lostByMove finds by brute force the blocks below top that hold has and next lacks.
func lostByMove(top tree.Ino, shown, hold, next *catalogtest.State) map[block.ID]bool {
	lost := map[block.ID]bool{}
	for _, e := range shown.Entries() {
		if e.IsRegular() && shown.Under(e.Ino, top) && hold.Has(e.Stub()) && !next.Has(e.Stub()) {
			for id := range block.Data(e.Stub(), e.Holes) {
				lost[id] = true
			}
		}
	}
	return lost
}

func TestWhatTheMovesWouldLoseIsLabelledOnceForEachUserAndSubtree(t *testing.T) {
	var whole, partial, several, again int // blocks of whole trees, of subtrees, of two at once, and of pins that had moved before
	for seed := range uint64(20) {
		e, stores := newEvacuator(t)
		model, random := catalogtest.New(seed), rand.New(rand.NewPCG(seed, 2))
		model.Fill("data", 10)
		model.Fill("env", 10)
		states := []*catalogtest.State{model.Fold(t, e.Catalog, catalog.Full)}
		for range 4 {
			model.Mutate(30)
			states = append(states, model.Fold(t, e.Catalog, catalog.Changes))
		}

		var pins []*pb.Pin
		want, labels := map[string]map[block.ID]bool{}, map[label]bool{}
		for i := range 12 {
			shown := random.IntN(len(states) - 1)
			hold := shown + random.IntN(len(states)-1-shown)
			next := hold + 1 + random.IntN(len(states)-1-hold)
			pin, top := movingPin(fmt.Sprint(i), uint32(i%2), states[shown], states[hold], states[next]), tree.Root
			for _, entry := range states[shown].Entries() {
				if i%3 == 0 && entry.IsDir() && entry.Link == (tree.Link{Parent: tree.Root, Name: "data"}) {
					pin.Subtree, top = []byte(entry.Name), entry.Ino
				}
			}
			lost := lostByMove(top, states[shown], states[hold], states[next])
			byPath := map[string]map[block.ID]bool{string(pin.Subtree): lost}
			if dirs := slices.DeleteFunc(slices.Clone(states[shown].Entries()), func(e tree.Entry) bool { return !e.IsDir() || e.Parent != tree.Root }); i%3 == 1 && len(dirs) > 1 {
				a, b := dirs[0], dirs[1+random.IntN(len(dirs)-1)]
				pin.Subtree, top = []byte(tree.JoinSubtrees(a.Name, b.Name)), a.Ino
				lost = lostByMove(a.Ino, states[shown], states[hold], states[next])
				second := lostByMove(b.Ino, states[shown], states[hold], states[next])
				several += min(len(lost), len(second))
				byPath = map[string]map[block.ID]bool{a.Name: maps.Clone(lost), b.Name: second}
				maps.Copy(lost, second)
			}
			for path, blocks := range byPath {
				for id := range blocks {
					labels[label{pin.Owner.Uid, tree.HashSubtree(path), id}] = true
				}
			}
			pins, want[pin.Id] = append(pins, pin), lost
			switch {
			case top != tree.Root:
				partial += len(lost)
			case hold > shown:
				again += len(lost)
			default:
				whole += len(lost)
			}
		}

		if seed%2 == 1 { // A slice that can't be searched fails no other.
			stray := movingPin("stray", 9, states[0], states[0], states[1])
			stray.NextHold = 99
			pins = append(pins, stray)
		}
		e.Move(t.Context(), pins)
		for id, blocks := range want {
			require.Equal(t, outcome{arrived: true}, stores.outcomes[id], "seed %d, pin %s", seed, id)
			require.Subset(t, stores.kept[id], blocks, "seed %d, pin %s", seed, id)
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(labels)), stores.labels, "seed %d", seed)
	}
	assert.Positive(t, min(whole, partial, several, again), "the histories must reach each kind of pin")
}

// overwritten returns two snapshots, between which every file of a large directory changes.
func overwritten(t *testing.T, c *catalog.Catalog) (old, head *catalogtest.State) {
	const files = 500
	model := catalogtest.New(1)
	dir := model.Fill("data", files)
	old = model.Fold(t, c, catalog.Full)
	for i := range tree.Ino(files) {
		model.Overwrite(dir + 1 + i)
	}
	return old, model.Fold(t, c, catalog.Changes)
}

func TestAUserWithoutRoomStopsAtOneBatchAndHoldsUpNoOther(t *testing.T) {
	e, stores := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	full, sound, lossy := movingPin("full", 1, old, old, head), movingPin("sound", 2, old, old, head), movingPin("lossy", 3, old, old, head)
	stores.answer = func(_ context.Context, uid uint32, ids []block.ID) (store.Shortfall, error) {
		return store.Shortfall{Lost: map[uint32][]block.ID{3: ids[:1]}[uid]}, map[uint32]error{1: store.ErrUserShare}[uid]
	}

	e.Move(t.Context(), []*pb.Pin{full, sound, lossy})
	require.ErrorIs(t, stores.outcome(full).err, store.ErrUserShare)
	assert.False(t, stores.outcome(full).arrived)
	assert.Equal(t, []string{"full"}, stores.abandoned, "what it did keep would only take the share")
	assert.Equal(t, []string{"full"}, stores.released, "the stores must be told, after the pin says so")
	assert.Equal(t, 1, stores.calls[1])
	assert.Greater(t, stores.calls[2], 1, "the directory must take several batches")
	assert.Equal(t, lostByMove(tree.Root, old, old, head), stores.kept["sound"])
	assert.Equal(t, outcome{arrived: true}, stores.outcome(sound))
	assert.Equal(t, outcome{arrived: true, lostFiles: true}, stores.outcome(lossy))
}

func TestWithOneStoreOnlyAPinWhoseHoldCannotStayMoves(t *testing.T) {
	e, stores := newEvacuator(t)
	model := catalogtest.New(1)
	dir := model.Fill("data", 10)
	older := model.Fold(t, e.Catalog, catalog.Full)
	model.Fill("more", 1)
	newer := model.Fold(t, e.Catalog, catalog.Changes)
	for i := range tree.Ino(10) {
		model.Overwrite(dir + 1 + i)
	}
	head := model.Fold(t, e.Catalog, catalog.Changes)
	lost, held := movingPin("lost", 1, older, older, head), movingPin("held", 2, newer, newer, head)
	sharing := movingPin("shares its files with the lost", 1, newer, newer, head)
	stores.oneStore, stores.word = true, func() *pb.SyncReply {
		return &pb.SyncReply{Rescue: []uint64{lost.Hold}, Intact: []uint64{held.Hold, held.NextHold}}
	}

	e.Move(t.Context(), []*pb.Pin{lost, held, sharing})
	assert.Equal(t, outcome{arrived: true}, stores.outcome(lost))
	assert.Equal(t, lostByMove(tree.Root, older, older, head), stores.kept[lost.Id])
	assert.Empty(t, stores.kept[held.Id])
	for _, pin := range []*pb.Pin{held, sharing} {
		require.ErrorIs(t, stores.outcome(pin).err, store.ErrOneStore)
		assert.False(t, stores.outcome(pin).arrived)
	}

	stores.word = func() *pb.SyncReply {
		return &pb.SyncReply{Expiring: []uint64{held.Hold}, Intact: []uint64{held.Hold, held.NextHold}}
	}
	e.Move(t.Context(), []*pb.Pin{held})
	assert.Equal(t, outcome{arrived: true}, stores.outcome(held))
}

func TestAPinDoesNotMoveToASnapshotThatThisNodeLacks(t *testing.T) {
	e, stores := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	early, empty := movingPin("early", 1, old, old, head), movingPin("empty", 1, old, old, head)
	early.NextHold++
	empty.Subtree = []byte("no/such/directory")

	e.Move(t.Context(), []*pb.Pin{early, empty})
	require.ErrorIs(t, stores.outcome(early).err, catalog.ErrNoSnapshot)
	assert.False(t, stores.outcome(early).arrived)
	assert.Equal(t, outcome{arrived: true}, stores.outcome(empty))
	assert.Empty(t, stores.kept)
}

// The numbers that overwritten gives its snapshots.
const from, to = 1, 3

// onePin returns a pin that is moving between those, and the blocks that this would lose.
func onePin(t *testing.T, e *Evacuator) (*pb.Pin, map[block.ID]bool) {
	old, head := overwritten(t, e.Catalog)
	require.Equal(t, []uint64{from, to}, []uint64{old.Snapshot.Number, head.Snapshot.Number})
	return movingPin("job", 1, old, old, head), lostByMove(tree.Root, old, old, head)
}

// inTurn gives each word once, and then the last for ever.
func inTurn(words ...*pb.SyncReply) func() *pb.SyncReply {
	return func() *pb.SyncReply {
		word := words[0]
		words = words[min(1, len(words)-1):]
		return word
	}
}

func TestAMoveEndsOnlyOntoAHoldThatTheSourceHasJustSeen(t *testing.T) {
	doubt := &pb.SyncReply{Intact: []uint64{from}}
	for name, c := range map[string]struct {
		last    *pb.SyncReply
		arrives bool
	}{
		"intact":  {&pb.SyncReply{Intact: []uint64{from, to}}, true},
		"broken":  {&pb.SyncReply{Intact: []uint64{from}, Broken: []uint64{to}}, false},
		"unknown": {&pb.SyncReply{Intact: []uint64{from}, Rescue: []uint64{to}}, false},
	} {
		e, w := newEvacuator(t)
		pin, _ := onePin(t, e)
		w.word = inTurn(doubt, c.last)
		e.Move(t.Context(), []*pb.Pin{pin})
		assert.Equal(t, c.arrives, w.outcome(pin).arrived, name)
		assert.Equal(t, c.arrives, w.outcome(pin).err == nil, name)
	}
}

func TestBlocksThatWereOutOfSightAreKeptBeforeTheirHoldGoes(t *testing.T) {
	e, w := newEvacuator(t)
	pin, blocks := onePin(t, e)
	back, words := false, inTurn(&pb.SyncReply{}, &pb.SyncReply{Intact: []uint64{from, to}})
	w.word = func() *pb.SyncReply {
		word := words()
		back = len(word.Intact) > 0
		return word
	}
	w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
		return store.Shortfall{Lost: map[bool][]block.ID{false: ids}[back]}, nil
	}
	e.Move(t.Context(), []*pb.Pin{pin})
	assert.Equal(t, outcome{arrived: true}, w.outcome(pin))
	assert.Equal(t, blocks, w.kept["job"])
}

func TestARescueMovesThePinAndKeepsTheRestWhenSomeBlocksAreLost(t *testing.T) {
	e, w := newEvacuator(t)
	pin, blocks := onePin(t, e)
	w.word = inTurn(&pb.SyncReply{Intact: []uint64{to}, Rescue: []uint64{from}})
	w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
		return store.Shortfall{Lost: ids[:1]}, nil
	}
	e.Move(t.Context(), []*pb.Pin{pin})
	assert.Equal(t, outcome{arrived: true, lostFiles: true}, w.outcome(pin))
	assert.Len(t, w.kept["job"], len(blocks)-w.calls[1])
}

func TestARescueWithoutRoomGivesUpNoEarlierLabel(t *testing.T) {
	e, w := newEvacuator(t)
	pin, _ := onePin(t, e)
	w.word = inTurn(&pb.SyncReply{Intact: []uint64{to}, Rescue: []uint64{from}})
	w.answer = func(context.Context, uint32, []block.ID) (store.Shortfall, error) {
		return store.Shortfall{}, store.ErrNoRoom
	}
	e.Move(t.Context(), []*pb.Pin{pin})
	require.ErrorIs(t, w.outcome(pin).err, store.ErrNoRoom)
	assert.Empty(t, w.abandoned)
}

func TestAnUnreadableBlockKeepsTheHoldButStopsNoOther(t *testing.T) {
	e, w := newEvacuator(t)
	pin, blocks := onePin(t, e)
	pin.Move = 7
	var bad block.ID
	w.answer = func(_ context.Context, _ uint32, ids []block.ID) (short store.Shortfall, _ error) {
		if bad = cmp.Or(bad, ids[0]); ids[0] == bad {
			short.Unreadable = ids[:1]
		}
		return short, nil
	}
	for range 2 {
		e.Move(t.Context(), []*pb.Pin{pin})
		require.ErrorIs(t, w.outcome(pin).err, ErrUnreadable)
		assert.False(t, w.outcome(pin).arrived)
		assert.Len(t, w.kept["job"], len(blocks)-1)
	}
	assert.Equal(t, []int64{7}, w.moves[1], "the second try must find the labels of the first")
	assert.Empty(t, w.abandoned)
}

func TestAMoveThatIsStuckHoldsUpNoOtherAndEndsWithItsPins(t *testing.T) {
	e, w := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	stuck, plain := movingPin("stuck", 1, old, old, head), movingPin("plain", 2, old, old, head)
	w.answer = func(ctx context.Context, uid uint32, _ []block.ID) (store.Shortfall, error) {
		if uid == 1 {
			<-ctx.Done()
		}
		return store.Shortfall{}, ctx.Err()
	}
	var round sync.WaitGroup
	round.Go(func() { e.Move(t.Context(), []*pb.Pin{stuck, plain}) })
	assert.Eventually(t, func() bool { return w.outcome(plain).arrived }, time.Minute, time.Millisecond)
	w.mu.Lock()
	w.dead = true
	w.mu.Unlock()
	round.Wait()
	assert.ErrorIs(t, w.outcome(stuck).err, ErrPinsEnded)
}

func TestAFileBelowVeryManyDirectoriesIsKept(t *testing.T) {
	e, w := newEvacuator(t)
	model := catalogtest.New(1)
	dir := model.Add(tree.Root, "d", syscall.S_IFDIR)
	for range 70_000 - 1 { // Add would search for a free number each time.
		next := model.Files[dir]
		next.Attr.Ino, next.Links = dir+1, []tree.Link{{Parent: dir, Name: "d"}}
		dir++
		model.Files[dir] = next
	}
	file := model.Add(dir, "f", syscall.S_IFREG)
	old := model.Fold(t, e.Catalog, catalog.Full)
	model.Overwrite(file)
	head := model.Fold(t, e.Catalog, catalog.Changes)
	pin := movingPin("job", 1, old, old, head)
	e.Move(t.Context(), []*pb.Pin{pin})
	assert.Equal(t, outcome{arrived: true}, w.outcome(pin))

	reader, err := e.Catalog.At(old.Snapshot.Version())
	require.NoError(t, err)
	defer reader.Close()
	path, err := reader.Path(file)
	require.NoError(t, err)
	assert.Len(t, path, 2*70_000+1)
}

func TestUnlistedHolesAreKeptAsMaps(t *testing.T) {
	e, w := newEvacuator(t)
	const blocks = 5_000_000
	sparse := file{stub: tree.Stub{Ino: 7, Size: blocks * block.Size}, holes: tree.HolesAt(tree.Range{Start: block.Size, End: 4_500_000 * block.Size})}
	w.pins = []*pb.Pin{{Id: "job", Snapshot: &pb.Snapshot{Number: 1}}}
	members := slicesOf(w.pins)
	l := newLot(disk.Range{Subtree: tree.HashSubtree(""), Last: 1}, members, func(_ context.Context, fn func(file) error) error { return fn(sparse) })
	e.ship(t.Context(), l, members, func(_ *slice, r receipt) { require.NoError(t, r.err) })
	first, last := block.ID{Stub: sparse.stub}, block.ID{Stub: sparse.stub, Index: blocks - 1}
	want := map[block.ID]bool{first: true, first.Map(): true, last.Map(): true}
	for i := int64(4_500_000); i < blocks; i += 1000 {
		want[block.ID{Stub: sparse.stub, Index: i}] = true
	}
	assert.Equal(t, want, w.kept["job"])
}

// nested returns two pins of one user. The newer has all files of the older, and those of another directory.
func nested(t *testing.T, e *Evacuator) (older, newer *pb.Pin) {
	model := catalogtest.New(1)
	dir := model.Fill("data", 3)
	first := model.Fold(t, e.Catalog, catalog.Full)
	later := model.Fill("later", 3)
	second := model.Fold(t, e.Catalog, catalog.Changes)
	for i := range tree.Ino(3) {
		model.Overwrite(dir + 1 + i)
		model.Overwrite(later + 1 + i)
	}
	head := model.Fold(t, e.Catalog, catalog.Changes)
	return movingPin("older", 1, first, first, head), movingPin("newer", 1, second, second, head)
}

func TestAnOlderPinIsNotHurtByTheFilesOfANewerOneInItsLot(t *testing.T) {
	for _, trouble := range []string{"no room", "lost", "unreadable"} {
		e, w := newEvacuator(t)
		older, newer := nested(t, e)
		w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
			later := slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return id.Stub.Version.Number <= older.Hold })
			switch {
			case trouble == "lost":
				return store.Shortfall{Lost: later}, nil
			case trouble == "unreadable" || len(later) == 0:
				return store.Shortfall{Unreadable: later}, nil
			}
			return store.Shortfall{}, store.ErrNoRoom
		}
		e.Move(t.Context(), []*pb.Pin{older, newer})
		assert.Equal(t, outcome{arrived: true}, w.outcome(older), trouble)
		assert.NotEqual(t, outcome{arrived: true}, w.outcome(newer), trouble)
	}
}

func TestAnOlderPinKeepsNothingThatWasMovedIntoItsSubtreeLater(t *testing.T) {
	e, w := newEvacuator(t)
	model := catalogtest.New(1)
	project, staging := model.Fill("project", 1), model.Fill("staging", 1)
	first := model.Fold(t, e.Catalog, catalog.Full)
	model.Rename(staging, tree.Link{Parent: project, Name: "set"})
	second := model.Fold(t, e.Catalog, catalog.Changes)
	model.Overwrite(project + 1)
	model.Overwrite(staging + 1)
	head := model.Fold(t, e.Catalog, catalog.Changes)
	older, newer := movingPin("older", 1, first, first, head), movingPin("newer", 1, second, second, head)
	older.Subtree, newer.Subtree = []byte("project"), []byte("project")
	e.Move(t.Context(), []*pb.Pin{older, newer})
	assert.Equal(t, lostByMove(project, first, first, head), w.kept["older"])
	assert.Equal(t, lostByMove(project, second, second, head), w.kept["newer"])
	assert.Greater(t, len(w.kept["newer"]), len(w.kept["older"]))
}

func TestTheStoresAreCalledAFewTimesForEachPinHoweverTheyOverlap(t *testing.T) {
	const pins, files = 40, 100
	e, w := newEvacuator(t)
	model, random := catalogtest.New(1), rand.New(rand.NewPCG(1, 2))
	dir := model.Fill("data", files)
	states := []*catalogtest.State{model.Fold(t, e.Catalog, catalog.Full)}
	for range pins {
		for range 10 {
			model.Overwrite(dir + 1 + tree.Ino(random.IntN(files)))
		}
		states = append(states, model.Fold(t, e.Catalog, catalog.Changes))
	}
	var moving []*pb.Pin
	for i, state := range states[:pins] {
		moving = append(moving, movingPin(fmt.Sprint(i), 1, state, state, states[pins]))
	}
	e.Move(t.Context(), moving)
	for i, pin := range moving {
		require.Equal(t, lostByMove(tree.Root, states[i], states[i], states[pins]), w.kept[pin.Id])
	}
	assert.Less(t, w.calls[1], 6*pins)
}

func TestAnAuditFindsThePinThatHasLostABlock(t *testing.T) {
	e, w := newEvacuator(t)
	pin, blocks := onePin(t, e)
	e.Move(t.Context(), []*pb.Pin{pin})
	pin.Hold, pin.NextHold = to, 0
	unmoved := &pb.Pin{Id: "unmoved", Snapshot: pin.Snapshot, Hold: from}
	assert.Equal(t, map[string]Outcome{"job": {}}, Audit(t.Context(), e.Catalog, w, []*pb.Pin{pin, unmoved}))
	delete(w.kept["job"], slices.Collect(maps.Keys(blocks))[0])
	assert.Equal(t, map[string]Outcome{"job": {Lost: true}}, Audit(t.Context(), e.Catalog, w, []*pb.Pin{pin, unmoved}))
}

func TestAPinWhoseHoldsTreeIsLostMovesFromItsOwnSnapshot(t *testing.T) {
	e, stores := newEvacuator(t)
	model := catalogtest.New(1)
	dir := model.Fill("data", 10)
	states := []*catalogtest.State{model.Fold(t, e.Catalog, catalog.Full)}
	for i := range tree.Ino(2) {
		model.Overwrite(dir + 1 + i)
		states = append(states, model.Fold(t, e.Catalog, catalog.Changes))
	}
	pin := movingPin("restored", 1, states[0], states[1], states[2])
	require.NoError(t, e.Catalog.Reclaim(t.Context(), func(s tree.Snapshot) bool { return s.Number != pin.Hold }))

	e.Move(t.Context(), []*pb.Pin{pin})
	require.Equal(t, outcome{arrived: true}, stores.outcome(pin))
	require.Equal(t, lostByMove(tree.Root, states[0], states[0], states[2]), stores.kept[pin.Id])
}
