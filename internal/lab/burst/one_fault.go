package burst

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
)

// Roles are the machines that a single fault can hit: the worker furthest ahead, the one that has
// passed most on, a store, which is also the root of part of each feed, the leading catalog node,
// the one that takes the reading lists' reports, the source, and another of its machines.
var Roles = []string{"front", "parent", "store", "leader", "home", lab.Source, lab.Reader}

// sourceAway is how long a fault of the whole source lasts. The others last as long as the burst.
const sourceAway = 5 * time.Second

// strikeOne makes the run's single fault.
func (r *run) strikeOne(ctx context.Context, front int, workers children, start time.Time) error {
	name, isNode := map[string]string{"store": "store-0", "leader": r.leader, "home": "catalog-0", lab.Source: lab.Source, lab.Reader: "reader-0"}[r.Fault.Role]
	if !isNode {
		worker := front
		if r.Fault.Role == "parent" {
			worker = r.busiestParent(ctx)
		}
		name = WorkerName(worker)
		workers.tell([]int{worker})
	}
	r.report.Killed = &Killed{Fault: fmt.Sprint(r.Fault.Harm, " ", name), Seconds: *since(start)}
	r.say("Fault: %v.", r.report.Killed)
	end, err := r.cluster.Strike(ctx, r.Fault.Harm, name)
	if err != nil {
		return err
	}
	r.endFaults = sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), r.Timeout)
		defer cancel()
		return end(ctx)
	})
	if name == lab.Source && (r.Lab.Readers == 0 || r.Fault.Harm == lab.Cut) {
		go func(end func() error) {
			monitor.Sleep(ctx, sourceAway)
			_ = end() // The round gets the error too.
		}(r.endFaults)
	}
	return nil
}

func (r *run) busiestParent(ctx context.Context) (worker int) {
	served := make([]float64, r.Mounts)
	var asking sync.WaitGroup
	for worker := range served {
		asking.Go(func() {
			metrics, _ := r.cluster.Metrics(ctx, WorkerName(worker)) // One that doesn't answer isn't chosen.
			served[worker] = metrics["farsnap_neighbour_served_bytes_total"]
		})
	}
	asking.Wait()
	return slices.Index(served, slices.Max(served))
}
