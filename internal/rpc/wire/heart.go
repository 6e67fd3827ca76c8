package wire

import (
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/strain"
	"farsnap/internal/rpc/pb"
)

// beatSpacing keeps all of a server's beats to about a tenth of a core.
const beatSpacing = 250 * time.Microsecond

// heart serves pb.Heart. A beat waits for no lock, disk or turn that calls wait for.
type heart struct {
	pb.UnimplementedHeartServer
	listeners atomic.Int64
	strain    strain.Meter
	stuck     func() bool
}

// ReportStuck has the server's heartbeats carry what stuck returns. It comes before Serve, and stuck mustn't wait.
func (s *Server) ReportStuck(stuck func() bool) { s.heart.stuck = stuck }

func (h *heart) Listen(_ *pb.Empty, stream pb.Heart_ListenServer) error {
	h.listeners.Add(1)
	defer h.listeners.Add(-1)
	for {
		_, delay := h.strain.Delay()
		next := min(max(pb.BeatAfter(delay), time.Duration(h.listeners.Load())*beatSpacing), pb.LongestHeartbeat)
		err := stream.Send(&pb.HeartBeat{NextMillis: next.Milliseconds(), DelayMillis: delay.Milliseconds(), Stuck: h.stuck != nil && h.stuck()})
		if err != nil || !monitor.Sleep(stream.Context(), next) {
			return err
		}
	}
}
