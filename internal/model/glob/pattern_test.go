package glob

import (
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBracesMatchAsTheLibraryHasThem(t *testing.T) {
	names := []string{"", "a", "b", "ab", "abd", "acd", "a,b", "{", "}", ",", "a{b", "x.tar", "x.tgz"}
	for _, glob := range []string{"{a,b}", "a{,b,{b,c}d}", "*.{tar,tgz}", `a\{b`, `{a\,b,x}`, "[{]", "{[,],a}", "{a}{b}", "{}"} {
		require.True(t, isPattern(glob), glob)
		p, err := parsePattern(glob)
		require.NoError(t, err)
		for _, name := range names {
			want := doublestar.MatchUnvalidated(glob, name)
			if glob == "{[,],a}" { // The library cuts at a comma within a class.
				want = name == "," || name == "a"
			}
			assert.Equal(t, want, p.matches(t.Context(), name), "%q on %q", glob, name)
		}
	}
}

func TestNoGlobTakesExponentialTime(t *testing.T) {
	_, err := parsePattern(strings.Repeat("{,}", 40) + "b")
	require.ErrorContains(t, err, "choices")
	p, err := parsePattern(strings.Repeat("*{a}", 40) + "b")
	require.NoError(t, err)
	assert.False(t, p.matches(t.Context(), strings.Repeat("a", 255)))
}
