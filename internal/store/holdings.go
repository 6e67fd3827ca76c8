package store

import (
	"slices"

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
	inodes, err := inodesOf(request.InodeSteps)
	if err != nil {
		return err
	}
	unseen := v.s.disk.Unseen()
	err = v.s.disk.Holdings(inodes, func(ids []block.ID) error {
		if ids = slices.DeleteFunc(ids, block.ID.IsMap); len(ids) == 0 {
			return nil
		}
		return stream.Send(&pb.HoldingsReply{Ids: block.PackIDs(ids)})
	})
	if err == nil && unseen != nil && request.Whole {
		return status.Error(codes.Aborted, unseen.Error())
	}
	return err
}

// inodesOf takes each inode less the one before.
func inodesOf(steps []uint64) ([]tree.Ino, error) {
	inodes, last := make([]tree.Ino, len(steps)), tree.Ino(0)
	for i, step := range steps {
		if inodes[i] = last + tree.Ino(step); inodes[i] < last {
			return nil, status.Error(codes.InvalidArgument, "the request names an inode that no file can have")
		}
		last = inodes[i]
	}
	return inodes, nil
}
