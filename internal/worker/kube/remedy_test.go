package kube

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestAPodIsGivenARemedyThatWorks(t *testing.T) {
	for _, c := range []struct{ pin, remedy, want string }{
		{"k8s/ns/x", pb.OtherSubtrees, "cause; give the same subtrees"},
		{"k8s/ns/x", pb.BeginAfresh("k8s/ns/x"), `--subtree for each of "/a","/b"`},
		{"k8s-job/here/ns/j", pb.BeginAfresh("k8s-job/here/ns/j"), "cause; delete the Job"},
		{"", "try again", "cause; try again"},
	} {
		assert.ErrorContains(t, forPod(errors.New("cause; "+c.remedy), &pb.ViewRequest{Pin: c.pin, Subtree: []byte("a\x00b")}), c.want)
	}
}
