// Package printable keeps names that users chose from acting on a terminal.
package printable

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Line spells out, as Go would, whatever in s isn't a visible character or a
// space. It is for a message that may have a name in it, quoted or not.
func Line(s string) string {
	var line strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		character := s[:size]
		if r == utf8.RuneError || !strconv.IsPrint(r) {
			character = strings.Trim(strconv.Quote(character), `"`)
		}
		line.WriteString(character)
		s = s[size:]
	}
	return line.String()
}

// JSON escapes the control characters that encoding/json lets through, such as
// the one-character CSI. The value stays the same.
func JSON(encoded []byte) []byte {
	safe := make([]byte, 0, len(encoded))
	for _, r := range string(encoded) {
		if r == '\n' || strconv.IsPrint(r) {
			safe = utf8.AppendRune(safe, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			safe = fmt.Appendf(safe, `\u%04x`, unit)
		}
	}
	return safe
}
