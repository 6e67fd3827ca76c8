package btrfs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/source/driver"
)

const (
	// spaceWait is how long Space waits for a measurement.
	spaceWait = time.Second
	// While the holds stay the same, only the site's own deletions change their
	// cost. The meter then rests this many times as long as it last worked.
	restFactor = 50
)

// meter measures the holds in the background, one measurement at a time.
type meter struct {
	mu      sync.Mutex
	running chan struct{} // closed when the measurement ends
	cancel  context.CancelFunc
	last    map[uuid.UUID]driver.SnapshotSpace
	held    int64
	err     error
	due     time.Time

	// dropped belongs to the running measurement.
	dropped map[[2]uuid.UUID]sample
}

// Space implements driver.Driver. It doesn't use quota groups, which can't
// follow a changing set of snapshots without rescanning the file system.
func (d *Driver) Space(ctx context.Context) (driver.Space, error) {
	holds, err := d.holds()
	if err != nil {
		return driver.Space{}, err
	}
	holds = slices.DeleteFunc(holds, func(h hold) bool { return h.Doubt != nil })
	freeing, err := d.freeing.check(d.dir())
	if err != nil {
		return driver.Space{}, err
	}
	space, err := driver.SpaceOf(fmt.Sprintf("/proc/self/fd/%d", d.dir().Fd())) // The directory may have moved.
	if err != nil {
		return space, err
	}
	space.Freeing = freeing
	select {
	case <-d.startMeter(holds):
	case <-time.After(spaceWait):
	case <-ctx.Done():
		return space, ctx.Err()
	}
	m := &d.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last != nil {
		// Counting what has been released since would cost a job its hold.
		staying := map[uuid.UUID]bool{}
		for _, h := range holds {
			staying[h.UUID] = true
		}
		space.Held, space.Snapshots = m.held, m.last
		space = space.Only(staying)
	}
	return space, m.err
}

// measuredLocked counts the holds that the last measurement covers.
func (m *meter) measuredLocked(holds []hold) int {
	return len(slices.DeleteFunc(slices.Clone(holds), func(h hold) bool { _, ok := m.last[h.UUID]; return !ok }))
}

// startMeter starts a measurement if one is due, and returns a channel that is
// closed once none is running.
func (d *Driver) startMeter(holds []hold) <-chan struct{} {
	m := &d.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	current := len(holds) == len(m.last) && m.measuredLocked(holds) == len(holds) && time.Now().Before(m.due)
	if m.cancel != nil || current {
		return m.running
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.running, m.cancel = make(chan struct{}), cancel
	go func() {
		defer cancel()
		extents, err := d.candidates(ctx, holds)
		start := time.Now()
		var held int64
		var costs map[uuid.UUID]driver.SnapshotSpace
		if err == nil {
			held, costs, err = d.charge(ctx, holds, extents)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.last, m.held, m.err, m.due = costs, held, ignoreOutdated(err), time.Now().Add(restFactor*time.Since(start))
		m.cancel = nil
		close(m.running)
	}()
	return m.running
}

func (m *meter) stop() {
	m.mu.Lock()
	running, cancel := m.running, m.cancel
	m.mu.Unlock()
	if cancel != nil {
		cancel()
		<-running
	}
}
