package lists

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/list"
)

const region = 7

// overtake has a new view read a list to its end and on, and set out to take the region.
func overtake(t *testing.T, s *Service, user uint32, to int) (*reader, []uint64) {
	r := newReader(t, s, "job", user)
	r.read(files(100, 1))
	r.Regions = []uint64{region}
	place := r.read(files(101, to-1))
	require.True(t, place.Front)
	return r, place.Taken
}

func TestOneFrontOfAUserTakesARegion(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s := New(nil)
		first, taken := overtake(t, s, 0, 20)
		assert.Empty(t, taken)
		time.Sleep(2 * list.FrontLease)
		second, taken := overtake(t, s, 0, 40)
		assert.Equal(t, []uint64{region}, taken, "though the first is late")
		assert.Empty(t, first.read(nil).Taken)
		_, taken = overtake(t, s, 1, 60)
		assert.Empty(t, taken, "no user sets another's pace")

		time.Sleep(takerLeases*list.FrontLease + time.Second)
		assert.Empty(t, second.read(files(140, 40)).Taken, "the first has fallen silent")
		assert.Equal(t, []uint64{region}, first.read(nil).Taken)
	})
}

func TestAFrontThatIsLeftBehindGivesUpItsRegions(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s := New(nil)
		slow, _ := overtake(t, s, 0, 20)
		quick, taken := overtake(t, s, 0, 20+maxFrontLag)
		assert.NotEmpty(t, taken)
		require.False(t, slow.read(nil).Front)
		assert.Empty(t, quick.read(nil).Taken)
	})
}

func TestACrowdHasSeveralTakers(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s := New(nil)
		overtake(t, s, 0, 20)
		for i := range racingFronts * viewsPerFront {
			newReader(t, s, fmt.Sprint(i), 0).read(files(100, 1))
		}
		for i := 2; i <= racingFronts+1; i++ {
			_, taken := overtake(t, s, 0, 20*i)
			assert.Equal(t, i > racingFronts, len(taken) > 0, i)
		}
	})
}

func TestManyCrowdsHaveOneRacerEach(t *testing.T) {
	var all races
	now := time.Now()
	crowded := func(id uint64) *readingList { return &readingList{id: id, crowd: 1000} }
	for id := range uint64(100) {
		assert.Equal(t, 1, all.racers(&readingList{id: 100 + id}, now))
		assert.Equal(t, racingFronts, all.racers(crowded(0), now), "lists without a crowd don't count")
	}
	for id := range uint64(30) {
		all.racers(crowded(id), now)
	}
	assert.Equal(t, 1, all.racers(crowded(0), now))
	assert.Equal(t, racingFronts, all.racers(crowded(0), now.Add(2*raceLength)))
}
