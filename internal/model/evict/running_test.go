package evict

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStreamDisplacesNothingOfAJobThatRests(t *testing.T) {
	const resting, streaming, capacity = 1, 2, 1000
	p := New[int](capacity)
	p.Runs = func(job Job) bool { return job == resting }
	p.Miss(0, resting, capacity, false)
	p.Wrote(p.Add(0), resting, 1, capacity)
	for key := range uint64(2 * capacity) {
		require.False(t, p.Miss(key, streaming, 1, true))
	}
}
