package warm

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxPath is the longest that a list may have.
const maxPath = 8 << 10

// maxLine is more than any such path, even as Line writes it, so a NUL-separated list has a NUL in so many bytes.
const maxLine = 5 * maxPath

var errBareUTF16 = errors.New("it looks like UTF-16 without a byte-order mark; save it as UTF-8")

// list reads paths that lie one to a line, or with a NUL after each.
type list struct {
	scanner  *bufio.Scanner
	line     int64
	started  bool   // the kind of list is known
	exact    bool   // NUL-separated, so every byte counts
	several  bool   // such a list has more than one path
	top      string // the first path, if it is one byte that names everything
	common   string // what all paths so far start with, up to two bytes
	verbatim string // the last path as it was written
	odd      bool   // some path so far isn't plain
	cut      bool   // the last piece didn't end its line
}

func newList(r io.Reader) *list {
	l := &list{scanner: bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))}
	l.scanner.Buffer(nil, 2*maxLine)
	l.scanner.Split(l.split)
	return l
}

// split gives a line that is too long for a path in several pieces.
func (l *list) split(data []byte, atEOF bool) (advance int, token []byte, err error) {
	if !l.started {
		if !atEOF && len(data) < maxLine {
			return 0, nil, nil
		}
		l.exact, l.several = bytes.IndexByte(data, 0) >= 0, bytes.IndexByte(bytes.TrimRight(data, "\x00"), 0) >= 0
		if l.started = true; l.exact && isBareUTF16(data) {
			return 0, nil, errBareUTF16
		}
	}
	ends := "\r\n"
	if l.exact {
		ends = "\x00"
	}
	i := bytes.IndexAny(data, ends)
	if l.cut = i > maxLine || i < 0 && len(data) > maxLine; l.cut {
		return maxLine, data[:maxLine], nil
	}
	switch {
	case i < 0 && atEOF && len(data) > 0:
		return len(data), data, nil
	case i < 0, data[i] == '\r' && i+1 == len(data) && !atEOF:
		return 0, nil, nil
	case bytes.HasPrefix(data[i:], []byte("\r\n")):
		return i + 2, data[:i], nil
	default:
		return i + 1, data[:i], nil
	}
}

// isBareUTF16 spots text that would pass for a list of one-letter names. Among those, "/" would
// be the whole tree.
func isBareUTF16(start []byte) bool {
	if !slices.ContainsFunc(bytes.Split(start, []byte{0}), func(name []byte) bool { return len(name) > 0 && !isPlainPath(string(name)) }) {
		return false
	}
	nuls := bytes.Count(start, []byte{0})
	return nuls > 2 && nuls > len(start)/3 && slices.ContainsFunc(bytes.Split(start, []byte{0}), func(name []byte) bool {
		return len(name) == 1 && strings.IndexByte("/.\r\n", name[0]) >= 0
	})
}

// isPlainPath is false for nearly all that UTF-16 has between two NULs.
func isPlainPath(path string) bool {
	return path == "." || len(path) > 1 && utf8.ValidString(path) && !strings.ContainsFunc(path, func(r rune) bool { return r < ' ' })
}

// next returns the next path, or io.EOF. Of a line that is too long, it returns the start,
// which is longer than any path too.
func (l *list) next() (string, error) {
	for l.scanner.Scan() {
		l.line++
		path := l.scanner.Text()
		if l.verbatim = path; l.cut {
			for l.cut && l.scanner.Scan() { //nolint:revive // The rest is only read.
			}
		} else if exact, escaped := unescape(strings.TrimSpace(path)); escaped && !l.exact {
			path, l.verbatim = exact, exact
		} else if !l.exact {
			path = unquote(strings.TrimSpace(path))
		} else if path == "*" && l.several { // It is a file's name, or a piece of UTF-16 that mustn't match everything.
			path, l.verbatim = "[*]", "[*]"
		}
		l.odd = l.odd || path != "" && !isPlainPath(path)
		if l.exact && l.hasStrayTop(path) && l.odd {
			return "", fmt.Errorf("path %d of the list stands alone beside the whole tree: %w", l.line, errBareUTF16)
		}
		if path != "" {
			return path, nil
		}
	}
	if err := l.scanner.Err(); err != nil {
		return "", fmt.Errorf("read the list: %w", err)
	}
	return "", io.EOF
}

// hasStrayTop notices where UTF-16 of any alphabet leaves one byte between NULs, that names all
// of the tree. In a true list the paths before it, or the one after a first, start with it.
func (l *list) hasStrayTop(path string) bool {
	isTop := path == "/" || path == "."
	if l.line == 1 && isTop {
		l.top = path
		return false
	}
	stray := isTop && !strings.HasPrefix(l.common, strings.TrimSuffix(path, "/")+"/")
	if l.line == 1 {
		l.common = path[:min(len(path), 2)]
	}
	for !strings.HasPrefix(path, l.common) {
		l.common = l.common[:len(l.common)-1]
	}
	return stray || l.line == 2 && path != "" && !strings.HasPrefix(path, l.top)
}

// unquote undoes a spreadsheet's quoting of a cell, or a shell's of a word.
func unquote(line string) string {
	if len(line) >= 2 && line[0] == '\'' && line[len(line)-1] == '\'' {
		return strings.ReplaceAll(line[1:len(line)-1], `'\''`, `'`)
	}
	if len(line) < 2 || line[0] != '"' || line[len(line)-1] != '"' {
		return line
	}
	return strings.ReplaceAll(line[1:len(line)-1], `""`, `"`)
}
