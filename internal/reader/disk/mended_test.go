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
		r.put(sample()...)
		r.restart()
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}
