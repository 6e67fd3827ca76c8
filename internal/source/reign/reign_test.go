package reign

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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
	r, err := place.Found(0, machine("a"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Mkdir(r.Folder()+"/shelter", 0o700), touch(r.Folder()+"/shelter", "roll")))
	return place, r
}

func TestADeposedTakerMakesNoStep(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, a.Give(t.Context(), 7))
	b, err := place.Succeed(a.Number, 0, machine("b"))
	require.NoError(t, err)
	assert.EqualValues(t, 7, b.GivenBefore())
	assert.FileExists(t, filepath.Join(b.Folder(), "shelter", "roll"))

	assert.ErrorIs(t, a.Confirm(t.Context()), ErrLost)
	assert.ErrorIs(t, a.Give(t.Context(), 8), ErrLost)
	assert.ErrorIs(t, a.Release(t.Context(), 1, func() error { t.Error("it released"); return nil }), ErrLost)
	_, err = place.Succeed(a.Number, 0, machine("a"))
	assert.ErrorIs(t, err, ErrLost, "as after a look that is out of date")
	_, err = place.Found(0, machine("a"))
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
				if r, err := place.Succeed(a.Number, 0, machine("b")); err == nil {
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

func late(t *testing.T, r *Reign) string {
	late, err := r.LateReleases(t.Context())
	assert.NoError(t, err)
	return late
}

func TestALateReleaseCountsForLongAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place, a := found(t, t.TempDir())
		require.NoError(t, os.WriteFile(mark{name: 1, id: 1, machine: "a"}.in(place), nil, 0o600))
		require.NotEmpty(t, late(t, a))
		time.Sleep(driver.Lingering)
		require.NotEmpty(t, late(t, a))
		time.Sleep(time.Second)
		require.Empty(t, late(t, a))
		require.Empty(t, late(t, a))
	})
}

func TestAReleaseThatIsUnderWayBarsItsSnapshot(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, a.Release(t.Context(), 10, func() error { assert.Empty(t, late(t, a)); return nil }))
	var c *Reign
	var during string
	require.NoError(t, a.Release(t.Context(), 20, func() error {
		b, err := place.Succeed(a.Number, 0, machine("b"))
		require.NoError(t, err)
		c, err = place.Succeed(b.Number, 0, machine("a"))
		require.NoError(t, err)
		assert.ErrorIs(t, c.CheckName(t.Context(), 20), driver.ErrOccupied)
		during = late(t, c)
		assert.NotEmpty(t, during)
		return c.CheckName(t.Context(), 10)
	}))
	require.NoError(t, c.CheckName(t.Context(), 20))
	assert.NotContains(t, []string{"", during}, late(t, c))
}

func TestAMachineThatCantInheritLeavesTheTakerInPlace(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, os.Symlink("loop", a.Folder()+"/shelter/loop"))
	_, err := place.Succeed(a.Number, 0, machine("b"))
	require.ErrorIs(t, err, syscall.ELOOP)
	require.NoError(t, a.Confirm(t.Context()))
	numbers, err := place.numbers()
	require.NoError(t, err)
	assert.Equal(t, []uint64{a.Number}, numbers)
}

func TestADamagedReignHasASuccessor(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, os.Truncate(filepath.Join(a.Folder(), takerFile), 10))
	holder, err := place.Look()
	require.ErrorIs(t, err, ErrUnnamed)
	b, err := place.Succeed(holder.Number, 0, machine("b"))
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(b.Folder(), b.token.name)))
	c, err := place.Found(0, machine("c"))
	require.NoError(t, err)
	require.NoError(t, c.Confirm(t.Context()))
	assert.FileExists(t, filepath.Join(c.Folder(), "shelter", "roll"))
	assert.ErrorIs(t, b.Confirm(t.Context()), ErrLost)
}

func TestAPlaceOutlastsItsSheltersName(t *testing.T) {
	dir := t.TempDir()
	place, _ := found(t, dir)
	renamed := driver.Folder(dir + "/renamed")
	assert.Equal(t, place, Locate(renamed, place.Name()))
	assert.NotEqual(t, place, Locate(renamed, ""), "another source")
	require.NoError(t, place.Serve(renamed))
	assert.Equal(t, place, Locate(renamed, ""))
}

func TestAHandoverThatWasCutShortLosesNothing(t *testing.T) {
	place, a := found(t, t.TempDir())
	require.NoError(t, errors.Join(a.Give(t.Context(), 3), prepare(place.folder(a.Number+1), machine("b"))))
	_, err := seize(a.Folder(), place.folder(a.Number+1))
	require.NoError(t, err)
	c, err := place.Succeed(a.Number+1, 0, machine("c"))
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

func TestARestoredPlaceRepeatsNoReign(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	place, a := found(t, dir)
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	b, err := place.Succeed(a.Number, 0, machine("b"))
	require.NoError(t, err)

	require.NoError(t, errors.Join(os.RemoveAll(string(place)), os.CopyFS(dir, os.DirFS(backup)), os.Chmod(string(place), 0o700)))
	again, err := place.Succeed(a.Number, a.Number, machine("a"))
	require.NoError(t, err)
	assert.ErrorIs(t, b.Confirm(t.Context()), ErrLost)
	assert.NoError(t, again.Confirm(t.Context()))
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			place, a := found(t, dir)
			require.NoError(t, errors.Join(a.Give(t.Context(), 7), os.WriteFile(mark{name: 21, id: 1, machine: "x-a:1"}.in(place), nil, 0o600)))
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
			b, err := place.Succeed(holder.Number, 0, machine("b"))
			require.NoError(t, err)
			require.EqualValues(t, 7, b.GivenBefore())
			if !strings.HasPrefix(b.token.name, "token1-") {
				require.ErrorContains(t, b.CheckName(t.Context(), 21), "running at x-a:1")
			}
			require.NoError(t, b.Confirm(t.Context()))
			require.FileExists(t, filepath.Join(b.Folder(), "shelter", "roll"))
			return nil
		},
		Supersede: frozen.StateFile("shelter-machines/5/"+takerFile, takerFormat),
	}.Test(t)
}

func TestANameStaysOccupiedUntilItsMachineIsKnownToHaveFinished(t *testing.T) {
	place, b := found(t, t.TempDir())
	require.NoError(t, os.WriteFile(mark{name: 1, id: 1, machine: "x-a:1"}.in(place), nil, 0o600))
	require.NoError(t, place.Vacate("a:1"))
	require.ErrorIs(t, b.CheckName(t.Context(), 1), driver.ErrOccupied)
	require.NoError(t, place.Vacate("x-a:1"))
	require.NoError(t, b.CheckName(t.Context(), 1))
	assert.NotEmpty(t, late(t, b))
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
	require.NoError(t, a.Release(t.Context(), 1, func() error { return nil }))
	require.ErrorIs(t, touch(dir+"/filler", "more"), syscall.ENOSPC)
	require.ErrorIs(t, a.Release(t.Context(), 2, func() error {
		require.NoError(t, os.RemoveAll(dir+"/filler"))
		b, err := place.Succeed(a.Number, 0, machine("b"))
		require.NoError(t, err)
		return b.CheckName(t.Context(), 2)
	}), driver.ErrOccupied)
}
