package tree

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Whatever is omitted, an answer is the source's or an error.
func TestXattrsAreRightOrUnknown(t *testing.T) {
	long := strings.Repeat("x", MaxXattrBytes)
	names := slices.Concat(AccessXattrs, []string{"btrfs.compression", "trusted.a", "user.a", "user.b"})
	rapid.Check(t, func(t *rapid.T) {
		var set XattrSet
		truth := map[string]string{}
		for _, name := range rapid.Permutation(names).Draw(t, "names")[:rapid.IntRange(0, len(names)).Draw(t, "count")] {
			truth[name] = long[:rapid.SampledFrom([]int{0, 100, 100, 100, 5000, 2 << 20}).Draw(t, name)]
			set.Add(Xattr{name, truth[name]})
		}
		links := rapid.SampledFrom([]int{1, 2, 65_000}).Draw(t, "links")
		given := set.List()
		a, before := Attr{Xattrs: given}, slices.Clone(given)
		a.LimitXattrs(links)
		require.True(t, slices.Equal(before, given), "the driver's slice was changed")
		require.LessOrEqual(t, xattrsSize(a.Xattrs)*links, MaxXattrBytes+links*(xattrBytesPerName+32))

		var all, access int
		for name, value := range truth {
			all += xattrSize(Xattr{name, value})
			if slices.Contains(AccessXattrs, name) {
				access += xattrSize(Xattr{name, value})
			}
		}
		for _, name := range names {
			value, found, err := a.Xattr(name)
			want, has := truth[name]
			mustKnow := all <= xattrBytesPerName || access <= xattrBytesPerName && slices.Contains(AccessXattrs, name)
			require.True(t, err == nil && value == want && found == has || err != nil && a.XattrsOmitted() && !mustKnow, fmt.Sprint(name, err))
		}
	})
}
