package keep

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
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
	var dirs []string
	for _, name := range "defghijklmno" {
		m.Fill(string(name), 20)
		dirs = append(dirs, "/"+string(name))
	}
	for ino, f := range m.Files {
		if f.Attr.Mode |= 0o555; f.Attr.IsRegular() {
			f.Attr.Size, f.Attr.Holes = 100_000, ""
		}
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
	times := func(n int) []string { return dirs[:n] }
	require.True(t, fits(1, "/d"))
	unit := leader.taken
	leader.stores.room = 17 * unit

	assert.False(t, fits(1, times(12)...))
	assert.True(t, fits(1, times(11)...))
	assert.False(t, fits(2, strings.Repeat("/{.,d/..}", 11)+strings.Repeat("/d/..", 100)+"/none"), "too many lookups")
	assert.False(t, fits(2, times(4)...))
	assert.True(t, fits(2, times(3)...))
	assert.True(t, fits(0, times(2)...))

	leader.stores.room, leader.stores.absent = 100*unit, 83*unit
	settle()
	assert.LessOrEqual(t, leader.taken, 17*unit, "a failed disk backs no new promise")
	leader.stores.absent = 0
	settle()
	assert.Equal(t, 33*unit, leader.taken)
}
