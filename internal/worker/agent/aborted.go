package agent

import (
	"log/slog"
	"os"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// A ledger names a job by the id of its use's process, or by one of these.
const (
	anyJob = 0
	noJob  = -1
)

const abortedRead = "the agent ended during a read, which Linux before 6.9 fails or cuts short"

// ledgerPath is in memory, so that no read waits for a disk. The name has the format's number.
func ledgerPath(view string) string { return "/run/farsnap-" + view + ".requests1" }

// abortable returns a device whose unanswered requests fail when this agent ends, and lists those of jobs for the next.
func (a *agent) abortable(m *mounted, device *os.File) (*os.File, error) {
	if !m.public {
		ledger, err := fusefs.OpenLedger(ledgerPath(m.id), func(thread int) int { return a.jobOf(m, thread) })
		if err != nil {
			return nil, err
		}
		m.fs.KeepLedger(ledger)
	}
	return mounts.Clone(device)
}

func (a *agent) jobOf(m *mounted, thread int) int {
	a.mu.Lock()
	alone := len(m.Uses) == 1
	job := jobAmong(m.Uses)
	a.mu.Unlock()
	if alone { // This spares most views the search.
		return job
	}
	reader := local.Ancestry(thread)
	table, _ := mounts.ReadOf(thread) // Without it, ancestry must do.
	a.mu.Lock()
	defer a.mu.Unlock()
	return jobAmong(m.usesOfLocked(reader, table))
}

func jobAmong(uses []*use) int {
	if len(uses) == 0 {
		return noJob
	} else if slices.ContainsFunc(uses, func(u *use) bool { return u.Process != uses[0].Process }) {
		return anyJob
	}
	return uses[0].Process.PID
}

// failAborted fails the jobs whose requests ended with the last agent. The ledger stays until the record at path has that.
func (r *record) failAborted(view, path string) {
	jobs, err := fusefs.Aborted(ledgerPath(view))
	if err != nil {
		slog.Warn("can't tell which reads ended with the last agent, so the view's jobs fail", "view", view, "error", err)
		jobs = []int{anyJob}
	}
	for _, u := range r.Uses {
		if !u.isMount() && u.Failure == "" && (slices.Contains(jobs, anyJob) || slices.Contains(jobs, u.Process.PID)) {
			u.Failure = abortedRead
		}
	}
	if len(jobs) > 0 {
		if err := durable.Save(path, recordFormat, r); err != nil {
			slog.Warn("can't record a job's failed read", "error", err)
			return
		}
	}
	_ = os.Remove(ledgerPath(view)) // Only older kernels have one.
}
