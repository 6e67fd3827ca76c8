package slurm

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"farsnap/internal/rpc/pb"
)

// saveLag is how long the controller may take to save a new job. It aims for five seconds.
const saveLag = 25 * time.Second

// heirs finds the finished jobs' pins that a job with hidden flags may name. If such a job kept all
// of its user's, a user who always has one waiting would run out of pins. So it keeps those that
// the controller's saved state names, and until it is sure to be saved, those in use of late.
type heirs struct {
	seen map[string]time.Time // when each such job was first seen, by its own pin's name
	idle map[string]time.Time // when each pin that is out of use was first found so, by id
}

// of is called once in each sweep. Its result reports whether such a job may name a pin.
func (h *heirs) of(now time.Time, stateDir string, pins []*pb.Pin, inUse func(*pb.Pin) bool, hidden map[string]queued) func(*pb.Pin) bool {
	before := *h
	h.seen, h.idle = map[string]time.Time{}, map[string]time.Time{}
	newest := map[uint32]time.Time{} // by user
	for own, job := range hidden {
		if h.seen[own] = cmp.Or(before.seen[own], now); h.seen[own].After(newest[job.uid]) {
			newest[job.uid] = h.seen[own]
		}
	}
	for _, pin := range pins {
		if !inUse(pin) {
			h.idle[pin.Id] = cmp.Or(before.idle[pin.Id], now)
		}
	}
	saved := sync.OnceValues(func() (map[string]bool, error) { return readSavedPins(stateDir) })
	return func(pin *pb.Pin) bool {
		waits := false
		for uid, seen := range newest {
			if uid == pin.Owner.GetUid() || uid == 0 || pin.Shared() {
				if waits = true; now.Sub(seen) < saveLag && now.Sub(cmp.Or(h.idle[pin.Id], now)) < saveLag {
					return true
				}
			}
		}
		if !waits {
			return false
		}
		names, err := saved()
		return err != nil || names[pin.Name]
	}
}

// readSavedPins returns the names of the pins that the jobs in the controller's state were submitted
// with, without their owners. Its layout changes with each release of Slurm, so this only looks for
// the setting that the plug-in gives the prolog, and can't tell whose it is.
func readSavedPins(stateDir string) (map[string]bool, error) {
	state, err := os.ReadFile(filepath.Join(stateDir, "job_state"))
	if err != nil {
		slog.Warn("can't read the controller's state; finished jobs' pins stay while jobs with hidden flags wait", "error", err)
		return nil, err
	}
	names := map[string]bool{}
	for _, after := range bytes.Split(state, []byte("FARSNAP_PIN="))[1:] {
		value, _, _ := bytes.Cut(after[:min(len(after), maxNameBytes)], []byte{0})
		name := string(value)
		if strings.HasPrefix(name, "@") {
			_, name, _ = strings.Cut(name, "/")
		}
		names[name] = true
	}
	return names, nil
}
