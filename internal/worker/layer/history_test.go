package layer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPathHasAnothersMark(t *testing.T) {
	h := history{map[uint64]author{}, map[uint64]mark{}}
	each := func(visit func(name string, a aspect, save uint64)) {
		var save uint64
		for width := range 20 {
			for i := range 100 {
				for a := range made + 1 {
					save += 2
					visit(fmt.Sprintf("%0*d", width+2, i), a, save)
					visit(fmt.Sprintf("out%d.%s", i, strings.Repeat("t", width)), a, save+1)
				}
			}
		}
	}
	each(func(name string, a aspect, save uint64) {
		h.Authors[save], h.Marks[keyOf(name, a)] = author{Padded: true}, mark{Save: save}
	})
	each(func(name string, a aspect, save uint64) { require.Equal(t, save, h.get(name, a).Save, name) })
}

func TestASeededMarkCountsUntilALaterOne(t *testing.T) {
	h := history{map[uint64]author{1: {}, 2: {Padded: true}, 3: {}}, map[uint64]mark{}}
	for save := range uint64(3) {
		key := seededKeyOf
		if h.Authors[save+1].Padded {
			key = keyOf
		}
		h.Marks[key("results", cleared)] = mark{Save: save + 1}
		require.Equal(t, save+1, h.get("results", cleared).Save)
	}
}
