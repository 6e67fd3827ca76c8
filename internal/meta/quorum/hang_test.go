package quorum

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestALeaderWhoseDatabaseHangsKnowsItAndCanHandOver(t *testing.T) {
	t.Parallel()
	for _, reads := range []string{"wait", "go on"} {
		t.Run("reads "+reads, func(t *testing.T) {
			t.Parallel()
			nodes := planNodes(t, 3)
			startNodes(nodes...)
			var at int
			require.Eventually(t, func() bool { at = slices.IndexFunc(nodes, (*node).Leading); return at >= 0 }, hang, retryDelay)
			leader, heir := nodes[at], nodes[(at+1)%3]

			// Applying takes the first of these locks, and a commit holds both.
			e, _ := leader.current()
			e.Backend().BatchTx().Lock()
			defer e.Backend().BatchTx().Unlock()
			if reads == "wait" {
				readers := e.Backend().ReadTx().(interface {
					Lock()
					Unlock()
				})
				readers.Lock()
				defer readers.Unlock()
			}
			heir.do(func(tx *Tx) { tx.Put("key", wrapperspb.Int64(1)) })
			require.Eventually(t, func() bool { return leader.StuckFor() > hangLimit }, hang, retryDelay)
			require.Eventually(t, func() bool {
				_ = leader.HandOver(t.Context(), heir.seat.Name)
				return heir.Leading()
			}, hang, retryDelay)
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				assert.Regexp(c, leader.seat.Name+`\\" answers, but.*check its disk`, fmt.Sprint(heir.Report(t.Context()).Problems))
				assert.Less(c, heir.StuckFor(), hangLimit)
			}, hang, retryDelay)
		})
	}
}
