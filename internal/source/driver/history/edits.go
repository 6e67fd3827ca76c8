package history

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"farsnap/internal/model/block"
)

// largeFile is the size at which an editor's files start. They stay under twice that.
const largeFile = 3 << 20

// edits keep the number of files, so that each lives through many versions.
var edits = append(operationsNamed(
	"write", "overwrite, keeping size and mtime", "write through a mapping", "truncate", "truncate and regrow",
	"punch a hole", "preallocate", "reflink", "chmod", "swap",
), []operation{
	{"rename", 15, true, func(m *Mutator) error {
		return m.with(m.files, func(name string) error { return os.Rename(name, fmt.Sprint(m.top, "/moved", m.rand.Uint64())) })
	}},
	{"append", 50, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			_, err := f.WriteAt(m.data(min(m.size(), max(largeFile+1<<20-size, 0))), size)
			return err
		})
	}},
	{"change a byte at a block's edge", 50, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			if size <= block.Size {
				return errNothing
			}
			at, b := (1+m.rand.Int64N((size-1)/block.Size))*block.Size-m.rand.Int64N(2), []byte{0}
			_, readErr := f.ReadAt(b, at)
			_, err := f.WriteAt([]byte{^b[0]}, at)
			return errors.Join(readErr, err)
		})
	}},
	{"write past the end", 15, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, _ int64) error {
			_, err := f.WriteAt(m.data(m.size()), m.rand.Int64N(largeFile))
			return err
		})
	}},
	{"delete and make anew", 15, false, func(m *Mutator) error {
		return m.with(m.files, func(name string) error {
			return errors.Join(os.Remove(name), os.WriteFile(name, m.data(largeFile), 0o644))
		})
	}},
}...)

func operationsNamed(names ...string) []operation {
	return slices.DeleteFunc(slices.Clone(operations), func(op operation) bool { return !slices.Contains(names, op.name) })
}

// NewEditor fills an empty directory with so many files of several blocks, of which the first is
// sparse. It returns a Mutator that mostly changes their contents, by up to a few blocks at a time.
func NewEditor(top string, seed uint64, files int) (*Mutator, error) {
	m := NewMutator(top, seed)
	m.operations, m.sizes = edits, []int64{1, 5000, 300_000, 1 << 20, 1 << 20}
	for i := range files {
		f, err := os.Create(fmt.Sprint(top, "/file", i))
		if err != nil {
			return nil, err
		}
		var hole int64
		if i == 0 {
			hole = largeFile / 3
		}
		_, err = f.WriteAt(m.data(largeFile-hole-m.size()), hole)
		if err = errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
	}
	return m, nil
}
