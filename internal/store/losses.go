package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// maxLosses bounds the jobs that are remembered.
const maxLosses = 1024

// losses lists the jobs whose reads were told that a block is gone. Where both copies went with
// their labels, as when all stores are restored, nothing else shows that an evacuated pin is hurt.
type losses struct {
	mu   sync.Mutex
	jobs map[string]bool // by pb.Pin.Account
}

func (l *losses) note(job string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.jobs == nil {
		l.jobs = map[string]bool{}
	}
	if len(l.jobs) < maxLosses {
		l.jobs[job] = true
	}
}

func (l *losses) take() (jobs map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	jobs, l.jobs = l.jobs, nil
	return jobs
}

// reportLosses names those pins until they end, or the stores change and may have the blocks again.
// The source names the pins whose holds are broken, and the catalog nodes those that moved after that.
func (s *Store) reportLosses(ctx context.Context) {
	hurt, state := map[string]string{}, "" // jobs, by pin
	for monitor.Sleep(ctx, s.timing.release) {
		if now := s.keptState(s.roster.Load()); now != state {
			clear(hurt)
			state = now
		}
		if jobs := s.losses.take(); len(jobs)+len(hurt) > 0 {
			reply, err := s.site.Control().Pins(ctx, &pb.Empty{})
			if err != nil {
				continue
			}
			still, accounts := map[string]string{}, slices.Collect(maps.Keys(jobs))
			for _, pin := range reply.Pins {
				if pin.Hold > pin.Snapshot.GetNumber() && !pin.LostFiles && (hurt[pin.Id] != "" || slices.ContainsFunc(accounts, pin.MayCharge)) {
					still[pin.Id] = pin.Job()
				}
			}
			hurt = still
		}
		var err error
		if len(hurt) > 0 {
			err = fmt.Errorf("reads of %d evacuated pins, such as %q, fail: no store has their blocks", len(hurt), slices.Min(slices.Collect(maps.Values(hurt))))
		}
		s.setTrouble(ctx, "serve all evacuated data", "restart those jobs on new pins, and end the old ones", err)
	}
}
