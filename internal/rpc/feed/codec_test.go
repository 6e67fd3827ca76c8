package feed

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/memory"
	"farsnap/internal/rpc/wire"
)

// packer returns a store whose every segment has the frames that gather returns.
func packer(t *testing.T, w *world, gather func() ([]block.Frame, int)) *root {
	r := &root{network: w, resealing: semaphore.NewWeighted(1), otherCores: semaphore.NewWeighted(1)}
	r.packs = newPacks(t.Context(), w, 1<<20, func(ctx context.Context, segment list.Segment, _ string) (*Pack, error) {
		frames, crowd := gather()
		return r.pack(ctx, segment, frames, crowd)
	})
	r.packs.gauge = &gauge{}
	return r
}

var slowPack, fastPack = wire.Sent{All: timedBytes, Rate: 115e6}, wire.Sent{All: timedBytes, Rate: 1250e6}

func TestTheNetworkChoosesTheCodec(t *testing.T) {
	var g gauge
	codecs := func() []codec { return []codec{g.codecFor(1), g.codecFor(largeCrowd), g.codecFor(10_000)} }
	g.note(wire.Sent{All: 2000, Rate: 1e6})
	assert.Equal(t, []codec{stored, joined, thorough}, codecs(), "a new connection says nothing")
	for range 1000 {
		g.note(slowPack)
	}
	g.note(fastPack)
	assert.Equal(t, []codec{small, joined, thorough}, codecs())
	for range maxLead {
		g.note(fastPack)
	}
	assert.Equal(t, []codec{stored, quick, quick}, codecs())
}

func TestARecodedPackServesAnyCrowdButNotAnotherNetwork(t *testing.T) {
	assert.True(t, recipe{quick, 7}.serves(recipe{stored, 7}))
	assert.True(t, recipe{small, 7}.serves(recipe{small, 7}))
	assert.True(t, recipe{joined, 7}.serves(recipe{small, 7}))
	assert.False(t, recipe{quick, 7}.serves(recipe{small, 7}))
	assert.False(t, recipe{small, 7}.serves(recipe{quick, 7}))
}

func TestAStoreRecodesAPackAgainOnlyIfItsFramesHaveChanged(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		id, text := block.ID{Stub: tree.Stub{Ino: 5, Size: 4000}}, "abcd"
		r := packer(t, &world{}, func() ([]block.Frame, int) {
			return []block.Frame{block.Seal(nil, id, bytes.Repeat([]byte(text), 1000), block.Light)}, largeCrowd
		})
		r.packs.gauge.note(fastPack)
		recoded := func() bool {
			time.Sleep(2 * packLifetime)
			pack, err := r.packs.Get(t.Context(), list.Segment{Feed: list.Feed{List: 1}, To: 1}, "job")
			require.NoError(t, err)
			contents, err := pack.Frames[0].Contents(nil)
			require.NoError(t, err)
			assert.Equal(t, text, string(contents[:4]))
			return !pack.Frames[0].Light()
		}
		assert.True(t, recoded())
		require.True(t, r.resealing.TryAcquire(1))
		assert.True(t, recoded(), "it needs no core")
		text = "efgh"
		assert.False(t, recoded())
	})
}

func TestAHugeCrowdsPackIsJoinedWhileAnotherTakesItsCore(t *testing.T) {
	r, id := packer(t, &world{}, nil), block.ID{Stub: tree.Stub{Ino: 5, Size: 4000}}
	require.True(t, r.resealing.TryAcquire(1))
	done, joint := r.recode(t.Context(), []block.Frame{block.Seal(nil, id, bytes.Repeat([]byte("abcd"), 1000), block.Light)}, thorough)
	assert.Equal(t, joined, done)
	assert.NotEmpty(t, joint)
}

func TestEachCodecGivesTheSameBytesAndASlowNetworkTheFewest(t *testing.T) {
	noise, contents := make([]byte, 2000), map[block.ID][]byte{}
	_, _ = rand.Read(noise)
	files := [][]byte{noise, make([]byte, 5000)}
	for i := range 20 {
		files = append(files, bytes.Repeat(fmt.Append(nil, hex.EncodeToString(noise), i), 2))
	}
	var ids []block.ID
	for i, file := range files {
		id := block.ID{Stub: tree.Stub{Ino: tree.Ino(10 + i), Size: int64(len(file))}}
		ids, contents[id] = append(ids, id), file
	}
	sizes := map[codec]int{}
	for want, c := range map[codec]struct {
		network wire.Sent
		crowd   int
	}{stored: {fastPack, 1}, quick: {fastPack, largeCrowd}, small: {slowPack, 1}, joined: {slowPack, largeCrowd}, thorough: {slowPack, hugeCrowd}} {
		var frames []block.Frame
		for _, id := range ids {
			frames = append(frames, block.Seal(nil, id, contents[id], block.Light))
		}
		w, segment := &world{}, list.Segment{Feed: list.Feed{List: 1}, To: int64(len(ids))}
		r := packer(t, w, nil)
		r.packs.gauge.note(c.network)
		sent, err := r.pack(t.Context(), segment, frames, c.crowd)
		require.NoError(t, err)
		assert.Equal(t, want, sent.recipe.codec)
		pack, err := open(w, segment, sent.bytes)
		require.NoError(t, err)
		sizes[want] = len(pack.bytes)

		cache := memory.New(64 << 20)
		cache.Put(memory.Arrival{Frames: pack.Frames, Size: pack.Size(), Joint: pack.Joint}, nil, false)
		for _, id := range ids {
			got := make([]byte, id.Len())
			assert.True(t, cache.Copy(id, 0, got, false) && bytes.Equal(contents[id], got), id)
		}
		for at := 0; at < len(pack.bytes)-len("store")-40; at += 1 + len(pack.bytes)/100 {
			changed := slices.Clone(pack.bytes)
			changed[at]++
			_, err := open(w, segment, changed)
			assert.ErrorIs(t, err, errBadPack)
		}
	}
	assert.Less(t, sizes[small], min(sizes[stored], sizes[quick]))
	assert.Less(t, sizes[joined], sizes[small]/4, "the files are much alike")
}
