package pinset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
)

func TestEverySetStaysAsItWasMade(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sets, models := []Set{{}}, []map[string]*pb.Pin{{}}
	for i := range 60 {
		changed, model := map[string]*pb.Pin{}, maps.Clone(models[i])
		for range random.IntN(30) {
			id := fmt.Sprint(random.IntN(300))
			if delete(model, id); random.IntN(3) > 0 {
				snapshot := treetest.Snapshot([]string{"1", "1'", "2"}[random.IntN(3)])
				model[id] = &pb.Pin{Id: id, Snapshot: pb.FromSnapshot(snapshot), Hold: 2 + random.Uint64N(2), NextHold: 4 * random.Uint64N(2), Revision: random.Int64()}
			}
			changed[id] = model[id]
		}
		sets, models = append(sets, sets[i].With(changed)), append(models, model)
	}
	for i, set := range sets {
		grouped := map[string]*pb.Pin{}
		for _, g := range set.Groups() {
			require.NotEmpty(t, slices.Collect(g.Pins()))
			for pin := range g.Pins() {
				require.True(t, pin.Snapshot.Tree().Same(g.Snapshot) && pin.Hold == g.Hold && pin.NextHold == g.NextHold)
				require.Same(t, pin, set.Get(pin.Id))
				require.LessOrEqual(t, pin.Revision, set.Newest().Revision)
				grouped[pin.Id] = pin
			}
		}
		require.True(t, maps.Equal(models[i], grouped))
		require.Len(t, set.List(), len(grouped))
	}
}
