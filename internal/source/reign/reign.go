// Package reign decides which of a source's machines takes snapshots, by one file on a file system that they share.
//
// Each reign has a folder of its own, and the token lies in the present one. A taker renames the token within
// its folder before each step that only a taker may make, and its successor renames it out of that folder. Of two
// renames of one name only one succeeds, so a deposed taker makes no further step, however long it was paused. Its
// late writes land in a folder that nobody reads. The token's name tells the successor what steps had begun.
//
// A lock wouldn't do, since a paused holder never lets go. Nor would a look at a file, or a rename of the
// whole folder, since a network file system answers those from its cache.
package reign

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	takerFile   = "taker.json"
	takerFormat = 1
	// wholeFile says that a folder has inherited all that the last one had.
	wholeFile = "whole"
	gateDir   = "gate"
	// maxTries bounds the races that a successor may lose to a busy taker.
	maxTries = 100
)

var (
	// ErrNone reports a place without any reign.
	ErrNone = errors.New("source.catalog_copy names no machine that takes snapshots")
	// ErrUnnamed reports a reign whose record of its machine is lost. It can still be succeeded.
	ErrUnnamed = errors.New("source.catalog_copy has lost the name of the machine that takes snapshots")
	// ErrLost reports that the token isn't in a reign's folder.
	ErrLost = errors.New("this machine can't show that it is still the one that takes snapshots")
)

// Holder says whose a reign is.
type Holder struct {
	Number  uint64
	Machine *pb.SourceMachine
}

func (p Place) folder(number uint64) string {
	return filepath.Join(string(p), strconv.FormatUint(number, 10))
}

// numbers lists the folders, highest first.
func (p Place) numbers() (numbers []uint64, err error) {
	entries, err := os.ReadDir(string(p))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if number, bad := strconv.ParseUint(e.Name(), 10, 63); bad == nil {
			numbers = append(numbers, number)
		}
	}
	slices.SortFunc(numbers, func(a, b uint64) int { return cmp.Compare(b, a) })
	return numbers, cmp.Or(err, driver.Folder(p).Check())
}

// find returns the reign that has the token.
func (p Place) find() (uint64, error) {
	// A listing may miss a name that is being renamed.
	for range 3 {
		numbers, err := p.numbers()
		if err != nil {
			return 0, err
		}
		for _, number := range numbers {
			if _, err := tokenIn(p.folder(number)); !errors.Is(err, ErrLost) {
				return number, err
			}
		}
	}
	return 0, ErrNone
}

// Look returns the present reign's holder. The answer may be old, so it can only say whom to call.
func (p Place) Look() (Holder, error) {
	number, err := p.find()
	if err != nil {
		return Holder{}, err
	}
	h := Holder{number, &pb.SourceMachine{}}
	err = durable.Load(filepath.Join(p.folder(number), takerFile), takerFormat, h.Machine)
	if errors.Is(err, durable.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return Holder{Number: number}, ErrUnnamed
	}
	return h, err
}

// newNumber doesn't just count on: a place that was lost or restored has forgotten reigns, and a taker of one of those
// mustn't find a folder with its own number. The random step is for a clock that is behind.
func newNumber(above uint64) uint64 {
	return max(uint64(time.Now().UnixMicro()), above+1+rand.Uint64N(1<<16))
}

// Found begins a reign in a place that has none, with a number above that one.
func (p Place) Found(above uint64, machine *pb.SourceMachine) (*Reign, error) {
	staging, err := os.MkdirTemp(filepath.Dir(string(p)), p.Name()+"-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	number, t := newNumber(above), newToken(0, 0)
	dir := Place(staging).folder(number)
	if err := cmp.Or(prepare(dir, machine), touch(dir, wholeFile), touch(dir, t.name)); err != nil {
		return nil, err
	}
	if err := p.clear(Place(staging+"-old"), dir); err != nil {
		return nil, err
	}
	if err := os.Rename(staging, string(p)); err != nil {
		return nil, err
	}
	return newReign(p, Holder{number, machine}, t), durable.SyncDir(filepath.Dir(string(p)))
}

// clear removes a place that has lost its token, and gives heir what it had.
func (p Place) clear(aside Place, heir string) error {
	numbers, err := p.numbers()
	if _, unseen := p.find(); err != nil || !errors.Is(unseen, ErrNone) {
		return cmp.Or(err, unseen, ErrLost)
	}
	if err := p.inherit(numbers, heir); err != nil {
		return err
	}
	if err := os.Rename(string(p), string(aside)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, unseen := aside.find(); !errors.Is(unseen, ErrNone) { // Another machine has just founded it.
		return cmp.Or(os.Rename(string(aside), string(p)), ErrLost)
	}
	return os.RemoveAll(string(aside))
}

// Succeed ends the reign with the number last, and begins one above both numbers. It answers ErrLost if another machine has done so first.
func (p Place) Succeed(last, above uint64, machine *pb.SourceMachine) (*Reign, error) {
	numbers, err := p.numbers()
	if err != nil {
		return nil, err
	}
	number := newNumber(slices.Max(append(numbers, last, above)))
	dir := p.folder(number)
	if err := p.withRoom(func() error { return prepare(dir, machine) }); err != nil {
		return nil, err
	}
	// A machine that can't inherit must leave the taker in place.
	if err := p.inherit(numbers, dir); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	t, err := seize(p.folder(last), dir)
	if errors.Is(err, ErrLost) {
		_ = os.RemoveAll(dir) // The next reign tries again.
	}
	if err != nil {
		return nil, err
	}
	// From here on a failure leaves the token in a folder that isn't whole. The next reign passes over that one.
	if err := errors.Join(durable.SyncDir(dir), p.removeGates(numbers), p.inherit(numbers, dir)); err != nil {
		return nil, err
	}
	if err := p.withRoom(func() error { return touch(dir, wholeFile) }); err != nil {
		return nil, err
	}
	for _, old := range numbers {
		_ = os.RemoveAll(p.folder(old)) // Its taker may still be writing there. The next reign tries again.
	}
	return newReign(p, Holder{number, machine}, t), nil
}

func prepare(dir string, machine *pb.SourceMachine) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	err := errors.Join(durable.Save(filepath.Join(dir, takerFile), takerFormat, machine), os.Mkdir(filepath.Join(dir, gateDir), 0o700),
		touch(dir, spareFile), durable.SyncDir(filepath.Dir(dir)))
	if err != nil {
		_ = os.RemoveAll(dir) // The next reign tries again.
	}
	return err
}

// seize is the commit point of a handover.
func seize(from, to string) (t token, err error) {
	for range maxTries {
		if t, err = tokenIn(from); err == nil {
			err = os.Rename(filepath.Join(from, t.name), filepath.Join(to, t.name))
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrLost) {
			return t, err
		}
	}
	return tokenIn(to) // NFS may repeat a rename, and report the failure of the second.
}

// removeGates tries again if a taker puts a file in its gate meanwhile.
func (p Place) removeGates(numbers []uint64) (err error) {
	for range maxTries {
		err = nil
		for _, number := range numbers {
			err = cmp.Or(os.RemoveAll(filepath.Join(p.folder(number), gateDir)), err)
		}
		if !errors.Is(err, syscall.ENOTEMPTY) {
			break
		}
	}
	return err
}

func touch(dir, name string) error { return durable.WriteFile(filepath.Join(dir, name), nil, 0o600) }
