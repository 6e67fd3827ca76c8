package disk

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareWriteIsMadeThoughBulkAlwaysWaits(t *testing.T) {
	t.Parallel()
	ids := fresh(2, 100_000)
	bulk, spare := write{frame: frameOf(ids[0])}, write{frame: frameOf(ids[1])}
	l := newLane(saltSize + max(len(bulk.frame), len(spare.frame)))
	l.push(spare, Spare)
	for batches := 0; ; batches++ {
		require.Less(t, batches, 2*spareTurn)
		l.push(bulk, Bulk)
		batch := l.take()
		l.finish(0, 0)
		if slices.ContainsFunc(batch, func(w write) bool { return w.frame.ID() == ids[1] }) {
			require.Positive(t, batches, "it went before the bulk")
			return
		}
	}
}
