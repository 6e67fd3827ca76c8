package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestALeaderWhoseDiskHangsGivesWayOnlyToANodeThatCanLead(t *testing.T) {
	r := leader("1", "1", "1", "1")
	r.leading, r.reachesSource, r.reachesStores, r.askedAt = true, true, true, time.Now().Add(time.Hour)
	r.neighbours["c"].canLead = true
	r.noteDisk(hangLimit)
	assert.Empty(t, r.successorsLocked(), "it is only slow")
	r.noteDisk(hangLimit + time.Second)
	assert.Equal(t, []string{"c"}, r.successorsLocked())
	assert.Contains(t, fmt.Sprint(r.failures.List()), "hangs")
	r.noteDisk(0)
	assert.Empty(t, r.successorsLocked())
	assert.Empty(t, r.failures.List())
}

func TestANodeThatKeepsGivingWayWaitsLongerEachTime(t *testing.T) {
	var p patience
	now, times := time.Now(), 0
	assert.Equal(t, giveWayAfter, p.at(now))
	for end := now.Add(time.Hour); now.Before(end); times++ {
		now = now.Add(p.at(now))
		p.gaveWay(now)
	}
	assert.Less(t, times, 20)
	assert.Equal(t, longestPatience, p.at(now))
	assert.Equal(t, giveWayAfter, p.at(now.Add(calm)))
}
