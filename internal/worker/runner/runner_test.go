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

func TestAFewRunnersGoOnAsSoonAsCoresAreSpare(t *testing.T) {
	p := pace{threads: maxThreads}
	for range 100 {
		p.see(-1, lookInterval, plentyOf(32, 5))
	}
	assert.Zero(t, p.threads)
	p.see(2, lookInterval, plentyOf(32, 5))
	assert.Equal(t, 2, p.threads)
}

func TestARunnerTakesOnlySpareCores(t *testing.T) {
	var p pace
	after := func(looks int, spare float64) int {
		for range looks {
			p.see(spare, lookInterval, plentyOf(32, 20))
		}
		return p.threads
	}
	assert.Zero(t, after(1, 3))
	assert.Equal(t, maxThreads, after(1, 20))
	assert.Equal(t, maxThreads/2, after(1, -1))
	assert.Equal(t, maxThreads/2, after(10, 1))
	assert.Zero(t, after(1000, -1))
	assert.Zero(t, after(4, 20), "a crowd waits a moment for its front")
	assert.Equal(t, maxThreads, after(int(maxOwed/lookInterval), 20))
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
