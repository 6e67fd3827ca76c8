package layer

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recalled returns the times that the next witness would find.
func recalled(path string) map[uint64]int64 {
	r, heard := openRenames(path)
	r.close()
	times := map[uint64]int64{}
	for key, e := range heard {
		times[key] = e.From
	}
	return times
}

func TestRenamesAreLoggedOnceTheDiskWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir() + "/layer"
		r, _ := openRenames(dir + "/renames")
		defer r.close()
		r.add(1, rename{at: 10})
		synctest.Wait()
		require.NoError(t, os.Mkdir(dir, 0o700))
		time.Sleep(time.Second)
		r.add(2, rename{at: 20})
		synctest.Wait()
		require.Equal(t, map[uint64]int64{1: 10, 2: 20}, recalled(dir+"/renames"))
		r.forget(time.Now().UnixNano())
		synctest.Wait()
		require.NoFileExists(t, dir+"/renames")
	})
}

func TestManyRenamesPushNoOtherOutOfTheLog(t *testing.T) {
	for _, names := range []uint64{1000, maxHeard + 1} {
		path := t.TempDir() + "/renames"
		r, _ := openRenames(path)
		r.add(1, rename{at: 10})
		for i := range uint64(maxHeard + 1) {
			r.add(3+i%names, rename{at: 15, left: true})
		}
		r.add(2, rename{at: 20})
		r.close()
		times := recalled(path)
		require.Equal(t, []int64{10, 20}, []int64{times[1], times[2]})
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.LessOrEqual(t, int(info.Size()), (2*len(times)+spareRecords)*renameSize)
	}
}

func TestRenamesAreAppendedWhileTheLogHasNoRoomForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/renames"
		require.NoError(t, os.MkdirAll(path+".new/taken", 0o700))
		require.NoError(t, os.Mkdir(path, 0o700))
		r, _ := openRenames(path)
		defer r.close()
		r.add(1, rename{at: 10})
		synctest.Wait()
		require.NoError(t, os.Remove(path))
		r.add(2, rename{at: 20})
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, map[uint64]int64{1: 10, 2: 20}, recalled(path))
	})
}

func TestAWitnessThatBeginsAgainKeepsItsRenames(t *testing.T) {
	r, _ := openRenames(t.TempDir() + "/renames")
	defer r.close()
	r.add(1, rename{at: 10})
	w := witness{renames: r}
	w.begin(20)
	require.Equal(t, span{From: 10, To: 20}, w.heard[1].span)
}

func TestFrozenRenames(t *testing.T) {
	path := t.TempDir() + "/renames"
	require.NoError(t, os.WriteFile(path, []byte("\x01\x02\x00\x00\x00\x00\x00\x00\x03\x04\x00\x00\x00\x00\x00\x00torn"), 0o600))
	require.Equal(t, map[uint64]int64{0x201: 0x403}, recalled(path))
}
