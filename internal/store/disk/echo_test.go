package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
)

const versionBlocks = 6

// version returns the blocks of a file of which each version has changed one.
func version(n int) (ids []block.ID) {
	stub := tree.Stub{Ino: 7, Version: tree.Version{Number: uint64(n)}, Size: versionBlocks * block.Size}
	for i := range int64(versionBlocks) {
		ids = append(ids, block.ID{Stub: stub, Index: i})
	}
	return ids
}

func versionData(id block.ID) []byte {
	edits := (int64(id.Stub.Version.Number) + id.Index) / versionBlocks
	data := make([]byte, block.Size)
	_, _ = rand.NewChaCha8([32]byte{byte(id.Index), byte(edits)}).Read(data[:block.Size/8])
	return data
}

func putVersion(t *testing.T, d *Disk, ids []block.ID, effort block.Effort) {
	for _, id := range ids {
		done := make(chan error, 1)
		d.Put(block.Seal(nil, id, versionData(id), effort), 1, Bulk, func(err error) { done <- err })
		assert.NoError(t, <-done)
	}
}

func requireVersion(t *testing.T, d *Disk, ids []block.ID) {
	for _, id := range ids {
		frame, _, ok := d.Get(id)
		require.True(t, ok, "%v", id)
		frame, _, err := block.Parse(frame)
		require.NoError(t, err)
		data, err := frame.Contents(nil)
		require.NoError(t, err)
		require.True(t, frame.ID() == id && slices.Equal(versionData(id), data), "%v", id)
	}
}

func claimOfVersion(n int) Claim { return Claim(fmt.Sprintf("pin-%d\nuid:%d", n, n%2)) }

func TestEqualVersionsThatArriveTogetherTakeTheRoomOfOne(t *testing.T) {
	d := mustOpen(t, vfs.Default, t.TempDir(), 256<<20)
	defer d.Close()
	var arrivals sync.WaitGroup
	for n := range 5 {
		arrivals.Go(func() {
			ids := version(n + 1)[:1] // That block is equal in all five.
			putVersion(t, d, ids, block.Plain)
			mustLabel(t, d, claimOfVersion(n), ids)
			requireVersion(t, d, ids)
		})
	}
	arrivals.Wait()
	assert.Equal(t, evacuatedCost(block.MaxFrameSize)+4*evacuatedCost(block.EchoSize), d.claims.bytes.Load())
}

func TestACopyThatComesLateLeavesAnEchoAlone(t *testing.T) {
	d := mustOpen(t, vfs.Default, t.TempDir(), 256<<20)
	defer d.Close()
	for n := range 2 {
		putVersion(t, d, version(n + 1)[:1], block.Plain)
		mustLabel(t, d, claimOfVersion(n), version(n + 1)[:1])
	}
	echo, shared := version(2)[:1], d.claims.bytes.Load()
	putVersion(t, d, echo, block.Plain)
	for _, seg := range d.space.all() {
		require.NoError(t, d.empty(seg, true))
	}
	requireVersion(t, d, echo)
	assert.Equal(t, shared, d.claims.bytes.Load())
}

func TestABlockThatIsEvictedBeforeItIsComparedGetsNoLabel(t *testing.T) {
	d := mustOpen(t, vfs.Default, t.TempDir(), 256<<20)
	defer d.Close()
	putVersion(t, d, version(1)[:1], block.Plain)
	mustLabel(t, d, claimOfVersion(1), version(1)[:1])
	echoes, gone := d.findEchoes(version(2)[:1])
	assert.Empty(t, echoes)
	assert.Equal(t, version(2)[:1], gone)
}

func TestALabelledEchoAlwaysReads(t *testing.T) {
	for seed := range uint64(3) {
		dir, random, labelled, echoes := t.TempDir(), rand.New(rand.NewPCG(seed, 3)), map[int]bool{}, 0
		d := mustOpen(t, vfs.Default, dir, 256<<20)
		for range 120 {
			n := 1 + random.IntN(8)
			switch ids := version(n); random.IntN(9) {
			case 0, 1, 2:
				missing, err := d.Label(claimOfVersion(n), ids, Terms{})
				require.NoError(t, err)
				putVersion(t, d, missing, []block.Effort{block.Light, block.Fast}[n%2])
				mustLabel(t, d, claimOfVersion(n), missing)
				labelled[n] = true
			case 3, 4:
				require.NoError(t, alone(d).Release(claimOfVersion(n)))
				delete(labelled, n)
			case 5: // A copy that comes late, in another encoding.
				putVersion(t, d, ids[:2], block.Light)
			case 6:
				d.Remove(ids)
			case 7:
				for _, seg := range d.space.all() {
					require.NoError(t, d.empty(seg, n%2 == 0))
				}
			case 8:
				require.NoError(t, d.Close())
				if n%2 == 0 {
					require.NoError(t, os.RemoveAll(filepath.Join(dir, indexDir)))
				}
				d = mustOpen(t, vfs.Default, dir, 256<<20)
			}
			for n := range labelled {
				requireVersion(t, d, version(n))
				if _, isEcho := d.basisOf(version(n)[2]); isEcho {
					echoes++
				}
			}
		}
		require.Positive(t, echoes)
		for n := range labelled {
			require.NoError(t, alone(d).Release(claimOfVersion(n)))
		}
		require.Zero(t, d.claims.charged())
		require.NoError(t, alone(d).WalkLabelled(func(ids []block.ID) error { return fmt.Errorf("%v have labels", ids) }))
		require.Zero(t, d.Stats().Damaged)
		require.NoError(t, d.Close())
	}
}

// echoAndBasis returns a disk with one of each.
func echoAndBasis(t *testing.T) (d *Disk, echo, basis block.ID) {
	d = mustOpen(t, vfs.Default, t.TempDir(), 256<<20)
	t.Cleanup(func() { assert.NoError(t, d.Close()) })
	for n := range 2 {
		putVersion(t, d, version(n + 1)[:1], block.Plain)
		mustLabel(t, d, claimOfVersion(n), version(n + 1)[:1])
	}
	basis, isEcho := d.basisOf(version(2)[0])
	require.True(t, isEcho)
	return d, version(2)[0], basis
}

func TestAnEchoKeepsItsBytesWhenItsBasisIsMended(t *testing.T) {
	d, echo, basis := echoAndBasis(t)
	require.NoError(t, d.Replace(block.Seal(nil, basis, versionData(version(1)[1]), block.Plain)))
	requireVersion(t, d, []block.ID{echo})
	for _, seg := range d.space.all() {
		require.NoError(t, d.empty(seg, false))
	}
	assert.Equal(t, 2*evacuatedCost(block.MaxFrameSize), d.claims.bytes.Load())
}

func TestAnEchoOfOtherBytesIsDamageAndNoAnswer(t *testing.T) {
	d, echo, basis := echoAndBasis(t)
	require.NoError(t, d.carry[evacuated].append([]write{{frame: block.Seal(nil, basis, versionData(version(1)[1]), block.Plain)}}))
	doubts := d.Stats().Doubts
	missing, err := d.Label(claimOfVersion(5), []block.ID{echo}, Terms{})
	require.NoError(t, err)
	assert.Equal(t, []block.ID{echo}, missing)
	assert.True(t, d.Lacks(echo))
	assert.Greater(t, d.Stats().Doubts, doubts, "so that it is repaired")
}

func TestALabelThatACrashBringsBackIsNoDamage(t *testing.T) {
	d, echo, basis := mustOpen(t, vfs.Default, t.TempDir(), 256<<20), version(2)[0], version(1)[0]
	resume := d.PauseTidying()
	for n, id := range []block.ID{basis, echo} {
		putVersion(t, d, []block.ID{id}, block.Plain)
		mustLabel(t, d, claimOfVersion(n), []block.ID{id})
	}
	_, seg, _ := d.locate(basis)
	resume()
	require.NoError(t, d.Close())
	// The index is as it was last saved. The labels' files and the basis went after that.
	labels, err := filepath.Glob(d.path("*" + labelSuffix))
	require.NoError(t, err)
	for _, path := range append(labels, d.path(seg.name())) {
		require.NoError(t, os.RemoveAll(path))
	}
	d = mustOpen(t, vfs.Default, d.dir, 256<<20)
	defer d.Close()
	d.Get(echo)
	assert.Zero(t, d.Stats().Damaged)
}

func TestABasisIsNotRemovedFromUnderAnEchoWithoutALabel(t *testing.T) {
	d, echo, basis := echoAndBasis(t)
	for n := range 2 {
		require.NoError(t, alone(d).Release(claimOfVersion(n)))
	}
	require.Empty(t, d.Remove([]block.ID{basis}))
	requireVersion(t, d, []block.ID{echo})
	require.Len(t, d.Remove([]block.ID{basis, echo}), 2)
}

func TestAnEchoIsListedNoLongerThanItsBasis(t *testing.T) {
	reopen := func(t *testing.T, d *Disk, lost ...string) *Disk {
		require.NoError(t, d.Close())
		for _, name := range lost {
			require.NoError(t, os.RemoveAll(d.path(name)))
		}
		return mustOpen(t, vfs.Default, d.dir, 256<<20)
	}
	evict := func(t *testing.T, d *Disk, _ location, seg *segment) *Disk {
		for n := range 2 {
			require.NoError(t, alone(d).Release(claimOfVersion(n)))
		}
		require.NoError(t, d.empty(seg, true))
		return d
	}
	for name, lose := range map[string]func(*testing.T, *Disk, location, *segment) *Disk{
		"evicted": evict,
		"evicted before a rebuild": func(t *testing.T, d *Disk, at location, seg *segment) *Disk {
			return reopen(t, evict(t, d, at, seg), indexDir)
		},
		"damaged": func(t *testing.T, d *Disk, at location, seg *segment) *Disk {
			file, err := os.OpenFile(d.path(seg.name()), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 512), int64(at.offset))
			require.NoError(t, errors.Join(err, file.Close()))
			_, bad := d.Check(version(1)[0])
			require.True(t, bad)
			return d
		},
		"lost with its segment": func(t *testing.T, d *Disk, _ location, seg *segment) *Disk { return reopen(t, d, seg.name()) },
		"lost with the index":   func(t *testing.T, d *Disk, _ location, seg *segment) *Disk { return reopen(t, d, seg.name(), indexDir) },
	} {
		for _, look := range []string{"has", "holdings", "mark", "digest"} {
			t.Run(name+"/"+look, func(t *testing.T) {
				t.Parallel()
				d, echo, basis := mustOpen(t, vfs.Default, t.TempDir(), 256<<20), version(2)[0], version(1)[0]
				defer func() { assert.NoError(t, d.Close()) }()
				d.PauseTidying() // The basis must stay in its segment, half of which may be dead.
				for n, id := range []block.ID{basis, echo} {
					putVersion(t, d, []block.ID{id}, block.Plain)
					mustLabel(t, d, claimOfVersion(n), []block.ID{id})
				}
				_, isEcho := d.basisOf(echo)
				require.True(t, isEcho)
				at, seg, _ := d.locate(basis)
				for _, other := range d.space.all() { // The whole frame that the echo replaced goes.
					if other != seg {
						require.NoError(t, d.empty(other, false))
					}
				}
				switch d = lose(t, d, at, seg); look {
				case "has":
					assert.True(t, d.Lacks(echo))
				case "holdings":
					page, err := d.holdingsOf([]tree.Ino{echo.Stub.Ino})()
					require.NoError(t, err)
					assert.Empty(t, page)
				case "mark":
					coverMarks(d)
					assert.Empty(t, d.Mark([]block.ID{echo}))
				case "digest":
					assert.Eventually(t, func() bool { return d.digests.Load().of(place.GroupOf(echo)).Count == 0 }, time.Minute, pollInterval)
				}
			})
		}
	}
}

func TestABasisWithoutALabelDoesNotBecomeAnEcho(t *testing.T) {
	d, echo, basis := echoAndBasis(t)
	for n := range 2 {
		require.NoError(t, alone(d).Release(claimOfVersion(n)))
	}
	putVersion(t, d, version(3)[:1], block.Plain)
	mustLabel(t, d, claimOfVersion(2), version(3)[:1])
	mustLabel(t, d, claimOfVersion(3), []block.ID{basis})
	requireVersion(t, d, []block.ID{echo, basis})
}

func TestARuleThatCoversAnEchoKeepsItsBasis(t *testing.T) {
	d, echo, basis := echoAndBasis(t)
	for n := range 2 {
		require.NoError(t, alone(d).Release(claimOfVersion(n)))
	}
	coverMarks(d)
	require.Len(t, d.Mark([]block.ID{echo}), 1)
	_, seg, _ := d.locate(basis)
	require.NoError(t, d.empty(seg, true))
	requireVersion(t, d, []block.ID{echo})
}

func coverMarks(d *Disk) {
	d.labelMu.Lock()
	d.opts.Covered = coverAll
	d.labelMu.Unlock()
}
