package synthetic

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"math/rand/v2"
	"sync"
)

const (
	pageSize = 4096
	// A sparse file has data in the first sparseRun of every sparsePeriod pages.
	sparseRun, sparsePeriod = 16, 128
	// corpusSize is several blocks, so that no block of text repeats itself.
	corpusSize = 1 << 20
	// wideCorpusSize is for a shared set of full size. A pack of its files then gains as much from being
	// compressed as one stream as a pack of real files does. With the small corpus it would gain four times over.
	wideCorpusSize = 32 << 20
	// markSize is the length of the mark that makes each page of text unique.
	markSize = 8
)

// contents determines the bytes of one version of one file.
type contents struct {
	key          uint64
	text, sparse bool
	wide         bool // its text is from the wide corpus
}

// isHole reports whether an offset lies in a hole. Holes are whole 4 KiB pages.
func (c contents) isHole(offset int64) bool {
	return c.sparse && offset/pageSize%sparsePeriod >= sparseRun
}

func (c contents) storedPages(size int64) int64 {
	pages := (size + pageSize - 1) / pageSize
	if !c.sparse {
		return pages
	}
	return pages/sparsePeriod*sparseRun + min(pages%sparsePeriod, sparseRun)
}

var zeros [pageSize]byte

// stride is how many random bytes are made at a time.
const stride = 32

// fillRandom makes the bytes at an offset in a page. Both that and len(p) are multiples
// of stride. The race detector would make this the slowest part of any test that reads.
//
//go:norace
func (c contents) fillRandom(p []byte, page int64, from int) {
	x := hash(c.key, page) + uint64(from/8)*golden
	next := func() uint64 {
		x += golden
		high, low := bits.Mul64(x, x^0xe7037ed1a0b428db)
		return high ^ low
	}
	for ; len(p) >= stride; p = p[stride:] {
		binary.LittleEndian.PutUint64(p, next())
		binary.LittleEndian.PutUint64(p[8:], next())
		binary.LittleEndian.PutUint64(p[16:], next())
		binary.LittleEndian.PutUint64(p[24:], next())
	}
}

// run returns the bytes from offset on, at least one and at most limit, either
// in scratch or in memory that must not be changed.
func (c contents) run(scratch *[pageSize]byte, offset int64, limit int) []byte {
	page, from := offset/pageSize, int(offset%pageSize)
	to := min(from+limit, pageSize)
	switch {
	case c.isHole(offset):
		return zeros[from:to]
	case !c.text:
		c.fillRandom(scratch[from&^(stride-1):(to+stride-1)&^(stride-1)], page, from&^(stride-1))
		return scratch[from:to]
	case from < markSize:
		binary.LittleEndian.PutUint64(scratch[:], hash(c.key, page)&0x3f3f3f3f3f3f3f3f+0x3030303030303030)
		return scratch[from:min(to, markSize)]
	case c.wide:
		return wideCorpus()[(c.key>>1+uint64(page)*pageSize)%wideCorpusSize:][from:to]
	default:
		return corpus()[(c.key>>1+uint64(page)*pageSize)%corpusSize:][from:to]
	}
}

// IsRandom reports whether a regular file's bytes don't compress.
func (e *Entry) IsRandom() bool { return !e.text && !e.sparse }

// ReadAt implements io.ReaderAt for a regular file.
func (e *Entry) ReadAt(p []byte, offset int64) (n int, err error) {
	if left := max(e.Size-offset, 0); int64(len(p)) > left {
		p, err = p[:left], io.EOF
	}
	var scratch [pageSize]byte
	for n < len(p) {
		if at := offset + int64(n); e.IsRandom() && at%pageSize == 0 && len(p)-n >= pageSize {
			e.fillRandom(p[n:][:pageSize], at/pageSize, 0)
			n += pageSize
		} else {
			n += copy(p[n:], e.run(&scratch, at, len(p)-n))
		}
	}
	return n, err
}

// Has reports whether a regular file has exactly the bytes p at offset.
func (e *Entry) Has(p []byte, offset int64) bool {
	if offset+int64(len(p)) > e.Size {
		return false
	}
	var scratch [pageSize]byte
	for len(p) > 0 {
		want := e.run(&scratch, offset, len(p))
		if !bytes.Equal(p[:len(want)], want) {
			return false
		}
		p, offset = p[len(want):], offset+int64(len(want))
	}
	return true
}

var (
	corpus     = sync.OnceValue(func() []byte { return newCorpus(corpusSize) })
	wideCorpus = sync.OnceValue(func() []byte { return newCorpus(wideCorpusSize) })
)

// newCorpus makes the text that text files are windows on. Like source code, it mixes
// words, numbers and repeats of what came shortly before, in proportions at
// which zstd finds about as much, and works about as hard, as in a Python
// environment.
func newCorpus(size int) []byte {
	random := rand.NewPCG(1, 2)
	text := make([]byte, 0, size+2*pageSize)
	for len(text) < size+pageSize {
		h := random.Uint64()
		switch kind := h >> 48 % 100; {
		case kind < 34 && len(text) > 1<<14:
			from := len(text) - 64 - int(h>>16%(1<<14-64))>>(h>>40%6)
			text = append(text, text[from:from+6+int(h%32)]...)
		case kind < 47:
			text = append(text, pick(h, words)...)
		case kind < 75:
			text = appendSyllables(text, h, int64(h>>16%8192))
		default:
			text = appendDigits(text, h>>8, 16, 1+int(h%6))
		}
		text = append(text, pick(random.Uint64(), separators)...)
	}
	return text
}

var separators = []string{" ", " ", "_", ".", ", ", "(", ")\n", " = ", ":\n    ", "[", "]", "\n"}
