package view

import (
	"fmt"
	"os"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/trial"
)

func (v *View) trace() {
	if trial.Int("TRACE", 0) == 0 {
		return
	}
	_ = os.MkdirAll("/var/tmp/tr", 0o755)
	out, _ := os.Create(fmt.Sprint("/var/tmp/tr/", os.Getpid()))
	for start, last := time.Now(), ""; monitor.Sleep(v.ctx, 400*time.Millisecond) && v.stats.read.Load() < 690e6; {
		s := v.stats
		v.follow.Lock()
		state := v.follow.Trace()
		v.follow.Unlock()
		line := fmt.Sprintf("%s read %d miss %d/%dms listw %dms reg %d list %d run %d open %d job l%d r%d runner l%d r%d unread %d", state, s.read.Load()>>20, s.storeWaits.Load(), trial.Missing.Load()/1e6, s.listNanos.Load()/1e6,
			s.region.FetchedBytes.Load()>>20, s.list.FetchedBytes.Load()>>20, s.runner.FetchedBytes.Load()>>20, s.runnerOpened.Load(), trial.Job[1].Load(), trial.Job[15].Load(), trial.Runner[1].Load(), trial.Runner[15].Load(), v.host.memory.UnreadBytes()>>20)
		if line != last {
			fmt.Fprintf(out, "%.1f %s\n", time.Since(start).Seconds(), line)
		}
		last = line
	}
}
