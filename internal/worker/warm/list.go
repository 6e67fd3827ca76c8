package warm

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLine is more than any path, so a NUL-separated list has a NUL in so many bytes.
const maxLine = 8 << 10

// list reads paths that lie one to a line, or with a NUL after each.
type list struct {
	scanner *bufio.Scanner
	line    int64
	started bool // the kind of list is known
	exact   bool // NUL-separated, so every byte counts
}

func newList(r io.Reader) *list {
	l := &list{scanner: bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))}
	l.scanner.Buffer(nil, 2*maxLine)
	l.scanner.Split(l.split)
	return l
}

func (l *list) split(data []byte, atEOF bool) (advance int, token []byte, err error) {
	if !l.started {
		if l.exact = bytes.IndexByte(data, 0) >= 0; !l.exact && !atEOF && len(data) < maxLine {
			return 0, nil, nil
		}
		l.started = true
	}
	ends := "\r\n"
	if l.exact {
		ends = "\x00"
	}
	switch i := bytes.IndexAny(data, ends); {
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

// next returns the next path, or io.EOF.
func (l *list) next() (string, error) {
	for l.scanner.Scan() {
		l.line++
		path := l.scanner.Text()
		if !l.exact {
			path = unquote(strings.TrimSpace(path))
		}
		if path != "" {
			return path, nil
		}
	}
	switch err := l.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return "", fmt.Errorf("line %d of the list is too long for a path; give one path to a line", l.line+1)
	case err != nil:
		return "", fmt.Errorf("read the list: %w", err)
	}
	return "", io.EOF
}

// unquote undoes a spreadsheet's quoting of a cell.
func unquote(line string) string {
	if len(line) < 2 || line[0] != '"' || line[len(line)-1] != '"' {
		return line
	}
	return strings.ReplaceAll(line[1:len(line)-1], `""`, `"`)
}
