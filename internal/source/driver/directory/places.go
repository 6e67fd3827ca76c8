package directory

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"sync/atomic"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
)

// The UUIDs of format 1 don't say which directory they are of. So the shelter has the key of each that was
// still held at the upgrade. Only the driver's own holds get there: a ctime could be another source's too.
const (
	placesFile   = ".farsnap-places.json"
	placesFormat = 1
)

// UseConfigPath gives that list, and that of origins, a place beside the config, for want of a shelter. It follows UseDeployment.
func (d *Driver) UseConfigPath(path string) {
	d.sparePlaces = fmt.Sprintf("%s.places-%016x.json", path, hash(d.deployment))
	d.spareOrigins = fmt.Sprintf("%s.origins-%016x.json", path, hash(d.deployment))
}

// keepPlaces writes that list, once in a run. A failure can only cost a takeover.
func (d *Driver) keepPlaces(path string, done *atomic.Bool) {
	if !done.CompareAndSwap(false, true) {
		return
	}
	keys, whole := map[uuid.UUID]uint64{}, true
	var kept map[uuid.UUID]uint64
	_ = durable.Load(path, placesFormat, &kept) // One that can't be read is replaced.
	for _, h := range d.state.get().Holds {
		if _, listed := kept[h.UUID]; listed || !h.Ready || h.Manifest != h.UUID || hasPlace(h.UUID) {
			continue
		}
		if key, err := d.keyOfHold(&h); err == nil {
			keys[h.UUID] = key
		} else {
			whole = false
		}
	}
	if len(keys) > 0 {
		maps.Copy(keys, kept)
		if err := durable.Save(path, placesFormat, keys); err != nil {
			slog.Warn("can't list the snapshots that release 0.1.0 adopted, so losing source.dir may need a takeover", "error", err)
			whole = false
		}
	}
	done.Store(whole)
}

func (d *Driver) keyOfHold(h *hold) (uint64, error) {
	if err := d.check(h); err != nil {
		return 0, err
	}
	marks, err := marksOf(string(h.Path))
	return keyOf(string(h.Path), marks), err
}

// withPlace returns the UUID, started with its place if either list has one. The shelter's disk may hang.
func (d *Driver) withPlace(id uuid.UUID) uuid.UUID {
	kept, err := probe(&d.probes, placesFile, func() (*map[uuid.UUID]uint64, error) {
		var keys map[uuid.UUID]uint64
		_ = durable.Load(d.sparePlaces, placesFormat, &keys) // Most sources have neither.
		_ = d.Shelter(context.Background(), false, func(dir string) error {
			return durable.Load(filepath.Join(dir, placesFile), placesFormat, &keys)
		})
		return &keys, nil
	})
	if err == nil {
		if key, listed := (*kept)[id]; listed {
			copy(id[:], place(key))
		}
	}
	return id
}
