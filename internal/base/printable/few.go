package printable

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// NamedPaths is how many paths one message names.
const NamedPaths = 3

// Few quotes the first few names, and counts the rest.
func Few(names []string) string { return FewOf(names, len(names)) }

// FewOf is Few where only some of a total are known by name.
func FewOf(names []string, total int) string {
	const few = 5
	var words []string
	for _, name := range names[:min(len(names), few)] {
		words = append(words, strconv.Quote(name))
	}
	if total > len(words) {
		words = append(words, fmt.Sprintf("and %d more", total-len(words)))
	}
	return cmp.Or(strings.Join(words, " "), "-")
}

// Paths quotes the first NamedPaths of a list that may have been cut short. It shortens them, so
// that a user's deep path can't make a report too large to send.
func Paths(paths []string) string {
	const most = 4096
	var named []string
	for _, path := range paths[:min(len(paths), NamedPaths)] {
		named = append(named, path[:min(len(path), most)])
	}
	if len(paths) > NamedPaths {
		return Few(named) + " and others"
	}
	return Few(named)
}
