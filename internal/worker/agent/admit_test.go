package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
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

func TestTheCollectorsLimitIsWithinTheBound(t *testing.T) {
	for _, cache := range []int64{256 << 20, 1 << 30, 64 << 30} {
		alone, feeding := memoryLimit(&config.Agent{CacheSize: config.Size(cache)}), memoryLimit(&config.Agent{CacheSize: config.Size(cache), PeerListen: ":0"})
		assert.Less(t, alone-ballastBytes, 2*cache)
		assert.Less(t, feeding-ballastBytes, 5*cache/2)
		assert.Greater(t, alone-ballastBytes, 3*cache/2, "it must leave room for garbage")
	}
}
