package kube

import (
	"fmt"
	"strings"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// forPod replaces those of the destination's remedies that suit only the command line.
func forPod(refusal error, request *pb.ViewRequest) error {
	if cause, _, found := strings.Cut(refusal.Error(), pb.OtherSubtrees); found {
		return fmt.Errorf("%sgive the same subtrees, or name another pin", cause)
	}
	cause, _, ended := strings.Cut(refusal.Error(), pb.BeginAfresh(request.Pin))
	if !ended {
		return refusal
	} else if strings.HasPrefix(request.Pin, jobPrefix) { // Beginning it afresh would give the Job a second tree.
		return fmt.Errorf("%sdelete the Job, and create it again", cause)
	}
	return fmt.Errorf("%sname another pin, or have root start it on the newest snapshot with `farsnap pin %s` and a --subtree for each of %s",
		cause, request.Pin, tree.Subtrees(request.Subtree).Quoted())
}
