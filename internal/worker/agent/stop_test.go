package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/testenv"
	"farsnap/internal/worker/agent"
)

func TestStopWaitsForADyingAgentsLock(t *testing.T) {
	testenv.NeedRoot(t)
	dir := t.TempDir()
	lock, err := dirlock.Take("agent.dir", dir)
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, func() { _ = lock.Close() })
	require.NoError(t, agent.Stop(t.Context(), &config.Config{Agent: &config.Agent{Dir: dir, Socket: dir + "/agent.sock"}}))
}
