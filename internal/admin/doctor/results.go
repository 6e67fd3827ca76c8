package doctor

import (
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

// results checks what jobs need for --results. Whether the workers share the place shows only when a job has several.
func (r *Report) results(place, release string) {
	const check = "results"
	if mounts.Version(release) < mounts.ResultsKernel {
		r.add(check, Warning, "upgrade to Linux 5.12 or later", "on Linux %s, jobs are refused --results", release)
	} else if place == "" {
		r.ok(check, "agent.results isn't set, so a job's --results must name its directory")
	} else if err := results.CheckPlace(place); err != nil {
		r.add(check, Failure, "mount the shared file system and give that directory mode 1777, or correct agent.results", "agent.results: %v", err)
	} else {
		r.ok(check, "users' results go to %s by default", place)
	}
}
