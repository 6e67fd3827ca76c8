package directory

import (
	"bytes"
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
)

// A UUID has only a hash of the path that its snapshot was adopted under. So the shelter lists
// those paths, by which a renamed snapshot is found once the state is lost.
const (
	originsFile   = ".farsnap-origins.json"
	originsFormat = 1
	// unheldOrigins is how many of the latest stay listed without a hold, which a lost state may have had.
	unheldOrigins = 300
)

type origin struct {
	UUID uuid.UUID `json:"uuid"`
	Path []byte    `json:"path"`
	// Identity equals match.lasting only where a directory can be known by itself.
	Identity uint64 `json:"identity"`
}

// keepOrigins adds the holds that the list at path lacks.
func (d *Driver) keepOrigins(path string) {
	if !d.keepingOrigins.CompareAndSwap(false, true) {
		return
	}
	defer d.keepingOrigins.Store(false)
	var all, kept []origin
	_ = durable.Load(path, originsFormat, &all) // One that can't be read is replaced.
	listed := len(all)
	for _, h := range d.state.get().Holds {
		if h.Ready && h.Identity.isUnique() && !h.isDevice() && !isAutomount(string(h.Path)) &&
			!slices.ContainsFunc(all, func(o origin) bool { return o.UUID == h.UUID }) {
			all = append(all, origin{h.UUID, h.Path, hash(h.Identity)})
		}
	}
	if len(all) == listed {
		return
	}
	for i, o := range all {
		if _, err := d.find(o.UUID); err == nil || i >= len(all)-unheldOrigins {
			kept = append(kept, o)
		}
	}
	if err := durable.Save(path, originsFormat, kept); err != nil {
		slog.Debug("could not list the paths of the held snapshots; trying again with the next", "error", err)
	}
}

// locateRenamed returns the matches that have the identity listed for a UUID, under another path.
// Each has the guess of its first name, so that a rename can't let an older snapshot pass for newer.
func (d *Driver) locateRenamed(id uuid.UUID, matches []match) (found []match) {
	all, err := probe(&d.probes, originsFile, func() (*[]origin, error) {
		var spare, all []origin
		_ = durable.Load(d.spareOrigins, originsFormat, &spare) // Most sources have only one of the lists.
		_ = d.Shelter(context.Background(), false, func(dir string) error {
			return durable.Load(filepath.Join(dir, originsFile), originsFormat, &all)
		})
		all = append(all, spare...)
		return &all, nil
	})
	if err != nil {
		return nil
	}
	for _, o := range *all {
		for _, m := range matches {
			first := string(o.Path)
			if o.UUID == id && hash(m.identity) == o.Identity && m.path != first && bytes.HasPrefix(id[:], place(keyOf(first, m.marks))) {
				m.age.Series, m.age.Rank, _ = dateIn(d.pattern.nameOf(first), d.opened)
				found = append(found, m)
			}
		}
	}
	return found
}
