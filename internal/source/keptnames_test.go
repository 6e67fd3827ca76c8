package source

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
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
