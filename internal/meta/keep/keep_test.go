package keep

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestAnyLossOfAStoreBringsOneCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f fleet
		site := &pb.Site{Copies: 2, Stores: []*pb.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
		checks := func(lasting time.Duration, c *pb.MarkState) (n int) {
			for range lasting / pollEvery {
				if f.note(site, []*pb.MarkState{{Run: 1, RoomBytes: 100}, {Run: 1, RoomBytes: 100}, c}) {
					n++
				}
				require.EqualValues(t, 150, f.room)
				time.Sleep(pollEvery)
			}
			return n
		}
		assert.Equal(t, 1, checks(lostAfter/2, nil), "a new leader")
		assert.Equal(t, 1, checks(time.Minute, &pb.MarkState{Run: 1, RoomBytes: 100}))
		assert.Zero(t, checks(lostAfter/2, nil), "a pause")
		assert.Equal(t, 1, checks(time.Minute, &pb.MarkState{Run: 2, RoomBytes: 100}), "a restart")
		assert.Equal(t, 1, checks(time.Minute, nil), "a loss")
		assert.Equal(t, 1, checks(time.Minute, &pb.MarkState{Run: 2, RoomBytes: 100}), "a return")
		crowded := &pb.MarkState{Run: 2, RoomBytes: 100, ShedBytes: 1}
		assert.Zero(t, checks(time.Minute, crowded))
		assert.Len(t, f.problems(), 1)
		assert.Equal(t, 1, checks(shedRest, crowded))
		assert.Empty(t, f.problems())
	})
}

func TestNoRuleTakesTheRoomOfOlderOnesOrAllThatIsLeft(t *testing.T) {
	c, m := openCatalog(t), catalogtest.New(1)
	m.Fill("d", 20)
	for ino, f := range m.Files {
		f.Attr.Mode |= 0o555
		m.Files[ino] = f
	}
	leader := &term{index: index{catalog: c, snapshot: m.Fold(t, c, catalog.Full).Snapshot, watchers: watchers{}}, stores: fleet{room: 1 << 40}}
	settle := func() {
		for busy := true; busy; {
			leader.growLocked()
			leader.fitLocked(t.Context())
			busy = slices.ContainsFunc(leader.ordered, func(r *rule) bool { return len(r.todo) > 0 })
		}
	}
	fits := func(uid uint32, paths ...string) bool {
		r := &rule{Rule: &pb.Rule{Owner: &pb.Owner{Uid: uid}}, packed: pb.PackPaths(paths)}
		leader.ordered = append(leader.ordered, r)
		settle()
		return r.unfit == nil
	}
	times := func(n int) []string { return slices.Repeat([]string{"/d"}, n) }
	require.True(t, fits(1, "/d"))
	unit := leader.taken
	leader.stores.room = 17 * unit

	assert.False(t, fits(1, times(12)...))
	assert.True(t, fits(1, times(11)...))
	assert.False(t, fits(2, strings.Repeat("/{.,d/..}", 11)+strings.Repeat("/d/..", 100)+"/none"), "too many lookups")
	assert.False(t, fits(2, times(4)...))
	assert.True(t, fits(2, times(3)...))
	assert.False(t, fits(0, times(2)...), "the others' margins are theirs")
	assert.True(t, fits(0, "/d"))

	leader.stores.room = 100 * unit
	settle()
	assert.Equal(t, 34*unit, leader.taken)
}

func TestAnOlderRuleDoesNotGrowOverAnotherUsersRoom(t *testing.T) {
	c, m := openCatalog(t), catalogtest.New(1)
	older, younger := m.Add(tree.Root, "1", syscall.S_IFREG), m.Add(tree.Root, "2", syscall.S_IFREG)
	var leader *term
	lead := func(head tree.Snapshot, promises ...int64) {
		leader = &term{index: index{catalog: c, snapshot: head, watchers: watchers{}}, stores: fleet{room: 100 << 20}}
		rules, paths := map[string]*pb.Rule{}, map[string][]byte{}
		for i, path := range []string{"/1", "/2"} {
			rules[path] = &pb.Rule{Owner: &pb.Owner{Uid: uint32(1 + i)}, Made: int64(i), PromisedBytes: promises[i]}
			paths[path] = pb.PackPaths([]string{path})
		}
		leader.adoptLocked(control.Rules{ByKey: rules}, paths)
	}
	fit := func(olderMiB, youngerMiB int64) []bool {
		for ino, size := range map[tree.Ino]int64{tree.Root: 0, older: olderMiB << 20, younger: youngerMiB << 20} {
			f := m.Files[ino]
			f.Attr.Size, f.Attr.Mode = size, f.Attr.Mode|0o555
			m.Files[ino] = f
			m.Overwrite(ino)
		}
		require.NoError(t, leader.index.advance(t.Context(), m.Fold(t, c, catalog.Full).Snapshot, time.Hour))
		for busy := true; busy; {
			leader.growLocked()
			leader.fitLocked(t.Context())
			busy = slices.ContainsFunc(leader.ordered, func(r *rule) bool { return len(r.todo) > 0 })
		}
		return []bool{leader.ordered[0].unfit == nil, leader.ordered[1].unfit == nil}
	}
	lead(tree.Snapshot{}, 0, 0)
	assert.Equal(t, []bool{true, true}, fit(1, 50))
	assert.Equal(t, []bool{true, true}, fit(30, 54))
	assert.Equal(t, []bool{false, true}, fit(70, 54))
	lead(leader.index.snapshot, leader.ordered[0].promised, leader.ordered[1].promised)
	leader.stores.room = 0
	assert.Equal(t, []bool{false, false}, fit(70, 54), "before the stores are up")
	leader.stores.room = 100 << 20
	assert.Equal(t, []bool{false, true}, fit(70, 54), "the next leader")
	fit(70, 1)
	assert.Equal(t, []bool{true, true}, fit(70, 1), "a rule that shrinks gives room back")
	assert.Equal(t, []bool{true, false}, fit(72, 24))
}
