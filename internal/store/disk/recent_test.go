package disk

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALookUpNeverBringsBackAnOldLocation(t *testing.T) {
	x, err := openIndex(vfs.NewMem(), indexDir)
	require.NoError(t, err)
	defer func() { assert.NoError(t, x.close()) }()
	id, first, second := fresh(1, 10)[0], location{salt: 1, length: 1}, location{salt: 2, length: 1}
	_, overtaken, known := x.recent.get(id)
	require.False(t, known)
	for _, m := range []relocation{{id, location{}, first}, {id, first, second}, {id, second, location{}}} {
		var readers sync.WaitGroup
		readers.Go(func() {
			at, _ := x.location(id)
			assert.Contains(t, []location{m.from, m.to}, at)
		})
		x.relocate([]relocation{m})
		overtaken.fill(m.from)
		at, listed := x.location(id)
		assert.Equal(t, m.to, at)
		assert.Equal(t, m.to.exists(), listed)
		readers.Wait()
	}
}
