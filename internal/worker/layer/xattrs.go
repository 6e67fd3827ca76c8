package layer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

const (
	userXattrs = "user."
	// maxListedXattrs leaves most of a manifest to the removed paths.
	maxListedXattrs = maxManifest / 4
)

// pair is one of the xattrs whose names begin with userXattrs.
type pair struct {
	Name  []byte `json:"name"`
	Value []byte `json:"value"`
}

// listedXattrs has all those of a path whose copy can't tell them: it can't have them all, or the
// path is a directory from which a job has taken one of the snapshot's.
type listedXattrs struct {
	Path  []byte `json:"path"`
	Pairs []pair `json:"pairs"`
}

func samePairs(a, b []pair) bool {
	return slices.EqualFunc(a, b, func(a, b pair) bool { return bytes.Equal(a.Name, b.Name) && bytes.Equal(a.Value, b.Value) })
}

// lacksAny reports whether an entry lacks the name of one of another's xattrs.
func (e entry) lacksAny(other entry) bool {
	return slices.ContainsFunc(other.xattrs, func(theirs pair) bool { return findPair(e.xattrs, theirs.Name) == nil })
}

func findPair(pairs []pair, name []byte) *pair {
	i, found := slices.BinarySearchFunc(pairs, name, func(p pair, name []byte) int { return bytes.Compare(p.Name, name) })
	if !found {
		return nil
	}
	return &pairs[i]
}

// readXattrs returns a file's pairs in order. One that this process may not read has none.
func readXattrs(file *os.File) (pairs []pair, _ error) {
	list, err := readGrowing(func(list []byte) (int, error) { return unix.Listxattr(local.PathOf(file), list) })
	if errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.EACCES) {
		return nil, nil
	} else if err != nil {
		return nil, os.NewSyscallError("listxattr", err)
	}
	for _, name := range slices.Sorted(strings.SplitSeq(string(list), "\x00")) {
		if !strings.HasPrefix(name, userXattrs) {
			continue
		}
		switch value, err := xattr(file, name); {
		case errors.Is(err, unix.EACCES):
			return nil, nil
		case err != nil:
			return nil, err
		case value != nil:
			pairs = append(pairs, pair{[]byte(name), value})
		}
	}
	return pairs, nil
}

// setXattrs gives a path an entry's pairs. If asked, it takes any others away.
// A kept directory may be unable to store them, and noteXattrs then finds that.
func (w *writer) setXattrs(name string, e entry, only bool) error {
	if len(e.xattrs) == 0 && !only {
		return nil
	}
	file, err := w.open(name, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	there, err := readXattrs(file)
	for _, p := range there {
		if only && findPair(e.xattrs, p.Name) == nil {
			err = cmp.Or(err, unix.Removexattr(local.PathOf(file), string(p.Name)))
		}
	}
	for _, p := range e.xattrs {
		if old := findPair(there, p.Name); old == nil || !bytes.Equal(old.Value, p.Value) {
			err = cmp.Or(err, unix.Setxattr(local.PathOf(file), string(p.Name), p.Value, 0))
		}
	}
	if err == nil || w.isOut || errors.Is(err, os.ErrPermission) && e.Mode.IsDir() { // No job has changed another's directory that it can't write.
		return nil
	}
	return fmt.Errorf("set the xattrs of %.300q: %w", name, err)
}

// restoreXattrs gives a kept entry the pairs that the manifest has for it.
func (m manifest) restoreXattrs(e *entry) {
	i, found := slices.BinarySearchFunc(m.Xattrs, e.Path, func(l listedXattrs, name []byte) int { return bytes.Compare(l.Path, name) })
	if found {
		e.xattrs, e.listed = m.Xattrs[i].Pairs, true
	}
}

// noteXattrs follows each write or removal of a path.
func (a *applier) noteXattrs(name string, e entry, thinned bool) {
	isTold := !thinned && (name != "." || len(e.xattrs) == 0) // Those of the kept directory itself are its user's.
	if isTold && len(e.xattrs) > 0 {
		there, err := a.w.read(keptPath(name))
		isTold = err == nil && samePairs(there.xattrs, e.xattrs)
	}
	if a.listed[name] = nil; !isTold {
		a.listed[name] = &listedXattrs{[]byte(name), e.xattrs}
	}
}

// listXattrs puts in the manifest what this copy has noted.
func (a *applier) listXattrs() error {
	for _, l := range a.Xattrs {
		if _, written := a.listed[string(l.Path)]; !written {
			a.listed[string(l.Path)] = &l
		}
	}
	a.Xattrs = nil
	size := 0
	for _, name := range slices.Sorted(maps.Keys(a.listed)) {
		if l := a.listed[name]; l != nil {
			a.Xattrs = append(a.Xattrs, *l)
			for _, p := range l.Pairs {
				size += len(name) + len(p.Name) + len(p.Value)
			}
		}
	}
	if size > maxListedXattrs {
		return errors.New("its file system can't store the files' xattrs, and they take over 256 MiB")
	}
	return nil
}
