package warm

import (
	"strconv"
	"strings"
)

// Line returns a path as a line of a list. One that a line can't carry as it is takes the form
// $'…', in which bash reads it too.
func Line(path string) string {
	quoted := strconv.Quote(path)
	inner := quoted[1 : len(quoted)-1]
	if inner == path && strings.TrimSpace(path) == path && !strings.HasPrefix(path, "$'") {
		return path
	}
	return "$'" + strings.ReplaceAll(inner, "'", `\x27`) + "'"
}

// unescape undoes Line, and reports false for a line that isn't in its form $'…'.
func unescape(line string) (string, bool) {
	inner, begins := strings.CutPrefix(line, "$'")
	inner, ends := strings.CutSuffix(inner, "'")
	if !begins || !ends {
		return "", false
	}
	path, err := strconv.Unquote(`"` + inner + `"`)
	return path, err == nil
}
