package job

import (
	"sync"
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
	inside.listen()
	time.Sleep(sameSignalTime)
	assert.False(t, inside.had(unix.SIGTERM, time.Now()))
}

func TestAWitnessVouchesForAWholeBurstAndNoMore(t *testing.T) {
	w := startWitness(true)
	require.NotNil(t, w)
	defer w.stop()
	w.listen()

	for _, s := range []unix.Signal{unix.SIGINT, unix.SIGUSR1, unix.SIGSEGV, sigRTMIN, 40} {
		began := time.Now()
		for range 200 {
			require.NoError(t, w.cmd.Process.Signal(s))
		}
		for range 300 {
			require.True(t, w.had(s, began), s)
		}
		assert.False(t, w.had(s, time.Now().Add(senderTime)), s)
	}
}

func TestAWitnessAnswersAmidSignals(t *testing.T) {
	w := startWitness(true)
	require.NotNil(t, w)
	defer w.stop()
	w.listen()

	for range 2000 {
		var sender sync.WaitGroup
		sender.Go(func() {
			for _, s := range []unix.Signal{unix.SIGINT, unix.SIGTERM, 40} {
				assert.NoError(t, w.cmd.Process.Signal(s))
			}
		})
		w.listen()
		sender.Wait()
	}
	began := time.Now()
	require.NoError(t, w.cmd.Process.Signal(unix.SIGUSR1))
	assert.True(t, w.had(unix.SIGUSR1, began))
}
