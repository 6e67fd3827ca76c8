package view

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

func TestARunnerGetsOnlyItsOwnUsersNames(t *testing.T) {
	steps := []list.Step{{Path: "own"}, {Path: "another's"}, {Path: "nobody's"}}
	segments, _ := stepsOf(&pb.FollowReply{Lengths: []int32{3}, Names: [][]byte{list.PackSteps(steps)}, Authors: []uint64{1, 8}}, 1)
	assert.Equal(t, [][]list.Step{{{Path: "own"}, {}, {}}}, segments)
}

func TestAUsersCountersDoNotDependOnWhatAListHasBroughtInVain(t *testing.T) {
	shown := func(unread int64) []int64 {
		s := Redact(Stats{SiteBytes: 700 + unread, listBytes: 200 + unread, Prefetch: PrefetchStats{List: Prefetched{300 + unread, 300}}})
		return []int64{s.SiteBytes, s.Prefetch.List.FetchedBytes}
	}
	assert.Equal(t, shown(0), shown(12345))
}
