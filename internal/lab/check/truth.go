package check

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
)

// Truth returns the right answers for one of the source's snapshots. Its error is
// errUnsurveyed, or else means that the source never had that snapshot.
type Truth func(snapshot uuid.UUID) (func(question) answer, error)

var errUnsurveyed = errors.New("the source released the snapshot before it had been surveyed")

// SyntheticTruth computes the answers from a synthetic source's settings.
func SyntheticTruth(files int64, seed uint64) (Truth, error) {
	m, err := synthetic.New(synthetic.Spec{Files: files, Seed: seed})
	if err != nil {
		return nil, err
	}
	return func(snapshot uuid.UUID) (func(question) answer, error) {
		t, err := m.Snapshot(snapshot)
		known := map[question]answer{}
		return func(q question) answer {
			a, ok := known[q]
			if !ok {
				r, _ := ask(model{t}, q) // An error leaves "no such file".
				a, known[q] = r.answer, r.answer
			}
			return a
		}, err
	}, nil
}

// treeSeed returns the first seed from that one on whose small tree has a few files for crowds
// to stream. Some have none.
func treeSeed(seed uint64) uint64 {
	const least = 3
	for ; ; seed++ {
		m, _ := synthetic.New(synthetic.Spec{Files: syntheticFiles, Seed: seed}) // fails only on a bad size
		t := m.At(0)
		if top, _ := t.Lookup("."); countPopular(t, &top) >= least {
			return seed
		}
	}
}

func countPopular(t synthetic.Tree, dir *synthetic.Entry) (n int) {
	for e := range t.List(dir) {
		n += countPopular(t, e)
		if e.Size >= popularSize {
			n++
		}
	}
	return n
}

// model is a synthetic snapshot.
type model struct{ tree synthetic.Tree }

func (m model) stat(path string) (tree.Attr, error) {
	e, err := m.tree.Lookup(path)
	return e.Attr, err
}

func (m model) list(path string) (children []child, err error) {
	dir, err := m.tree.Lookup(path)
	if err != nil {
		return nil, err
	}
	for e := range m.tree.List(&dir) {
		c := child{name: e.Name}
		if e.IsDir() {
			c.kind = fs.ModeDir
		} else if e.IsSymlink() {
			c.kind = fs.ModeSymlink
		}
		children = append(children, c)
	}
	return children, nil
}

func (m model) read(path string, p []byte, offset int64) (int, error) {
	e, err := m.tree.Lookup(path)
	if err != nil || !e.IsRegular() {
		return 0, fs.ErrNotExist
	}
	return e.ReadAt(p, offset)
}

// surveyThreads lets a survey outrun the release of its snapshot on a busy machine.
const surveyThreads = 16

// survey puts every question about a tree to s.
func survey(s subject) (*calls, error) {
	var (
		all   calls
		mu    sync.Mutex
		group errgroup.Group
		visit func(name string) error
	)
	put := func(q question) (reply, error) {
		r, err := ask(s, q)
		mu.Lock()
		defer mu.Unlock()
		all.Calls = append(all.Calls, call{Question: q, Answer: r.answer})
		return r, err
	}
	visit = func(name string) error {
		if name == hostileTree { // Nobody asks for its attributes, which no view shows whole.
			_, err := put(question{Verb: read, Path: hostileFile})
			return err
		}
		r, err := put(question{Verb: stat, Path: name})
		if r.attr.IsDir() {
			r, err = put(question{Verb: list, Path: name})
			for _, c := range r.children {
				if below := func() error { return visit(path.Join(name, c.name)) }; !group.TryGo(below) {
					err = errors.Join(err, below())
				}
			}
		}
		for piece := int64(0); r.attr.IsRegular() && piece <= r.attr.Size/pieceSize && err == nil; piece++ {
			_, err = put(question{read, name, piece})
		}
		return err
	}
	group.SetLimit(surveyThreads)
	group.Go(func() error { return visit(".") })
	return &all, group.Wait()
}

// surveyedTruth reads the records in dir, one for each snapshot. That of a
// snapshot which went too soon has no calls. Each is named by the start of its
// snapshot's UUID, in hexadecimal.
func surveyedTruth(dir string) Truth {
	return func(snapshot uuid.UUID) (func(question) answer, error) {
		known := map[question]answer{}
		records, _ := os.ReadDir(dir)
		i := slices.IndexFunc(records, func(e fs.DirEntry) bool { return strings.HasPrefix(hex.EncodeToString(snapshot[:]), e.Name()) })
		if i < 0 {
			return nil, errors.New("it never appeared in the source's file system")
		}
		_, err := readRecord(filepath.Join(dir, records[i].Name()), func(e *entry) error {
			for _, c := range e.Calls.Calls {
				known[c.Question] = c.Answer
			}
			return nil
		})
		if err == nil && len(known) == 0 {
			err = errUnsurveyed
		}
		return func(q question) answer { return known[q] }, err
	}
}
