package reign

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

func machine(name string) *pb.SourceMachine {
	return &pb.SourceMachine{Address: name, PeerAddress: name + "-lan"}
}

func found(t *testing.T, dir string) (Place, *Reign) {
	place := PlaceBeside(driver.Folder(filepath.Join(dir, "shelter")))
	r, err := place.Found(machine("a"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Mkdir(r.Folder()+"/shelter", 0o700), touch(r.Folder()+"/shelter", "roll")))
	return place, r
}

func TestADeposedTakerMakesNoStep(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, a.Give(t.Context(), 7))
	b, err := place.Succeed(a.Number, machine("b"))
	require.NoError(t, err)
	assert.EqualValues(t, 7, b.GivenBefore())
	assert.FileExists(t, filepath.Join(b.Folder(), "shelter", "roll"))

	assert.ErrorIs(t, a.Confirm(t.Context()), ErrLost)
	assert.ErrorIs(t, a.Give(t.Context(), 8), ErrLost)
	assert.ErrorIs(t, a.Release(t.Context(), 1, func() error { t.Error("it released"); return nil }), ErrLost)
	_, err = place.Succeed(a.Number, machine("a"))
	assert.ErrorIs(t, err, ErrLost, "as after a look that is out of date")
	_, err = place.Found(machine("a"))
	assert.Error(t, err)

	holder, err := place.Look()
	require.NoError(t, errors.Join(err, b.Confirm(t.Context())))
	assert.Equal(t, "b", holder.Machine.Address)
}

func TestOneOfManySuccessorsWinsAndKnowsEveryNumberGiven(t *testing.T) {
	place, a := found(t, t.TempDir())
	var given atomic.Uint64
	var all sync.WaitGroup
	all.Go(func() {
		for n := uint64(1); n < 200 && a.Give(t.Context(), n) == nil; n++ {
			given.Store(n)
		}
	})
	winners := make(chan *Reign, 8)
	for range cap(winners) {
		all.Go(func() {
			for a.Confirm(t.Context()) == nil {
				if r, err := place.Succeed(a.Number, machine("b")); err == nil {
					winners <- r
				}
			}
		})
	}
	all.Wait()
	require.Len(t, winners, 1)
	winner := <-winners
	assert.GreaterOrEqual(t, winner.GivenBefore(), given.Load())
	assert.NoError(t, winner.Confirm(t.Context()))
}

func TestAReleaseThatIsUnderWayBarsItsSnapshot(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, a.Release(t.Context(), 10, func() error { return nil }))
	var c *Reign
	require.NoError(t, a.Release(t.Context(), 20, func() error {
		b, err := place.Succeed(a.Number, machine("b"))
		require.NoError(t, err)
		c, err = place.Succeed(b.Number, machine("c"))
		return err
	}))
	assert.True(t, c.Barred(20))
	assert.False(t, c.Barred(10))
}

func TestAHandoverThatWasCutShortLosesNothing(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, errors.Join(a.Give(t.Context(), 3), prepare(place.folder(a.Number+1), machine("b"))))
	_, err := seize(a.Folder(), place.folder(a.Number+1))
	require.NoError(t, err)
	c, err := place.Succeed(a.Number+1, machine("c"))
	require.NoError(t, err)
	assert.EqualValues(t, 3, c.GivenBefore())
	assert.FileExists(t, filepath.Join(c.Folder(), "shelter", "roll"))
}

func TestATakerOfALostPlaceStaysDeposed(t *testing.T) {
	dir := t.TempDir()
	_, a := found(t, dir)
	require.NoError(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	found(t, dir)
	assert.ErrorIs(t, a.Confirm(t.Context()), ErrLost)
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			place, a := found(t, dir)
			require.NoError(t, a.step(t.Context(), func(t *token) { t.given, t.releasing, t.barred[0] = 7, 21, 31 }))
			require.NoError(t, os.Rename(a.Folder(), place.folder(5)))
		},
		Read: func(t *testing.T, dir string) error {
			place := PlaceBeside(driver.Folder(filepath.Join(dir, "shelter")))
			require.NoError(t, os.Chmod(string(place), 0o700))
			holder, err := place.Look()
			if err != nil {
				return err
			}
			require.Equal(t, []string{"a", "a-lan"}, []string{holder.Machine.Address, holder.Machine.PeerAddress})
			b, err := place.Succeed(holder.Number, machine("b"))
			require.NoError(t, err)
			require.True(t, b.GivenBefore() == 7 && b.Barred(21) && b.Barred(31))
			require.FileExists(t, filepath.Join(b.Folder(), "shelter", "roll"))
			return nil
		},
		Supersede: frozen.StateFile("shelter-machines/5/"+takerFile, takerFormat),
	}.Test(t)
}

func TestANameStaysOccupiedUntilItsMachineIsKnownToHaveFinished(t *testing.T) {
	place := Place(t.TempDir() + "/machines")
	a, err := place.Found(&pb.SourceMachine{Address: "x-a:1"})
	require.NoError(t, err)
	vacate, err := a.Occupy(t.Context(), 1)
	require.NoError(t, err)
	_, err = a.Occupy(t.Context(), 2)
	require.NoError(t, err)
	b, err := place.Succeed(a.Number, &pb.SourceMachine{Address: "b:1"})
	require.NoError(t, err)
	_, err = a.Occupy(t.Context(), 3)
	require.ErrorIs(t, err, ErrLost)
	occupants := func() (all [3]string) {
		for i := range all {
			all[i], err = b.Occupant(uint64(i + 1))
			require.NoError(t, err)
		}
		return all
	}
	require.NoError(t, place.Vacate("a:1"))
	assert.Equal(t, [3]string{"x-a:1", "x-a:1", ""}, occupants())
	vacate()
	assert.Equal(t, [3]string{"", "x-a:1", ""}, occupants())
	require.NoError(t, place.Vacate("x-a:1"))
	assert.Zero(t, occupants())
}

func TestANameIsOccupiedOnAFullDiskToo(t *testing.T) {
	testenv.NeedRoot(t)
	dir := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "nr_inodes=32"))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	place, a := found(t, dir)
	require.NoError(t, os.Mkdir(dir+"/filler", 0o700))
	for i := range 32 {
		_ = touch(dir+"/filler", strconv.Itoa(i))
	}
	vacate, err := a.Occupy(t.Context(), 1)
	require.NoError(t, err)
	vacate()
	require.ErrorIs(t, touch(dir+"/filler", "more"), syscall.ENOSPC)
	_, err = a.Occupy(t.Context(), 2)
	require.NoError(t, errors.Join(err, os.RemoveAll(dir+"/filler")))
	b, err := place.Succeed(a.Number, machine("b"))
	require.NoError(t, err)
	occupant, err := b.Occupant(2)
	require.NoError(t, err)
	assert.Equal(t, "a", occupant)
}
