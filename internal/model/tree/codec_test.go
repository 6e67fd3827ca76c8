package tree

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func anyAttr() *rapid.Generator[Attr] {
	return rapid.Map(rapid.Make[Attr](), func(a Attr) Attr {
		a.Size &= 1<<63 - 1
		if a.Version.Number == 0 {
			a.Version.Tag = 0
		}
		for i := range a.Xattrs {
			a.Xattrs[i].Name = "user." + a.Xattrs[i].Name
		}
		if len(a.Xattrs) == 0 {
			a.Xattrs = nil
		}
		return a
	})
}

func TestAttrRoundTripsAgainstAnyBase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, base := anyAttr().Draw(t, "attr"), anyAttr().Draw(t, "base")
		encoded := AppendAttr(nil, &want, &base)
		var got Attr
		rest, err := DecodeAttr(append(encoded, 7), &got, &base)
		require.NoError(t, err)
		assert.Equal(t, want, got)
		assert.Equal(t, []byte{7}, rest)
		_, err = DecodeAttr(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "cut")], &got, &base)
		assert.ErrorIs(t, err, ErrMalformed)
	})
}

func TestDigestIgnoresOrderAndSeesBoundaries(t *testing.T) {
	a, b := DigestOf([]byte("ab"), []byte("c")), DigestOf([]byte("a"), []byte("bc"))
	assert.NotEqual(t, a, b)
	assert.Equal(t, a.Add(b), b.Add(a))
	assert.Equal(t, a, a.Add(b).Sub(b))
}
