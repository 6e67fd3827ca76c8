package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

func TestAFailedReadIsChargedToItsOwnJobAlone(t *testing.T) {
	ended := &use{Process: local.Process{PID: 10, Started: 100}, Copy: 70}
	own := &use{Process: local.Process{PID: 11, Started: 200}, Copy: 71}
	step := &use{Process: local.Process{PID: 13, Started: 100}, Copy: 72}
	endedTask := &use{Process: step.Process, Copy: 73}
	m := &mounted{id: "view", record: record{Uses: []*use{ended, own, step, endedTask}}}
	new(agent).endUse(m, ended)

	copyOf := func(u *use) mounts.Table {
		return mounts.Table{u.Copy: {ID: int(u.Copy), FSType: "fuse.farsnap", Source: "farsnap:view", Root: "/top"}}
	}
	reader, first := local.Process{PID: 12, Started: 200}, local.Process{PID: 1}
	for _, reused := range []*use{ended, endedTask} {
		assert.Equal(t, []*use{own}, m.usesOfLocked([]local.Process{reader, own.Process, first}, copyOf(reused)))
		assert.Empty(t, m.usesOfLocked([]local.Process{reader, first}, copyOf(reused)), "it has outlived its job")
	}
	assert.Equal(t, []*use{step, endedTask}, m.usesOfLocked([]local.Process{reader, first}, copyOf(step)), "it has entered the job's namespace")
}
