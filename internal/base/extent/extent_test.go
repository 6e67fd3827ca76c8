package extent

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestABufferWastesLittleAndALargeOneBeginsAtAPage(t *testing.T) {
	for length := 1; length < 2*longest; length += 1 + length/20 {
		buffer, data := New(length)
		require.Len(t, data, length)
		require.Less(t, Size(buffer), int64(length+step))
		if length > Small {
			require.Zero(t, uintptr(unsafe.Pointer(&data[0]))%4096)
		}
		buffer.Free()
	}
}

func TestAKeptBufferIsNotGivenOutAgain(t *testing.T) {
	want := bytes.Repeat([]byte{1}, 2*Small)
	buffer := Copy(want)
	buffer.Ref()
	buffer.Free()
	for range 10 {
		Copy(make([]byte, len(want))).Free()
	}
	require.True(t, bytes.Equal(want, buffer.ReadOnlyData()))
}
