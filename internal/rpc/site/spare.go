package site

import (
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/rpc/pb"
)

// spareTimeout is how long a store has to say what it can spare.
const spareTimeout = 2 * time.Second

// Spare returns how much more the stores can hydrate before one evicts what is in use. They fill evenly, so
// the fullest decides. One that doesn't answer is given nothing for now, and so doesn't count.
func (s *Site) Spare(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, spareTimeout)
	defer cancel()
	l, err := s.withStores(ctx)
	if err != nil {
		return 0
	}
	var mu sync.Mutex
	var each []int64
	var calls sync.WaitGroup
	for _, p := range l.stores {
		if !p.up() {
			continue
		}
		calls.Go(func() {
			if room, err := s.Store(p.address).Spare(ctx, &pb.Empty{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				each = append(each, room.Bytes)
			}
		})
	}
	calls.Wait()
	if len(each) == 0 {
		return 0
	}
	return slices.Min(each) * int64(len(each)) / int64(min(max(int(s.Latest().GetCopies()), 1), len(each)))
}
