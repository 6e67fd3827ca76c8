package source

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// A site that has lost a pin closes its name on the source's word, so that the name gets no second tree.
// The ledger may have been lost or restored along with the site, so the names are copied to the shelter.
const (
	keptNamesFile   = ".farsnap-names.json"
	keptNamesFormat = 1
	keptNamesRest   = 10 * time.Second
)

// pinNames has the named pins of each destination that has any.
type pinNames map[string][]*pb.Claim

func (n pinNames) equal(other pinNames) bool {
	return maps.EqualFunc(n, other, func(a, b []*pb.Claim) bool {
		return slices.EqualFunc(a, b, func(x, y *pb.Claim) bool { return proto.Equal(x, y) })
	})
}

// loadNames takes a damaged file for none.
func loadNames(dir string) (names pinNames, _ error) {
	err := durable.Load(filepath.Join(dir, keptNamesFile), keptNamesFormat, &names)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil, nil
	}
	return names, err
}

func (n pinNames) save(dir string) error {
	if len(n) == 0 {
		return os.RemoveAll(filepath.Join(dir, keptNamesFile))
	}
	return durable.Save(filepath.Join(dir, keptNamesFile), keptNamesFormat, n)
}

// keptNamesState is what this run knows of the copy.
type keptNamesState struct {
	looked   bool     // for it, at least once
	recalled pinNames // as this run found it
	listed   []string // the destinations that have replaced those names with their own list
}

// pinMarkLocked returns what the source has heard of a destination's pins, in this run or an earlier one.
func (s *daemon) pinMarkLocked(name string) *pb.PinMark {
	d, recalled := s.ledger.Destinations[name], s.keptNames.recalled[name]
	if len(recalled) == 0 || slices.Contains(s.keptNames.listed, name) || d.GetRetired() {
		return d.GetNewestPin()
	}
	mark, known := &pb.PinMark{}, map[string]bool{}
	proto.Merge(mark, d.GetNewestPin())
	for _, claim := range mark.Pins {
		known[claim.Id] = true
	}
	mark.Pins = append(mark.Pins, slices.DeleteFunc(slices.Clone(recalled), func(claim *pb.Claim) bool { return known[claim.Id] })...)
	return mark
}

// hearNamesLocked follows a list of pins from a destination that has acted on pinMarkLocked's answer.
func (s *daemon) hearNamesLocked(name string) {
	if !slices.Contains(s.keptNames.listed, name) {
		s.keptNames.listed = append(s.keptNames.listed, name)
		s.mu.NotifyLocked()
	}
}

func (s *daemon) pinNamesLocked() pinNames {
	names := pinNames{}
	for _, name := range slices.AppendSeq(s.destinationsLocked(), maps.Keys(s.keptNames.recalled)) {
		if pins := s.pinMarkLocked(name).GetPins(); len(pins) > 0 && !s.ledger.Destinations[name].GetRetired() {
			names[name] = pins
		}
	}
	return names
}

// recallNames starts keepNames, and returns what waits for its first look. The shelter's disk may hang, so that wait is short.
func (s *daemon) recallNames(ctx context.Context) (await func()) {
	shelter, ok := s.driver.(driver.Sheltering)
	if !ok {
		return func() {}
	}
	go s.keepNames(ctx, shelter)
	deadline := time.Now().Add(backupPatience)
	return func() { s.mu.AwaitFor(ctx, time.Until(deadline), func() bool { return s.keptNames.looked }) }
}

// keepNames writes no copy before it has read the last. A failure stops nothing, and some sources have no place for one.
func (s *daemon) keepNames(ctx context.Context, shelter driver.Sheltering) {
	var kept, names pinNames
	var ledger *pb.SourceLedger
	var listed int
	var newest uint64
	_, exposed := s.driver.(driver.Exposed)
	note := func() {
		names, ledger, listed = s.pinNamesLocked(), s.ledger, len(s.keptNames.listed)
		if exposed && len(names) > 0 && s.history.Newest().Number != newest {
			kept = pinNames{"": nil} // The tool that brought the snapshot may have destroyed the copy, so no list equals this.
		}
		newest = s.history.Newest().Number
	}
	changed := func() bool {
		return s.ledger != ledger || len(s.keptNames.listed) != listed || s.history.Newest().Number != newest
	}
	for read, warned := false, false; ctx.Err() == nil; s.mu.Update(note) {
		began := time.Now()
		var err error
		if !read || !names.equal(kept) {
			err = shelter.Shelter(ctx, len(names) > 0, func(dir string) (err error) {
				s.noticeRemadeShelter(dir)
				if !read {
					kept, err = loadNames(dir)
					read = err == nil
					s.mu.Update(func() { s.keptNames.recalled, s.keptNames.looked = kept, true; note() })
				}
				if err != nil || names.equal(kept) || ctx.Err() != nil { // The shelter may be another run's by now.
					return err
				}
				if err = names.save(dir); err == nil {
					kept = names
				}
				return err
			})
			s.mu.Update(func() { s.keptNames.looked = true })
		}
		failed := unlessUnsheltered(err) != nil
		if failed && !warned && ctx.Err() == nil {
			slog.Warn("can't keep the names of pins beside the holds; one may get a second tree if both sites are restored", "error", err)
		}
		warned = failed
		monitor.Sleep(ctx, min(4*time.Since(began), keptNamesRest)) // Pins may come and go all the time.
		if err != nil {
			s.mu.AwaitFor(ctx, measureInterval, changed)
		} else {
			s.mu.Await(ctx, changed)
		}
	}
}

// noticeRemadeShelter stands in for watchBackup, which can't see that a shelter was destroyed once keepNames has made another.
func (s *daemon) noticeRemadeShelter(dir string) {
	if _, exposed := s.driver.(driver.Exposed); !exposed {
		return
	}
	if saved, err := backup.Snapshots(dir); err == nil && len(saved) == 0 {
		s.mu.Update(func() { s.backup.snapshots = nil })
	}
}
