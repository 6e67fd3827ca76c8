package plans

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// environment adds a directory of 1.3 GB, and returns a view that asks for it.
func (r *rig) environment(uid uint32) *view {
	dir := r.add(top, "env", dirMode, 0).Ino
	r.addFiles(dir, ".py", 20_000, 64<<10)
	v := r.view(uid, 1<<40)
	v.request.Asker.Dir = uint64(dir)
	return v
}

// buyAll grants all that the order wants.
func (v *view) buyAll() {
	for v.ask(); v.request.Known.Wanted > 0; {
		v.ask()
	}
}

func TestLargePlansEndOneAfterAnother(t *testing.T) {
	for name, users := range map[string][]uint32{"one user": {alice, alice, alice}, "three": {alice, bob, others}} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				var views []*view
				for _, uid := range users {
					views = append(views, r.environment(uid))
				}
				for _, v := range views {
					v.buyAll()
				}
				assert.True(t, views[2].request.Known.Queued)
				for i, v := range views {
					for v.ask() {
					}
					assert.Len(t, v.landed, 20_000)
					assert.False(t, v.request.Known.Queued)
					if i == 0 {
						r.mu.Lock()
						assert.Less(t, len(r.asked), 60_000, "the last has yet to have all of its turn")
						r.mu.Unlock()
					}
				}
			})
		})
	}
}

func TestAStuckPlanHoldsUpNoSmallOneAndLargeOnesOnlyForAWhile(t *testing.T) {
	withRig(t, func(r *rig) {
		stuck, alsoStuck, large := r.environment(alice), r.environment(alice), r.environment(bob)
		pkg := r.add(top, "package", dirMode, 0).Ino
		files := r.addFiles(pkg, ".py", 1000, 20<<10)
		small := r.view(bob, 1<<30)
		small.request.Asker.Dir = uint64(pkg)

		r.cut = true
		stuck.buyAll()
		alsoStuck.buyAll()
		r.batchesOut()
		r.mu.Lock()
		r.cut = false
		r.mu.Unlock()
		began := time.Now()
		together(small)
		assert.ElementsMatch(t, files, small.landed)
		assert.Less(t, time.Since(began), longestStay/2)
		for large.ask() {
			stuck.ask() // It keeps its lease.
			alsoStuck.ask()
		}
		assert.Len(t, large.landed, 20_000)
		assert.False(t, stuck.request.Known.Settled)
	})
}

func TestOneUsersManyPlansTakeOneTurn(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		l := newLine()
		batch := slices.Repeat([]block.ID{{Stub: tree.Stub{Size: block.Size}}}, pb.PlanBatchBytes/block.Size)
		var stays []*stay
		for dir := range tree.Ino(1000) {
			stays = append(stays, l.enter(alice, subtree{dir: dir}, batch, false))
		}
		late := l.enter(bob, subtree{dir: 1}, batch, false)
		passed := 0
		for ; late.lapse == nil; passed++ {
			stays[passed].end()
		}
		assert.LessOrEqual(t, int64(passed)*workOf(batch), int64(turnWork))
		for _, s := range append(stays[passed:], late) {
			s.end()
		}
		assert.Zero(t, l.out)
	})
}

func TestOnlySoManySmallPlansPass(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		l := newLine()
		batch := slices.Repeat([]block.ID{{Stub: tree.Stub{Size: block.Size}}}, pb.PlanBatchBytes/block.Size)
		for range batchesOut {
			defer l.enter(alice, subtree{}, batch, false).end()
		}
		var passed int64
		for dir := range tree.Ino(100) {
			s := l.enter(bob, subtree{dir: dir}, batch, true)
			defer s.end()
			if s.lapse != nil {
				passed += workOf(batch)
			}
		}
		assert.InDelta(t, 2*smallWork, passed, float64(workOf(batch)))
	})
}

func TestAPlanIsHeldOnlyWhileNoneOfItHasItsTurn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.cut = true
		var held []bool
		for range 3 {
			v := r.environment(alice)
			v.buyAll()
			held = append(held, v.request.Known.Held)
		}
		assert.Equal(t, []bool{false, false, true}, held)
	})
}

func TestAPlanThatYieldsHoldsUpNoStart(t *testing.T) {
	withRig(t, func(r *rig) {
		first, second := r.environment(alice), r.environment(alice)
		start := r.view(alice, 1<<40)
		start.request.Asker.Dir = first.request.Asker.Dir
		for _, v := range []*view{first, second} {
			v.request.Asker.Yields = true
			v.buyAll()
		}
		start.buyAll()
		assert.False(t, start.request.Known.Queued)
		together(start)
		r.mu.Lock()
		defer r.mu.Unlock()
		assert.Len(t, r.byJob, 1, "the others are in the lowest class")
		assert.EqualValues(t, 20_000*32<<10, r.byJob[start.request.Asker.Job], "it leaves none of its files to them")
	})
}

func TestOnlyAProgramTakesRoomThatTheStoresCannotSpare(t *testing.T) {
	for name, c := range map[string]struct {
		extension     string
		files         int
		yields, comes bool
	}{
		"libraries":           {".so", 2000, false, true},
		"some, later":         {".so", 100, true, true},
		"a package":           {".py", 100, false, true},
		"images":              {".jpg", 2000, false, false},
		"some, after a start": {".jpg", 100, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.spareRoom = 0
				r.addFiles(top, c.extension, c.files, block.Size)
				v := r.view(alice, 1<<40)
				v.request.Asker.Yields = c.yields
				together(v)
				assert.Equal(t, !c.comes, v.request.Known.Cramped)
				if c.comes {
					assert.Len(t, r.asked, c.files)
				} else {
					assert.Empty(t, r.asked)
				}
			})
		})
	}
}
