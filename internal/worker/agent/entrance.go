package agent

import (
	"log/slog"
	"path/filepath"
	"sync"

	"farsnap/internal/worker/helper"
)

// entranceDir, within agent.dir, holds the entrance.
const entranceDir = "bin"

// entrance is the copy of this program with which ordinary users make a mount
// namespace. It is made when the first of them needs it.
type entrance struct {
	dir string // agent.dir

	mu   sync.Mutex
	path string
}

// provide returns the copy's path, or "" if it can't be made.
func (e *entrance) provide() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.path == "" {
		path := filepath.Join(e.dir, entranceDir, helper.Entrance)
		if err := helper.Install(path); err != nil {
			slog.Warn("ordinary users' jobs will see other owners as nobody", "error", err, "remedy", "put agent.dir on a local disk with free space")
			return ""
		}
		e.path = path
	}
	return e.path
}

// removeEntrance leaves no privileged copy of an agent that has ended.
func removeEntrance(dir string) error {
	return helper.Uninstall(filepath.Join(dir, entranceDir, helper.Entrance))
}
