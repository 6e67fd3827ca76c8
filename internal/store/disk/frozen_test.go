package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// The samples have frames of each encoding, and a label. The compressed one is in zstd up to format 4, and then in S2.
// From format 5 on, another label has an echo.
func TestFrozen(t *testing.T) {
	claimOf := func(t *testing.T) Claim {
		if strings.HasSuffix(t.Name(), "/1.zip") {
			return "pin-a\npin-b"
		}
		if strings.HasSuffix(t.Name(), "/2.zip") {
			return "pin-a\npin-b\nuid:1001"
		}
		if slices.Contains([]string{"3.zip", "3b.zip", "4.zip"}, filepath.Base(t.Name())) {
			return "move:7\npin-a\npin-b\nuid:1001"
		}
		if strings.HasSuffix(t.Name(), "/4b.zip") {
			return "copies:1\nmove:7\npin-a\npin-b\nuid:1001"
		}
		return "copies:1\nmove:7\nrange:2d06800538d394c2:0:9\nuid:1001"
	}
	const echoClaim = "move:8\nrange:2d06800538d394c2:4:4\nuid:1001"
	require.EqualValues(t, 0x2d06800538d394c2, tree.HashSubtree(""))
	basis := block.ID{Stub: tree.Stub{Ino: 8, Version: tree.Version{Number: 3, Tag: 5}, Size: 8 * block.Size}, Index: 1}
	echo := block.ID{Stub: tree.Stub{Ino: 8, Version: tree.Version{Number: 4, Tag: 6}, Size: 9 * block.Size}, Index: 1}
	stub := tree.Stub{Ino: 7, Version: tree.Version{Number: 3, Tag: 1<<63 + 5}, Size: 2*block.Size + 5}
	ids := []block.ID{{Stub: stub}, {Stub: stub, Index: 1}, {Stub: stub, Index: 2}}
	data := [][]byte{bytes.Repeat([]byte("farsnap "), block.Size/8), make([]byte, block.Size), []byte("plain")}
	read := func(t *testing.T, dir string, job uint32) error {
		d, err := Open(dir, Options{Capacity: MinCapacity, FS: vfs.Default, Displaced: func(block.ID) {}})
		if err != nil {
			return err
		}
		var labelledBytes int64
		for i, id := range ids {
			frame, use, ok := d.Get(id)
			require.True(t, ok)
			if i < 2 {
				labelledBytes += evacuatedCost(uint32(len(frame)))
			}
			contents, err := frame.Contents(nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[i], contents))
			require.Equal(t, Use{Job: job}, use)
		}
		all, claims := ids, map[Claim]int{claimOf(t): 1}
		if _, hasRange := claimOf(t).Range(); hasRange {
			frame, _, ok := d.Get(echo)
			require.True(t, ok)
			contents, err := frame.Contents(nil)
			require.NoError(t, err)
			require.True(t, frame.ID() == echo && bytes.Equal(data[0], contents))
			require.Empty(t, d.Remove([]block.ID{basis, echo}))
			all, claims[echoClaim] = slices.Concat(ids, []block.ID{basis, echo}), 1
			labelledBytes += evacuatedCost(uint32(len(frame))) + evacuatedCost(block.EchoSize)
		}
		requireDigests(t, alone(d), all)
		require.Equal(t, claims, d.Claims())
		require.Empty(t, d.Remove(ids[:2]))
		require.Zero(t, d.Stats().Damaged)
		require.Equal(t, labelledBytes, d.claims.bytes.Load())
		return d.Close()
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			d := mustOpen(t, vfs.Default, dir, MinCapacity)
			for i, id := range ids {
				require.NoError(t, d.carry[probation].append([]write{{frame: block.Seal(nil, id, data[i], block.Light), use: Use{Job: 42}}}))
			}
			whole := block.Seal(nil, basis, data[0], block.Light)
			require.NoError(t, d.carry[probation].append([]write{{frame: whole}, {frame: block.Seal(nil, echo, data[0], block.Plain).Echo(whole)}}))
			mustLabel(t, d, claimOf(t), ids[:2])
			mustLabel(t, d, echoClaim, []block.ID{echo})
			require.NoError(t, d.Close())
		},
		// By the index, then by the segment's table, then by a scan.
		Read: func(t *testing.T, dir string) error {
			if err := read(t, dir, 42); err != nil {
				return err
			}
			segment := glob(t, dir, "*.seg")[0]
			info, err := os.Stat(segment)
			require.NoError(t, err)
			for _, size := range []int64{info.Size(), info.Size() - alignment} {
				require.NoError(t, os.RemoveAll(filepath.Join(dir, indexDir)))
				require.NoError(t, os.Truncate(segment, size))
				require.NoError(t, read(t, dir, 0))
			}
			return nil
		},
		Supersede: func(t *testing.T, dir string) {
			require.NoError(t, os.Rename(glob(t, dir, formatPrefix+"*")[0], filepath.Join(dir, formatPrefix+"6")))
		},
	}.Test(t)
}
