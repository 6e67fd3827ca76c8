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
	// ErrLost reports that the token isn't in a reign's folder.
	ErrLost = errors.New("this machine can't show that it is still the one that takes snapshots")
)

// Place is the directory that has the reigns' folders.
type Place string

// PlaceBeside returns the place of a source that has that shelter.
func PlaceBeside(shelter driver.Folder) Place { return Place(shelter + "-machines") }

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

// find returns the token, and the reign that has it.
func (p Place) find() (uint64, token, error) {
	// A listing may miss a name that is being renamed.
	for range 3 {
		numbers, err := p.numbers()
		if err != nil {
			return 0, token{}, err
		}
		for _, number := range numbers {
			if t, err := tokenIn(p.folder(number)); !errors.Is(err, ErrLost) {
				return number, t, err
			}
		}
	}
	return 0, token{}, ErrNone
}

// Look returns the present reign's holder. The answer may be old, so it can only say whom to call.
func (p Place) Look() (Holder, error) {
	number, _, err := p.find()
	if err != nil {
		return Holder{}, err
	}
	h := Holder{number, &pb.SourceMachine{}}
	return h, durable.Load(filepath.Join(p.folder(number), takerFile), takerFormat, h.Machine)
}

// Found begins the first reign. It fails if the place has any folder.
func (p Place) Found(machine *pb.SourceMachine) (*Reign, error) {
	staging, err := os.MkdirTemp(filepath.Dir(string(p)), filepath.Base(string(p))+"-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	// A paused taker of a place that was lost mustn't find a folder with its own number.
	number := uint64(time.Now().UnixMicro())
	dir := Place(staging).folder(number)
	if err := prepare(dir, machine); err != nil {
		return nil, err
	}
	if err := errors.Join(touch(dir, wholeFile), touch(dir, token{}.name())); err != nil {
		return nil, err
	}
	if err := os.Rename(staging, string(p)); err != nil {
		return nil, err
	}
	return newReign(p, Holder{number, machine}, token{}), durable.SyncDir(filepath.Dir(string(p)))
}

// Succeed ends that reign, and begins the next. It answers ErrLost if another machine has done so first.
func (p Place) Succeed(last uint64, machine *pb.SourceMachine) (*Reign, error) {
	numbers, err := p.numbers()
	if err != nil {
		return nil, err
	}
	number := slices.Max(append(numbers, last)) + 1
	dir := p.folder(number)
	if err := prepare(dir, machine); err != nil {
		return nil, err
	}
	t, err := seize(p.folder(last), dir)
	if err != nil {
		return nil, err
	}
	// From here on a failure leaves the token in a folder that isn't whole. The next reign passes over that one.
	if err := errors.Join(durable.SyncDir(dir), p.removeGates(numbers), p.inherit(numbers, dir)); err != nil {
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
			err = os.Rename(filepath.Join(from, t.name()), filepath.Join(to, t.inherited().name()))
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrLost) {
			return t.inherited(), err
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

// inherit gives dir the subdirectories of the newest whole folder.
func (p Place) inherit(numbers []uint64, dir string) error {
	for _, number := range numbers {
		entries, err := os.ReadDir(p.folder(number))
		if err != nil {
			return err
		} else if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == wholeFile }) {
			continue
		}
		for _, e := range entries {
			if e.IsDir() && e.Name() != gateDir {
				err = errors.Join(err, copyFiles(filepath.Join(p.folder(number), e.Name()), dir))
			}
		}
		if err != nil {
			return err
		}
		break
	}
	return touch(dir, wholeFile)
}

// copyFiles makes in parent a directory with the name and the files of another. Those are few and small, and are replaced whole.
func copyFiles(from, parent string) error {
	to := filepath.Join(parent, filepath.Base(from))
	entries, err := os.ReadDir(from)
	if err := errors.Join(err, os.Mkdir(to, 0o700)); err != nil {
		return err
	}
	for _, e := range entries {
		text, err := os.ReadFile(filepath.Join(from, e.Name()))
		if err == nil {
			err = durable.WriteFile(filepath.Join(to, e.Name()), text, 0o600)
		} else if errors.Is(err, fs.ErrNotExist) { // It was the last taker's temporary file.
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func touch(dir, name string) error { return durable.WriteFile(filepath.Join(dir, name), nil, 0o600) }
