package fresh

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// world has a site, a source and requests, which take steps in any order. Its clock counts the steps.
type world struct {
	Rounds
	kind            Kind
	step            int64
	copyBegan, site int64   // as of when the copy under way, and the site's newest snapshot, have the tree
	published       []int64 // the same for the source's, by number
	taking          int64
}

func (w *world) advanceSource(fails bool) {
	last := w.published[len(w.published)-1]
	switch {
	case !w.running:
		w.Begin()
		w.taking = 0
	case w.taking != 0:
		if !fails && w.taking != last {
			w.published = append(w.published, w.taking)
		}
		w.End(time.Time{}, !fails, uint64(len(w.published)-1))
	case w.kind != Own && w.site == last && fails: // A driver may adopt the same again.
		w.taking = last
		w.Took(driver.Snapshot{Age: driver.Age{Time: time.Unix(last, 0)}, Gradual: w.kind == Copied}, nil, driver.Age{Time: time.Unix(last, 0)})
	case w.kind != Own && w.site == last:
		w.taking = last
		w.Took(driver.Snapshot{}, driver.ErrNothingNew, driver.Age{})
	default:
		if w.taking = w.site; w.kind == Own {
			w.taking = w.step
		}
		w.Took(driver.Snapshot{Age: driver.Age{Live: w.kind == Own, Time: time.Unix(w.taking, 0)}, Gradual: w.kind == Copied}, nil, driver.Age{Time: time.Unix(last, 0)})
	}
}

func TestNoRequestGetsATreeFromBeforeIt(t *testing.T) {
	for _, kind := range []Kind{Own, Adopted, Copied} {
		random := rand.New(rand.NewPCG(uint64(kind), 0))
		w := &world{Rounds: New(0), kind: kind, site: 1, copyBegan: 2, published: []int64{1}}
		waiting, served := map[int64]*pb.Ticket{}, 0
		for w.step = 3; w.step < 20_000; w.step++ {
			switch dice := random.IntN(10); {
			case dice == 0:
				waiting[w.step] = w.Next()
			case dice == 1 && kind == Copied:
				w.site, w.copyBegan = w.copyBegan, w.step
			case dice == 1:
				w.site = w.step
			default:
				w.advanceSource(dice == 2)
			}
			head := uint64(max(len(w.published)-1-random.IntN(3), 0))
			round, snapshot := w.ServedBy(head)
			for asked, ticket := range waiting {
				if ticket.Round <= round {
					require.LessOrEqual(t, snapshot, head)
					require.Greater(t, w.published[snapshot], asked, "kind %d", kind)
					served++
					delete(waiting, asked)
				}
			}
		}
		assert.Greater(t, served, 1500, "kind %d", kind)
		assert.Less(t, len(waiting), 20, "kind %d", kind)
	}
}

func TestAFloodOfRequestsCausesOneSnapshotInEachInterval(t *testing.T) {
	r, taken := New(30*time.Second), uint64(0)
	for second := range int64(300) {
		now := time.Unix(1e9+second, 0)
		if r.Ask(now, &pb.Ticket{Run: r.run, Round: 1 << 60}, true); r.Due() {
			taken++
			r.Begin()
			r.Took(driver.Snapshot{Age: driver.Age{Live: true}}, nil, driver.Age{})
			r.End(now, true, taken)
		}
	}
	assert.EqualValues(t, 10, taken)
	r.Ask(time.Unix(2e9, 0), &pb.Ticket{Run: r.run, Round: r.begun}, false)
	assert.False(t, r.Due(), "that ticket has its snapshot")

	old := r.Next()
	r.Restart()
	assert.NotEqual(t, old.Run, r.Next().Run)
	assert.Zero(t, r.Taken())
}
