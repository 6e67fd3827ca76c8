package pb

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// Activities is how many there are.
	Activities = int(Activity_ACTIVITY_OUTAGE) + 1
	// MaxFleetJobs bounds the jobs of a pulse or a report.
	MaxFleetJobs = 1000
)

// Waits reports whether a job is held up.
func (a Activity) Waits() bool { return a >= Activity_ACTIVITY_STARTING }

// Add adds more, which may be nil, times a factor.
func (s *Supply) Add(more *Supply, factor float64) {
	s.Site += int64(factor * float64(more.GetSite()))
	s.PassedOn += int64(factor * float64(more.GetPassedOn()))
	s.Pool += int64(factor * float64(more.GetPool()))
	s.Disk += int64(factor * float64(more.GetDisk()))
}

// JobKey tells two users' jobs of one name apart.
type JobKey struct {
	UID  uint32
	Name string
}

// JobSums adds up each job's activity.
type JobSums map[JobKey]*JobActivity

// Add doesn't keep part.
func (sums JobSums) Add(part *JobActivity) {
	key := JobKey{part.Uid, part.Name}
	sum := sums[key]
	if sum == nil {
		sums[key] = proto.CloneOf(part)
		return
	}
	sum.Workers, sum.Waiting, sum.Snapshot = sum.Workers+part.Workers, sum.Waiting+part.Waiting, max(sum.Snapshot, part.Snapshot)
	if cmp.Or(cmp.Compare(part.Activity, sum.Activity), cmp.Compare(part.Seconds, sum.Seconds), cmp.Compare(sum.Host, part.Host)) > 0 {
		sum.Activity, sum.Seconds, sum.Host = part.Activity, part.Seconds, part.Host
	}
}

// Top returns the jobs that matter most, with those first that hold up the most workers.
func (sums JobSums) Top() []*JobActivity {
	jobs := slices.SortedFunc(maps.Values(sums), func(a, b *JobActivity) int {
		return cmp.Or(cmp.Compare(b.Waiting, a.Waiting), cmp.Compare(b.Workers, a.Workers), cmp.Compare(b.Activity, a.Activity),
			cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Name, b.Name))
	})
	return jobs[:min(len(jobs), MaxFleetJobs)]
}

// NewFleetReport returns one of no workers.
func NewFleetReport() *FleetReport {
	return &FleetReport{Workers: make([]int64, Activities), Tasks: make([]int64, Activities), Supplied: &Supply{}, PerSecond: &Supply{}}
}

// SumFleets adds up the catalog nodes' reports, of which some may be nil.
func SumFleets(reports []*FleetReport) *FleetReport {
	sum, jobs := NewFleetReport(), JobSums{}
	for _, r := range reports {
		for i := range min(len(r.GetWorkers()), len(r.GetTasks()), Activities) {
			sum.Workers[i], sum.Tasks[i] = sum.Workers[i]+r.Workers[i], sum.Tasks[i]+r.Tasks[i]
		}
		for _, job := range r.GetJobs() {
			jobs.Add(job)
		}
		sum.Supplied.Add(r.GetSupplied(), 1)
		sum.PerSecond.Add(r.GetPerSecond(), 1)
		sum.Nodes += r.GetNodes()
	}
	sum.Jobs = jobs.Top()
	return sum
}
