package slurm

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAFinishedJobsPinStaysForAHiddenJobThatMayNameIt(t *testing.T) {
	h, now, dir := &heirs{}, time.Now(), t.TempDir()
	hidden, pin := map[string]queued{"earlier": {uid: 1}}, &pb.Pin{Id: "id", Name: "slurm/1/c/7", Owner: &pb.Owner{Uid: 1}}
	save := func(name string) {
		state := "\x00\x13FARSNAP_PIN=\x00\x01\x00\x20FARSNAP_PIN=" + name + "\x00\x02"
		require.NoError(t, os.WriteFile(dir+"/job_state", []byte(state), 0o600))
	}
	sweep := func(after time.Duration, inUse bool) bool {
		now = now.Add(after)
		return h.of(now, dir, []*pb.Pin{pin}, func(*pb.Pin) bool { return inUse }, hidden)(pin)
	}
	save("slurm/1/c/70")
	sweep(0, true)
	sweep(time.Hour, true)
	hidden["another user's"] = queued{uid: 2}
	assert.False(t, sweep(time.Second, false), "no job names it")

	for _, name := range []string{pin.Name, "@ada/" + pin.Name} {
		save(name)
		assert.True(t, sweep(time.Hour, false), "a job from before the pin names it")
	}
	require.NoError(t, os.Remove(dir+"/job_state"))
	assert.True(t, sweep(time.Second, false), "the state may name it")

	save("")
	hidden["later"] = queued{uid: 1}
	assert.False(t, sweep(time.Second, false), "new jobs don't keep it for ever")
	sweep(time.Hour, true)
	hidden["heir"] = queued{uid: 1}
	assert.True(t, sweep(time.Minute, false), "its job may have submitted that one, which has yet to be saved")
	assert.True(t, sweep(saveLag-time.Second, false))
	assert.False(t, sweep(time.Second, false))

	save(pin.Name)
	hidden = map[string]queued{"another user's": {uid: 2}}
	assert.False(t, sweep(time.Second, false), "only a job that may join it keeps it")
}
