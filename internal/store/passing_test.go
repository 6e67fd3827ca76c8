package store

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

func TestAStreamStaysOutOfTheHotCacheUntilAnotherJobReadsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ids := files(1, 3*block.Size+17)
	r.read("one", ids)
	hot := r.live()[0].hot
	for _, id := range ids {
		hot.forget(id)
	}
	for _, job := range []string{"one", "another"} {
		var right atomic.Int64
		_, err := r.worker.Read(r.ctx, site.Ask{Class: pb.Class_CLASS_AHEAD, Job: job}, ids, func(frame block.Frame) {
			if checkFrame(frame) == nil {
				right.Add(1)
			}
		})
		require.NoError(t, err)
		assert.EqualValues(t, len(ids), right.Load())
		assert.Equal(t, job == "another", hot.peek(ids[1]) != nil)
	}
	assert.NoError(t, checkFrame(r.live()[0].ownFrame(ids[1])))
}

func TestAPartIsCutOnlyFromWithinItsBlock(t *testing.T) {
	id := block.ID{Stub: tree.Stub{Ino: 5, Size: 100_000}}
	data, part := bytes.Repeat([]byte("0123456789"), 10_000), block.Part{Skip: 99_993, Length: 7}
	for _, effort := range []block.Effort{block.Plain, block.Fast} {
		frame := block.Seal(nil, id, data, effort)
		cut, _, err := block.Parse(partOf(frame, part))
		require.NoError(t, err)
		got, err := part.Contents(cut)
		require.NoError(t, err)
		assert.Equal(t, "3456789", string(got))
		_, err = block.Part{Skip: 1, Length: 7}.Contents(cut)
		assert.ErrorIs(t, err, block.ErrDamaged, "it is no other part")
		_, err = cut.Contents(make([]byte, block.Size))
		assert.ErrorIs(t, err, block.ErrDamaged, "nor the block")
		for _, bad := range []block.Part{{}, {Skip: -1, Length: 7}, {Skip: 5, Length: -1}, {Skip: 99_994, Length: 7}, {Skip: 1 << 30, Length: 7}} {
			assert.Nil(t, partOf(frame, bad))
		}
	}
}
