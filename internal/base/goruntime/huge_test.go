package goruntime

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mayBeHuge reports whether a byte's mapping has been advised to take huge pages.
func mayBeHuge(t *testing.T, b *byte) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	at, inside := uintptr(unsafe.Pointer(b)), false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			inside = from <= at && at < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return slices.Contains(strings.Fields(line), "hg")
		}
	}
	return false
}

func TestBulkMemoryMayBeHuge(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("needs transparent huge pages")
	}
	UseHugePages()
	assert.Empty(t, Bulk(0))
	for _, length := range []int{40 << 10, 5 << 20} {
		b := Bulk(length)
		require.Len(t, b, length)
		assert.True(t, mayBeHuge(t, &b[0]))
		assert.True(t, mayBeHuge(t, &b[length-1]))
	}
}
