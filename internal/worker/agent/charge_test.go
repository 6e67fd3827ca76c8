package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
)

const jobsUser = 1001

// charged returns the record that a failure leaves to the next agent.
func charged(t *testing.T, failure fusefs.Failure, uses ...*use) record {
	dir := t.TempDir()
	for _, u := range uses {
		u.Owner = &pb.Owner{Uid: jobsUser}
	}
	m := &mounted{id: "id", master: filepath.Join(dir, "id"), record: record{Uses: uses}, public: uses[0].isMount()}
	failure.File, failure.Err = "weights", view.ErrGone
	(&agent{views: map[string]*mounted{m.id: m}}).noteFailure(m, failure)
	records, err := loadRecords(dir)
	require.NoError(t, err)
	require.Contains(t, records, m.id)
	return *records[m.id]
}

func TestAMountsFailedReadOutlastsARestart(t *testing.T) {
	next := &mounted{record: charged(t, fusefs.Failure{Thread: os.Getpid()}, &use{})}
	assert.Contains(t, next.problemLocked(0).GetWhat(), "a read of weights failed")
}

func TestAFailedReadCountsForTheFirstProcessButForNoHold(t *testing.T) {
	first, err := local.FindProcess(1)
	require.NoError(t, err)
	r := charged(t, fusefs.Failure{Thread: 1}, &use{Process: first}, &use{Process: first, ForJob: true})
	assert.NotEmpty(t, r.Uses[0].Failure)
	assert.Empty(t, r.Uses[1].Failure)
}

func TestAFailedReadOfNoProgramCountsForTheViewsJobs(t *testing.T) {
	assert.NotEmpty(t, charged(t, fusefs.Failure{}, &use{Process: local.Process{PID: 77}}).Uses[0].Failure)
}

func TestAGapFailsNoJobIfAnotherUserMayHaveMadeIt(t *testing.T) {
	for _, c := range []struct {
		owner, mode uint32
		fails       bool
	}{{0, 0o755, true}, {jobsUser, 0o755, true}, {jobsUser + 1, 0o755, false}, {0, 0o1777, false}, {jobsUser, 0o775, false}} {
		gap := []tree.Attr{{UID: jobsUser + 1}, {UID: c.owner, Mode: c.mode}}
		u := charged(t, fusefs.Failure{Gap: gap}, &use{Process: local.Process{PID: 77}}).Uses[0]
		assert.Equal(t, c.fails, u.Failure != "", c)
		assert.Equal(t, !c.fails, u.Gap != "", c)
	}
}

func TestTheSocketStaysWhileAJobAsksThere(t *testing.T) {
	self, err := local.FindProcess(os.Getpid())
	require.NoError(t, err)
	job, mount := &record{Socket: "old", Uses: []*use{{Process: self}}}, &record{Socket: "old", Uses: []*use{{}}}
	assert.ErrorContains(t, job.checkSocket("new"), "put that back")
	assert.NoError(t, job.checkSocket("old"))
	assert.NoError(t, mount.checkSocket("new"))
}
