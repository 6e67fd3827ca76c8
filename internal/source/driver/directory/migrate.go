package directory

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
)

// oldLists are the files in which release c593eaaa noted its holds' identities, in the shelter or beside the config.
type oldLists struct{ origins, places []string }

const oldListFormat = 1

func (d *Driver) oldLists(shelter, configPath string) oldLists {
	both := func(name string) []string {
		return []string{filepath.Join(shelter, ".farsnap-"+name+".json"), fmt.Sprintf("%s.%s-%016x.json", configPath, name, hash(d.deployment))}
	}
	return oldLists{both("origins"), both("places")}
}

// migrate notes where the listed snapshots are that the state lacks. A list that can't be read counts as empty.
func (d *Driver) migrate(lists oldLists, into *keptHolds) {
	listed := map[uuid.UUID]uint64{} // a match's key, or the hash of its identity
	for _, path := range lists.places {
		_ = durable.Load(path, oldListFormat, &listed)
	}
	for _, path := range lists.origins {
		var origins []struct {
			UUID     uuid.UUID `json:"uuid"`
			Identity uint64    `json:"identity"`
		}
		_ = durable.Load(path, oldListFormat, &origins)
		for _, o := range origins {
			listed[o.UUID] = o.Identity
		}
	}
	if len(listed) == 0 {
		return
	} else if into.Paths == nil {
		into.Paths = map[uuid.UUID][]byte{}
	}
	matches, _ := d.matches() // One that doesn't answer is still found under its first name.
	for id, key := range listed {
		i := slices.IndexFunc(matches, func(m match) bool { return hash(m.identity) == key || m.key() == key })
		if _, unheld := d.find(id); i >= 0 && unheld != nil {
			into.Paths[id] = []byte(matches[i].path)
		}
	}
}

// remove follows the copy's write. A list that stays is only read again.
func (l oldLists) remove() {
	for _, path := range slices.Concat(l.origins, l.places) {
		_ = os.Remove(path)
	}
}
