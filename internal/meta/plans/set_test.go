package plans

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const sampleSize = 100 << 10

func (r *rig) Spare(context.Context) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spareRoom
}

func (r *rig) setSpare(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spareRoom = bytes
}

func (r *rig) hydrateForSet(ctx context.Context, ask site.Ask, ids []block.ID) (o site.Outcome, err error) {
	r.mu.Lock()
	for _, id := range ids {
		if r.asked[id] == 0 && ask.HydratedOnly {
			o.Missing = append(o.Missing, id)
		} else if r.asked[id] == 0 {
			r.spareRoom, o.PulledBytes = r.spareRoom-int64(id.Len()), o.PulledBytes+int64(id.Len())
		}
		if !ask.HydratedOnly {
			r.asked[id]++
		}
	}
	r.mu.Unlock()
	monitor.Sleep(ctx, 100*time.Millisecond)
	return o, ctx.Err()
}

func (r *rig) assertNothingIsSetAside() {
	r.spare.mu.Lock()
	defer r.spare.mu.Unlock()
	assert.Empty(r.t, r.spare.promised)
	assert.Zero(r.t, r.spare.out)
	r.setRoom.mu.Lock()
	defer r.setRoom.mu.Unlock()
	assert.Empty(r.t, r.setRoom.taken)
}

// fetched returns the files that have been asked for, each of which must have been so only once.
func (r *rig) fetched() (files []tree.Ino) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, times := range r.asked {
		require.Equal(r.t, 1, times)
		files = append(files, id.Stub.Ino)
	}
	slices.Sort(files)
	return files
}

// loader has waited for 400 of some files, in no order.
func (r *rig) loader(uid uint32, files []tree.Ino) *pb.CoverRequest {
	asker, wish := r.view(uid, 0).request.Asker, &pb.CoverWish{Uid: uid}
	for _, i := range rand.New(rand.NewPCG(asker.Id, 0)).Perm(len(files))[:400] {
		wish.Missed = append(wish.Missed, uint64(files[i]))
	}
	return &pb.CoverRequest{Asker: asker, Wish: wish, Misses: 400}
}

// goOn has loaders miss so many files a second, for a minute.
func (r *rig) goOn(misses int64, loaders ...*pb.CoverRequest) (reply *pb.CoverReply) {
	for range 60 {
		for _, l := range loaders {
			var err error
			l.Misses += misses
			reply, err = r.Cover(r.t.Context(), l)
			require.NoError(r.t, err)
		}
		time.Sleep(time.Second)
	}
	return reply
}

func TestAJobsWorkersGetWhatTheirUserMayReadOfADataSetOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		var images []tree.Ino
		for class := range 5 {
			dir := r.add(top, fmt.Sprint("class", class), dirMode, 0).Ino
			images = append(images, r.addFiles(dir, ".jpg", 2*pageEntries, sampleSize)...)
			r.addFiles(dir, ".png", 100, sampleSize)
			r.add(dir, "poster.jpg", fileMode, 30<<20)
			r.add(dir, "private.jpg", 0o100600, sampleSize)
			r.addFiles(r.add(dir, "closed", 0o40711, 0).Ino, ".jpg", 3, sampleSize)
		}
		reply := r.goOn(10, r.loader(bob, images), r.loader(bob, images))
		assert.Equal(t, images, r.fetched())
		assert.Equal(t, pb.CoverReply_DONE, reply.Stage)
		assert.EqualValues(t, len(images)*sampleSize, reply.ColdBytes)
	})
}

func TestADataSetComesOnlyAsFastAsItsJobWaits(t *testing.T) {
	withRig(t, func(r *rig) {
		l := r.loader(alice, r.addFiles(top, ".jpg", 10_000, sampleSize))
		l.Misses = 10
		assert.Equal(t, pb.CoverReply_COUNTED, r.goOn(0, l).Stage)
		assert.Empty(t, r.fetched(), "it has waited for too few")
		for ; l.Misses*filesPerMiss < 10_000; l.Misses++ {
			r.goOn(0, l)
		}
		assert.Equal(t, pb.CoverReply_FETCHING, r.goOn(0, l).Stage)
		bought := len(r.fetched())
		assert.Equal(t, carriedBytes/sampleSize+filesPerMiss, bought)
		assert.Len(t, r.Report(), 1)
		l.Opens = 7
		r.goOn(0, l)
		assert.Len(t, r.fetched(), bought+7)
	})
}

func TestADataSetTakesOnlyItsUsersShareOfSpareRoom(t *testing.T) {
	withRig(t, func(r *rig) {
		const files, bytes = 5000, 5000 * sampleSize
		all := r.addFiles(top, ".jpg", files, sampleSize)
		l := r.loader(alice, all)
		r.setSpare(bytes)
		assert.Equal(t, pb.CoverReply_UNFIT, r.goOn(1, l).Stage)
		assert.Empty(t, r.fetched())

		r.setSpare(2 * bytes)
		assert.Equal(t, pb.CoverReply_FETCHING, r.goOn(0, l).Stage)
		r.setSpare(0) // Others have taken it.
		r.goOn(0, l)
		before := len(r.fetched())
		r.goOn(10, l)
		assert.Len(t, r.fetched(), before)

		r.setSpare(2 * bytes)
		r.goOn(10, l)
		assert.Equal(t, all, r.fetched())
	})
}

func TestWhatIsHydratedNeedsNoRoom(t *testing.T) {
	withRig(t, func(r *rig) {
		const files, bytes = 5000, 5000 * sampleSize
		all := r.addFiles(top, ".jpg", files, sampleSize)
		for _, file := range all[:files*3/4] {
			r.asked[block.ID{Stub: r.entries[file-top].Stub()}] = 1
		}
		r.setSpare(bytes / 2)
		reply := r.goOn(10, r.loader(alice, all))
		assert.Equal(t, pb.CoverReply_DONE, reply.Stage)
		assert.InEpsilon(t, bytes/4, reply.ColdBytes, 0.05)
	})
}

func TestWithoutLookAheadADataSetIsOnlyCounted(t *testing.T) {
	withRig(t, func(r *rig) {
		l := r.loader(alice, r.addFiles(top, ".jpg", 1000, sampleSize))
		l.Wish.OnlyCount = true
		assert.EqualValues(t, 1000, r.goOn(10, l).Files)
		assert.Empty(t, r.fetched())

		l = r.loader(alice, r.addFiles(top, ".jpg", 1000, sampleSize))
		l.Asker.Snapshot.Number = 2
		var err error
		for err == nil {
			_, err = r.Cover(t.Context(), l)
			time.Sleep(time.Second)
		}
		assert.Equal(t, codes.Unavailable, status.Code(err), "a node without the snapshot sends it on")
	})
}
