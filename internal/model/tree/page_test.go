package tree

import (
	"encoding/binary"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPagesFindEveryEntryAndNoOther(t *testing.T) {
	// Few letters make names whose shared prefixes and suffixes overlap.
	anyName := rapid.StringOfN(rapid.SampledFrom([]rune("ab\u00ff")), 1, 6, -1)
	rapid.Check(t, func(t *rapid.T) {
		var b PageBuilder
		var encoded []EncodedPage
		var want [][]Entry
		for dir := range rapid.IntRange(1, 3).Draw(t, "pages") {
			names := rapid.SliceOfNDistinct(anyName, 1, 20, rapid.ID).Draw(t, "names")
			slices.Sort(names)
			detail := rapid.SampledFrom([]Detail{WithAttrs, NamesOnly}).Draw(t, "detail")
			b.Reset(PageStart{Ino(dir), names[0]}, detail)
			entries := []Entry{}
			for _, name := range names[1:] {
				a := anyAttr().Draw(t, "attr")
				if rapid.Bool().Draw(t, "regular") {
					a.Mode = a.Mode&^syscall.S_IFMT | syscall.S_IFREG
				}
				if b.Add([]byte(name), &a); detail == NamesOnly && a.IsRegular() {
					a = Attr{FileID: FileID{Ino: a.Ino}, Mode: syscall.S_IFREG}
				}
				entries = append(entries, Entry{Link{Ino(dir), name}, a})
			}
			encoded, want = append(encoded, b.Finish(len(entries) > 3)), append(want, entries)
		}
		pages, err := Unpack(Pack(encoded...))
		require.NoError(t, err)
		require.Len(t, pages, len(want))
		for n, p := range pages {
			got := make([]Entry, p.Len())
			for i := range got {
				p.Entry(i, &got[i])
			}
			require.Equal(t, want[n], got)
			require.Equal(t, len(got) > 3, p.More)
			name := anyName.Draw(t, "sought")
			i, found := p.Find(name)
			require.Equal(t, slices.ContainsFunc(got, func(e Entry) bool { return e.Name == name }), found)
			require.True(t, !found || got[i].Name == name)
		}
	})
}

func TestThePlainShortCutGivesTheSamePage(t *testing.T) {
	page := func(a *Attr) (EncodedPage, int) {
		var b PageBuilder
		b.Reset(PageStart{}, NamesOnly)
		b.Add([]byte("a"), a)
		return b.Finish(false), b.size
	}
	var short Attr
	require.True(t, DecodePlainFile(AppendAttr(nil, &Usual, &Usual), &short))
	rapid.Check(t, func(t *rapid.T) {
		a := anyAttr().Draw(t, "attr")
		if rapid.Bool().Draw(t, "usual") {
			a.Mode, a.Rdev = Usual.Mode, 0
		}
		if DecodePlainFile(AppendAttr(nil, &a, &Usual), &short) {
			want, wantSize := page(&a)
			got, size := page(&short)
			require.Equal(t, want, got)
			require.Equal(t, wantSize, size)
		}
	})
}

func TestPagesOfEitherDetailEndAtTheSameName(t *testing.T) {
	fat := Usual
	fat.Xattrs = []Xattr{{"user.a", string(make([]byte, 60_000))}}
	for _, detail := range []Detail{WithAttrs, NamesOnly} {
		var b PageBuilder
		for b.Reset(PageStart{}, detail); !b.Full(); {
			b.Add([]byte{byte(b.Len() + 1)}, &fat)
		}
		assert.Equal(t, PageBytes/60_000+1, b.Len())
	}
}

func TestUnpackRefusesWhatNoBuilderWrites(t *testing.T) {
	page := func(after string, more bool, names ...string) []byte {
		var b PageBuilder
		b.Reset(PageStart{1, after}, WithAttrs)
		for _, name := range names {
			b.Add([]byte(name), &Usual)
		}
		return Pack(b.Finish(more))
	}
	good := page("a", true, "b", "c")
	bad := [][]byte{page("", false, "b", "a"), page("b", false, "b"), page("", true)}
	for length := range good {
		bad = append(bad, good[:length])
	}
	for i, pack := range bad {
		_, err := Unpack(good, pack)
		assert.ErrorIs(t, err, ErrMalformed, i)
	}
}

func FuzzParsePages(f *testing.F) {
	var b PageBuilder
	for _, detail := range []Detail{WithAttrs, NamesOnly} {
		b.Reset(PageStart{1, "A"}, detail)
		b.Add([]byte("a.txt"), &Attr{Size: 5, Target: "x", Xattrs: []Xattr{{"user.a", "b"}}, Version: Version{1, 2}})
		b.Add([]byte("ab.txt"), &Attr{Mode: syscall.S_IFREG, Rdev: 3, Nlink: 2, Ctime: Time{-5, 1}})
		p := b.Finish(true)
		f.Add(slices.Concat(binary.AppendUvarint(nil, uint64(len(p.names))), p.names, p.rows))
	}
	f.Fuzz(func(t *testing.T, columns []byte) {
		pages, _ := new(pageParser).parse(nil, columns)
		for _, p := range pages {
			for i := range p.Len() {
				var e Entry
				p.Entry(i, &e)
				at, found := p.Find(e.Name)
				require.True(t, found)
				require.Equal(t, i, at)
			}
		}
	})
}
