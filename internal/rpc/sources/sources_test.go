package sources

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

func TestTheFinderFollowsTheLatestTaker(t *testing.T) {
	cfg := &config.Config{Destination: &config.Destination{Source: "a"}, Node: &config.Node{Dir: t.TempDir()}}
	f := Open(cfg, nil)
	hear := func(from, taker string, reign uint64) string {
		f.hearLocked(from, &pb.SourceMachines{Takes: from == taker, Taker: taker, Reign: reign, Machines: []*pb.SourceMachine{{Address: "a"}, {Address: "b"}, {Address: "c"}}})
		return f.Machines().Taker
	}
	assert.Equal(t, Machines{Taker: "a", All: []string{"a"}}, f.Machines())
	assert.Equal(t, "a", hear("a", "a", 1))
	first := f.tenure
	assert.Equal(t, "b", hear("b", "b", 2))
	assert.Error(t, first.Err(), "the connections to the first are closed")
	assert.Equal(t, "b", hear("a", "a", 1), "the first wakes")
	assert.Equal(t, "b", hear("c", "a", 1), "a reader lags")
	f.hearLocked("a", nil)
	f.hearLocked("b", nil)
	assert.Equal(t, "d", hear("c", "d", 3), "only a reader knows of the next")

	f.save(f.known)
	assert.Equal(t, Machines{Taker: "d", All: []string{"a", "b", "c", "d"}, Several: true}, Open(cfg, nil).Machines())
	cfg.Destination.Source = "another"
	assert.Equal(t, []string{"another"}, Open(cfg, nil).Machines().All)

	f.hearLocked("a", &pb.SourceMachines{Takes: true})
	assert.Equal(t, Machines{Taker: "a", All: []string{"a"}}, f.Machines(), "the source is single again")
}
