package storm

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/monitor"
)

const (
	// Bytes count after floorWarmUp, when TCP's windows are open.
	floorWarmUp, floorTime = time.Second, 2 * time.Second
	floorConnections       = 4
)

// Floor is what the network carries in plain TCP with nothing else running. The stores
// all read from the source. Meanwhile each worker machine reads from the next, so it
// sends as much as it receives.
type Floor struct {
	Measured       time.Time `json:"measured"`
	SourceToStores float64   `json:"source_to_stores_bytes_per_second"` // in all
	WorkerP50      float64   `json:"worker_to_worker_p50_bytes_per_second"`
	WorkerMin      float64   `json:"worker_to_worker_min_bytes_per_second"`
	SlowestWorker  string    `json:"slowest_receiver"`
	// Received has each worker machine's rate, by its name.
	Received map[string]float64 `json:"worker_machines_bytes_per_second"`
}

// serveFloor sends bytes to whoever connects, until it hangs up.
func serveFloor(address string) (io.Closer, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	noise := make([]byte, 256<<10)
	rand.Read(noise)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				for err := conn.SetDeadline(time.Now().Add(2 * (floorWarmUp + floorTime))); err == nil; {
					_, err = conn.Write(noise)
				}
			}()
		}
	}()
	return listener, nil
}

// measureFloor returns the bytes a second that this machine receives.
func (m *machine) measureFloor(ctx context.Context, present Machines) (float64, error) {
	from := m.Source
	if hasTree(m.role) {
		return 0, nil
	} else if m.role == worker {
		ring := slices.DeleteFunc(slices.Clone(m.Workers), func(machine int) bool { return !slices.Contains(present, machine) })
		from = ring[(slices.Index(ring, m.Index)+1)%len(ring)]
	}
	var received atomic.Int64
	for range floorConnections {
		conn, err := (&net.Dialer{Timeout: m.Wait}).DialContext(ctx, "tcp", m.address(from, floorPort))
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		go func() {
			buffer := make([]byte, 256<<10)
			for n, err := 0, error(nil); err == nil; received.Add(int64(n)) {
				n, err = conn.Read(buffer)
			}
		}()
	}
	monitor.Sleep(ctx, floorWarmUp)
	before, start := received.Load(), time.Now()
	monitor.Sleep(ctx, floorTime)
	return float64(received.Load()-before) / time.Since(start).Seconds(), ctx.Err()
}

// floorPath is where the floor of these machines is kept for later runs.
func (c *coordinator) floorPath() string {
	return filepath.Join(c.Dir, fmt.Sprintf("floor-%016x.json", xxh3.HashString(fmt.Sprint(c.Prefix, " ", c.Stores, " ", c.Workers))))
}

// savedFloor returns nil if there is none.
func (c *coordinator) savedFloor() (floor *Floor) {
	if text, err := os.ReadFile(c.floorPath()); err != nil || json.Unmarshal(text, &floor) != nil {
		return nil
	}
	return floor
}

func (c *coordinator) saveFloor(arrivals map[int]arrival) (*Floor, error) {
	floor := &Floor{Measured: time.Now().UTC(), Received: map[string]float64{}}
	for _, machine := range c.Stores {
		floor.SourceToStores += arrivals[machine].Rate
	}
	ring := slices.DeleteFunc(slices.Clone(c.Workers), func(machine int) bool { return arrivals[machine].Step == "" })
	slices.SortFunc(ring, func(a, b int) int { return int(arrivals[a].Rate - arrivals[b].Rate) })
	for _, machine := range ring {
		floor.Received[c.host(machine)] = arrivals[machine].Rate
	}
	if len(ring) > 0 {
		floor.WorkerP50, floor.WorkerMin, floor.SlowestWorker = arrivals[ring[len(ring)/2]].Rate, arrivals[ring[0]].Rate, c.host(ring[0])
	}
	return floor, writeJSON(c.floorPath(), floor)
}
