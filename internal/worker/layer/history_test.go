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
	each(func(name string, a aspect, save uint64) { h.set(name, a, mark{Save: save}) })
	each(func(name string, a aspect, save uint64) { require.Equal(t, save, h.get(name, a).Save, name) })
}

func TestAMarkWithoutItsKindKeepsItsKey(t *testing.T) {
	h := history{Marks: map[uint64]mark{keyOf("results", styled): {Save: 1}}}
	require.EqualValues(t, 1, h.get("results", styled).Save)
	h.set("results", styled, mark{Save: 2})
	require.Equal(t, map[uint64]mark{keyOf("results", styled): {Save: 2, Kind: styled + 1}}, h.Marks)
}
