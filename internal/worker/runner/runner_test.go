package runner

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

func TestARunnerTakesOnlySpareCores(t *testing.T) {
	assert.Zero(t, threadsAfter(0, 0.3, 4))
	assert.Zero(t, threadsAfter(0, 3, 32))
	assert.Equal(t, 3, threadsAfter(1, 2.2, 32))
	assert.Equal(t, maxThreads, threadsAfter(0, 100, 128))
	threads := maxThreads
	for range 5 {
		threads = threadsAfter(threads, -0.1, 4)
	}
	assert.Zero(t, threads)
}

func TestErrandsArriveAsSent(t *testing.T) {
	sent := list.Errand{Task: list.Read, Path: "a/\xff\n", Dir: 1 << 62, Part: tree.Range{Start: 1 << 40, End: 1<<40 + 5}}
	r := bufio.NewReader(bytes.NewReader(appendErrand(appendErrand(nil, sent, 3), sent, 3)[:2*errandSize+5]))
	got, threads, err := readErrand(r)
	require.NoError(t, err)
	assert.Equal(t, []any{sent, 3}, []any{got, threads})
	_, _, err = readErrand(r)
	assert.ErrorIs(t, err, io.EOF)
}

// A job may be waiting behind the thread, beyond the reach of signals.
func TestARunnerEndsIfItsAgentGoesOrStopsAnswering(t *testing.T) {
	errands, agent, err := os.Pipe()
	require.NoError(t, err)
	defer errands.Close()
	var c crew
	c.rounds[1].Add(1)
	assert.ErrorIs(t, c.awaitEnd(errands), errStalled)
	c.rounds[1].Add(1)
	agent.Close()
	assert.NoError(t, c.awaitEnd(errands))
}
