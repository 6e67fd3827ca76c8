package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"farsnap/internal/base/durable"
)

const abortedRead = "an earlier release's agent ended during a read, which Linux before 6.9 fails or cuts short"

// abortedPath is where an earlier release listed the requests that failed as its agent ended.
func abortedPath(view string) string { return "/run/farsnap-" + view + ".requests1" }

// failAborted fails the jobs of a view that had any. The list stays until the record at path has that.
func (r *record) failAborted(view, path string) {
	list, err := os.ReadFile(abortedPath(view))
	empty := err == nil && !slices.ContainsFunc(list, func(b byte) bool { return b != 0 })
	if empty || errors.Is(err, fs.ErrNotExist) {
		return
	}
	for _, u := range r.Uses {
		if !u.isMount() && u.Failure == "" {
			u.Failure = abortedRead
		}
	}
	if err := durable.Save(path, recordFormat, r); err != nil {
		slog.Warn("can't record a job's failed read", "error", err)
		return
	}
	_ = os.Remove(abortedPath(view)) // The view's end tries again.
}
