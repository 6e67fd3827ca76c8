package source

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

type exposedShelterIn struct{ shelterIn }

func (exposedShelterIn) LostShelter(context.Context) bool { return false }

func TestKeptNamesStayUntilTheirDestinationHasListedItsOwn(t *testing.T) {
	dir, lost, old := t.TempDir(), &pb.Claim{Job: "lost", Id: "1"}, &pb.Claim{Job: "old", Id: "2"}
	require.NoError(t, pinNames{"east": {lost, old}, "away": {lost}}.save(dir))
	s := &daemon{driver: exposedShelterIn{shelterIn{dir: dir}}}
	s.ledger = amend(&pb.SourceLedger{}, "east", func(d *pb.DestinationLedger) { d.NewestPin = &pb.PinMark{Pins: []*pb.Claim{old}} })
	awaitKept := func(want pinNames) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			kept, err := loadNames(dir)
			assert.True(t, err == nil && want.equal(kept), "%v, %v", kept, err)
		}, time.Minute, time.Millisecond)
	}
	s.recallNames(t.Context())()
	s.mu.Update(func() { require.Len(t, s.pinMarkLocked("east").Pins, 2) })
	s.mu.Update(func() { s.hearNamesLocked("east") })
	awaitKept(pinNames{"east": {old}, "away": {lost}})

	require.NoError(t, os.Remove(filepath.Join(dir, keptNamesFile)), "as `zfs receive -F` does")
	s.mu.Update(func() { s.history = tree.History{{Number: 1}} })
	awaitKept(pinNames{"east": {old}, "away": {lost}})

	s.mu.Update(func() {
		for _, name := range []string{"east", "away"} {
			s.ledger = amend(s.ledger, name, func(d *pb.DestinationLedger) { d.Retired = true })
		}
	})
	awaitKept(nil)
}

// lockedShelterIn fails until it is opened, as on an encrypted dataset that may get no child.
type lockedShelterIn struct {
	shelterIn
	open atomic.Bool
}

func (l *lockedShelterIn) Shelter(ctx context.Context, create bool, use func(string) error) error {
	if !l.open.Load() {
		return os.ErrPermission
	}
	return l.shelterIn.Shelter(ctx, create, use)
}

func TestNamesAreKeptSoonAfterThereIsAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelter := &lockedShelterIn{shelterIn: shelterIn{dir: t.TempDir()}}
		s := &daemon{driver: shelter}
		s.ledger = amend(&pb.SourceLedger{}, "east", func(d *pb.DestinationLedger) { d.NewestPin = &pb.PinMark{Pins: []*pb.Claim{{Job: "job"}}} })
		s.recallNames(t.Context())()
		synctest.Wait()
		shelter.open.Store(true)
		time.Sleep(measureInterval)
		synctest.Wait()
		require.FileExists(t, filepath.Join(shelter.dir, keptNamesFile))
	})
}

// failingShelter answers each call with the next error that it is sent.
type failingShelter chan error

func (f failingShelter) Shelter(ctx context.Context, _ bool, _ func(string) error) error {
	select {
	case err := <-f:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// nameWarnings counts those of keepNames in a log.
type nameWarnings struct{ atomic.Int32 }

func (n *nameWarnings) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "can't keep the names of pins") {
		n.Add(1)
	}
	return len(line), nil
}

func TestAFailureToKeepNamesIsLoggedOnceThoughThereWasNoPlaceBefore(t *testing.T) {
	var warnings nameWarnings
	defer log.SetOutput(log.Writer())
	log.SetOutput(&warnings)
	synctest.Test(t, func(t *testing.T) {
		shelter := make(failingShelter)
		s := &daemon{ledger: &pb.SourceLedger{}}
		go s.keepNames(t.Context(), shelter)
		warningsAfter := func(err error) int {
			shelter <- err
			synctest.Wait()
			return int(warnings.Load())
		}
		require.Zero(t, warningsAfter(driver.ErrNoShelter))
		require.Equal(t, 1, warningsAfter(os.ErrPermission))
		require.Equal(t, 1, warningsAfter(os.ErrPermission))
	})
}
