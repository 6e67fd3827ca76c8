package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

func TestAnOrphanWithAnEndedJobsMountIDFailsItsJob(t *testing.T) {
	ended := &use{Process: local.Process{PID: 10, Started: 100}, Copy: 70}
	own := &use{Process: local.Process{PID: 11, Started: 200}, Copy: 71}
	later := &use{Process: local.Process{PID: 13, Started: 201}, Copy: 72}
	m := &mounted{id: "view", record: record{Uses: []*use{ended, own, later}}}
	new(agent).endUse(m, ended)

	orphan := []local.Process{{PID: 12, Started: 200}, {PID: 1}}
	table := mounts.Table{ended.Copy: {ID: 70, FSType: "fuse.farsnap", Source: "farsnap:view", Root: "/top"}}
	assert.Equal(t, "view", table.View(ended.Copy))
	assert.Equal(t, []*use{own}, m.usesOfLocked(orphan, table))
}
