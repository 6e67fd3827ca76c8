package tree

import (
	"fmt"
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

func TestPageFindsEveryEntryAndNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		attrs := rapid.SliceOfN(anyAttr(), 0, 20).Draw(t, "attrs")
		var b PageBuilder
		for i := range attrs {
			b.Add(fmt.Appendf(nil, "\xff%02d", 2*i), &attrs[i])
		}
		p, err := ParsePage(9, b.Finish())
		require.NoError(t, err)
		require.Equal(t, len(attrs), p.Len())
		for n := range 2 * len(attrs) {
			name := fmt.Sprintf("\xff%02d", n)
			i, found := p.Find(name)
			require.Equal(t, n%2 == 0, found)
			if found {
				assert.Equal(t, Entry{Link{9, name}, attrs[n/2]}, p.Entry(i))
			}
		}
	})
}

func TestPageRefusesNamesOutOfOrder(t *testing.T) {
	var b PageBuilder
	b.Add([]byte("b"), &Usual)
	b.Add([]byte("a"), &Usual)
	_, err := ParsePage(1, b.Finish())
	assert.ErrorIs(t, err, ErrMalformed)
}

func TestDigestIgnoresOrderAndSeesBoundaries(t *testing.T) {
	a, b := DigestOf([]byte("ab"), []byte("c")), DigestOf([]byte("a"), []byte("bc"))
	assert.NotEqual(t, a, b)
	assert.Equal(t, a.Add(b), b.Add(a))
	assert.Equal(t, a, a.Add(b).Sub(b))
}

func FuzzParsePage(f *testing.F) {
	var b PageBuilder
	b.Add([]byte("a"), &Attr{Size: 5, Target: "x", Xattrs: []Xattr{{"user.a", "b"}}, Version: Version{1, 2}})
	b.Add([]byte("b"), &Attr{Rdev: 3, Nlink: 2, Ctime: Time{-5, 1}})
	f.Add(b.Finish())
	f.Add([]byte("\x01a\x0c\x80\x04\x00\x00\x00\x00\x00\x00\x00\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, rows []byte) {
		p, err := ParsePage(1, rows)
		if err != nil {
			return
		}
		for i := range p.Len() {
			at, found := p.Find(p.Entry(i).Name)
			require.True(t, found)
			require.Equal(t, i, at)
		}
	})
}
