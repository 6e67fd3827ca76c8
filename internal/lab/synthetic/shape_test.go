package synthetic

import (
	"bytes"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

func TestLayoutAtEverySize(t *testing.T) {
	for _, files := range []int64{1000, 1234, 20_000, 1_000_000, 50_000_000, 800_000_000} {
		for seed := range uint64(5) {
			m := newModel(t, Spec{Files: files, Seed: seed})
			require.Equal(t, files, 2*m.cells)
			for _, s := range m.Slices() {
				if files >= fullFiles {
					require.True(t, s.Files >= 50_000 && s.Files <= 1_000_000, s.Files)
				}
			}
			for _, share := range m.Slices()[len(m.Slices())-1].Shares {
				tr, large := m.At(Clock(seed*12345)), false
				for _, e := range tr.Walk(lookup(t, tr, share)) {
					if large = e.Size > 4<<20; large {
						break
					}
				}
				require.True(t, large)
			}
		}
	}
}

func TestFullSizeShape(t *testing.T) {
	tr := newModel(t, Spec{Files: fullFiles, Seed: 5}).At(0)
	var files, symlinks, linked, xattrs, sparse, empty float64
	var classes [4]float64
	for _, e := range tr.Walk(lookup(t, tr, "scratch/tmp0")) {
		files++
		class, _ := slices.BinarySearch([]int64{10e3, 1e6, 100e6}, e.Size)
		classes[class]++
		for count, is := range map[*float64]bool{
			&symlinks: e.IsSymlink(), &linked: e.Nlink > 1, &xattrs: e.Xattrs != nil, &sparse: e.Blocks*512 < e.Size/2 && e.IsRegular(), &empty: e.Size == 0,
		} {
			if is {
				*count++
			}
		}
	}
	assert.Greater(t, files, 250_000.0)
	for class, share := range []float64{0.8, 0.17, 0.028, 0.002} {
		assert.InEpsilon(t, share, classes[class]/files, 0.15)
	}
	assert.NotContains(t, []float64{symlinks, linked, xattrs, sparse, empty}, 0.0)
	assert.EqualValues(t, bigSize, lookup(t, tr, BigRandom).Size)
	assert.InDelta(t, 1, compression(t, lookup(t, tr, BigRandom)), 0.01)
	assert.Greater(t, compression(t, lookup(t, tr, BigText)), 2.5)
}

// compression returns the ratio on the first 4 MiB of each file, block by block.
func compression(t *testing.T, files ...*Entry) float64 {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	block, raw, packed := make([]byte, 256<<10), 0, 0
	for _, e := range files {
		for offset := int64(0); offset < min(e.Size, 4<<20); offset += int64(len(block)) {
			n, _ := e.ReadAt(block, offset)
			raw += n
			packed += len(encoder.EncodeAll(block[:n], nil))
		}
	}
	return float64(raw) / float64(packed)
}

// As one stream, a segment of a real Python environment is 1.21 to 1.29 times smaller than its frames: journal/joints.md.
func TestTheSharedSetDoesNotFlatterCompressionAcrossFiles(t *testing.T) {
	stream, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(list.SegmentBytes))
	require.NoError(t, err)
	var segment []byte
	var frames, apart, joined int
	for _, read := range newModel(t, Spec{Files: fullFiles, Seed: 6}).At(0).SharedReads()[:500] {
		for id := range block.Data(read.File.Stub(), "") {
			contents := make([]byte, id.Len())
			_, _ = read.File.ReadAt(contents, id.Offset())
			frames += len(block.Seal(nil, id, contents, block.Fast))
			segment = append(segment, contents...)
			if len(segment) >= list.SegmentBytes {
				apart, joined = apart+frames, joined+len(stream.EncodeAll(segment, nil))
				frames, segment = 0, nil
			}
		}
	}
	t.Log(float64(apart) / float64(joined))
	assert.InDelta(t, 1.18, float64(apart)/float64(joined), 0.04)
}

func TestSharedSetShape(t *testing.T) {
	m := newModel(t, Spec{Files: fullFiles, Seed: 6})
	reads := m.At(0).SharedReads()
	require.Len(t, reads, 20_000)
	var sizes []int64
	var sample []*Entry
	var total, stays, inoRises float64
	for i, read := range reads {
		sizes, total = append(sizes, read.File.Size), total+float64(read.File.Size)
		if i > 0 && path.Dir(read.Path) == path.Dir(reads[i-1].Path) {
			stays++
		}
		if i > 0 && read.File.Ino > reads[i-1].File.Ino {
			inoRises++
		}
		if i%20 == 0 {
			sample = append(sample, read.File)
		}
	}
	slices.Sort(sizes)
	assert.InEpsilon(t, 700e6, total, 0.02)
	assert.InEpsilonSlice(t, []int64{4000, 49e3, 347e3}, []int64{sizes[10_000], sizes[18_000], sizes[19_800]}, 0.01)
	assert.InDelta(t, 0.5, stays/20_000, 0.02)
	assert.InDelta(t, 0.5, inoRises/20_000, 0.02)
	assert.InDelta(t, 2.8, compression(t, sample...), 0.15)

	later := m.At(Clock(0).After(3_000_000))
	found, dirs := map[string]contents{}, 0.0
	for name, e := range later.Walk(lookup(t, later, SharedSet)) {
		if found[name] = e.contents; e.IsDir() {
			dirs++
		}
	}
	assert.InEpsilon(t, 10, 40_000/dirs, 0.1)
	var deleted, renamed, overwritten int
	for i, read := range later.SharedReads() {
		require.Zero(t, found[read.Missing])
		contents, exists := found[read.Path]
		require.Equal(t, read.File != nil, exists)
		switch {
		case !exists:
			deleted++
		case contents != read.File.contents:
			require.Fail(t, "the walk and the order disagree", read.Path)
		case contents != reads[i].File.contents:
			overwritten++
		case read.Path != reads[i].Path:
			renamed++
		}
	}
	assert.Greater(t, min(deleted, renamed, overwritten), 50)
}

func TestDiffHasTheSizeAskedFor(t *testing.T) {
	m := newModel(t, Spec{Files: 800_000_000, Seed: 7})
	// Once every cell has changed, the mix of changes drifts.
	for from, tolerance := range map[Clock]float64{0: 0.02, 300e6: 0.02, 5e9: 0.2} {
		changes := collect(t, func(emit driver.Emit) error {
			return m.At(from.After(20_000)).changesSince(t.Context(), m.At(from), emit)
		})
		assert.InEpsilon(t, 20_000, len(changes), tolerance)
	}
}

func TestBytesDependOnEverythingAndNotOnHowTheyAreRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := Entry{contents: contents{rapid.Uint64().Draw(t, "key"), rapid.Bool().Draw(t, "text"), rapid.Bool().Draw(t, "sparse"), rapid.Bool().Draw(t, "wide")}}
		e.Size = rapid.Int64Range(3*pageSize, 100_000).Draw(t, "size")
		whole := make([]byte, e.Size)
		_, err := e.ReadAt(whole, 0)
		require.NoError(t, err)
		from := rapid.Int64Range(0, e.Size-1).Draw(t, "from")
		part := bytes.Clone(whole[from:rapid.Int64Range(from+1, e.Size).Draw(t, "to")])
		require.True(t, e.Has(part, from))
		part[rapid.IntRange(0, len(part)-1).Draw(t, "flip")] ^= 1
		require.False(t, e.Has(part, from))
		require.False(t, e.Has(whole[:markSize], pageSize))
		require.False(t, e.Has(append(whole, 0), 0))
		e.key++
		require.False(t, e.Has(whole[:markSize], 0))
	})
}

func TestWrittenTreeFollowsTheModel(t *testing.T) {
	m, top := newModel(t, Spec{Files: 1000, Seed: 8, MaxSize: 100_000}), t.TempDir()
	older := m.At(0)
	require.NoError(t, older.Write(t.Context(), top))
	for _, clock := range []Clock{0, 100, 900, 5000, 20_000} {
		tr := m.At(clock)
		require.NoError(t, tr.Update(top, older))
		older = tr
		want := []string{top}
		for name, e := range tr.Walk(lookup(t, tr, ".")) {
			name = filepath.Join(top, name)
			want = append(want, name)
			info, err := os.Lstat(name)
			require.NoError(t, err)
			require.EqualValues(t, e.Mode&0o777, info.Mode().Perm())
			if e.IsRegular() {
				data, err := os.ReadFile(name)
				require.NoError(t, err)
				require.True(t, int64(len(data)) == e.Size && e.Has(data, 0) && info.ModTime().Equal(e.Mtime.Time()), name)
			}
		}
		var got []string
		require.NoError(t, filepath.WalkDir(top, func(name string, _ fs.DirEntry, err error) error {
			got = append(got, name)
			return err
		}))
		slices.Sort(want)
		slices.Sort(got)
		require.Equal(t, want, got)
	}
}

func TestAppendsLeaveTheOtherBytes(t *testing.T) {
	m := newModel(t, Spec{Files: 4000, Seed: 1, Appends: true, MaxSize: 1 << 20})
	older, newer, grown := m.At(2000), m.At(5000), 0
	before := map[tree.FileID]Entry{}
	for _, e := range older.Walk(lookup(t, older, ".")) {
		before[e.FileID] = *e
	}
	for path, e := range newer.Walk(lookup(t, newer, ".")) {
		if was, found := before[e.FileID]; found && e.IsRegular() && e.Size != was.Size {
			old := make([]byte, was.Size)
			_, _ = was.ReadAt(old, 0)
			require.True(t, e.Has(old, 0), path)
			grown++
		}
	}
	require.Greater(t, grown, 100)
}

func TestSimilarEnvironments(t *testing.T) {
	m := newModel(t, Spec{Files: 500_000, Seed: 3, Similar: true})
	a, b := m.At(0).ProgramReads(0), m.At(0).ProgramReads(Programs-1)
	first := map[string]*Entry{}
	for _, read := range a {
		first[strings.TrimPrefix(read.Path, "env/")] = read.File
	}
	var all, same float64
	for _, read := range b {
		other := first[strings.TrimPrefix(read.Path, "env-30/")]
		require.Equal(t, other.Size, read.File.Size)
		require.NotEqual(t, other.UID, read.File.UID)
		require.NotEqual(t, other.Ino, read.File.Ino)
		if all += float64(other.Size); other.contents == read.File.contents {
			same += float64(other.Size)
		}
	}
	assert.InDelta(t, 0.87, same/all, 0.001)

	later := m.At(Clock(0).After(100_000))
	for _, read := range later.ProgramReads(7)[:200] {
		if read.File != nil {
			require.Equal(t, read.File.contents, lookup(t, later, read.Path).contents)
		}
	}
}
