package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// newSlowDesk has a queue of small files, and a disk whose reads end by hand.
func newSlowDesk(t *testing.T) *desk {
	d := newDesk(t)
	require.NoError(t, d.addLane(d.session, &lane{}))
	d.ask(waited, "1:storm", slices.Repeat(fileBlocks(noise, 1, 1), 8*maxReads))
	return d
}

// turn ends so many reads, and starts those that may start.
func (d *desk) turn(ends int) {
	for range ends {
		d.vacateLocked(d.started[slices.IndexFunc(d.started, (*request).express)])
	}
	d.linkCap.next = time.Time{}
	d.chooseLocked()
	d.linkCap.next, d.starting = time.Now().Add(time.Hour), nil
}

func TestSmallReadsLeaveOthersTheirTurnAtTheDisk(t *testing.T) {
	d := newSlowDesk(t)
	d.turn(0)
	require.Len(t, d.started, 2*maxReads)
	d.ask(background, "2:warm", fileBlocks(noise, 2, 1))
	for range 10 {
		d.turn(1)
	}
	assert.Nil(t, d.session.requests[d.tickets])
}

func TestADiffFindsFewReadsAheadOfItOnASlowDisk(t *testing.T) {
	d := newSlowDesk(t)
	done := d.ShareDisk()
	d.turn(0)
	assert.Len(t, d.started, 2*leastReads)
	d.diskUse.ended[0] = 100
	d.turn(0)
	assert.Len(t, d.started, 200)
	done()
	d.turn(0)
	assert.Len(t, d.started, 2*maxReads)
}

func TestNewcomersWithoutEndStarveNoJobOrUser(t *testing.T) {
	for _, class := range []pb.Class{waited, lookAhead, background} {
		for _, newcomer := range []string{"1:new-%d", "1%d:new"} {
			d := newDesk(t)
			d.ask(class, "1:old", fileBlocks(noise, 1, 1<<30))
			d.take(1024)
			served := 0
			for second := range 60 {
				d.ask(class, fmt.Sprintf(newcomer, second), fileBlocks(noise, 2+second, fileHead))
				d.ageStreamsLocked(time.Second, fileHead)
				served += d.take(fileHead / block.Size)["old"]
			}
			assert.GreaterOrEqual(t, served, 8, "%v, %s", class, newcomer)
		}
	}
}
