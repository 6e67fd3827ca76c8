package plans

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	top                tree.Ino = 1
	dirMode, fileMode           = 0o40755, 0o100644
	alice, bob, others          = 1000, 1001, 1002
)

// rig is a tree, and stores whose link takes a second for a batch and halves its bytes.
type rig struct {
	*Service
	t       *testing.T
	entries []tree.Entry // by inode, from top on

	mu        sync.Mutex
	listed    int
	cut       bool // only the first block of a batch lands
	out       int
	asked     map[block.ID]int
	byJob     map[string]int64
	lastUsed  uint64
	spareRoom int64 // for data sets
}

func withRig(t *testing.T, test func(*rig)) {
	testenv.Synctest(t, func(t *testing.T) {
		r := &rig{t: t, asked: map[block.ID]int{}, byJob: map[string]int64{}, spareRoom: 1 << 40}
		r.add(0, "env", dirMode, 0)
		r.Service = New(t.Context(), r.openTree, r)
		defer r.Close()
		test(r)
		time.Sleep(2 * leaseTime)
		r.Service.mu.Lock()
		defer r.Service.mu.Unlock()
		assert.Empty(t, r.plans)
		assert.Empty(t, r.sets)
		assert.Empty(t, r.covering)
		r.assertNothingIsSetAside()
		r.room.mu.Lock()
		defer r.room.mu.Unlock()
		assert.Empty(t, r.room.taken, "all room comes back")
	})
}

func (r *rig) add(parent tree.Ino, name string, mode uint32, size int64) *tree.Entry {
	ino := top + tree.Ino(len(r.entries))
	r.entries = append(r.entries, tree.Entry{Link: tree.Link{Parent: parent, Name: name}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: mode, Size: size, UID: alice}})
	return &r.entries[ino-top]
}

func (r *rig) addFiles(parent tree.Ino, extension string, count int, size int64) (files []tree.Ino) {
	for i := range count {
		files = append(files, r.add(parent, fmt.Sprint("f", i, extension), fileMode, size).Ino)
	}
	return files
}

func (r *rig) openTree(v tree.Version) (Tree, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listed++
	if v.Number != 1 {
		return nil, fs.ErrNotExist
	}
	return entries(r.entries), nil
}

type entries []tree.Entry

func (all entries) Stat(ino tree.Ino) (tree.Entry, error) { return all[ino-top], nil }
func (all entries) Path(ino tree.Ino) (string, error)     { return all[ino-top].Name, nil }
func (entries) Close()                                    {}

func (all entries) List(dir tree.Ino, after string, fn func([]byte, *tree.Attr) bool) error {
	for _, e := range all {
		if e.Parent == dir && after == "" && !fn([]byte(e.Name), &e.Attr) {
			break
		} else if e.Parent == dir && e.Name == after {
			after = ""
		}
	}
	return nil
}

func (r *rig) Hydrate(ctx context.Context, ask site.Ask, ids []block.ID) (o site.Outcome, err error) {
	if ask.Class == pb.Class_CLASS_BACKGROUND && ask.Landed == nil {
		return r.hydrateForSet(ctx, ask, ids)
	}
	assert.Equal(r.t, pb.Class_CLASS_LOOK_AHEAD, ask.Class)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		r.asked[id]++
		o.PulledWireBytes += int64(id.Len()) / 2
	}
	r.byJob[ask.Job] += o.PulledWireBytes
	r.out++
	crossed := time.After(time.Second)
	if r.cut {
		crossed = nil
	}
	r.mu.Unlock()
	if r.cut {
		ask.Landed(ids[:1])
	}
	select {
	case <-crossed:
	case <-ctx.Done():
	}
	r.mu.Lock()
	r.out--
	return o, ctx.Err()
}

func (r *rig) batchesOut() int {
	time.Sleep(time.Second) // for the gaps between them
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out
}

// view asks as a real one does, but with a fixed budget.
type view struct {
	*rig
	request *pb.PlanRequest
	budget  int64
	landed  []tree.Ino // once for each block
}

func (r *rig) view(uid uint32, budget int64, opened ...tree.Ino) *view {
	r.lastUsed++
	asker := &pb.PlanAsker{Snapshot: &pb.Version{Number: 1}, Dir: uint64(top), Id: r.lastUsed, User: uid, Job: fmt.Sprint(uid, ":", r.lastUsed)}
	wish := &pb.PlanWish{Uid: uid}
	wish.SetOpened(opened)
	return &view{rig: r, request: &pb.PlanRequest{Asker: asker, Wish: wish, Known: &pb.PlanState{}, Takes: true}, budget: budget}
}

// ask reports whether there is more to come.
func (v *view) ask() bool {
	known := v.request.Known
	v.request.Grant = v.budget - known.Spent - known.Reserved
	reply, err := v.Ask(v.t.Context(), v.request)
	if !assert.NoError(v.t, err) {
		return false
	}
	ids, err := block.UnpackIDs(reply.Landed)
	assert.NoError(v.t, err)
	for _, id := range ids {
		v.landed = append(v.landed, id.Stub.Ino)
	}
	now := reply.State
	assert.LessOrEqual(v.t, now.Spent+now.Reserved, v.budget)
	v.request.Known = now
	return !now.Settled || now.Wanted > 0 && v.budget-now.Spent >= block.Size
}

func (v *view) leave() {
	_, err := v.Leave(v.t.Context(), v.request.Asker)
	assert.NoError(v.t, err)
}

// together has all views join, and then follow the plan to its end.
func together(views ...*view) {
	var running sync.WaitGroup
	for _, v := range views {
		more := v.ask()
		running.Go(func() {
			for more {
				more = v.ask()
			}
		})
	}
	running.Wait()
	for _, v := range views {
		v.leave()
	}
}

func TestACrowdCostsWhatOneAskerDoes(t *testing.T) {
	withRig(t, func(r *rig) {
		modules, libraries := r.addFiles(top, ".py", 20_000, 20<<10), r.addFiles(top, ".so", 100, 2*block.Size)
		var views []*view
		for i := range 30 {
			views = append(views, r.view(others+uint32(i), 1<<30, []tree.Ino{modules[0], libraries[0]}[:2-i%2]...))
		}
		_, err := r.Prepare(r.t.Context(), views[0].request.Asker)
		require.NoError(t, err)
		together(views...)
		assert.Equal(t, 1, r.listed)
		assert.Len(t, r.asked, len(modules)-1+2*(len(libraries)-1), "an opened file is left to its reader")
		for id, times := range r.asked {
			require.Equal(t, 1, times, id)
		}
		for _, v := range views {
			assert.Len(t, v.landed, len(modules)+2*len(libraries))
			assert.Equal(t, r.byJob[v.request.Asker.Job], v.request.Known.Spent)
		}
	})
}

func TestAnAskerGetsOnlyWhatItsUserMayRead(t *testing.T) {
	withRig(t, func(r *rig) {
		open := r.addFiles(top, ".py", 3, 100)
		secret := []tree.Ino{r.add(top, "private.py", 0o100600, 100).Ino}
		for _, mode := range []uint32{0o40700, 0o40711, 0o40744} {
			secret = append(secret, r.addFiles(r.add(top, fmt.Sprint(mode), mode, 0).Ino, ".py", 2, 100)...)
		}
		behindWays := r.add(top, "linked.py", fileMode, 100)
		behindWays.SetWays(tree.RootOnly)

		stranger := r.view(bob, 1<<30, secret[0])
		together(stranger)
		assert.ElementsMatch(t, open, stranger.landed)
		assert.Len(t, r.asked, len(open))

		owner, stranger := r.view(alice, 1<<30), r.view(bob, 1<<30)
		together(owner, stranger)
		assert.ElementsMatch(t, slices.Concat(open, secret), owner.landed)
		assert.ElementsMatch(t, open, stranger.landed)

		r.entries[0].Mode = 0o40711
		stranger = r.view(bob, 1<<30)
		together(stranger)
		assert.Empty(t, stranger.landed)
	})
}

func TestJobsThatOpenOtherKindsGetOtherOrders(t *testing.T) {
	withRig(t, func(r *rig) {
		images := r.addFiles(r.add(top, "images", dirMode, 0).Ino, ".jpg", 400, block.Size)
		tables := r.addFiles(r.add(top, "tables", dirMode, 0).Ino, ".csv", 400, block.Size)
		a, b := r.view(alice, 1<<30, images[0]), r.view(alice, 1<<30, tables[0])
		together(a, b)
		assert.ElementsMatch(t, images, a.landed)
		assert.ElementsMatch(t, tables, b.landed)
	})
}

func TestAFileWithSeveralNamesComesOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		files := r.addFiles(top, ".py", 3, 100)
		r.add(r.add(top, "far", dirMode, 0).Ino, "link.txt", fileMode, 100).Ino = files[1]
		v := r.view(alice, 1<<30, files[0])
		for range 5 {
			v.ask()
		}
		assert.True(t, v.request.Known.Settled)
		assert.ElementsMatch(t, files, v.landed)
	})
}

func TestAPlanGoesAsFarAsItsAskersBudgets(t *testing.T) {
	withRig(t, func(r *rig) {
		const budget = 100 << 20
		r.addFiles(top, ".bin", 4000, block.Size)
		a, b := r.view(alice, budget), r.view(bob, budget)
		together(a, b)
		for _, spent := range r.byJob {
			assert.InDelta(t, budget, spent, block.Size)
		}
		assert.Len(t, r.byJob, 2)
	})
}

func TestARepeatedCallBuysNothingMore(t *testing.T) {
	withRig(t, func(r *rig) {
		r.addFiles(top, ".bin", 4000, block.Size)
		r.cut = true
		v := r.view(alice, 2*pb.PlanBatchBytes)
		for range 3 {
			v.request.Known = &pb.PlanState{} // The reply was lost.
			v.ask()
		}
		assert.Equal(t, 2, r.batchesOut())
	})
}

func TestAPlanEndsWithItsLastAsker(t *testing.T) {
	withRig(t, func(r *rig) {
		r.addFiles(top, ".bin", 10_000, block.Size)
		r.cut = true
		payer, silent := r.view(alice, 1<<40), r.view(bob, 0)
		for range batchesOut {
			payer.ask()
		}
		assert.Equal(t, batchesOut, r.batchesOut())
		silent.ask()
		assert.Len(t, silent.landed, batchesOut, "a block needn't wait for its batch")
		payer.leave()
		payer.leave()
		assert.Equal(t, batchesOut, r.batchesOut(), "what one has bought goes on for the other")
		time.Sleep(leaseTime)
		assert.Zero(t, r.batchesOut())
		assert.Empty(t, r.Report())

		silent.request.Wish = nil
		reply, err := r.Ask(r.t.Context(), silent.request)
		require.NoError(t, err)
		assert.Nil(t, reply.State, "it must join again")
	})
}

func TestANodeWithoutTheSnapshotSendsAskersOn(t *testing.T) {
	withRig(t, func(r *rig) {
		v := r.view(alice, 1<<30)
		v.request.Asker.Snapshot.Number = 2
		_, err := r.Ask(r.t.Context(), v.request)
		assert.Equal(t, codes.Unavailable, status.Code(err))
	})
}

func TestOneUsersPlansLeaveRoomForAnothers(t *testing.T) {
	withRig(t, func(r *rig) {
		r.room.free = 100 * leastCost
		r.addFiles(top, ".py", 10, 100)
		var err error
		for err == nil {
			_, err = r.Ask(r.t.Context(), r.view(alice, 0).request)
		}
		assert.Equal(t, codes.ResourceExhausted, status.Code(err))
		v := r.view(bob, 1<<30)
		together(v)
		assert.Len(t, v.landed, 10)
	})
}

func TestAReportShowsNoUserWhatTheyMayNotRead(t *testing.T) {
	withRig(t, func(r *rig) {
		r.addFiles(top, ".py", 10, 100)
		seenBy := func(uid uint32) string {
			survey := &pb.SiteSurvey{Catalogs: []*pb.CatalogAnswer{{Report: &pb.ReplicaReport{Plans: r.Report()}}}}
			plan := pb.Redact(survey, uid).Catalogs[0].Report.Plans[0]
			return fmt.Sprintf("%q %d %d %d", plan.Path, plan.AskedBytes, plan.LandedBytes, plan.WireBytes)
		}
		first := r.view(alice, 1<<30)
		first.ask()
		assert.Equal(t, `"env" 1000 0 0`, seenBy(alice))
		assert.Equal(t, `"" -1 -1 -1`, seenBy(bob))
		assert.Equal(t, `"" -1 -1 -1`, seenBy(pb.Anybody))
		r.view(bob, 1<<30).ask()
		first.leave()
		assert.Equal(t, `"env" -1 -1 -1`, seenBy(bob))
		assert.Equal(t, `"env" 1000 0 0`, seenBy(0))
	})
}
