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

func TestAHiddenJobKeepsThePinsOfThoseThatItDependsOn(t *testing.T) {
	shown := func(dependency string) submission {
		return submission{unknown: true, after: parseDependencies("JobId=9\n   JobState=PENDING Reason=Dependency Dependency=" + dependency + "\n   RunTime=00:00:00")}
	}
	known := submissions{"heir": shown("afterok:7(unfulfilled),afterany:8_*(unfulfilled)?after:6+10(unfulfilled)"), "other": shown("(null)")}
	assert.Equal(t, map[string]bool{"slurm/1/c/6": true, "slurm/1/c/7": true, "slurm/1/c/8": true},
		known.awaited("c", map[string]queued{"heir": {uid: 1}, "other": {uid: 2}}))
}
