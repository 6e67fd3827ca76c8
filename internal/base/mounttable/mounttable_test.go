package mounttable

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOneLongLineHidesNoMount(t *testing.T) {
	long := strings.Repeat(`/d\040`, 20000)
	table := fmt.Sprintf("7 1 0:5 %s %s ro - fuse.farsnap farsnap:a lowerdir=%s\n", long, long, long) +
		"8 1 0:6 / /mnt/my\\040view ro shared:2 - tmpfs  rw\n"
	mounts, err := Parse(strings.NewReader(table), nil)
	require.NoError(t, err)
	require.Len(t, mounts, 2)
	assert.Equal(t, "farsnap:a", mounts[0].Source)
	assert.Equal(t, "/mnt/my view", mounts[1].Mountpoint)
	assert.Equal(t, "tmpfs", mounts[1].FSType)
}
