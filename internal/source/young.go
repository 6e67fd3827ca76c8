package source

import (
	"log/slog"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// youngFile says that the catalog began empty, and that no site's stores have yet shown its numbers to be free.
// After a restart, that tells it from an old copy: see takeFunc. Only a driver.Repeater has a use for it.
const youngFile = "young"

// loadYoung has this run go on as the one that began the catalog would.
func (s *daemon) loadYoung() {
	s.loop.young = s.hasFlag(youngFile)
	s.loop.youngNoted = s.loop.young
}

func (s *daemon) setYoungLocked(young bool) {
	s.loop.young = young
	s.noteYoungLocked(young)
}

// hearStoresLocked follows each word of a site's. Stores speak one by one, so the file may have to come back.
func (s *daemon) hearStoresLocked(req *pb.SyncRequest) {
	if s.loop.seen > s.history.Newest().Number {
		s.noteYoungLocked(s.loop.young)
	} else if req.Complete && req.NewestPin.GetStores() > 0 && req.Head.GetNumber() > 0 {
		s.noteYoungLocked(false)
	}
}

func (s *daemon) noteYoungLocked(young bool) {
	if _, ok := s.driver.(driver.Repeater); !ok || young == s.loop.youngNoted {
		return
	}
	s.loop.youngNoted = young
	if err := s.setFlag(youngFile, young); err != nil {
		slog.Warn("can't record whether the catalog is new; check source.dir", "error", err)
	}
}
