package store

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/lru"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A disk spares light jobs for a day, in up to half of its room, since a small warm ends before its job begins.
// A warm that needs more than the other half would evict its own files. So it has the stores give up those that have ended.

// maxFetchers bounds the accounts that a store remembers. The jobs of the others count as running.
const maxFetchers = 4096

const fetchersFile, fetchersFormat = "fetchers.json", 1

// fetchers is the accounts that have lately asked for cold blocks. The disks know only their hashes.
type fetchers struct {
	path    string
	unsaved atomic.Bool

	mu       sync.Mutex
	accounts *lru.Cache[string, bool] // true if it has read some of those since the start, which a warm doesn't
}

// load takes the accounts from before a restart. They are only a hint, so a file that can't be read counts as absent.
func (f *fetchers) load(dir string) {
	f.path, f.accounts = filepath.Join(dir, fetchersFile), lru.New[string, bool](maxFetchers)
	var saved [][]byte // A pin's name needn't be UTF-8.
	if durable.Load(f.path, fetchersFormat, &saved) == nil {
		for _, account := range saved {
			f.accounts.Add(string(account), false)
		}
	}
}

func (f *fetchers) save() {
	if !f.unsaved.Swap(false) {
		return
	}
	var accounts [][]byte
	for _, account := range f.all() {
		accounts = append(accounts, []byte(account))
	}
	if durable.Save(f.path, fetchersFormat, accounts) != nil { // rememberStores reports that disk.
		f.unsaved.Store(true)
	}
}

func (s *Store) rememberFetchers(ctx context.Context) {
	defer s.fetchers.save()
	for monitor.Sleep(ctx, s.timing.release) {
		s.fetchers.save()
	}
}

func (f *fetchers) note(account string, reads bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	hasRead, known := f.accounts.Peek(account)
	if !known {
		f.unsaved.Store(true)
	}
	f.accounts.Add(account, hasRead || reads)
}

func (f *fetchers) hasRead(account string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	hasRead, _ := f.accounts.Peek(account)
	return hasRead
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
