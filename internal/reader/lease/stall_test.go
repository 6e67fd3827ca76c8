package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestWhenASnapshotIsFarBehind(t *testing.T) {
	now := time.Now()
	snapshot := func(number uint64, age time.Duration) *pb.Snapshot {
		return pb.FromSnapshot(tree.Snapshot{Number: number, Taken: now.Add(-age)})
	}
	for name, c := range map[string]struct {
		age    time.Duration
		source *pb.SourceNews
		want   string
	}{
		"no news":                 {6 * time.Hour, nil, "^$"},
		"the source has no newer": {6 * time.Hour, &pb.SourceNews{Newest: snapshot(7, 6*time.Hour)}, "^$"},
		"a usual lag":             {9 * time.Minute, &pb.SourceNews{Newest: snapshot(8, 4*time.Minute)}, "^$"},
		"a short outage":          {9 * time.Minute, &pb.SourceNews{Unreachable: true}, "^$"},
		"a long lag":              {6 * time.Hour, &pb.SourceNews{Newest: snapshot(9, time.Hour)}, "snapshot 7 is 6h0m0s old.* snapshot 9, which is 5h0m0s newer"},
		"a long outage":           {6 * time.Hour, &pb.SourceNews{Unreachable: true}, "6h0m0s old, and the source doesn't answer"},
	} {
		assert.Regexp(t, c.want, behind(&pb.PinReply{Pin: &pb.Pin{Snapshot: snapshot(7, c.age)}, Source: c.source}, now), name)
	}
}
