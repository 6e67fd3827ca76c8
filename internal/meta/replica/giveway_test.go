package replica

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/pace"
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

func TestALeaderWithSlowSyncsGivesWayOnlyToAFasterNode(t *testing.T) {
	r, judge := leader("1", "1", "1", "1"), &pace.Judge{Harmless: harmlessSync}
	r.leading, r.reachesSource, r.reachesStores, r.askedAt = true, true, true, time.Now().Add(time.Hour)
	b, c := r.neighbours["b"], r.neighbours["c"]
	b.canLead, c.canLead = true, true
	sync := func(own, others time.Duration) {
		b.syncTime, c.syncTime = others, others
		for range 40 {
			r.noteSync(judge, own)
		}
	}
	sync(200*time.Millisecond, 150*time.Millisecond)
	assert.Empty(t, r.successorsLocked(), "all are slow")
	sync(200*time.Millisecond, time.Millisecond)
	assert.Equal(t, []string{"b", "c"}, r.successorsLocked())
	assert.Contains(t, r.slowDisk.GetWhat(), "has a slow disk")
	b.slowDisk, c.canLead = true, false
	assert.Empty(t, r.successorsLocked(), "the other is no better")
	r.reachesSource = false
	assert.Equal(t, []string{"b"}, r.successorsLocked(), "a slow leader is better than none")
	r.reachesSource, c.canLead = true, true
	sync(2*time.Millisecond, time.Millisecond)
	assert.Empty(t, r.successorsLocked())
	assert.Nil(t, r.slowDisk)
}

func TestALeaderWhoseSnapshotsReachNobodyGivesWay(t *testing.T) {
	follower := leader("1", "1", "1 2", "1")
	fetching := step{fetch: follower.neighbours["b"].snapshots.Newest(), sender: "c"}
	follower.noteSupply(fetching, time.Minute, false)
	assert.Empty(t, follower.starvedBy, "the sender waits for the source")
	fetching.sender = "b"
	follower.noteSupply(fetching, time.Minute, false)
	assert.Equal(t, "b", follower.starvedBy)

	r := leader("1", "1", "1", "1")
	r.leading, r.reachesSource, r.reachesStores, r.askedAt = true, true, true, time.Now().Add(time.Hour)
	r.neighbours["c"].canLead, r.neighbours["c"].starvedBy = true, r.cfg.Node.Name
	assert.Empty(t, r.successorsLocked(), "it still feeds a majority")
	r.neighbours["b"].starvedBy = r.cfg.Node.Name
	assert.Equal(t, []string{"c"}, r.successorsLocked())
}

func TestAPauseOfTheProcessIsNoHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks, noted := []time.Duration{0, 12, 0, 8, 9}, []time.Duration(nil)
		ctx, cancel := context.WithTimeout(t.Context(), 5*heartbeat+heartbeat/2)
		defer cancel()
		watchStuck(ctx, func(d time.Duration) { noted = append(noted, d/time.Second) }, func() time.Duration { return looks[len(noted)] * time.Second })
		assert.Equal(t, []time.Duration{0, 1, 0, 1, 9}, noted)
	})
}
