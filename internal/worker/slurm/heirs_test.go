package slurm

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestAFinishedJobsPinStaysForAHiddenJobOfItsTime(t *testing.T) {
	h, hidden := &heirs{}, map[string]queued{"earlier": {uid: 1}}
	var pins []*pb.Pin
	sweep := func(over bool) bool { return h.of(pins, func(*pb.Pin) bool { return !over }, hidden)["id"] }
	sweep(false)
	sweep(false)
	pins = []*pb.Pin{{Id: "id", Owner: &pb.Owner{Uid: 1}}}
	sweep(false)
	hidden["heir"], hidden["another user's"] = queued{uid: 1}, queued{uid: 2}
	assert.True(t, sweep(true))
	hidden["later"] = queued{uid: 1}
	assert.True(t, sweep(true))
	delete(hidden, "heir")
	assert.False(t, sweep(true))
	delete(hidden, "later")
	hidden["the heir's heir"] = queued{uid: 1}
	assert.True(t, sweep(false), "the heir has used it")
	assert.True(t, sweep(true))
}
