package agent

import (
	"log/slog"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/reader/view"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/runner"
)

const (
	// Earlier kernels don't tell of reads through an overlay, so a writable job's list would lack what its runner has read.
	overlayNewsKernel = 6_007
	// runnerRetry follows a runner that couldn't start, or a crowded machine.
	runnerRetry = time.Minute
)

var startedRunners = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_runners_started_total", Help: "Processes that the agent has sent ahead of jobs.",
})

// runners is what those of all views share.
type runners struct {
	cores runner.Cores
	seats *semaphore.Weighted
}

// newRunners takes agent.runners, and returns nil if there are to be none.
func newRunners(when string) *runners {
	if when == "never" {
		return nil
	}
	return &runners{cores: runner.Cores{Always: when == "always"}, seats: semaphore.NewWeighted(runner.MaxRunners)}
}

// seatedRunner gives up its seat and its mount as it ends.
type seatedRunner struct {
	*runner.Runner
	leave func()
}

func (r seatedRunner) Close() {
	r.Runner.Close()
	r.leave()
}

// unheard reports whether the kernel wouldn't tell of some job's reads of the view.
func (m *mounted) unheard() bool {
	if mounts.Version(mounts.Release()) >= overlayNewsKernel {
		return false
	}
	table, err := mounts.Read()
	return err != nil || table.LayersOver(m.id) != nil
}

// crowded reports whether the machine has more views than cores. Those then idle only while the jobs wait
// for their bytes, and a runner would take what the jobs are about to need.
func (rs *runners) crowded() bool {
	table, _ := mounts.Read() // After an error it is empty.
	views := table.CountViews()
	rs.cores.Views.Store(int64(views))
	return views > runtime.NumCPU()
}

// guide gives a view runners. Each works as the user who is reading, which on a `mount` needn't be the mounter.
func (rs *runners) guide(m *mounted) {
	if rs == nil || m.recorder != nil {
		return
	}
	go rs.cores.Spare() // The job's first read then finds a recent look.
	var failed, crowded time.Time
	m.view.Guide(func(duty view.Duty) view.Runner {
		if time.Since(failed) < runnerRetry || duty == view.Help && time.Since(crowded) < runnerRetry || duty != view.Lead && !rs.cores.Worth() || m.unheard() {
			return nil
		}
		cores := &rs.cores
		if duty != view.Help {
			cores = &runner.Cores{Always: true}
		}
		if !cores.Always && rs.crowded() {
			crowded = time.Now()
			return nil
		}
		user, known := m.fs.Reader()
		if !known || !rs.seats.TryAcquire(1) {
			return nil
		}
		spec := runner.Spec{Master: m.master, User: user, Nice: duty == view.Prelude}
		spec.Top, spec.Generation = m.fs.TopHandle()
		r, err := runner.Start(spec, cores)
		if err != nil {
			if failed = time.Now(); m.fs.Live().Err() == nil {
				slog.Warn("no runner can go ahead of a job, so it starts more slowly", "view", m.id, "error", err)
			}
			rs.seats.Release(1)
			return nil
		}
		startedRunners.Inc()
		m.view.RunAs(user.UID, m.public) // Nothing proves that no other user watches a `mount` with inotify.
		dismiss := m.fs.Admit(r, view.Ahead{View: m.view})
		return seatedRunner{r, func() { dismiss(); rs.seats.Release(1) }}
	})
}
