package keep

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// twoUsers is a site of 100 MiB, where uid 1 keeps the directory /1, and uid 2 has kept /2 since.
type twoUsers struct {
	*term
	t     *testing.T
	model *catalogtest.Model
	files map[string]tree.Ino
}

func newTwoUsers(t *testing.T) *twoUsers {
	s := &twoUsers{term: &term{index: index{catalog: openCatalog(t)}}, t: t, model: catalogtest.New(1), files: map[string]tree.Ino{"": tree.Root}}
	for _, dir := range []string{"1", "2", "3"} {
		s.files[dir] = s.model.Add(tree.Root, dir, syscall.S_IFDIR)
		for _, name := range []string{"a", "b"} {
			s.files[dir+name] = s.model.Add(s.files[dir], name, syscall.S_IFREG)
		}
	}
	for name := range s.files {
		s.resize(name, 0)
	}
	s.index.snapshot = s.model.Fold(t, s.index.catalog, catalog.Full).Snapshot
	s.elect(0, 0)
	return s
}

func (s *twoUsers) elect(promises ...int64) {
	s.term = &term{index: index{catalog: s.index.catalog, snapshot: s.index.snapshot, watchers: watchers{}}, stores: fleet{room: 100 << 20}}
	rules, paths := map[string]*pb.Rule{}, map[string][]byte{}
	for i, path := range []string{"/1", "/2"} {
		r := &pb.Rule{Owner: &pb.Owner{Uid: uint32(1 + i)}, Made: int64(i), PromisedBytes: promises[i]}
		rules[r.Key()], paths[r.Key()] = r, pb.PackPaths([]string{path})
	}
	s.adoptLocked(control.Rules{ByKey: rules}, paths)
}

func (s *twoUsers) resize(name string, mebibytes int64) {
	f := s.model.Files[s.files[name]]
	f.Attr.Size, f.Attr.Mode, f.Attr.Holes = mebibytes<<20, f.Attr.Mode|0o555, ""
	s.model.Files[s.files[name]] = f
	s.model.Overwrite(s.files[name])
}

// fit takes a snapshot, and returns which rules fit in it.
func (s *twoUsers) fit() (fit []bool) {
	require.NoError(s.t, s.index.advance(s.t.Context(), s.model.Fold(s.t, s.index.catalog, catalog.Changes).Snapshot, time.Hour))
	for busy := true; busy; {
		s.growLocked()
		s.fitLocked(s.t.Context())
		busy = slices.ContainsFunc(s.allLocked(), func(r *rule) bool { return len(r.todo) > 0 })
	}
	for _, r := range s.ordered {
		fit = append(fit, r.report().State != pb.RuleState_RULE_STATE_UNFIT)
	}
	return fit
}

func (s *twoUsers) covers(name string) (covered bool) {
	require.NoError(s.t, s.index.reading(func() error {
		e, err := s.index.reader.Lookup(s.files[name[:1]], name[1:])
		if err == nil {
			covered, err = s.index.covers(e.Stub(), time.Now().Add(time.Hour))
		}
		return err
	}))
	return covered
}

func TestARuleThatOutgrowsItsRoomKeepsWhatItHadAndTakesNoOthers(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 30)
	s.resize("2a", 50)
	assert.Equal(t, []bool{true, true}, s.fit())
	s.resize("1b", 15)
	assert.Equal(t, []bool{true, true}, s.fit())
	s.resize("1b", 40)
	for _, when := range []string{"at first", "under the next leader"} {
		assert.Equal(t, []bool{false, true}, s.fit(), when)
		assert.True(t, s.covers("1a"), when)
		assert.False(t, s.covers("1b"), when)
		assert.False(t, s.ordered[0].mayFetch(), when)
		fitted := s.ordered[0].fitted
		s.elect(s.ordered[0].promised, s.ordered[1].promised)
		s.ordered[0].fitted = fitted
	}
	s.fit()
	s.resize("2a", 1)
	s.fit()
	assert.Equal(t, []bool{true, true}, s.fit(), "a rule that shrinks gives room back")
	assert.True(t, s.ordered[0].mayFetch())
}

func TestARuleThatOutgrowsItsRoomByAMoveKeepsWhatItHad(t *testing.T) {
	for _, moved := range []string{"3", "3a"} {
		s := newTwoUsers(t)
		s.resize("1a", 30)
		s.resize("3a", 90)
		s.fit()
		s.model.Rename(s.files[moved], tree.Link{Parent: s.files["1"], Name: "c"})
		for _, when := range []string{"at first", "under the next leader"} {
			assert.Equal(t, []bool{false, true}, s.fit(), when)
			require.True(t, s.covers("1a"), when)
			assert.Less(t, s.ordered[0].promised, int64(31<<20), when)
			promise := s.ordered[0].promiseToRecord()
			s.elect(promise.PromisedBytes, 0)
			s.ordered[0].fitted, s.ordered[0].arrivals = promise.FittedIn, promise.Arrivals
		}
	}
}

func TestARuleThatOutgrowsItsRoomByManyMovesKeepsWhatItHad(t *testing.T) {
	for _, kind := range []uint32{syscall.S_IFREG, syscall.S_IFDIR} {
		s := newTwoUsers(t)
		s.resize("1a", 30)
		var moved []tree.Ino
		for i := range 1200 {
			name := fmt.Sprint("m", i)
			s.files[name] = s.model.Add(s.files["3"], name, kind)
			if moved = append(moved, s.files[name]); kind == syscall.S_IFDIR {
				s.resize(name, 0)
				s.files[name] = s.model.Add(s.files[name], "f", syscall.S_IFREG)
			}
			s.resize(name, 1)
		}
		s.fit()
		for i, ino := range moved {
			s.model.Rename(ino, tree.Link{Parent: s.files["1"], Name: fmt.Sprint("m", i)})
		}
		for _, when := range []string{"at first", "under the next leader"} {
			assert.Equal(t, []bool{false, true}, s.fit(), when)
			require.True(t, s.covers("1a"), when)
			assert.Equal(t, int64(30<<20), s.ordered[0].distinct().bytes, when)
			promise := s.ordered[0].promiseToRecord()
			s.elect(promise.PromisedBytes, 0)
			s.ordered[0].fitted, s.ordered[0].arrivals = promise.FittedIn, promise.Arrivals
		}
		s.fit()
		s.ordered[0].retry = time.Now().Add(time.Hour) // So it follows the next diff.
		s.model.Rename(moved[100], tree.Link{Parent: s.files["3"], Name: "back"})
		s.fit()
		assert.Equal(t, int64(30<<20), s.ordered[0].distinct().bytes, "what it never counted has left")
	}
}

func TestARuleKeepsWhatItHadWhileTheStoresSlackHoldsThat(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 30)
	s.resize("2a", 50)
	s.fit()
	s.stores = fleet{room: 70 << 20, slack: 20 << 20}
	assert.Equal(t, []bool{true, false}, s.fit())
	assert.True(t, s.covers("2a"))
	s.stores.room = 100 << 20
	assert.Equal(t, []bool{true, true}, s.fit())
	s.stores.room = 50 << 20
	assert.Equal(t, []bool{true, false}, s.fit())
	assert.False(t, s.covers("2a"), "or the stores would shed the older rule's files too")
}

func TestARuleInTheSlackTakesNoRoomFromThoseThatFit(t *testing.T) {
	for _, c := range []struct {
		small, large string
		fit          []bool
	}{{"1", "2", []bool{true, false}}, {"2", "1", []bool{false, true}}} {
		s := newTwoUsers(t)
		s.resize(c.small+"a", 10)
		s.resize(c.large+"a", 60)
		s.fit()
		s.stores = fleet{room: 55 << 20, slack: 20 << 20}
		s.fit()
		s.resize(c.small+"b", 1)
		assert.Equal(t, c.fit, s.fit())
		assert.True(t, s.covers(c.large+"a"))
	}
}

func TestNoPromiseEndsWhileADiskOrAStoreIsAway(t *testing.T) {
	for _, away := range []*standing{{MarkState: &pb.MarkState{AbsentBytes: 20 << 20}}, {MarkState: &pb.MarkState{}, lost: true}} {
		s := newTwoUsers(t)
		s.resize("1a", 60)
		s.fit()
		s.stores = fleet{room: 50 << 20, absent: away.AbsentBytes, byName: map[string]*standing{"a": away}}
		s.resize("2a", 1)
		assert.Equal(t, []bool{true, false}, s.fit(), "nor is a new one made")
		assert.True(t, s.covers("1a"))
	}
}

func TestAFullFileSystemEndsAPromiseOnlyOnSeveralStores(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 60)
	s.fit()
	site := &pb.Site{Copies: 2, Stores: []*pb.Member{{Name: "a"}, {Name: "b"}}}
	sound, full := &pb.MarkState{RoomBytes: 100 << 20}, &pb.MarkState{ShortBytes: 100 << 20}
	s.stores.note(site, []*pb.MarkState{sound, full})
	s.resize("2a", 1)
	assert.Equal(t, []bool{true, false}, s.fit(), "but it backs no new one")
	s.stores.note(site, []*pb.MarkState{full, {RoomBytes: 10 << 20, ShortBytes: 90 << 20}})
	s.fit()
	assert.False(t, s.covers("1a"))
}

func TestAUsersShareIsOfTheRoomThatIsThere(t *testing.T) {
	s := newTwoUsers(t)
	s.stores = fleet{room: 200 << 20, absent: 100 << 20}
	s.resize("1a", 90)
	s.resize("2a", 20)
	assert.Equal(t, []bool{false, true}, s.fit())
}

func TestNoRuleStaysInTheSlackOnceAStoreSheds(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 60)
	s.fit()
	site, state := &pb.Site{Stores: []*pb.Member{{Name: "a"}}}, func(shed int64) []*pb.MarkState {
		return []*pb.MarkState{{RoomBytes: 50 << 20, SlackBytes: 20 << 20, ShedBytes: shed}}
	}
	for shed := range int64(2) {
		s.stores.note(site, state(shed))
		s.fit()
		assert.Equal(t, shed == 0, s.covers("1a"))
	}
}

func TestANewLeaderAllowsForGrowthThatWasNotRecorded(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 62)
	s.fit()
	s.elect(60<<20, 0)
	s.stores = fleet{room: 50 << 20, byName: map[string]*standing{"late": {}}}
	s.fit()
	assert.True(t, s.covers("1a"))
}

func TestHardLinksToSmallFilesDoNotOutgrowARule(t *testing.T) {
	s := newTwoUsers(t)
	s.stores.room = 100_000
	f := s.model.Files[s.files["1a"]]
	for _, name := range []string{"c", "d", "e"} {
		f.Links = append(f.Links, tree.Link{Parent: s.files["1"], Name: name})
	}
	f.Attr.Size, f.Attr.Nlink = 50_000, 4
	s.model.Files[s.files["1a"]] = f
	s.model.Overwrite(s.files["1a"])
	assert.Equal(t, []bool{true, true}, s.fit())
	assert.EqualValues(t, 50_000, s.ordered[0].report().Bytes)
}

func TestAReplacementThatDoesNotFitChangesNothing(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 30)
	s.resize("2a", 50)
	s.resize("3a", 45)
	s.resize("3b", 15)
	s.fit()
	replace := func(path string) error {
		put := []*pb.Rule{{Owner: &pb.Owner{Uid: 1}, Paths: pb.PackPaths([]string{path})}}
		require.ErrorIs(t, s.try(t.Context(), put), errCounting)
		s.fit()
		return s.try(t.Context(), put)
	}
	require.ErrorContains(t, replace("/3"), "made no new rule")
	assert.Equal(t, []bool{true, true}, s.fit())
	assert.True(t, s.covers("1a"))
	assert.Empty(t, s.trials)
	require.NoError(t, replace("/3/a"), "it may have the room of the rule that it replaces")
}

// coldStores have some blocks, and wait for the source whenever they are to fetch.
type coldStores struct {
	Stores
	marked sync.Map
}

func (s *coldStores) Mark(ctx context.Context, _ string, ids []block.ID, hydratedOnly bool) (store.Shortfall, error) {
	for _, id := range ids {
		s.marked.Store(id.Stub.Ino, true)
	}
	if !hydratedOnly {
		<-ctx.Done()
	}
	return store.Shortfall{}, ctx.Err()
}

func TestHydratedFilesAreMarkedBeforeColdOnesAreFetched(t *testing.T) {
	s, stores := newTwoUsers(t), &coldStores{}
	s.Node, s.turns, s.stores = &Node{Stores: stores}, map[queue]*semaphore.Weighted{}, fleet{known: true, room: 1 << 40}
	s.resize("1a", 1000)
	s.resize("1b", 1)
	s.fit()
	t.Cleanup(s.running.Wait)
	require.Eventually(t, func() (done bool) {
		s.mu.Update(func() { s.workLocked(t.Context()); done = s.ordered[0].flying[0] == batchesOut })
		_, marked := stores.marked.Load(s.files["1b"])
		return done && marked
	}, time.Minute, time.Millisecond)
}

func TestNeitherAGuessAtTheRoomNorItsUsersOlderRuleCostsAPromise(t *testing.T) {
	s := newTwoUsers(t)
	s.ordered[1].Owner.Uid = 1
	s.resize("1a", 10)
	s.resize("2a", 60)
	s.fit()
	s.resize("1b", 20)
	assert.Equal(t, []bool{false, true}, s.fit(), "together they pass the user's share")
	s.stores = fleet{room: 50 << 20, byName: map[string]*standing{"late": {}}}
	assert.Equal(t, []bool{false, true}, s.fit())
}

func TestAFilesSecondNameCountsNothingWhicheverComesFirst(t *testing.T) {
	s, alone := &step{rule: &rule{Rule: &pb.Rule{}}}, tree.Entry{Link: tree.Link{Parent: tree.Root}, Attr: tree.Attr{Size: 1 << 20, Nlink: 1}}
	new(index).begin(s.rule, nil)
	linked := alone
	linked.Nlink = 2
	s.addFile(&alone)
	s.addFile(&linked)
	s.removeFile(&alone)
	s.addFile(&linked)
	assert.Equal(t, alone.Size, s.rule.distinct().bytes)
}

// saying is a control state that has one answer about the rules.
type saying struct {
	Control
	rules control.Rules
	err   error
}

func (s saying) Rules(context.Context, control.Rules) (control.Rules, error) { return s.rules, s.err }

func TestOnlyALeaderThatIsUpToDateCallsABlockUncovered(t *testing.T) {
	s := newTwoUsers(t)
	s.fit()
	head, asked := s.index.snapshot.Number, block.PackIDs([]block.ID{{Stub: tree.Stub{Ino: s.files["3a"], Size: 1}}})
	ask := func(state saying) (*pb.RuledFiles, error) {
		s.Node = &Node{Control: state}
		s.current.Store(s.term)
		return service{n: s.Node}.Cover(t.Context(), &pb.RuledFiles{Ids: asked})
	}
	for i, state := range []control.Rules{{Head: head}, {Head: head + 1}, {Head: head, Changed: 1}} {
		reply, err := ask(saying{rules: state})
		require.NoError(t, err)
		assert.Equal(t, i == 0, len(reply.Ids) == 0, state)
	}
	_, err := ask(saying{err: context.DeadlineExceeded})
	assert.ErrorIs(t, err, errNotLeading)
}

func TestAnOutgrownRuleKeepsWhatItHadUnderALeaderWithANewDisk(t *testing.T) {
	s := newTwoUsers(t)
	s.resize("1a", 30)
	s.resize("3a", 5)
	for i := range 100 {
		name := fmt.Sprint("m", i)
		s.files[name] = s.model.Add(s.files["3"], name, syscall.S_IFREG)
		s.resize(name, 1)
	}
	s.fit()
	for i := range 100 {
		name := fmt.Sprint("m", i)
		s.model.Rename(s.files[name], tree.Link{Parent: s.files["1"], Name: name})
	}
	s.fit()
	promise := s.ordered[0].promiseToRecord()
	old, head := s.index.catalog, s.index.snapshot
	s.index.catalog = openCatalog(t)
	whole, err := s.index.catalog.Begin(t.Context(), head.Number, catalog.Full)
	require.NoError(t, err)
	for _, space := range []byte{catalog.FilesSpace, catalog.NamesSpace} {
		keys := catalog.Range{Lo: []byte{space}, Hi: []byte{space + 1}}
		require.NoError(t, whole.Write(keys, func(put func(key, value []byte) error) error {
			return old.Diff(t.Context(), tree.Snapshot{}, head, keys, func(key, value []byte) bool { return assert.NoError(t, put(key, value)) })
		}))
	}
	require.NoError(t, whole.Commit(t.Context(), head))
	whole.Close()
	s.elect(promise.PromisedBytes, 0)
	s.ordered[0].fitted, s.ordered[0].arrivals = promise.FittedIn, promise.Arrivals
	s.model.Rename(s.files["3a"], tree.Link{Parent: s.files["1"], Name: "c"})
	assert.Equal(t, []bool{false, true}, s.fit())
	assert.True(t, s.covers("1a"))
	assert.False(t, s.covers("1c"), "it can tell what has come since")
	assert.False(t, s.ordered[0].mayFetch())
	assert.Equal(t, promise.PromisedBytes, s.ordered[0].promised)

	feed := func() {
		s.fit()
		for f, more := (&feeder{term: s.term, rule: s.ordered[1]}), true; more; {
			_, more = f.next(t.Context())
		}
		s.fit()
	}
	s.resize("2a", 1)
	feed()
	assert.True(t, s.covers("1a"))
	f := s.model.Files[s.files["m0"]]
	f.Links, f.Attr.Nlink = append(f.Links, tree.Link{Parent: s.files["2"], Name: "m0"}), 2
	s.model.Relink(f)
	feed()
	assert.False(t, s.covers("1m1"), "or it would keep all that other rules have ever marked there")
}
