package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

const (
	resultFormat = 1
	// maxExamples bounds the messages of each kind in a report.
	maxExamples = 5
)

// Result is what one process did.
type Result struct {
	Format   int            `json:"format"`
	Plan     Plan           `json:"plan"`
	Start    time.Time      `json:"start"`
	Stopped  float64        `json:"stopped_seconds"` // after the start
	Kind     string         `json:"kind"`
	Usage    Usage          `json:"usage"`
	Workers  []WorkerResult `json:"workers"`
	Requests Requests       `json:"requests,omitzero"`
	// LocalSeconds is what the Real variant's script takes on the local disk.
	LocalSeconds float64 `json:"local_disk_seconds,omitempty"`
}

// Wait is the time that a worker spent on a file.
type Wait struct {
	Worker  int     `json:"worker"`
	Path    string  `json:"path"`
	Began   Seconds `json:"began_seconds"` // after the start
	Seconds Seconds `json:"seconds"`
}

// WorkerResult is what one worker did.
type WorkerResult struct {
	Worker   int    `json:"worker"`
	Snapshot uint64 `json:"snapshot"`
	// Seconds has the moments that it reached, counted from the start: launched,
	// joined, listed, read the shared set, ready.
	Seconds []float64 `json:"seconds"`
	Failure string    `json:"failure,omitempty"`
	Wrong   string    `json:"wrong,omitempty"`
	// Lost says that the worker was killed or slowed on purpose, or its machine has gone.
	Lost bool `json:"lost,omitempty"`
	// Longest is its slowest read of a shared file, with the failed lookup before it.
	Longest Wait `json:"longest_shared_read,omitzero"`
	// ListingWait is how long its view waited for listings, in all steps.
	ListingWait Seconds `json:"view_waited_for_listings_seconds,omitzero"`

	SharedBytes    int64   `json:"shared_bytes,omitzero"` // once it has read them all
	Listed         int64   `json:"listed_entries"`
	ReadBytes      int64   `json:"read_bytes"`
	LookAhead      bool    `json:"look_ahead,omitempty"`
	LookAheadBytes int64   `json:"look_ahead_bytes,omitempty"`
	UnreadBytes    int64   `json:"look_ahead_unread_bytes,omitempty"`
	Epochs         []Epoch `json:"epochs,omitempty"`
	Traffic
}

// Err says what went wrong with the first worker that isn't ready, if any.
func (r *Result) Err() error {
	for _, w := range r.Workers {
		if trouble := cmp.Or(w.Wrong, w.failure()); trouble != "" {
			return fmt.Errorf("worker %d: %s", w.Worker, trouble)
		}
	}
	return nil
}

func (w *WorkerResult) failure() string {
	if w.Lost {
		return ""
	} else if w.Failure == "" && len(w.Seconds) <= ready {
		return "it wasn't ready when the run ended"
	}
	return w.Failure
}

// ReadResults reads a Result from each JSON file. It skips empty ones, which a
// machine that died leaves, so that its workers count as failed.
func ReadResults(paths []string) (results []Result, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		} else if len(text) == 0 {
			continue
		}
		var r Result
		if json.Unmarshal(text, &r) != nil || r.Format != resultFormat {
			return nil, fmt.Errorf("%s isn't a result of format %d; give what this release's `farsnap lab burst work` printed", path, resultFormat)
		}
		results = append(results, r)
	}
	return results, nil
}

// Merge judges the results of one run. A worker that none of them has, or that
// failed even after it was ready, makes its job infinitely late. A job that lost a
// worker has no time.
func Merge(results []Result) (*Report, error) {
	if len(results) == 0 {
		return nil, errors.New("no worker gave a result; see the workers' own messages")
	}
	plan := results[0].Plan
	if _, err := plan.Model(); err != nil {
		return nil, err
	}
	r := &Report{Plan: plan, Jobs: plan.Jobs(), JobsBySnapshot: map[uint64]int{}, Usage: map[string]Usage{}}
	workers := make([]*WorkerResult, plan.Workers)
	for _, result := range results {
		if result.Plan != plan || !result.Start.Equal(results[0].Start) {
			return nil, errors.New("the results are of different runs; give every machine the same flags but for its workers")
		}
		r.Usage[result.Kind] = r.Usage[result.Kind].Add(result.Usage)
		r.Requests.Add(result.Requests)
		r.Each = append(r.Each, result.Workers...)
		if !math.IsInf(result.Stopped, 1) {
			r.Stopped = max(r.Stopped, result.Stopped)
		}
		r.LocalSeconds = max(r.LocalSeconds, Seconds(result.LocalSeconds))
		for i, w := range result.Workers {
			if w.Worker < 0 || w.Worker >= len(workers) || workers[w.Worker] != nil {
				return nil, fmt.Errorf("worker %d is in the results twice or isn't in the plan; give each machine a range of its own", w.Worker)
			}
			workers[w.Worker] = &result.Workers[i]
			r.count(result.Kind, &w)
		}
	}
	r.SiteRatio = float64(r.SiteBytes) / float64(max(r.ReadBytes, 1))
	var fromLaunch, withWait []float64
	r.FirstReady = Seconds(math.Inf(1))
	firstStop := slices.MinFunc(results, func(a, b Result) int { return cmp.Compare(a.Stopped, b.Stopped) }).Stopped
	for job := range r.Jobs {
		own := workers[job*jobWorkers : min((job+1)*jobWorkers, len(workers))]
		launch, end := r.judge(job, own)
		if slices.ContainsFunc(own, func(w *WorkerResult) bool { return w != nil && w.Lost }) {
			r.LostJobs++
			continue
		}
		r.FirstReady = min(r.FirstReady, Seconds(end))
		r.StoppedEarly = r.StoppedEarly || end > firstStop && !math.IsInf(end, 1)
		fromLaunch, withWait = append(fromLaunch, end-launch), append(withWait, end-plan.launch(job).Seconds())
	}
	times := summarize(fromLaunch)
	r.ReadyP50, r.ReadyP99, r.ReadyMax, r.ReadyP99WithWait = times.P50, times.P99, times.Max, summarize(withWait).P99
	for step, into := range []*Times{&r.Steps.Join, &r.Steps.List, &r.Steps.Shared, &r.Steps.Large} {
		var took []float64
		for _, w := range workers {
			if w != nil && !w.Lost && len(w.Seconds) > step+1 {
				took = append(took, w.Seconds[step+1]-w.Seconds[step])
			}
		}
		*into = summarize(took)
	}
	return r, nil
}

func (r *Report) count(kind string, w *WorkerResult) {
	if kind == Library {
		r.Clients++
	} else {
		r.Mounts++
	}
	if w.Lost {
		r.Lost++
	} else if w.Longest.Seconds > r.Longest.Seconds {
		r.Longest = w.Longest
	}
	r.SharedSetBytes = max(r.SharedSetBytes, w.SharedBytes)
	r.Listed += w.Listed
	r.ReadBytes += w.ReadBytes
	r.LookAhead = r.LookAhead || w.LookAhead
	r.LookAheadBytes += w.LookAheadBytes
	r.UnreadBytes += w.UnreadBytes
	r.add(w.Traffic)
	r.Epochs = addEpochs(r.Epochs, w.Epochs)
}

// judge returns when a job's first worker launched and when its last was ready.
func (r *Report) judge(job int, workers []*WorkerResult) (launch, end float64) {
	launch = math.MaxFloat64
	var snapshot uint64
	for i, w := range workers {
		w := *cmp.Or(w, &WorkerResult{Failure: "it has no result"})
		if len(w.Seconds) > joined {
			launch, snapshot = min(launch, w.Seconds[launched]), cmp.Or(snapshot, w.Snapshot)
			if w.Snapshot != snapshot {
				w.Wrong = fmt.Sprintf("it saw snapshot %d, and another worker of its job saw %d", w.Snapshot, snapshot)
			} else if r.follows(job) && snapshot < r.DiffSnapshot {
				w.Wrong = fmt.Sprintf("its new pin got snapshot %d after %d was applied", snapshot, r.DiffSnapshot)
			}
		}
		if r.Variant == Epochs && w.failure() == "" && len(w.Epochs) < epochs {
			w.Failure = "it hadn't read its epochs when the run ended"
		}
		switch number := job*jobWorkers + i; {
		case w.Wrong != "":
			r.Wrong++
			r.WrongAnswers = addExample(r.WrongAnswers, number, w.Wrong)
		case w.Lost:
		case w.failure() != "":
			r.Failed++
			r.Failures = addExample(r.Failures, number, w.failure())
		default:
			end = max(end, w.Seconds[ready])
			continue
		}
		end = math.Inf(1)
	}
	if snapshot != 0 {
		r.JobsBySnapshot[snapshot]++
	}
	return launch, end
}

func addExample(examples []string, worker int, text string) []string {
	if len(examples) == maxExamples {
		return examples
	}
	return append(examples, fmt.Sprintf("worker %d: %s", worker, text))
}

// summarize takes percentiles by nearest rank, so that each is a time that occurred.
func summarize(times []float64) Times {
	if len(times) == 0 {
		times = []float64{math.Inf(1)}
	}
	slices.Sort(times)
	at := func(percent int) Seconds { return Seconds(times[(len(times)*percent+99)/100-1]) }
	return Times{P50: at(50), P99: at(99), Max: at(100)}
}
