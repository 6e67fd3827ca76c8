package store

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const maxCallInodes = 65536

func (v service) Holdings(request *pb.HoldingsRequest, stream pb.Store_HoldingsServer) error {
	if len(request.InodeSteps) > maxCallInodes {
		return status.Errorf(codes.InvalidArgument, "a call may name at most %d inodes", maxCallInodes)
	}
	inodes, last := make([]tree.Ino, len(request.InodeSteps)), tree.Ino(0)
	for i, step := range request.InodeSteps {
		if inodes[i] = last + tree.Ino(step); inodes[i] < last {
			return status.Error(codes.InvalidArgument, "the request names an inode that no file can have")
		}
		last = inodes[i]
	}
	return v.s.disk.Holdings(inodes, func(ids []block.ID) error {
		return stream.Send(&pb.HoldingsReply{Ids: block.PackIDs(ids)})
	})
}
