package serve

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// An index that has listed directories and kept readers answers as a new one does, in each snapshot.
func TestWhatAnIndexRemembersChangesNoAnswer(t *testing.T) {
	t.Parallel()
	c, err := catalog.Open(t.TempDir(), catalog.Options{CacheSize: 1 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	model := catalogtest.New(7)
	model.Fill("many", maxListed+10)
	model.Mutate(100)
	states := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
	model.Mutate(100)
	states = append(states, model.Fold(t, c, catalog.Changes))

	type answer struct {
		link tree.Link
		ref  driver.Ref
		err  error
	}
	find := func(x Index, s tree.Snapshot, stub tree.Stub) (a answer) {
		a.err = x.Find(s, stub, func(link tree.Link, ref driver.Ref) error {
			ref.Path = nil
			a.link, a.ref = link, ref
			return nil
		})
		return a
	}
	used, remembered := IndexOf(c, func() {}).(index), 0
	entries := append(states[0].Entries(), states[1].Entries()...)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	plain := IndexOf(c, func() {}).(index)
	for _, state := range states {
		for _, e := range entries {
			if used.siblings.get(state.Snapshot.Version(), e.Stub()) != nil {
				remembered++
			}
			clear(plain.siblings.dirs[:]) // So it lists none.
			require.Equal(t, find(plain, state.Snapshot, e.Stub()), find(used, state.Snapshot, e.Stub()))
		}
	}
	require.Greater(t, remembered, 100)
}
