package burst

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
)

// Victims are the nodes that are killed at a burst's peak, and the workers whose agents
// are hit.
type Victims struct {
	Nodes    []string `json:"nodes"`
	Dead     []int    `json:"dead_workers,omitempty"`
	Paused   []int    `json:"paused_workers,omitempty"`
	Crawling []int    `json:"crawling_workers,omitempty"`
}

// Peak returns how many reads of shared files are done at the peak: a quarter of all.
func Peak(plan workload.Plan) int64 {
	model, _ := plan.Model() // The plan has been checked.
	return int64(len(model.At(0).SharedReads())) * int64(plan.Workers) / 4
}

// ChooseVictims returns a store and the leading catalog node. For the Faults variant
// it adds the worker in front, and 1% of the workers for each fault, rounded up.
// For the Rack variant it returns all that is in the leader's rack.
func ChooseVictims(plan workload.Plan, catalogs, stores int, leader string, front int) Victims {
	if racks := plan.Variant.Racks(); racks > 0 {
		rack := lab.RackOf(leader, racks)
		v := Victims{Nodes: lab.InRack(rack, racks, catalogs, stores)}
		for worker := plan.Workers * rack / racks; worker < plan.Workers*(rack+1)/racks; worker++ {
			v.Dead = append(v.Dead, worker)
		}
		return v
	}
	v := Victims{Nodes: []string{"store-0", leader}}
	if plan.Variant != workload.Faults {
		return v
	}
	others := rand.New(rand.NewPCG(plan.Seed, plan.Draw)).Perm(plan.Workers)
	others = slices.DeleteFunc(others, func(worker int) bool { return worker == front })
	v.Dead = []int{front}
	for _, into := range []*[]int{&v.Dead, &v.Paused, &v.Crawling} {
		n := min((plan.Workers+99)/100, len(others))
		*into, others = append(*into, others[:n]...), others[n:]
	}
	return v
}

// Workers returns all the workers that are hit.
func (v Victims) Workers() []int { return slices.Concat(v.Dead, v.Paused, v.Crawling) }

// Strike hits those of the victims that are the cluster's. The faults last until end is
// called, which takes those workers' mounts away and so frees their readers.
func (v Victims) Strike(cluster *lab.Cluster) (end func() error, err error) {
	all, _ := cluster.Names(lab.All)
	own := func(workers []int, names ...string) []string {
		for _, worker := range workers {
			names = append(names, WorkerName(worker))
		}
		return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(all, name) })
	}
	signal := func(names []string, signal syscall.Signal) (err error) {
		for _, name := range names {
			err = errors.Join(err, cluster.Signal(name, signal))
		}
		return err
	}
	err = errors.Join(signal(own(v.Dead, slices.Clone(v.Nodes)...), syscall.SIGKILL), signal(own(v.Paused), syscall.SIGSTOP))

	endCrawl := cluster.Crawl(own(v.Crawling)...)
	return sync.OnceValue(func() error {
		err := endCrawl()
		for _, name := range own(v.Workers()) {
			err = errors.Join(err, cluster.Stop(name))
		}
		return err
	}), err
}

// WorkerName returns the name of a worker's agent in a lab.
func WorkerName(worker int) string { return fmt.Sprint("worker-", worker) }
