package source

import (
	"fmt"
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// pathOfStub returns a path of the stub in the newest held snapshot that has it, or "".
func (s *daemon) pathOfStub(stub tree.Stub) string {
	for _, snapshot := range slices.Backward(s.readable.Load().snapshots) {
		r, err := s.catalog.At(snapshot.Version())
		if err != nil {
			continue
		}
		entry, err := r.Stat(stub.Ino)
		r.Close()
		if err == nil && entry.IsRegular() && entry.Stub() == stub {
			path := s.pathsOf(snapshot, []tree.Link{entry.Link})[0]
			return path[:min(len(path), namedBytes)]
		}
	}
	return ""
}

func (s *daemon) hungReadProblems() []*pb.Problem {
	paths, longest := s.link.Hung(time.Now())
	if len(paths) == 0 {
		return nil
	}
	const what = "reads at the source hang, and jobs wait for those files"
	return []*pb.Problem{{
		What:   fmt.Sprintf("%s: %s, for up to %s", what, namePaths(paths), longest.Round(time.Second)),
		Public: what,
		Remedy: "at the source, mend the disk or file server that has them; the reads then go on",
	}}
}
