package btrfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// A snapshot's name is all that is recorded of it: the format's version and the
// time, and for a clone of the site's snapshot, the original's transaction and
// origin.
const (
	namePrefix = "farsnap-v1-"
	timeLayout = "20060102T150405.000000000Z"
)

var (
	namePattern = regexp.MustCompile(`^` + namePrefix + `(\d{8}T\d{6}\.\d{9}Z)(?:-(\d+)-([-0-9a-f]{36}))?$`)
	anyVersion  = regexp.MustCompile(`^farsnap-v(\d+)-`)
)

// hold describes a snapshot in the driver's directory.
type hold struct {
	driver.Snapshot
	dir     *os.File
	name    string
	id      uint64    // reused after a delete, so good only while the snapshot is open
	origin  uuid.UUID // of the live subvolume
	transid uint64    // in which the tree was copied from the live subvolume
	copied  time.Time // when that was
	made    uint64    // the transaction in which the hold itself was made
}

// byMaking differs from the order of the trees once the operator has gone back.
func byMaking(a, b hold) int { return cmp.Compare(a.made, b.made) }

// snapshot is an open hold. Close its top soon: that keeps its space in use.
type snapshot struct {
	hold
	top        *os.File
	sectorSize uint64
}

// openName opens a subvolume that the driver made. Its error is ErrGone if the
// name is absent or something else's.
func (d *Driver) openName(dir *os.File, name string) (*snapshot, error) {
	gone := fmt.Errorf("%w: no snapshot %s", driver.ErrGone, name)
	parts := namePattern.FindStringSubmatch(name)
	if parts == nil {
		return nil, gone
	}
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil, gone
	} else if err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", name, err)
	}
	s := &snapshot{top: os.NewFile(uintptr(fd), name), sectorSize: uint64(d.filesystem.sectorSize)}
	info, err := infoOf(s.top)
	if inode, statErr := inodeOf(s.top); statErr != nil {
		err = statErr
	} else if errors.Is(err, fs.ErrNotExist) || inode != topInode {
		err = gone
	}
	if err != nil && !errors.Is(err, driver.ErrGone) {
		err = fmt.Errorf("look at snapshot %s: %w", name, err)
	}
	taken, timeErr := time.Parse(timeLayout, parts[1])
	s.hold = hold{driver.Snapshot{UUID: info.uuid, Taken: taken}, dir, name, info.id, info.parent, info.created, info.createdAt(), info.created}
	var transidErr, originErr error
	if parts[2] != "" {
		s.transid, transidErr = strconv.ParseUint(parts[2], 10, 64)
		s.origin, originErr = uuid.Parse(parts[3])
		s.copied = taken
	}
	if errors.Join(timeErr, transidErr, originErr) != nil {
		err = gone
	}
	if err != nil {
		s.top.Close()
		return nil, err
	}
	s.Age = d.ageOf(s.transid, taken)
	s.Age.Live = parts[2] == ""
	return s, nil
}

func (d *Driver) ageOf(transid uint64, taken time.Time) driver.Age {
	return driver.Age{Time: taken.UTC(), FileSystem: d.filesystem.uuid.String(), Transaction: transid}
}

// holds lists the snapshots, oldest first.
func (d *Driver) holds() ([]hold, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// Only a directory that was deleted answers so.
	if _, err := namesIn(d.dir()); errors.Is(err, fs.ErrNotExist) {
		if err := d.renewLocked(); err != nil {
			return nil, err
		}
	}
	holds, err := d.listLocked()
	if err == nil {
		for _, dir := range *d.dirs.Load() {
			dropSums(dir, func(id uuid.UUID) bool { return !slices.ContainsFunc(holds, func(h hold) bool { return h.UUID == id }) })
		}
		d.dropEmptyLocked(holds)
	}
	return holds, err
}

func namesIn(dir *os.File) ([]string, error) {
	if _, err := dir.Seek(0, 0); err != nil {
		return nil, err
	}
	return dir.Readdirnames(0)
}

func (d *Driver) listLocked() (holds []hold, _ error) {
	for _, dir := range *d.dirs.Load() {
		names, err := namesIn(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			if h, err := d.lookAt(dir, name); err == nil {
				holds = append(holds, h)
			} else if !errors.Is(err, driver.ErrGone) {
				return nil, err
			}
		}
	}
	known := map[uuid.UUID]hold{}
	for _, h := range holds {
		known[h.UUID] = h
	}
	d.known.Store(&known)
	slices.SortFunc(holds, func(a, b hold) int { return cmp.Or(cmp.Compare(a.transid, b.transid), cmp.Compare(a.name, b.name)) })
	return holds, nil
}

// lookAt describes a hold that it can't open as it last did, with the doubt.
func (d *Driver) lookAt(dir *os.File, name string) (hold, error) {
	if version := anyVersion.FindStringSubmatch(name); version != nil && version[0] != namePrefix {
		return hold{}, fmt.Errorf("%s has snapshots of format %s, which this farsnap doesn't know; use the release that made them", dir.Name(), version[1])
	}
	s, err := d.openName(dir, name)
	if err == nil {
		s.Partial = s.looksEdited()
		s.top.Close()
		return s.hold, nil
	}
	for _, h := range *d.known.Load() {
		if h.dir == dir && h.name == name && !errors.Is(err, driver.ErrGone) {
			h.Doubt = err
			return h, nil
		}
	}
	return hold{}, err
}

// find opens a held snapshot, edited or not.
func (d *Driver) find(id uuid.UUID) (*snapshot, error) {
	if h, ok := (*d.known.Load())[id]; ok {
		s, err := d.openName(h.dir, h.name)
		if err != nil || s.UUID == id {
			return s, err
		}
		s.top.Close()
	}
	return nil, fmt.Errorf("%w: snapshot %s is not held", driver.ErrGone, id)
}

// Take implements driver.Driver.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	taken, err := d.take(ctx)
	if err == nil || errors.Is(err, driver.ErrNothingNew) { // The source may then use an earlier run's.
		err = cmp.Or(d.settle(), err)
	}
	return taken, err
}

// settle waits for the writes that may yet land inside the holds. Taking a snapshot
// stops buffered writes from going in place, but not direct ones:
//
//  1. btrfs waits for the writes under way.
//  2. A direct write to a nodatacow file finds its extent unshared, and is queued.
//  3. The tree is copied, and the ioctl returns.
//  4. The write lands in what is now the snapshot's extent too. No time or extent
//     changes, so no later diff would show it.
//
// A write that is slow to get from the first half of step 2 to the second is left to writers.
func (d *Driver) settle() error {
	if d.settled {
		return nil
	}
	if err := Flush(d.dir()); err != nil {
		return fmt.Errorf("wait for the writes under way on %s: %w", d.config.Subvolume, err)
	}
	d.settled = true
	return nil
}

func (d *Driver) take(ctx context.Context) (driver.Snapshot, error) {
	if err := ctx.Err(); err != nil {
		return driver.Snapshot{}, err
	}
	// The path may lead to another subvolume than last time, after a rollback.
	live, err := openSubvolume(d.config.Subvolume)
	if err != nil {
		return driver.Snapshot{}, err
	}
	defer live.Close()
	if err := checkMount(live); err != nil {
		return driver.Snapshot{}, err
	}
	holds, err := d.holds() // That also makes the directory again, if it has gone.
	if err != nil {
		return driver.Snapshot{}, err
	}
	if d.config.Follow != "" {
		return d.adopt(live, holds)
	}
	return d.create(namePrefix+time.Now().UTC().Format(timeLayout), live)
}

func (d *Driver) create(name string, of *os.File) (driver.Snapshot, error) {
	d.settled = false
	if err := createSnapshot(d.dir(), name, of); errors.Is(err, unix.ETXTBSY) {
		return driver.Snapshot{}, fmt.Errorf("btrfs takes no snapshot of %s while a swap file in it is active; move that to a subvolume of its own", of.Name())
	} else if err != nil {
		return driver.Snapshot{}, fmt.Errorf("take a snapshot of %s in %s: %w", of.Name(), d.dir().Name(), err)
	}
	holds, err := d.holds()
	if err != nil {
		return driver.Snapshot{}, err
	}
	i := slices.IndexFunc(holds, func(h hold) bool { return h.name == name })
	if i < 0 {
		return driver.Snapshot{}, fmt.Errorf("%w: snapshot %s was deleted at once", driver.ErrGone, name)
	}
	return holds[i].Snapshot, nil
}

// Held implements driver.Driver. It includes snapshots that were edited, so
// that they get released. They are Partial, so that no pin moves to one.
func (d *Driver) Held(context.Context) ([]driver.Snapshot, error) {
	holds, err := d.holds()
	slices.SortStableFunc(holds, byMaking)
	var held []driver.Snapshot
	for _, h := range holds {
		held = append(held, h.Snapshot)
	}
	return held, err
}

// Release implements driver.Driver. The space comes back later, when btrfs has
// cleaned up in the background.
func (d *Driver) Release(_ context.Context, id uuid.UUID) error {
	h, known := (*d.known.Load())[id]
	// One that can't be opened goes by the name that it had at the last look.
	if s, err := d.find(id); !known || errors.Is(err, driver.ErrGone) {
		return nil
	} else if err == nil {
		s.top.Close()
	}
	noteRelease(d.dir(), h.id)
	if err := byName(h.dir, iocSnapDestroy, h.name); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("delete snapshot %s in %s: %w", h.name, h.dir.Name(), err)
	}
	d.freeing.add(true, h.id)
	dropSums(h.dir, func(other uuid.UUID) bool { return other == id })
	return nil
}
