package btrfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// notedNames bounds how many nested subvolumes a note names.
const notedNames = 3

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	live, err := openSubvolume(d.config.Subvolume)
	if err != nil {
		return []string{err.Error()}
	}
	defer live.Close()
	var notes []string
	if count, names, err := d.nested(live); err != nil {
		notes = append(notes, err.Error())
	} else if count > 0 {
		notes = append(notes, fmt.Sprintf("Nested subvolumes show as empty directories (%d: %s); replicate each as a source of its own.", count, strings.Join(names, ", ")))
	}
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

// nested counts the subvolumes directly in live, apart from the snapshots
// directory, and quotes the paths of the first few.
func (d *Driver) nested(live *os.File) (count int, names []string, err error) {
	info, err := infoOf(live)
	own, ownErr := infoOf(d.dir())
	if err := errors.Join(err, ownErr); err != nil {
		return 0, nil, err
	}
	c := newCursor(live, rootTree, endOf(info.id), 0)
	defer c.close()
	err = c.each(info.id, kindRootRef, func() error {
		const nameStart = 18 // in struct btrfs_root_ref, which begins with the directory
		if len(c.data) < nameStart {
			return errMalformed
		}
		if c.key.offset == own.id && isSubvolume(d.dir()) {
			return nil
		}
		if count++; count <= notedNames {
			dir, _ := pathOf(live, le.Uint64(c.data)) // the bare name will do if the path is too long
			names = append(names, fmt.Sprintf("%q", dir+string(c.data[nameStart:])))
		} else if count == notedNames+1 {
			names = append(names, "...")
		}
		return nil
	})
	return count, names, err
}
