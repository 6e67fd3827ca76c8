package feed

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/memory"
)

func TestEachCrowdsPackGivesTheSameBytesAndTheLargestsIsSmallest(t *testing.T) {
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
	sizes := map[int]int{}
	for _, crowd := range []int{1, quickCrowd, jointCrowd} {
		var frames []block.Frame
		for _, id := range ids {
			frames = append(frames, block.Seal(nil, id, contents[id], block.Fast))
		}
		joint := (&root{resealing: semaphore.NewWeighted(1)}).recode(t.Context(), frames, crowd)
		w, segment := &world{}, list.Segment{Feed: list.Feed{List: 1}, To: int64(len(ids))}
		sent, err := seal(w, segment, frames, joint)
		require.NoError(t, err)
		pack, err := open(w, segment, sent.bytes)
		require.NoError(t, err)
		sizes[crowd] = len(pack.bytes)

		cache := memory.New(64 << 20)
		cache.Put(memory.Arrival{Frames: pack.Frames, Size: pack.Size(), Joint: pack.Joint, Segment: segment}, nil, false)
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
	assert.Less(t, sizes[1], sizes[quickCrowd])
	assert.Less(t, 4*sizes[jointCrowd], sizes[1])
}
