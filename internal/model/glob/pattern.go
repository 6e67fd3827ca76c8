package glob

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// maxChoices bounds the ways to choose among one name's braces.
const maxChoices = 4096

// pattern is one name of a glob, as the choices that its braces allow. The library would
// backtrack over braces itself, in exponential time and with no way to stop it.
type pattern []string

func isPattern(name string) bool {
	return strings.ContainsAny(name, "*?[{") && doublestar.ValidatePattern(name)
}

// isNoName reports whether a choice means something other than a name in a directory.
func isNoName(choice string) bool { return slices.Contains([]string{"", ".", "..", "**"}, choice) }

var escaped = regexp.MustCompile(`(?s)\\(.)`)

// unescape drops the backslashes from those of a choice's names that no pattern will read.
func unescape(names []string) []string {
	for i, name := range names {
		if !isPattern(name) {
			names[i] = escaped.ReplaceAllString(name, "$1")
		}
	}
	return names
}

// parsePattern takes a name for which isPattern is true.
func parsePattern(name string) (choices pattern, err error) {
	for open := []string{name}; len(open) > 0; {
		next := open[len(open)-1]
		open = open[:len(open)-1]
		cuts := firstBraces(next)
		if cuts == nil {
			choices = append(choices, next)
		}
		for i := 1; i < len(cuts); i++ {
			open = append(open, next[:cuts[0]]+next[cuts[i-1]+1:cuts[i]]+next[cuts[len(cuts)-1]+1:])
		}
		if len(choices)+len(open) > maxChoices {
			return nil, fmt.Errorf("the braces of one name allow over %d choices; give several paths instead", maxChoices)
		}
	}
	return choices, nil
}

// firstBraces returns where the first group opens, has its own commas, and closes.
func firstBraces(name string) (cuts []int) {
	depth, inClass := 0, false
	for i := 0; i < len(name); i++ {
		switch c := name[i]; {
		case c == '\\':
			i++
		case inClass || c == '[':
			inClass = c != ']'
		case c == '{':
			if depth++; depth == 1 {
				cuts = append(cuts, i)
			}
		case c == ',' && depth == 1:
			cuts = append(cuts, i)
		case c == '}' && depth > 0:
			if depth--; depth == 0 {
				return append(cuts, i)
			}
		}
	}
	return nil
}

// matches is false once ctx has ended.
func (p pattern) matches(ctx context.Context, name string) bool {
	return slices.ContainsFunc(p, func(choice string) bool { return ctx.Err() == nil && doublestar.MatchUnvalidated(choice, name) })
}
