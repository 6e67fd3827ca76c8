package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxPath keeps paths, even after directories move, far below PATH_MAX.
const maxPath = 1200

// Mutator changes a tree at random. The same seed on the same tree makes the
// same changes. It must be the tree's only writer, and run as root for owners
// and device nodes to vary.
type Mutator struct {
	// Fill is the most files that one operation makes.
	Fill int

	top        string
	rand       *rand.Rand
	operations []operation
	sizes      []int64 // the bounds from which size draws
	// The paths by type, as of the last listing, with the files and directories made
	// since.
	dirs, files, others []string
}

// NewMutator returns a Mutator for the tree at top.
func NewMutator(top string, seed uint64) *Mutator {
	// These sizes are ones that btrfs keeps inline, in one extent and in several.
	sizes := []int64{1, 100, 2000, 5000, 5000, 70_000, 70_000, 600_000}
	return &Mutator{Fill: 2000, top: top, rand: rand.New(rand.NewPCG(seed, 0)), operations: operations, sizes: sizes}
}

// errNothing is an operation's answer when the tree has nothing for it to act on.
var errNothing = errors.New("nothing to act on")

// refusals are the errors of an operation that the tree, the file system or the
// user's rights don't allow.
var refusals = []error{
	errNothing, unix.EEXIST, unix.ENOENT, unix.ENOTDIR, unix.EISDIR, unix.ENOTEMPTY, unix.EINVAL, unix.ELOOP,
	unix.EPERM, unix.EACCES, unix.ENOTSUP, unix.ENOTTY, unix.EXDEV, unix.ENODATA, unix.EMLINK, unix.ENAMETOOLONG,
}

// Mutate tries n random operations, and returns the names of those that worked.
func (m *Mutator) Mutate(n int) (done []string, err error) {
	stale := true
	for range n {
		if stale {
			if err := m.list(); err != nil {
				return done, err
			}
		}
		op := m.pick()
		stale = op.moves
		switch err := op.do(m); {
		case err == nil:
			done = append(done, op.name)
		case (errors.Is(err, unix.EBUSY) || errors.Is(err, unix.EAGAIN)) && onZFS(m.top):
			// It met a child's mount point, or cloned blocks that aren't on disk yet.
		case !slices.ContainsFunc(refusals, func(r error) bool { return errors.Is(err, r) }):
			return done, fmt.Errorf("%s: %w", op.name, err)
		}
	}
	return done, nil
}

func (m *Mutator) pick() operation {
	for {
		if op := m.operations[m.rand.IntN(len(m.operations))]; m.rand.IntN(maxWeight) < op.weight {
			return op
		}
	}
}

// list notes the tree's paths, but only a few from each big directory, which
// would otherwise draw nearly every operation.
func (m *Mutator) list() error {
	const perDirectory = 40
	m.dirs, m.files, m.others = []string{m.top}, nil, nil
	for i := 0; i < len(m.dirs); i++ {
		entries, err := os.ReadDir(m.dirs[i])
		if err != nil {
			return err
		}
		for _, e := range entries {
			name := m.dirs[i] + "/" + e.Name()
			switch {
			case strings.HasPrefix(e.Name(), ".farsnap"): // a driver's snapshots
			case e.IsDir():
				m.dirs = append(m.dirs, name)
			case m.rand.IntN(len(entries)) >= perDirectory:
			case e.Type().IsRegular():
				m.files = append(m.files, name)
			default:
				m.others = append(m.others, name)
			}
		}
	}
	return nil
}

// with calls do on one of the paths.
func (m *Mutator) with(paths []string, do func(string) error) error {
	if len(paths) == 0 {
		return errNothing
	}
	return do(paths[m.rand.IntN(len(paths))])
}

// withAny calls do on any path but the top.
func (m *Mutator) withAny(do func(string) error) error {
	return m.with(slices.Concat(m.dirs[1:], m.files, m.others), do)
}

// withFile calls do on an open regular file.
func (m *Mutator) withFile(do func(f *os.File, size int64) error) error {
	return m.with(m.files, func(name string) error {
		f, err := os.OpenFile(name, os.O_RDWR|unix.O_NOFOLLOW, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		return do(f, info.Size())
	})
}

// newPath draws from few names, so that names get reused.
func (m *Mutator) newPath() string {
	dir := m.dirs[m.rand.IntN(len(m.dirs))]
	if len(dir) > maxPath {
		dir = m.top
	}
	name := fmt.Sprintf("n%d", m.rand.IntN(60))
	switch m.rand.IntN(20) {
	case 0:
		name += strings.Repeat("x", 255-len(name))
	case 1:
		name += "\xff\xfe \n\\é"
	}
	return dir + "/" + name
}

func (m *Mutator) size() int64 {
	return m.rand.Int64N(m.sizes[m.rand.IntN(len(m.sizes))])
}

// data draws n bytes, which half of the time compress.
func (m *Mutator) data(n int64) []byte {
	b := make([]byte, n)
	period := []int{len(b), 50}[m.rand.IntN(2)]
	for i := range b {
		if i < period {
			b[i] = byte(m.rand.Uint32())
		} else {
			b[i] = b[i-period]
		}
	}
	return b
}
