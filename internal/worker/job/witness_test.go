package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAWitnessVouchesOnlyForARecentSignal(t *testing.T) {
	inside := startWitness(true)
	require.NotNil(t, inside)
	defer inside.stop()
	inside.listen()

	began := time.Now()
	require.NoError(t, inside.cmd.Process.Signal(unix.SIGTERM))
	assert.True(t, inside.had(unix.SIGTERM, began))

	require.NoError(t, inside.cmd.Process.Signal(unix.SIGTERM))
	inside.awaitHandlers()
	inside.listen()
	time.Sleep(sameSignalTime)
	assert.False(t, witnesses{inside: inside}.groupHad(unix.SIGTERM))
}
