package warm

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func readList(r io.Reader) (paths []string, lines []int64, err error) {
	for l := newList(r); ; {
		path, err := l.next()
		if errors.Is(err, io.EOF) {
			return paths, lines, nil
		} else if err != nil {
			return nil, nil, err
		}
		paths, lines = append(paths, path), append(lines, l.line)
	}
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	const clean = "a/é\nb, \"c\"\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":          clean,
		"no last ending": strings.TrimSuffix(clean, "\n"),
		"CRLF":           strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":             strings.ReplaceAll(clean, "\n", "\r"),
		"BOM":            "\ufeff" + clean,
		"UTF-16":         utf16,
		"blanks":         "\n  a/é\t\n \nb, \"c\" \n\n",
		"ls":             "'a/é'\n'b, \"c\"'\n",
		"NUL":            strings.ReplaceAll(clean, "\n", "\x00"),
		"spreadsheet":    "\ufeff\"a/é\"\r\n\"\"\r\n\"b, \"\"c\"\"\"\r\n",
	} {
		paths, _, err := readList(iotest.OneByteReader(strings.NewReader(text)))
		require.NoError(t, err, name)
		assert.Equal(t, []string{"a/é", `b, "c"`}, paths, name)
	}
}

func TestUTF16WithoutAMarkIsNotTakenForTheWholeTree(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		for _, list := range []string{"data/é\r\nb", "/данные/образец", "/данные/aобразец", "数据集合样本a/训练数据样本"} {
			text, err := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(list)
			require.NoError(t, err)
			if paths, _, err := readList(strings.NewReader(text)); err == nil {
				assert.NotContains(t, paths, "/", list)
				assert.NotContains(t, list, "data")
			} else {
				assert.ErrorContains(t, err, "UTF-16")
			}
		}
	}
	for _, found := range []string{"/\x00/etc\x00", ".\x00.\x00.\x00", "data\x00.\x00", ".\x00./a-name\x00", "./dir/a-name\x00./dir\x00.\x00", "/etc/passwd\x00/\x00/usr/bin\x00"} {
		_, _, err := readList(strings.NewReader(found))
		require.NoError(t, err, "as find prints it")
	}
	paths, _, err := readList(strings.NewReader("a\x00b\x00"))
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b"}, paths)
}

func TestAStarAmongNULSeparatedPathsIsOnlyAName(t *testing.T) {
	for list, want := range map[string][]string{"0\x00*\x00": {"0", "[*]"}, "*\x000\x00": {"[*]", "0"}, "*\x00": {"*"}} {
		paths, _, err := readList(strings.NewReader(list))
		require.NoError(t, err)
		assert.Equal(t, want, paths)
	}
}

func TestNULKeepsEveryByte(t *testing.T) {
	want := []string{" a\r\nb ", `"q"`, "\xff"}
	paths, _, err := readList(strings.NewReader(strings.Join(want, "\x00")))
	require.NoError(t, err)
	assert.Equal(t, want, paths)
}

func TestLinesAreCountedAsAnEditorDoes(t *testing.T) {
	_, lines, err := readList(strings.NewReader("\r\na\r\n\r\nb"))
	require.NoError(t, err)
	assert.Equal(t, []int64{2, 4}, lines)
}

func TestALongLineCostsOnlyItself(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\x00"} {
		for _, length := range []int{maxLine, maxLine + 1, 2*maxLine - 1, 2 * maxLine, 5*maxLine + 3} {
			long := strings.Repeat("x", length)
			paths, lines, err := readList(strings.NewReader(strings.Join([]string{"a", long, "b", long}, end)))
			require.NoError(t, err)
			assert.Equal(t, []string{"a", long[:maxLine], "b", long[:maxLine]}, paths)
			assert.Equal(t, []int64{1, 2, 3, 4}, lines)
		}
	}
}

func FuzzList(f *testing.F) {
	for _, seed := range []string{"a\nb", "\xff\xfea\x00", "\"\"\"\r", "a\x00\x00b\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		paths, _, _ := readList(strings.NewReader(text))
		assert.NotContains(t, paths, "", "an empty path would mean the whole tree")
	})
}

func TestMeterGivesTheTimeLeftAtTheRecentRate(t *testing.T) {
	var m Meter
	m.Note(Report{Bytes: 1000 << 20})
	for second := range int64(30) {
		m.Note(Report{Bytes: 1000 << 20, DoneBytes: (611 + second) << 20, Seconds: float64(1 + second)})
	}
	assert.Equal(t, "640 MiB of at least 1000 MiB, 1.0 MiB/s, at least 6m0s left", m.Line())
	m.Note(Report{Bytes: 1000 << 20, DoneBytes: 640 << 20, Seconds: 45, Counted: true})
	assert.Equal(t, "640 MiB of 1000 MiB, waiting (see `farsnap status`)", m.Line())
}
