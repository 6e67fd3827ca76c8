package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

// Under job_container/tmpfs each task of a step takes a view.
func TestSlurmsViewsAreNotCountedAgainstTheirUser(t *testing.T) {
	own, forJob := &use{Owner: &pb.Owner{Uid: 5}}, &use{Owner: &pb.Owner{Uid: 5}, ForJob: true}
	with := func(u *use) *agent {
		m := &mounted{}
		m.Uses = slices.Repeat([]*use{u}, maxUsesPerUser)
		return &agent{views: map[string]*mounted{"view": m}}
	}
	assert.NoError(t, with(forJob).admitLocked(forJob))
	assert.NoError(t, with(forJob).admitLocked(own))
	assert.NoError(t, with(own).admitLocked(forJob))
	assert.ErrorContains(t, with(own).admitLocked(own), "already have")
}
