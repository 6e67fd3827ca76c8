package store

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/rpc/pb"
)

// fatesLifetime is how long a look at the pins serves for Spare.
const fatesLifetime = 10 * time.Second

// fates says what has become of the jobs whose blocks the disks have, by their hashes.
type fates struct {
	mu      sync.Mutex
	at      time.Time
	running map[uint32]bool // false for one that has read for itself, and ended. An ended warm isn't listed
}

// Spare counts on the blocks of jobs that have ended, and on those that were warmed over a day ago for no pin that lives.
func (v service) Spare(ctx context.Context, _ *pb.Empty) (*pb.SpareRoom, error) {
	running := v.s.runningJobs(ctx)
	return &pb.SpareRoom{Bytes: v.s.disk.Spare(func(job uint32, lately bool) bool {
		runs, known := running[job]
		return runs || !known && lately || running == nil
	})}, nil
}

// runningJobs returns fates.running, or nil while the catalog nodes can't say which pins have ended.
func (s *Store) runningJobs(ctx context.Context) map[uint32]bool {
	f := &s.fates
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.at) < fatesLifetime {
		return f.running
	}
	accounts := s.fetchers.all() // Their pins are older than the list below.
	live := s.allPins(ctx)
	if !live.complete {
		return nil
	}
	f.at, f.running = time.Now(), map[uint32]bool{jobHash(pb.StoresAccount): false}
	jobs := map[string]bool{}
	for _, pin := range live.byID {
		jobs[pin.Job()], f.running[jobHash(pin.AccountOf(pin.Owner.GetUid()))] = true, true
	}
	for _, account := range accounts {
		if _, job := pb.SplitAccount(account); jobs[job] || s.fetchers.hasRead(account) {
			f.running[jobHash(account)] = jobs[job]
		}
	}
	return f.running
}
