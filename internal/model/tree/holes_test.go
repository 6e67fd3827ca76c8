package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestHolesAgreeWithABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isHole := rapid.SliceOfN(rapid.Bool(), 0, 20).Draw(t, "bytes")
		var holes []Range
		for i, hole := range isHole {
			if hole && i > 0 && isHole[i-1] {
				holes[len(holes)-1].End++
			} else if hole {
				holes = append(holes, Range{int64(i), int64(i + 1)})
			}
		}
		a := Attr{Size: int64(len(isHole)), Holes: HolesAt(holes...), Nlink: 1}
		var decoded Attr
		_, err := DecodeAttr(AppendAttr(nil, &a, &Usual), &decoded, &Usual)
		require.NoError(t, err)
		require.Equal(t, a, decoded)

		start := rapid.Int64Range(0, a.Size).Draw(t, "start")
		end := rapid.Int64Range(start, a.Size).Draw(t, "end")
		got := slices.Repeat([]bool{true}, int(end-start))
		for data := range a.Holes.Data(Range{start, end}) {
			clear(got[data.Start-start : data.End-start])
		}
		require.True(t, slices.Equal(isHole[start:end], got))

		at, ok := a.SeekData(start)
		want := slices.Index(isHole[start:], false)
		require.Equal(t, want >= 0, ok)
		require.True(t, !ok || at == start+int64(want))
		at, ok = a.SeekHole(start)
		require.Equal(t, start < a.Size, ok)
		require.True(t, !ok || at == start+int64(slices.Index(append(isHole[start:], true), true)))
	})
}
