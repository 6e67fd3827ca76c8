package btrfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// Harness.Take reads the holes, which here are short enough for it to read whole.
func TestHolesOfRandomHistories(t *testing.T) {
	t.Parallel()
	for seed, options := range []string{"defaults", "compress-force=zstd", "nodatacow"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			const size = 8 << 20
			h := drivertest.New(t, childSubvolume(t, btrfstest.New(t, imageSize, options)))
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			listed := 0
			for range 15 {
				for range 20 {
					f, err := os.OpenFile(fmt.Sprint(h.Live, "/", random.IntN(10)), os.O_RDWR|os.O_CREATE, 0o644)
					require.NoError(t, err)
					offset, length := random.Int64N(size)>>(12*random.IntN(2)), 1+random.Int64N(1<<20)>>random.IntN(20)
					switch random.IntN(6) {
					case 0:
						err = f.Truncate(offset)
					case 1, 2:
						modes := []uint32{0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE}
						err = unix.Fallocate(int(f.Fd()), modes[random.IntN(len(modes))], offset, length)
					default:
						_, err = f.WriteAt(bytes.Repeat([]byte("x"), int(length)), offset)
					}
					require.NoError(t, err)
					require.NoError(t, f.Close())
				}
				for _, f := range h.Take().Files {
					listed += min(len(f.Attr.Holes), 1)
				}
			}
			require.Greater(t, listed, 50)
		})
	}
}

func TestOnlyTheLongestHolesAreListed(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, childSubvolume(t, btrfstest.New(t, imageSize)))
	f, err := os.Create(h.Live + "/f")
	require.NoError(t, err)
	defer f.Close()
	for i := range int64(600) {
		_, err := f.WriteAt([]byte("x"), i*2*block.Size)
		require.NoError(t, err)
	}
	require.NoError(t, f.Truncate(1<<46))
	s := h.Take()
	a := s.Files[s.Inos["f"]].Attr
	var runs, length int64
	for data := range a.Holes.Data(tree.Range{End: a.Size}) {
		runs, length = runs+1, length+data.Len()
	}
	require.EqualValues(t, 512, runs)
	require.Less(t, length, int64(100*2*block.Size))
}
