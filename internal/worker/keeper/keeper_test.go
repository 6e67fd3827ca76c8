package keeper

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/worker/local"
)

func TestLateAnswersDoNotHideTheKeepersDeath(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := local.Listen("unixpacket", socket, 0o600)
	require.NoError(t, err)
	defer listener.Close()
	ours, err := local.Dial("unixpacket", socket)
	require.NoError(t, err)
	theirs, err := listener.AcceptUnix()
	require.NoError(t, err)
	var k Keeper
	k.adopt(ours)
	for range 3 {
		require.NoError(t, send(local.NewConn(theirs), ready))
	}
	theirs.Close()
	select {
	case <-k.exited:
	case <-time.After(answerTimeout):
		require.FailNow(t, "the agent hasn't noticed")
	}
}

func TestANewKeeperWaitsForItsAgent(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := local.Listen("unixpacket", socket, 0o600)
	require.NoError(t, err)
	defer listener.Close()
	served := make(chan error, 1)
	go func() { served <- (&store{socket: socket, devices: map[string]int{}}).serve(listener) }()
	time.Sleep(2 * pruneInterval)
	conn, _, err := dial(socket)
	require.NoError(t, err)
	conn.Close()
	require.NoError(t, <-served, "with no agent and no mount, it ends")
}
