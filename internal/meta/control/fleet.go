package control

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

const (
	// pulsesPerSecond is the most that a node asks its workers for, however many they are.
	pulsesPerSecond = 500
	maxPulseBytes   = 256 << 10
	// sumFor is how long one sum serves all who ask.
	sumFor = time.Second
)

// fleet is pb.Fleet.
type fleet struct {
	pb.UnimplementedFleetServer
	*workers
}

// doing is a worker's last pulse, and since when each of its jobs has had that activity. It never changes.
type doing struct {
	*pb.Pulse
	host  string
	since []time.Time
	// A node's daemon and commands have the same certificate as its agent, so there only a pulse shows a worker.
	unproven bool
}

func (f fleet) Beat(_ context.Context, pulse *pb.Pulse) (*pb.PulseReply, error) {
	unknown := func(job *pb.JobActivity) bool { return job.Activity < 0 || int(job.Activity) >= pb.Activities }
	if len(pulse.Jobs) > pb.MaxFleetJobs || proto.Size(pulse) > maxPulseBytes || slices.ContainsFunc(pulse.Jobs, unknown) {
		return nil, invalid("a pulse is too large, or has an activity that this release doesn't know")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.newest[pulse.Follower]
	if w == nil {
		return nil, status.Error(codes.NotFound, "that worker doesn't follow the site through this node")
	}
	type state struct {
		pb.JobKey
		pb.Activity
	}
	stateOf := func(job *pb.JobActivity) state { return state{pb.JobKey{UID: job.Uid, Name: job.Name}, job.Activity} }
	last, next, began := f.all[w], doing{Pulse: pulse, host: w.Host}, map[state]time.Time{}
	for i, job := range last.GetJobs() {
		began[stateOf(job)] = last.since[i]
	}
	for _, job := range pulse.Jobs {
		since, goesOn := began[stateOf(job)]
		if !goesOn {
			since = time.Now().Add(-time.Duration(pulse.Millis) * time.Millisecond / 2)
		}
		next.since = append(next.since, since)
	}
	f.all[w] = next
	f.supplied.Add(pulse.Supplied, 1)
	return &pb.PulseReply{IntervalMillis: int64(len(f.all)) * 1000 / pulsesPerSecond}, nil
}

func (f fleet) Sum(context.Context, *pb.Empty) (*pb.FleetReport, error) {
	f.summing.Lock()
	defer f.summing.Unlock()
	if time.Since(f.summed) >= sumFor {
		f.sum, f.summed = f.addUp(), time.Now()
	}
	return f.sum, nil
}

func (f fleet) addUp() *pb.FleetReport {
	report, jobs, now := pb.NewFleetReport(), pb.JobSums{}, time.Now()
	f.mu.Lock()
	all := make([]doing, 0, len(f.all))
	for w, d := range f.all {
		if !d.unproven && (w.Follower == "" || f.newest[w.Follower] == w) {
			all = append(all, d)
		}
	}
	report.Supplied.Add(&f.supplied, 1)
	f.mu.Unlock()
	for _, d := range all {
		busiest := pb.Activity_ACTIVITY_IDLE
		for i, job := range d.GetJobs() {
			task := &pb.JobActivity{
				Name: job.Name, Uid: job.Uid, User: job.User, Snapshot: job.Snapshot, Activity: job.Activity,
				Workers: 1, Host: d.host, Seconds: int64(now.Sub(d.since[i]).Seconds()),
			}
			if job.Activity.Waits() {
				task.Waiting = 1
			}
			jobs.Add(task)
			report.Tasks[job.Activity]++
			busiest = max(busiest, job.Activity)
		}
		report.Workers[busiest]++
		report.PerSecond.Add(d.GetSupplied(), 1000/float64(max(d.GetMillis(), 1)))
	}
	report.Jobs, report.Nodes = jobs.Top(), 1
	return report
}
