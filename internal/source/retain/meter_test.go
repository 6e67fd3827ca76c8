package retain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/source/driver"
)

func TestTheFloorWaitsForReleasesButNotForEver(t *testing.T) {
	const floor = 100
	st := Meter{Last: driver.Space{Free: 40, Held: 500}}
	released := func(bytes int64) { st.Last.Freeing, st.coming = time.Now(), st.coming+bytes }
	assert.True(t, st.MustBreak(floor))
	assert.False(t, st.MustBreak(40))

	released(1)
	assert.False(t, st.MustBreak(floor))
	assert.False(t, st.MustBreak(floor), "that release may free more than was measured")
	released(60)
	assert.False(t, st.MustBreak(floor), "the earlier has shown, and this one may be enough")
	released(1)
	assert.True(t, st.MustBreak(floor), "all have shown but one, which can't be enough")
}

func TestTheFloorWaitsForTheSitesToolButNotForABusySnapshot(t *testing.T) {
	const floor = 100
	st := Meter{Last: driver.Space{Free: 40, Held: -1}}
	st.Breaking()
	assert.False(t, st.MustBreak(floor), "nothing has been pruned since the last break")
	st.Last.Free = 50
	assert.False(t, st.MustBreak(floor), "a user has deleted something, or the pruning has only begun")
	st.broke = st.broke.Add(-freeingTime)
	assert.True(t, st.MustBreak(floor), "that wasn't enough")

	st = Meter{Last: driver.Space{Free: 40, Held: 500, Freeing: time.Now().Add(-2 * longestFreeing)}, lowSince: time.Now()}
	assert.True(t, st.MustBreak(floor))
}

func TestTheFloorWaitsForThePruningOfAnyRelease(t *testing.T) {
	st := Meter{Last: driver.Space{Free: 40, Held: -1}}
	st.Released(0)
	assert.False(t, st.MustBreak(10))
	assert.False(t, st.MustBreak(100))
	st.lastAbove = st.lastAbove.Add(-2 * freeingTime)
	assert.True(t, st.MustBreak(100))
}
