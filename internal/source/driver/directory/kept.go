package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// The shelter has a copy of the state's holds. After a loss of the state, each is put back as it was, and
// is then looked for as after any restart: by its identity, under any name.
const (
	keptFile   = ".farsnap-holds.json"
	keptFormat = 1
	keptRetry  = 2 * time.Second
	maxGaps    = 64
)

// keptHolds is that copy.
type keptHolds struct {
	Holds   []hold   `json:"holds"`
	LastIno tree.Ino `json:"last_ino"`
	// Gaps are the times in which a lost state may have taken holds that this copy lacks, oldest first.
	Gaps []gap `json:"gaps,omitempty"`
	// Paths says where some of those may be: see migrate.go.
	Paths map[uuid.UUID][]byte `json:"paths,omitempty"`
}

type gap struct {
	After  time.Time `json:"after"`
	Before time.Time `json:"before"`
}

// mayLack reports whether a snapshot that the copy doesn't have may be held all the same.
func (k keptHolds) mayLack(taken time.Time) bool {
	return slices.ContainsFunc(k.Gaps, func(g gap) bool { return taken.After(g.After) && taken.Before(g.Before) })
}

// keeper reads and writes the copy on a goroutine of its own, since the shelter's disk may hang.
type keeper struct {
	monitor.Monitor
	stop context.CancelFunc // nil without a shelter

	read bool
	// earlier is what was read, without the holds that this run's state has had since.
	earlier keptHolds
	// Passes are counted, so that a caller can wait for one that began after it.
	asked, done uint64
	began       time.Time // of the pass under way, or zero
	failed      error
}

// note follows each change of the state. It doesn't wait.
func (k *keeper) note(s *state) {
	k.Update(func() {
		k.asked++
		k.dropLocked(s.Holds...)
	})
}

func (k *keeper) dropLocked(holds ...hold) {
	k.earlier.Holds = slices.DeleteFunc(slices.Clone(k.earlier.Holds), func(old hold) bool {
		return slices.ContainsFunc(holds, func(h hold) bool { return h.is(old) || h.UUID != none && h.UUID == old.UUID })
	})
}

// sync returns once the copy has been read and brought up to date, or that has failed or is overdue.
func (k *keeper) sync() {
	if k.stop == nil {
		return
	}
	var pass uint64
	limit := probeLimit
	k.Update(func() {
		k.asked++
		if pass = k.asked; !k.began.IsZero() {
			limit -= time.Since(k.began)
		}
	})
	k.AwaitFor(context.Background(), limit, func() bool { return k.done >= pass })
}

// recall returns what the copy has and the state lacks. While it can't be read, it may lack any hold.
func (d *Driver) recall() keptHolds {
	k := &d.kept
	k.Lock()
	defer k.Unlock()
	if !k.read {
		k.Unlock()
		k.sync()
		k.Lock()
	}
	if !k.read {
		return keptHolds{Gaps: []gap{{d.knownUntil, d.opened}}}
	}
	return k.earlier
}

// forgotten returns the copy's record of a hold that the state lacks, or nil.
func (d *Driver) forgotten(id uuid.UUID) *hold {
	for _, h := range d.recall().Holds {
		if h.UUID == id && h.Ready {
			return &h
		}
	}
	return nil
}

func (d *Driver) keepHolds(ctx context.Context, configPath string) {
	k := &d.kept
	var written keptHolds
	for ctx.Err() == nil {
		var pass uint64
		k.Update(func() { pass, k.began = k.asked, time.Now() })
		err := d.Shelter(ctx, true, func(dir string) error { return d.keepIn(ctx, dir, configPath, &written) })
		k.Update(func() { k.done, k.began, k.failed = pass, time.Time{}, err })
		k.AwaitFor(ctx, keptRetry, func() bool { return k.asked > pass }) // It may have failed, or be deleted.
	}
}

// keepIn replaces no copy that it has yet to read.
func (d *Driver) keepIn(ctx context.Context, dir, configPath string, written *keptHolds) error {
	k, path, lists := &d.kept, filepath.Join(dir, keptFile), d.oldLists(dir, configPath)
	if !k.read { // Only this goroutine sets it.
		found, err := d.loadKept(path)
		if err != nil {
			return err
		}
		d.migrate(lists, &found)
		d.dropOutdated(found.Holds)
		k.Update(func() { k.read, k.earlier = true, found })
	}
	var next keptHolds
	k.Update(func() {
		s := d.state.get()
		k.dropLocked(s.Holds...)
		next = k.earlier
		next.Holds, next.LastIno = slices.Concat(next.Holds, s.Holds), max(next.LastIno, s.LastIno)
	})
	if _, missing := lstat(path); ctx.Err() != nil || missing == nil && reflect.DeepEqual(next, *written) {
		return ctx.Err()
	}
	if err := backup.WithRoom(dir, func() error { return durable.Save(path, keptFormat, next) }); err != nil {
		return err
	}
	*written = next
	lists.remove()
	return nil
}

// dropOutdated takes from an old state the adoptions that the copy has seen end. They would hide the copy's records.
func (d *Driver) dropOutdated(kept []hold) {
	for _, h := range d.state.get().Holds {
		if h.isUnfinished() && slices.ContainsFunc(kept, func(later hold) bool { return later.Ready && h.is(later) }) {
			d.state.amend(func(s *state) { s.Holds = slices.DeleteFunc(s.Holds, h.is) })
		}
	}
}

// loadKept adds a gap unless the state and the copy end with the same hold, which shows both to be current.
func (d *Driver) loadKept(path string) (found keptHolds, err error) {
	if err = durable.Load(path, keptFormat, &found); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return found, err
	}
	if last := lastTaken(found.Holds); err != nil || !last.Equal(d.knownUntil) {
		found.Gaps = append(found.Gaps, gap{slices.MaxFunc([]time.Time{last, d.knownUntil}, time.Time.Compare), d.opened})
	}
	if len(found.Gaps) > maxGaps {
		found.Gaps[1].After, found.Gaps = found.Gaps[0].After, found.Gaps[1:]
	}
	return found, nil
}

func lastTaken(holds []hold) (last time.Time) {
	for _, h := range holds {
		if h.Taken.After(last) {
			last = h.Taken
		}
	}
	return last
}

// close lets the last change reach the copy.
func (k *keeper) close() {
	if k.sync(); k.stop != nil {
		k.stop()
	}
}

func (k *keeper) problems() []driver.Problem {
	k.Lock()
	defer k.Unlock()
	if k.failed == nil || errors.Is(k.failed, errNoMatch) { // Take reports that.
		return nil
	}
	const public = "the source can't record its holds in its second place"
	return []driver.Problem{{
		What: fmt.Sprintf("%s: %v", public, k.failed), Public: public,
		Remedy: "mend that disk, or make room there; till then cold reads of a renamed snapshot wait if source.dir is lost",
	}}
}
