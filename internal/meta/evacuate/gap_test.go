package evacuate

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

func TestAFirstCopyWithAGapIsRecordedBeforeItsTryIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		headExpires bool
		full        bool  // for labels under the earlier number
		copiedTo    int   // 1 is the snapshot before the head
		move        int64 // of the last try, unless that was given up
		want        []string
	}{
		"the head expires":            {headExpires: true, copiedTo: 1, move: 3, want: []string{"one copy", "changes noted", "abandoned", "abandoned the recent"}},
		"after a try that was paused": {copiedTo: 1, move: 2, want: []string{"one copy", "changes noted", "two copies", "abandoned"}},
		"after one that was given up": {copiedTo: 1, want: []string{"one copy", "extended", "one copy", "two copies", "abandoned"}},
		"after a crash":               {copiedTo: 1, move: 3, want: []string{"one copy", "changes noted", "two copies", "abandoned"}},
		"no room to label them again": {copiedTo: 1, move: 3, full: true, want: []string{"one copy", "two copies", "extended", "abandoned"}},
		"nothing new":                 {copiedTo: 2, want: []string{"one copy", "two copies", "abandoned"}},
		"it has copied all":           {want: []string{"one copy", "two copies", "abandoned"}},
	} {
		e, w := newEvacuator(t)
		model := catalogtest.New(1)
		dir := model.Fill("data", 20)
		old := model.Fold(t, e.Catalog, catalog.Full)
		model.Overwrite(dir + 1)
		middle := model.Fold(t, e.Catalog, catalog.Changes)
		model.Overwrite(dir + 2)
		pin := movingPin("job", 1, old, old, model.Fold(t, e.Catalog, catalog.Changes))
		pin.FirstCopies, pin.CopiedTo = &pb.Moves{After: 1, Last: 2}, []uint64{0, middle.Snapshot.Number, pin.NextHold}[c.copiedTo]
		pin.Move = c.move
		word := &pb.SyncReply{Intact: []uint64{pin.Hold, pin.NextHold}, Expiring: []uint64{pin.Hold}}
		if c.headExpires {
			w.secondStoreUp, word.Expiring = make(chan struct{}), word.Intact
		}
		w.say(word, pin.NextHold)
		w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
			again := len(ids) == 1 // The try itself has both files.
			if c.full && again || w.hasDone("two copies") && !w.hasDone("abandoned") {
				return store.Shortfall{}, store.ErrNoRoom
			}
			return store.Shortfall{Unreadable: ids[:1]}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		e.Move(ctx, []*pb.Pin{pin})
		cancel()
		assert.Equal(t, c.want, w.steps, name)
	}
}
