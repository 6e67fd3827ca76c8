package printable

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLineSpellsOutWhatATerminalWouldActOn(t *testing.T) {
	assert.Equal(t, `café "a\b" 日本`, Line(`café "a\b" 日本`))
	assert.Equal(t, `\x1b[2J\r\n\t\x7f\u009b\u202e\xff`, Line("\x1b[2J\r\n\t\x7f\u009b\u202e\xff"))
}

func TestAnyNameComesOutAsText(t *testing.T) {
	hidden := func(r rune) bool { return !strconv.IsPrint(r) }
	rapid.Check(t, func(t *rapid.T) {
		line := Line(string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")))
		require.False(t, strings.ContainsFunc(line, hidden), line)
		require.Equal(t, line, Line(line))

		name, decoded := rapid.String().Draw(t, "name"), ""
		encoded, err := json.Marshal(name)
		require.NoError(t, err)
		encoded = JSON(encoded)
		require.False(t, strings.ContainsFunc(string(encoded), hidden), encoded)
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, name, decoded)
	})
}
