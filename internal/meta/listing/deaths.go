package listing

import (
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// maxDeaths bounds the inodes in one reply.
const maxDeaths = 1 << 18

// addDeaths answers pb.DeadRequest.Since.
func (s *Service) addDeaths(since *pb.DeathMark, reply *pb.DeadReply) {
	inodes, next, reaches := s.catalog.Deaths(catalog.DeathMark{List: since.GetList(), At: since.GetAt()}, maxDeaths)
	reply.Next, reply.Reaches = &pb.DeathMark{List: next.List, At: next.At}, reaches
	last := tree.Ino(0)
	for _, ino := range inodes {
		reply.InodeSteps, last = append(reply.InodeSteps, uint64(ino-last)), ino
	}
}
