package btrfs

import (
	"fmt"
	"path/filepath"
)

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	live, err := openSubvolume(d.config.Subvolume)
	if err != nil {
		return []string{err.Error()}
	}
	defer live.Close()
	var notes []string
	if d.config.Follow != "" {
		if newest, _, err := d.newestOfSite(live); err != nil {
			notes = append(notes, err.Error())
		} else {
			newest.Close()
		}
	}
	for _, dir := range (*d.dirs.Load())[1:] {
		notes = append(notes, fmt.Sprintf("Some holds are in an earlier snapshots directory, once at %s; keep it until they are released.", dir.Name()))
	}
	for id := range *d.known.Load() {
		if s, err := d.find(id); err == nil {
			if !isReadOnly(s.top) {
				notes = append(notes, fmt.Sprintf("Snapshot %s was made writable; a file that is changed in it can't be read any more.", filepath.Join(s.dir.Name(), s.name)))
			}
			s.top.Close()
		}
	}
	return notes
}
