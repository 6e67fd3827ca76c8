package team

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

func TestATakerIsBehindOnlyAReaderWithALaterSnapshotThatItHasForgotten(t *testing.T) {
	snapshot := func(number uint64, taken int64) tree.Snapshot {
		return tree.Snapshot{Number: number, UUID: uuid.New(), Taken: time.Unix(taken, 0)}
	}
	head, own := snapshot(2, 20), snapshot(3, 90)
	f := Footing{history: tree.History{head, own}, highest: 4, head: head}
	assert.True(t, f.isBehind(snapshot(5, 50)))
	assert.True(t, f.isBehind(snapshot(3, 30)), "the taker has given that number again")
	assert.False(t, f.isBehind(own))
	assert.False(t, f.isBehind(snapshot(4, 40)), "taken as that machine was deposed")
	assert.False(t, f.isBehind(snapshot(7, 10)), "of a history that was given up")
	assert.False(t, f.isBehind(tree.Snapshot{}))
}
