package lease

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// unnamedDir has a file for each unnamed pin, from before the pin is asked for until its
// end is confirmed. Nobody else could end such a pin, so the files let the next manager
// do so. They aren't synced: a pin that a power cut loses track of lapses.
// It is empty for a manager without a directory.
//
// A directory may be a copy of a running worker's, whose pins are that worker's to end.
// So each file has the identity of its machine, and its own.
type unnamedDir string

// machine differs between a machine and one that was started from an image of its disk.
var machine = sync.OnceValue(func() string {
	host, _ := os.Hostname()
	parts := []string{host}
	for _, path := range []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"} {
		id, _ := os.ReadFile(path) // Not every machine has them.
		parts = append(parts, strings.TrimSpace(string(id)))
	}
	return strings.Join(parts, " ")
})

// openUnnamedDir returns the ids in the directory, and whether each was recorded here.
func openUnnamedDir(parent string) (dir unnamedDir, own map[string]bool, err error) {
	if parent == "" {
		return "", nil, nil
	}
	dir, own = unnamedDir(filepath.Join(parent, "unnamed")), map[string]bool{}
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return "", nil, err
	}
	files, err := os.ReadDir(string(dir))
	for _, file := range files {
		stamp, unread := os.ReadFile(dir.path(file.Name()))
		identity, _ := durable.IdentityOf(dir.path(file.Name()))
		// An empty one is from before files had identities, or lost its contents with the power.
		own[file.Name()] = unread == nil && (len(stamp) == 0 || string(stamp) == machine()+" "+identity)
	}
	return dir, own, err
}

func (d unnamedDir) path(id string) string { return filepath.Join(string(d), id) }

func (d unnamedDir) add(id string) {
	if d == "" {
		return
	}
	f, err := os.OpenFile(d.path(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		var identity string
		if identity, err = durable.Identity(f); err == nil {
			_, err = f.WriteString(machine() + " " + identity)
		}
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		slog.Warn("can't record a pin; if this agent restarts, it may stay until it lapses", "pin", id, "error", err)
	}
}

func (d unnamedDir) remove(id string) {
	if d == "" {
		return
	}
	if err := os.Remove(d.path(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't remove the record of a pin", "pin", id, "error", err)
	}
}

// isAnothers reports that an unnamed pin came with a copy of another worker's directory.
func (m *Manager) isAnothers(pin *pb.Pin) bool {
	own, recorded := m.inherited[pin.Id]
	host, _ := os.Hostname()
	return recorded && !own || pin.Owner.GetHost() != "" && pin.Owner.Host != host
}

// EndOrphans ends, in the background, the unnamed pins that an earlier manager of the
// directory left behind. Call it once, after resuming those that are still in use.
func (m *Manager) EndOrphans() {
	m.mu.Lock()
	defer m.mu.Unlock()
	resumed := m.resumed
	m.resumed = nil
	go func() {
		for id, own := range m.inherited {
			if !resumed[id] && own {
				m.unpin(&pb.UnpinRequest{Id: id, Caller: OwnerOf(0)})
			} else if !resumed[id] {
				m.unnamed.remove(id)
			}
		}
	}()
}
