package link

import (
	"fmt"
	"os"
	"strconv"
)

func trialMiB(name string) int64 { n, _ := strconv.Atoi(os.Getenv(name)); return int64(n) << 20 }

var (
	trialTolerance, trialFloor    = float64(trialMiB("X_TOL")>>20) / 100, float64(trialMiB("X_FLOOR")>>20) / 100
	trialWindow, trialStoreWindow = trialMiB("X_WIN"), trialMiB("X_SWIN")
	trial                         struct{ ticks, empty, window, other, parked, inFlight, limit, queued, reading, acked, trip, trips, all, again, periods, heavy int64 }
)

func (s *Server) trialTickLocked() {
	t := &trial
	if _, ok := s.queue.Next(); !ok {
		t.empty++
	} else if s.inFlight >= s.window.limit() {
		t.window++
	} else {
		t.other++
	}
	for _, se := range s.sessions {
		if len(se.parked) > 0 {
			t.parked++
		}
	}
	t.inFlight, t.limit, t.queued, t.reading = t.inFlight+s.inFlight, t.limit+s.window.limit(), t.queued+int64(s.queued), t.reading+s.reading
	if t.ticks++; t.ticks == 20 {
		if f, err := os.OpenFile(os.Getenv("X_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil && t.acked > 20e6 {
			fmt.Fprintf(f, "%d %d %d %d %d %d %d\n", t.acked/1e6, t.inFlight/20e6, t.trip/max(1, t.trips), 100*t.again/max(1, t.all), t.periods, t.heavy, t.queued/20)
			f.Close()
		}
		*t = struct{ ticks, empty, window, other, parked, inFlight, limit, queued, reading, acked, trip, trips, all, again, periods, heavy int64 }{}
	}
}
