package transfer

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func sampleColumns(seed uint64) *columns {
	records := catalogtest.New(seed).Records()
	c := &columns{}
	for i, key := range slices.Sorted(maps.Keys(records)) {
		if i%7 == 0 {
			records[key] = ""
		}
		c.add([]byte(key), []byte(records[key]))
	}
	return c
}

// FuzzSegment gives its input a right checksum, to get at what lies behind it.
func FuzzSegment(f *testing.F) {
	var q request
	f.Add(seal(q.id(), sampleColumns(1), nil)[8:])
	f.Add(seal(q.id(), &columns{}, [][]byte{firstKey, []byte("n12345678name")})[8:])
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := parse(q, append(binary.BigEndian.AppendUint64(nil, q.id().checksum(body)), body...))
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		end := p.covers.Hi
		for _, r := range p.rest {
			require.Equal(t, end, r.Lo)
			require.True(t, r.Contains(r.Lo))
			end = r.Hi
		}
		require.Empty(t, end)
		if _, err := p.each(func(_, _ []byte) error { return nil }); err != nil {
			require.ErrorIs(t, err, catalog.ErrRecord)
		}
	})
}

// FuzzColumns requires that whatever decodes is fit to store, and that it comes
// back the same from being coded again.
func FuzzColumns(f *testing.F) {
	for seed := range uint64(4) {
		var packed []byte
		for _, column := range sampleColumns(seed).data {
			packed = appendBytes(packed, column)
		}
		f.Add(packed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		var in, again columns
		for i := range in.data {
			in.data[i], packed, _ = cutBytes(packed)
		}
		decode := func(c *columns, also func(key, value []byte)) (keys []string, attrs []tree.Attr, err error) {
			_, err = c.each(func(key, value []byte) error {
				var a tree.Attr
				if key[0] == catalog.NamesSpace && len(value) > 0 {
					_, err := tree.DecodeAttr(value, &a, &tree.Usual)
					require.NoError(t, err)
				}
				keys, attrs = append(keys, string(key)), append(attrs, a)
				also(key, value)
				return nil
			})
			return keys, attrs, err
		}
		keys, attrs, _ := decode(&in, again.add)
		keysAgain, attrsAgain, err := decode(&columns{data: again.data}, func(_, _ []byte) {})
		require.NoError(t, err)
		require.Equal(t, keys, keysAgain)
		require.Equal(t, attrs, attrsAgain)
	})
}
