package disk

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNothingThatWasCachedBeforeAMendingIsFound(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		var mended atomic.Uint64
		r.put(sample()...)
		r.options.Mended = mended.Load
		r.restart()
		assert.Equal(t, len(sample()), r.hits(sample()...))
		mended.Store(7)
		assert.Zero(t, r.hits(sample()...))
		pass(2 * upkeepInterval)
		mended.Store(0)
		r.restart()
		assert.Zero(t, r.hits(sample()...), "after a restore")
		mended.Store(7)
		r.put(sample()...)
		r.restart()
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}
