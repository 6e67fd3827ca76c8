package stride_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"farsnap/internal/model/block/stride"
)

// fence is memory between two pages that can't be touched.
type fence []byte

func newFence(t testing.TB) fence {
	page := os.Getpagesize()
	all, err := unix.Mmap(-1, 0, 1<<20+2*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(all) })
	inner := slices.Clip(all[page : len(all)-page])
	require.NoError(t, unix.Mprotect(inner, unix.PROT_READ|unix.PROT_WRITE))
	return inner
}

// ends returns the first and the last so many bytes.
func (f fence) ends(n int) [2][]byte { return [2][]byte{f[:n:n], f[len(f)-n:]} }

// decoder faults if Decode touches a byte outside its buffers.
func decoder(t testing.TB) func(packed []byte, length, spare int) ([]byte, error) {
	in, out := newFence(t), newFence(t)
	return func(packed []byte, length, spare int) (dst []byte, err error) {
		for end, src := range in.ends(len(packed)) {
			copy(src, packed)
			dst = out.ends(length + spare)[end][:length]
			err = stride.Decode(dst, src)
		}
		return dst, err
	}
}

// contents has literals and repeats of all lengths and distances.
var contents = rapid.Custom(func(t *rapid.T) []byte {
	random, data := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), []byte{}
	below := func(bits int) int { return random.IntN(1 << random.IntN(bits+1)) }
	length := rapid.IntRange(0, 1<<rapid.IntRange(0, 18).Draw(t, "bits")).Draw(t, "length")
	for len(data) < length {
		for range 1 + below(8) {
			data = append(data, byte(below(8)))
		}
		for from, n := max(len(data)-1-below(17), 0), below(9); n > 0; from, n = from+1, n-1 {
			data = append(data, data[from])
		}
	}
	return data[:length]
})

func TestUnpacksWhatWasPacked(t *testing.T) {
	decode := decoder(t)
	rapid.Check(t, func(t *rapid.T) {
		data := contents.Draw(t, "data")
		packed, spare := stride.Append(nil, data), rapid.IntRange(0, 100).Draw(t, "spare")
		got, err := decode(packed, len(data), spare)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))

		_, err = decode(packed, len(data)+1, spare)
		require.ErrorIs(t, err, stride.ErrDamaged)
		_, err = decode(packed[:len(packed)-1], len(data), spare)
		require.ErrorIs(t, err, stride.ErrDamaged)
		if len(data) > 0 {
			_, err = decode(packed, len(data)-1, spare)
			require.ErrorIs(t, err, stride.ErrDamaged)
		}
	})
}

// program returns blocks from all over a real program.
func program(t testing.TB) (blocks [][]byte) {
	data, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	for part := range slices.Chunk(data, len(data)/8+1) {
		blocks = append(blocks, part[:256<<10])
	}
	return blocks
}

func TestAProgramShrinks(t *testing.T) {
	decode, before, after := decoder(t), 0, 0
	for _, data := range program(t) {
		packed := stride.Append(nil, data)
		got, err := decode(packed, len(data), 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
		before, after = before+len(data), after+len(packed)
	}
	require.Less(t, after, before*4/5)
}

func TestDamageStaysInsideTheBuffers(t *testing.T) {
	decode, random, refused := decoder(t), rand.New(rand.NewPCG(1, 2)), 0
	for _, data := range program(t) {
		for range 300 {
			part := data[random.IntN(len(data)/2):][:random.IntN(2000)]
			packed := stride.Append(nil, part)
			packed[random.IntN(len(packed))] = byte(random.Uint32())
			if _, err := decode(packed, len(part), random.IntN(64)); err != nil {
				refused++
			}
		}
	}
	require.Positive(t, refused)
}

func FuzzDecode(f *testing.F) {
	decode := decoder(f)
	for _, data := range program(f) {
		f.Add(stride.Append(nil, data[:500]), uint16(500), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, length uint16, spare uint8) {
		data = data[:min(len(data), 256<<10)]
		_, _ = decode(data, int(length), int(spare))
		got, err := decode(stride.Append(nil, data), len(data), int(spare))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	})
}

func BenchmarkAppend(b *testing.B) {
	blocks, packed := program(b), []byte{}
	b.SetBytes(int64(len(blocks[0])))
	for i := 0; b.Loop(); i++ {
		packed = stride.Append(packed[:0], blocks[i%len(blocks)])
	}
}

func BenchmarkDecode(b *testing.B) {
	blocks, dst := program(b), make([]byte, 256<<10)
	for i := range blocks {
		blocks[i] = stride.Append(nil, blocks[i])
	}
	b.SetBytes(int64(len(dst)))
	for i := 0; b.Loop(); i++ {
		require.NoError(b, stride.Decode(dst, blocks[i%len(blocks)]))
	}
}
