package list

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"
)

const (
	// MaxLooks is the most looks before one block. A job that makes more is walking its own data.
	MaxLooks = 64
	// MaxPathBytes is the longest path that a list names.
	MaxPathBytes = 1024
	// maxStepsBytes bounds what packed steps may cost their reader.
	maxStepsBytes = 128 << 20
	// maxLooksBytes is the part of that which looks may take. Each costs lookBytes beside its path.
	maxLooksBytes, lookBytes = 32 << 20, 24
	// MaxLength is where a list ends. The program's next blocks start another.
	MaxLength = 1 << 18
)

// Step says how a program came to one block of a list. Paths start at the tree's top, have no leading
// slash, and pass no symbolic link. The zero value is a block whose name isn't known.
type Step struct {
	Looks []Look // since the block before
	Path  string // of the block's file
	Block int64  // its index there
}

// Look is a name that a program looked up and didn't read. Most don't exist.
type Look struct {
	Path   string
	Listed bool // it is a directory, which the program listed
}

// Alias is a mark that stays the same when another file takes the name.
func (s Step) Alias() Mark { return Mark(xxh3.HashStringSeed(s.Path, uint64(s.Block))) }

// Allowance bounds what the steps of a list or a report take unpacked, which may be a thousand
// times their packed size. The zero value has given none.
type Allowance struct{ looks, paths int }

// Fit returns as much of the next step as there is room for.
func (a *Allowance) Fit(s Step) Step {
	for _, look := range s.Looks {
		a.looks += lookBytes + len(look.Path)
	}
	if a.paths += len(s.Path); a.paths > maxStepsBytes-maxLooksBytes {
		return Step{}
	} else if a.looks > maxLooksBytes {
		s.Looks = nil
	}
	return s
}

// Packed steps are records, compressed with DEFLATE. A record has a kind, the number of bytes to
// take off the end of the path before, both as varints, and the bytes to add, which end with a NUL.
const (
	lookedUp = iota
	listed
	firstBlock // and those above, for the later blocks of a file. It ends a step.
)

// ErrBadSteps reports bytes that PackSteps didn't write.
var ErrBadSteps = errors.New("the names of a reading list are malformed")

var writers = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // It fails only for a bad level.
	return w
}}

func compress(records []byte) []byte {
	w := writers.Get().(*flate.Writer)
	defer writers.Put(w)
	var packed bytes.Buffer
	w.Reset(&packed)
	_, _ = w.Write(records) // A buffer takes all.
	_ = w.Close()
	return bytes.Clone(packed.Bytes()) // Lists keep it, so it gets no spare room.
}

func decompress(packed []byte) ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxStepsBytes))
}

// PackSteps encodes steps. Those of a list without names take no bytes.
func PackSteps(steps []Step) []byte {
	if !slices.ContainsFunc(steps, func(s Step) bool { return s.Path != "" }) {
		return nil
	}
	var records []byte
	var last string
	add := func(kind int64, path string) {
		same := SharedStart(last, path)
		records = binary.AppendUvarint(binary.AppendUvarint(records, uint64(kind)), uint64(len(last)-same))
		records, last = append(append(records, path[same:]...), 0), path
	}
	for _, s := range steps {
		for _, look := range s.Looks {
			if look.Listed {
				add(listed, look.Path)
			} else {
				add(lookedUp, look.Path)
			}
		}
		add(firstBlock+s.Block, s.Path)
	}
	return compress(records)
}

// SharedStart returns the length of what two paths begin with.
func SharedStart(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// UnpackSteps decodes what PackSteps wrote of n steps.
func UnpackSteps(packed []byte, n int) ([]Step, error) {
	steps := make([]Step, n)
	if len(packed) == 0 {
		return steps, nil
	}
	records, err := decompress(packed)
	if err != nil {
		return nil, errors.Join(ErrBadSteps, err)
	}
	var path string
	at, size := 0, 0
	for r := bytes.NewBuffer(records); r.Len() > 0; {
		kind, kindErr := binary.ReadUvarint(r)
		cut, cutErr := binary.ReadUvarint(r)
		added, err := r.ReadString(0)
		if kindErr != nil || cutErr != nil || err != nil || cut > uint64(len(path)) || at == n || int64(kind) < 0 {
			return nil, ErrBadSteps
		}
		path = path[:len(path)-int(cut)] + added[:len(added)-1]
		s := &steps[at]
		if kind < firstBlock {
			s.Looks = append(s.Looks, Look{path, kind == listed})
		} else {
			s.Path, s.Block, at = path, int64(kind-firstBlock), at+1
		}
		if size += len(path); size > maxStepsBytes || len(path) > MaxPathBytes || len(s.Looks) > MaxLooks {
			return nil, ErrBadSteps
		}
	}
	if at < n {
		return nil, ErrBadSteps
	}
	return steps, nil
}
