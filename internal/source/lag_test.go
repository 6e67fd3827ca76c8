package source

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestADestinationThatAppliesNothingIsAProblemUnlessTheTreeIsBeingSent(t *testing.T) {
	var l lag
	start := time.Now()
	at := func(minute, sending time.Duration, applied, newest uint64) []*pb.Problem {
		return l.problem("far", tree.Snapshot{Number: applied}, tree.Snapshot{Number: newest}, start.Add(minute*time.Minute), sending*time.Minute)
	}
	assert.Empty(t, at(0, 0, 1, 1))
	assert.Empty(t, at(10, 0, 1, 2), "the snapshot is new")
	assert.Empty(t, at(20, 10, 1, 2), "the link is slow")
	assert.Contains(t, fmt.Sprint(at(21, 10, 1, 3)), "hasn't applied snapshot 3")
	assert.Empty(t, at(22, 10, 2, 3), "it has moved on")
}
