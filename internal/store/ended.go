package store

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/lru"
	"farsnap/internal/rpc/pb"
)

// A disk spares light jobs for a day, in up to half of its room, since a small warm ends before its job begins.
// A warm that needs more than the other half would evict its own files. So it has the stores give up those that have ended.

// maxFetchers bounds the accounts that a store remembers. The jobs of the others count as running.
const maxFetchers = 4096

// fetchers is the accounts that have lately asked for cold blocks. The disks know only their hashes.
type fetchers struct {
	mu       sync.Mutex
	accounts *lru.Cache[string, struct{}]
}

func (f *fetchers) note(account string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.accounts.Add(account, struct{}{})
}

func (f *fetchers) all() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.accounts.Keys()
}

func jobHash(account string) uint32 { return uint32(xxh3.HashString(account)) | 1 }

// MakeWay does nothing while the catalog nodes can't say which pins have ended.
func (v service) MakeWay(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	accounts := v.s.fetchers.all() // Their pins are older than the list below.
	if live := v.s.allPins(ctx); live.complete {
		running := map[string]bool{}
		for _, pin := range live.byID {
			running[pin.Job()] = true
		}
		var ended []uint32
		for _, account := range accounts {
			if user, job := pb.SplitAccount(account); user != "" && !running[job] {
				ended = append(ended, jobHash(account))
			}
		}
		v.s.disk.StopSparing(ended)
	}
	return &pb.Empty{}, nil
}
