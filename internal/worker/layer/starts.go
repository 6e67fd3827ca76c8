package layer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A node copies the kept directory in at a job's first step there, which may come long after the job's start. So each
// run on several nodes has a directory in startsDir, with a file for each node that has its copy. Before the kept
// directory changes under a run that lacks some, its state is set aside there, as hard links.
const (
	startTree = "tree"
	startLost = "lost" // The state is being set aside, or couldn't be.
	startDone = "done" // All nodes have their copies.
	// startLife bounds the stay of a run whose nodes all went down.
	startLife = 60 * 24 * time.Hour
)

func hashedName(text string) string { return fmt.Sprintf("%016x", xxh3.HashString(text)) }

func startOf(run string) string { return path.Join(startsDir, hashedName(run)) }

// atStartOf returns the directory as the run's first node found it.
func (k kept) atStartOf(run string) (_ kept, isPast bool, err error) {
	names, err := namesIn(k.root, startOf(run))
	if slices.Contains(names, startLost) {
		return k, false, errors.New("it has changed since the job started on another node, and had no room or no hard links to keep that state; submit the job again")
	} else if errors.Is(err, fs.ErrNotExist) {
		return k, false, nil
	} else if !slices.Contains(names, startTree) {
		return k, false, err
	}
	tree, past := path.Join(startOf(run), startTree), kept{}
	past.root, err = k.root.OpenRoot(tree)
	err = cmp.Or(err, loadOwn(path.Join(tree, manifestFile), &past.manifest))
	return past, true, err
}

// noteStart records that a node of a run has its copy.
func (k kept) noteStart(run, node string, nodes int) error {
	dir := startOf(run)
	if err := cmp.Or(os.MkdirAll(dir, 0o700), k.root.WriteFile(path.Join(dir, hashedName(node)), nil, 0o600)); err != nil {
		return err
	}
	names, err := namesIn(k.root, dir)
	if len(slices.DeleteFunc(names, func(name string) bool { return name == startTree })) < nodes {
		return err
	}
	return k.root.WriteFile(path.Join(dir, startDone), nil, 0o600)
}

func (k kept) forgetStart(run string) {
	_ = k.root.RemoveAll(startOf(run)) // What stays goes after startLife.
}

// preserveStarts comes before any change to the directory. It returns the names in startsDir.
func (k kept) preserveStarts() ([]string, error) {
	runs, err := namesIn(k.root, startsDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, run := range runs {
		err = cmp.Or(err, k.preserveStart(path.Join(startsDir, run)))
	}
	return runs, err
}

func (k kept) preserveStart(dir string) error {
	if info, err := k.root.Stat(dir); err != nil || time.Since(info.ModTime()) > startLife {
		return cmp.Or(err, k.root.RemoveAll(dir))
	}
	names, err := namesIn(k.root, dir)
	tree, lost := path.Join(dir, startTree), path.Join(dir, startLost)
	switch {
	case err != nil:
		return err
	case slices.Contains(names, startDone):
		return k.root.RemoveAll(tree)
	case slices.Contains(names, startTree) || slices.Contains(names, startLost):
		return nil
	}
	if err := k.root.WriteFile(lost, nil, 0o600); err != nil {
		return err
	}
	if k.linkAllTo(tree) != nil { // That fails the other job at worst, and not this copy.
		return k.root.RemoveAll(tree)
	}
	return k.root.Remove(lost)
}

func (k kept) linkAllTo(tree string) error {
	top, err := k.root.Open(".")
	if err != nil {
		return err
	}
	defer top.Close()
	w := newWriter(top)
	w.isOut = true
	return cmp.Or(k.root.MkdirAll(path.Join(tree, ownDir), 0o700), w.link(manifestFile, path.Join(tree, manifestFile)), k.walkJobs(func(e entry) error {
		name := keptPath(string(e.Path))
		if e.Path = []byte(path.Join(tree, name)); e.Mode.IsDir() {
			return w.mkdir(e)
		}
		return w.link(name, string(e.Path))
	}), w.finish())
}
