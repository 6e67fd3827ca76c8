package driver

import (
	"fmt"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
)

// SpaceOf returns the size and free space of the file system that has path, with
// nothing known of its snapshots.
func SpaceOf(path string) (Space, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(path, &st); err != nil {
		return Space{}, fmt.Errorf("read the free space of %s: %w", path, err)
	}
	return SpaceIn(&st), nil
}

// SpaceIn is SpaceOf for a file system that has answered.
func SpaceIn(st *unix.Statfs_t) Space {
	if st.Blocks == 0 {
		return Space{Held: -1, Doubt: fmt.Errorf("%w: their file system gives no size", ErrUnmeasured)}
	}
	return Space{Total: int64(st.Blocks) * st.Frsize, Free: int64(st.Bavail) * st.Frsize, Held: -1}
}

// Only returns the figures for the snapshots that stay. Held becomes the least
// that they can cost, since they may share data with the others. A quota gains the rest as free space.
func (s Space) Only(staying map[uuid.UUID]bool) Space {
	all := s.Snapshots
	s.Snapshots = map[uuid.UUID]SnapshotSpace{}
	for id, cost := range all {
		if staying[id] {
			s.Snapshots[id] = cost
		} else {
			s.Held = max(s.Held-cost.Referenced, 0)
		}
	}
	s.Quotas = slices.Clone(s.Quotas)
	for i, q := range s.Quotas {
		s.Quotas[i].Space = q.Only(staying)
		s.Quotas[i].Free += q.Held - s.Quotas[i].Held
	}
	return s
}
