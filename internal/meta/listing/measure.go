package listing

import (
	"context"
	"fmt"
	"math/bits"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// maxMeasured is the most entries that Measure counts.
const maxMeasured = 262144

type subtree struct {
	snapshot tree.Version
	dir      tree.Ino
}

// Measure implements pb.CatalogServer.
func (s *Service) Measure(_ context.Context, req *pb.MeasureRequest) (*pb.MeasureReply, error) {
	at := subtree{snapshot: req.GetSnapshot().Tree(), dir: tree.Ino(req.GetDir())}
	if !s.catalog.Has(at.snapshot) { // The cache mustn't answer for one that has been dropped.
		return nil, unavailable(fmt.Errorf("%w: %d", catalog.ErrNoSnapshot, at.snapshot.Number))
	}
	reply, err := s.measures.get(at, s.measure)
	if err != nil {
		return nil, unavailable(err)
	}
	return reply, nil
}

func (s *Service) measure(at subtree) (*pb.MeasureReply, int, error) {
	loads.Inc()
	r, err := s.catalog.At(at.snapshot)
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	reply := &pb.MeasureReply{}
	for dirs := []tree.Ino{at.dir}; len(dirs) > 0; dirs = dirs[1:] {
		err := r.List(dirs[0], "", func(_ []byte, a *tree.Attr) bool {
			if a.IsDir() && !a.IsUnreadable() {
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
