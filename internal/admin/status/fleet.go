package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

// States are what a worker or a job may be doing, by pb.Activity.
var States = [pb.Activities]string{
	"idle", "running", "reading", "starting",
	"waiting for listings", "waiting for the stores", "waiting for contents", "waiting for the link", "waiting out an outage",
}

// Suppliers are where workers' bytes come from.
var Suppliers = []string{"stores", "neighbours", "disks"}

// Fleet is the agents and library clients that are connected, by their own word.
type Fleet struct {
	Workers int64             `json:"workers"`
	Waiting int64             `json:"waiting"` // of those
	States  map[string]Count  `json:"states"`
	Supply  map[string]Supply `json:"supply"`
	// CatalogNodes is how many have answered. The others' workers are missing.
	CatalogNodes int `json:"catalog_nodes"`
}

// Count is those in one state. A task is a job on one worker.
type Count struct {
	Workers int64 `json:"workers"`
	Tasks   int64 `json:"tasks"`
}

// Supply is what workers get from one of the Suppliers. Each catalog node counts from its own start.
type Supply struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
	Bytes          int64 `json:"bytes"`
}

// addFleet comes after the pins, and before the link.
func (r *Report) addFleet(f *pb.FleetReport) {
	if f.GetNodes() == 0 {
		return
	}
	r.Fleet = &Fleet{States: map[string]Count{}, Supply: map[string]Supply{}, CatalogNodes: int(f.Nodes)}
	for i := range min(len(f.Workers), len(States)) {
		r.Fleet.States[States[i]] = Count{f.Workers[i], f.Tasks[i]}
		if r.Fleet.Workers += f.Workers[i]; pb.Activity(i).Waits() {
			r.Fleet.Waiting += f.Workers[i]
		}
	}
	// A sender and its receiver report at different moments.
	divide := func(s *pb.Supply) []int64 { return []int64{max(s.Site-s.PassedOn, 0), s.PassedOn + s.Pool, s.Disk} }
	for i, name := range Suppliers {
		r.Fleet.Supply[name] = Supply{divide(f.PerSecond)[i], divide(f.Supplied)[i]}
	}
	find := r.jobFinder()
	for _, a := range f.Jobs {
		j := find(a.Uid, a.Name)
		j.User, j.Snapshot = a.User, cmp.Or(a.Snapshot, j.Snapshot)
		j.State, j.StateSeconds, j.Workers, j.Waiting, j.Host = States[min(int(a.Activity), len(States)-1)], a.Seconds, a.Workers, a.Waiting, a.Host
	}
}

// jobFinder returns a function that adds a job if the report lacks it. Its result lasts until the next call.
func (r *Report) jobFinder() func(uid uint32, name string) *Job {
	places := map[pb.JobKey]int{}
	for i, job := range r.Jobs {
		places[pb.JobKey{UID: job.uid, Name: job.Name}] = i
	}
	return func(uid uint32, name string) *Job {
		key := pb.JobKey{UID: uid, Name: name}
		if _, known := places[key]; !known {
			places[key], r.Jobs = len(r.Jobs), append(r.Jobs, Job{uid: uid, Name: name})
		}
		return &r.Jobs[places[key]]
	}
}

func (r *Report) sortJobs() {
	slices.SortStableFunc(r.Jobs, func(a, b Job) int {
		return cmp.Or(cmp.Compare(b.Waiting, a.Waiting), cmp.Compare(b.Link.BytesPerSecond, a.Link.BytesPerSecond),
			cmp.Compare(b.Workers, a.Workers), cmp.Compare(b.Link.WireBytes, a.Link.WireBytes))
	})
}

func (f *Fleet) text() string {
	if f.Workers == 0 {
		return "none is connected"
	}
	return fmt.Sprintf("%s connected, %s with jobs, %s waiting", humanize.Comma(f.Workers), humanize.Comma(f.Workers-f.States["idle"].Workers), humanize.Comma(f.Waiting))
}

func (f *Fleet) supplyText() string {
	var parts []string
	for i, from := range []string{"the stores", "each other", "their own disks"} {
		if s := f.Supply[Suppliers[i]]; i == 0 || s.Bytes > 0 {
			parts = append(parts, fmt.Sprintf("%v from %s (%s so far)", config.Rate(s.BytesPerSecond), from, size(s.Bytes)))
		}
	}
	return "workers get " + strings.Join(parts, ", ")
}

func (f *Fleet) table() Table {
	t := Table{Title: "States", Columns: []string{"State", "Workers", "Tasks"}}
	for _, state := range slices.Backward(States[:]) {
		if f != nil && f.States[state] != (Count{}) {
			t.add(state, humanize.Comma(f.States[state].Workers), humanize.Comma(f.States[state].Tasks))
		}
	}
	return t
}

func (j Job) stateText() string {
	switch {
	case j.Waiting == 0:
		return cmp.Or(j.State, "-")
	case j.Workers == 1:
		return fmt.Sprintf("%s, %s on %q", j.State, Span(j.StateSeconds), j.Host)
	}
	return fmt.Sprintf("%s held up; %s, %s on %q", humanize.Comma(j.Waiting), j.State, Span(j.StateSeconds), j.Host)
}

// userText has only the uid for a job that nothing but the link remembers.
func (j Job) userText() string {
	if j.User == "" && j.uid != pb.Anybody {
		return "uid " + strconv.FormatUint(uint64(j.uid), 10)
	}
	return quoted(j.User)
}
