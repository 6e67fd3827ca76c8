package joblist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

func TestLostLateAndRepeatedChangesLeaveTheCountRight(t *testing.T) {
	var lists Lists
	on := func(name string, hold uint64) *pb.HeldJob {
		return &pb.HeldJob{Claim: &pb.Claim{Job: name, Snapshot: 1}, Holds: []uint64{hold}}
	}
	shown := func() (words []string) {
		hold := &pb.Hold{Number: 1, Destinations: []string{"east"}, Pins: []*pb.Claim{{Job: "a", Snapshot: 1}, {Snapshot: 1, Unnamed: 2}}}
		for _, pin := range lists.Name([]*pb.Hold{hold})[0].Pins {
			words = append(words, fmt.Sprint(pin.Job, pin.Unnamed))
		}
		return words
	}
	first := &pb.JobNames{Name: "east", Version: 1, Jobs: map[string]*pb.HeldJob{"a": on("a", 1), "b": on("b", 1), "moved": on("moved", 2)}}
	second := &pb.JobNames{Name: "east", Replaces: 1, Version: 2, Jobs: map[string]*pb.HeldJob{"b": {}, "c": on("c", 1), "d": on("d", 1)}}
	require.NoError(t, lists.Change(&pb.JobNames{Name: "west", Version: 1, Jobs: map[string]*pb.HeldJob{"w": on("w", 1)}}))
	require.Equal(t, codes.Aborted, status.Code(lists.Change(second)), "the first was lost")
	require.Equal(t, []string{"a0", "2"}, shown())

	require.NoError(t, lists.Change(first))
	require.Equal(t, []string{"a0", "1", "b0"}, shown())
	require.NoError(t, lists.Change(second))
	require.Equal(t, codes.Aborted, status.Code(lists.Change(second)))
	require.Equal(t, []string{"a0", "c0", "d0"}, shown())
}
