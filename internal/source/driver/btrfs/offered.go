package btrfs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

const (
	// offeredName is the xattr, on the driver's directory, that has a transaction
	// above which no hold was ever offered, and the mount in which that is known. At
	// the next, the whole disk may be an old image, and the xattr with it.
	offeredName = "trusted.farsnap.v1.offered"
	// destinationsName is the xattr that lists the destinations, as JSON.
	destinationsName = "trusted.farsnap.v1.destinations"
	maxXattrSize     = 64 << 10
)

var _ driver.Witness = (*Driver)(nil)

// TreeID implements driver.Witness.
func (d *Driver) TreeID() uuid.UUID { return d.subvolume }

// offered returns the mark, if there is one from this mount.
func (d *Driver) offered() (transid uint64, known bool, err error) {
	value := make([]byte, 8+len(d.mount))
	n, err := unix.Fgetxattr(int(d.dir().Fd()), offeredName, value)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ERANGE) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, fmt.Errorf("read %s of %s: %w", offeredName, d.dir().Name(), err)
	}
	return le.Uint64(value), n == len(value) && d.mount != nil && bytes.Equal(value[8:], d.mount), nil
}

func (d *Driver) setOffered(transid uint64) error {
	return d.setMark(offeredName, append(le.AppendUint64(nil, transid), d.mount...))
}

func (d *Driver) setMark(name string, value []byte) error {
	if err := unix.Fsetxattr(int(d.dir().Fd()), name, value, 0); err != nil {
		return fmt.Errorf("write %s of %s: %w", name, d.dir().Name(), err)
	}
	return d.dir().Sync()
}

// beginWitnessing takes every hold for offered, unless this mount has a mark that has been kept up.
func (d *Driver) beginWitnessing(holds []hold, stale bool) error {
	_, known, err := d.offered()
	if known && !stale || err != nil {
		return err
	}
	var newest uint64
	for _, h := range holds {
		newest = max(newest, h.transid)
	}
	// A source must start on a full disk. Without a mark, it only keeps more.
	if err := d.setOffered(newest); known {
		return err
	}
	return nil
}

// NoteOffer implements driver.Witness.
func (d *Driver) NoteOffer(id uuid.UUID) error {
	s, err := d.find(id)
	if errors.Is(err, driver.ErrGone) {
		return nil
	} else if err != nil {
		return err
	}
	s.top.Close()
	mark, known, err := d.offered()
	if !known || s.transid < mark {
		return err
	}
	return d.setOffered(s.transid)
}

// NeverOffered implements driver.Witness.
func (d *Driver) NeverOffered(id uuid.UUID) bool {
	s, err := d.find(id)
	if err != nil {
		return false
	}
	s.top.Close()
	mark, known, _ := d.offered()
	return known && s.dir == d.dir() && s.transid > mark // The mark may be older than the driver's use of another directory.
}

// NoteDestinations implements driver.Witness.
func (d *Driver) NoteDestinations(names []string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.saveDestinations(names)
	if err == nil {
		d.destinations = names
	}
	return err
}

func (d *Driver) saveDestinations(names []string) error {
	value, err := json.Marshal(names)
	if err != nil {
		return err
	}
	// After a loss of source.dir, the list comes from the directory that has the newest hold.
	for _, earlier := range (*d.dirs.Load())[1:] {
		_ = unix.Fsetxattr(int(earlier.Fd()), destinationsName, value, 0) // The destinations have copies too.
	}
	return d.setMark(destinationsName, value)
}

// Destinations implements driver.Witness.
func (d *Driver) Destinations() ([]string, error) { return destinationsIn(d.dir()) }

func destinationsIn(dir *os.File) (names []string, err error) {
	value := make([]byte, maxXattrSize)
	n, err := unix.Fgetxattr(int(dir.Fd()), destinationsName, value)
	if err == nil {
		err = json.Unmarshal(value[:n], &names)
	}
	if err != nil && !errors.Is(err, unix.ENODATA) {
		return nil, fmt.Errorf("read %s of %s: %w; remove it with setfattr -x", destinationsName, dir.Name(), err)
	}
	return names, nil
}
