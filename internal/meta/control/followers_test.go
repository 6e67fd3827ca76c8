package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAWorkerThatConnectsAgainIsListedOnce(t *testing.T) {
	var since []int64
	for _, w := range newestOfEach([]*pb.Worker{{Follower: "a", SinceUnix: 2}, {Follower: "a", SinceUnix: 1}, {Follower: "b", SinceUnix: 3}, {SinceUnix: 4}, {SinceUnix: 5}}) {
		since = append(since, w.SinceUnix)
	}
	require.Equal(t, []int64{2, 3, 4, 5}, since)
}
