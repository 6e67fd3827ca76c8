package extsort

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// filled returns a finished sorter with many runs, and its keys in order. Keys
// repeat, and many agree in their first 16 bytes.
func filled(t *testing.T) (*Sorter, []string) {
	s, err := New(vfs.Default, filepath.Join(t.TempDir(), "spill"), 3, 256<<10)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]string, 200_000)
	for i := range keys {
		keys[i] = fmt.Sprintf("%0*d", 1+random.IntN(24), random.IntN(20_000))
	}
	var adders sync.WaitGroup
	for batch := range slices.Chunk(keys, 500) {
		adders.Go(func() {
			assert.NoError(t, s.Add(func(b *Buffer) error {
				for _, key := range batch {
					b.Put([]byte(key), []byte("value of "+key))
				}
				return nil
			}))
		})
	}
	adders.Wait()
	require.NoError(t, s.Finish())
	slices.Sort(keys)
	return s, keys
}

func TestPartsMakeTheSortedWhole(t *testing.T) {
	s, want := filled(t)
	requireWhole(t, s, want)
}

func TestMergesGiveBackTheSpaceOfWhatTheyHaveRead(t *testing.T) {
	s, want := filled(t)
	s.Shrinks = true
	requireWhole(t, s, want)
	spill, err := os.ReadFile(s.path)
	require.NoError(t, err)
	require.Greater(t, bytes.Count(spill, make([]byte, 64))*64, len(spill)/2, "holes read as zeros")
}

// requireWhole merges the middle part first, so that both of its neighbours would miss what it wrongly freed.
func requireWhole(t *testing.T, s *Sorter, want []string) {
	splits := s.Splits(3)
	require.Len(t, splits, 2)
	var got [3][]string
	bounds := [][]byte{nil, splits[0], splits[1], nil}
	for _, i := range []int{1, 0, 2} {
		require.NoError(t, s.Merge(bounds[i], bounds[i+1], func(key, value []byte) error {
			if got[i] = append(got[i], string(key)); string(value) != "value of "+string(key) {
				return fmt.Errorf("%q has %q", key, value)
			}
			return nil
		}))
	}
	require.True(t, slices.Equal(want, slices.Concat(got[:]...)))
}

func TestDamagedSpillIsAnError(t *testing.T) {
	s, _ := filled(t)
	_, err := s.file.WriteAt([]byte("damage"), s.size.Load()/2)
	require.NoError(t, err)
	require.ErrorContains(t, s.Merge(nil, nil, func(_, _ []byte) error { return nil }), "check its disk")
}

func TestBufferSortsAnyKeys(t *testing.T) {
	// Few pieces make long shared prefixes, and keys that differ only in trailing zeros.
	piece := rapid.SampledFrom([]string{"\x00", "\x01", "\xff", "abcdefgh", strings.Repeat("\x00", headBytes)})
	rapid.Check(t, func(t *rapid.T) {
		b := Buffer{sorter: &Sorter{bufferBytes: 1 << 30}}
		var want, got []string
		prefix := strings.Repeat("p", rapid.IntRange(0, 3*headBytes).Draw(t, "prefix"))
		for _, pieces := range rapid.SliceOfN(rapid.SliceOfN(piece, 0, 5), 10*leastRadixSlots, -1).Draw(t, "keys") {
			want = append(want, prefix+strings.Join(pieces, ""))
			b.Put([]byte(want[len(want)-1]), nil)
		}
		b.sort(b.index, 0)
		for _, s := range b.index {
			got = append(got, string(b.key(s)))
		}
		slices.Sort(want)
		require.Equal(t, want, got)
	})
}

func TestMemoryDoesNotGrowWithLongValuesOrOneLongAdd(t *testing.T) {
	const bufferBytes = 64 << 10
	s, err := New(vfs.NewMem(), "spill", 1, bufferBytes)
	require.NoError(t, err)
	defer s.Close()
	value := func(key []byte) []byte { return bytes.Repeat(key, []int{1, 2000, 100_000}[key[2]%3]) }
	require.NoError(t, s.Add(func(b *Buffer) error {
		for _, i := range rand.Perm(300) {
			key := fmt.Appendf(nil, "%03d", i)
			b.Put(key, value(key))
			require.Less(t, len(b.data), 3*bufferBytes)
		}
		return nil
	}))
	require.NoError(t, s.Finish())
	for _, b := range slices.Concat(s.runs...) {
		plain, err := s.load(b, nil, new([]byte))
		require.NoError(t, err)
		require.Less(t, len(plain), 3*blockBytes, "what a merge holds of each run")
	}
	count := 0
	require.NoError(t, s.Merge(nil, nil, func(key, got []byte) error {
		require.Equal(t, fmt.Sprintf("%03d", count), string(key))
		require.True(t, bytes.Equal(value(key), got))
		count++
		return nil
	}))
	require.Equal(t, 300, count)
}
