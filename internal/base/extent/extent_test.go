package extent

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestEveryLengthHasAClassThatTakesItsBufferBack(t *testing.T) {
	sizes := map[int]int{}
	for length := 0; length < 40<<20; length += 1 + length/100 {
		class, size := classOf(length)
		require.GreaterOrEqual(t, size, length)
		if length > Small && length <= longest {
			require.Less(t, size-length, step)
		}
		if class >= 0 {
			again, _ := classOf(size)
			require.Equal(t, class, again, "%d bytes", length)
			require.Contains(t, []int{0, size}, sizes[class], "%d bytes", length)
			sizes[class] = size
		}
	}
}

func TestLargeBuffersBeginAtAPage(t *testing.T) {
	for length := Small + 1; length <= longest; length += step {
		_, data := New(length)
		require.Zero(t, uintptr(unsafe.Pointer(&data[0]))%4096)
	}
}
