package listing

import (
	"context"
	"math/bits"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// maxMeasured is the most entries that Measure counts.
const maxMeasured = 262144

// Measure implements pb.CatalogServer.
func (s *Service) Measure(_ context.Context, req *pb.MeasureRequest) (*pb.MeasureReply, error) {
	at := place{snapshot: req.GetSnapshot().Tree(), dir: tree.Ino(req.GetDir())}
	if err := s.require(at.snapshot); err != nil {
		return nil, err
	}
	reply, err := s.measures.get(at, s.measure)
	if err != nil {
		return nil, unavailable(err)
	}
	return reply, nil
}

func (s *Service) measure(at place) (*pb.MeasureReply, int, error) {
	r, err := s.catalog.At(at.snapshot)
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	reply := &pb.MeasureReply{}
	for dirs := []tree.Ino{at.dir}; len(dirs) > 0; dirs = dirs[1:] {
		err := r.List(dirs[0], "", func(_ []byte, a *tree.Attr) bool {
			if a.IsDir() {
				dirs = append(dirs, a.Ino)
			} else if a.IsRegular() {
				class := bits.Len64(uint64(a.Size))
				for len(reply.Files) <= class {
					reply.Files, reply.Bytes = append(reply.Files, 0), append(reply.Bytes, 0)
				}
				reply.Files[class]++
				reply.Bytes[class] += a.Size
			}
			reply.Entries++
			return reply.Entries <= maxMeasured
		})
		if err != nil || reply.Entries > maxMeasured {
			return &pb.MeasureReply{TooLarge: true}, 0, err
		}
	}
	return reply, 16 * cap(reply.Files), nil
}
