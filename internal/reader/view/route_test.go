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
