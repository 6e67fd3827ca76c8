package layer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
)

// The names that are ours in a kept directory. All else there is the job's files, at their paths in the view.
const (
	ownDir       = ".farsnap-layer"
	manifestFile = ownDir + "/manifest.json"
	markFile     = ownDir + "/holder.json"
	lockFile     = ownDir + "/lock"
	partFile     = ownDir + "/part"         // a file on its way in
	historyFile  = ownDir + "/history.json" // of format 2
	// savingPrefix and a layer's id name a file that is there while that layer's copy is incomplete.
	savingPrefix = "saving-"
)

// maxManifest has room for some ten million removed paths.
const maxManifest = 1 << 30

// Base is the tree that a layer lies over.
type Base struct {
	Snapshot uuid.UUID `json:"snapshot"`
	Number   uint64    `json:"number"`
	Subtree  []byte    `json:"subtree,omitempty"`
}

// manifest is what a kept directory can't say with files.
type manifest struct {
	// ID tells the directory from another that has taken its path.
	ID   uuid.UUID `json:"id"`
	Base Base      `json:"base"`
	// Removed has the snapshot's paths that jobs have removed, with all below them. A file or
	// directory that is kept at such a path was made afterwards.
	Removed [][]byte `json:"removed,omitempty"`
	// Unsure has paths that count as removed only if the base has them, which their copy had no view to ask.
	Unsure [][]byte `json:"unsure,omitempty"`
	// Stripped has directories whose ACLs are just those that are kept. An earlier release kept none, and let its copies inherit some.
	Stripped  [][]byte       `json:"stripped,omitempty"`
	Originals []original     `json:"originals,omitempty"` // in the order of their paths
	Xattrs    []listedXattrs `json:"xattrs,omitempty"`    // likewise
	// TopMode is the mode that a job has given the view's top. The group and ACLs go with it.
	TopMode    *uint32 `json:"top_mode,omitempty"`
	TopGroup   *uint32 `json:"top_group,omitempty"`
	TopACL     []byte  `json:"top_acl,omitempty"`
	TopDefault []byte  `json:"top_default,omitempty"`
	// Saves counts the copies that have changed the directory.
	Saves uint64 `json:"saves,omitzero"`
}

// target names a kept directory to a task.
type target struct {
	Path []byte
	// proof, unless nil, is the directory as the caller opened it.
	proof *os.File
}

// inheritedProof returns the second file that a task was given, if it was given one.
func inheritedProof(given bool) *os.File {
	if !given {
		return nil
	}
	return os.NewFile(firstFile+1, "directory")
}

// kept is a kept directory, which is this process's working directory. Only a task with the user's ids opens one.
type kept struct {
	manifest
	root *os.Root
	lock *os.File
}

// openKept locks a directory against other jobs' copies, on this machine and others. It makes a
// missing or empty one a kept directory over base.
func openKept(dir string, proof *os.File, base Base) (k kept, err error) {
	if proof == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	err = cmp.Or(err, os.Chdir(dir))
	if proof != nil && (err != nil || !isWorkingDir(proof)) {
		return k, errors.New("the agent doesn't find that directory at its path; give one outside of any view, container or private /tmp")
	} else if proof != nil {
		err = unix.Faccessat(int(proof.Fd()), ".", unix.W_OK, 0) // The caller's mount of it may be read-only.
	}
	if err == nil {
		k.root, err = os.OpenRoot(".")
	}
	if err != nil {
		return k, fmt.Errorf("%w; give a directory that you can write", err)
	}
	if names, err := namesIn(k.root, "."); err != nil {
		return k, err
	} else if len(names) > 0 && !slices.Contains(names, ownDir) {
		return k, errors.New("it has files that no job kept there; give a new or empty directory")
	}
	if err := os.MkdirAll(ownDir, 0o700); err != nil {
		return k, err
	}
	closeOwnDir()
	if k.lock, err = k.root.OpenFile(lockFile, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return k, err
	}
	if err := k.flock(unix.LOCK_EX); err != nil {
		return k, err
	}
	err = k.loadManifest()
	if !errors.Is(err, fs.ErrNotExist) {
		return k, err
	} else if names, err := namesIn(k.root, "."); err != nil || len(names) > 1 {
		return k, cmp.Or(err, fmt.Errorf("it has lost %s, which names its snapshot; give a new or empty directory", manifestFile))
	}
	k.manifest = manifest{ID: uuid.New(), Base: base}
	return k, k.saveManifest()
}

// closeOwnDir hides each file on its way in. An earlier release left that directory open, and so may a `chmod -R`.
func closeOwnDir() {
	if info, err := os.Lstat(ownDir); err == nil && info.IsDir() {
		_ = changeMode(ownDir, info.Mode()&^0o077) // It fails where there are no modes.
	}
}

// lockKept is openKept for a directory that is a kept one already. It makes nothing, and doesn't read the manifest.
func lockKept(dir string) (k kept, err error) {
	if err := os.Chdir(dir); err != nil {
		return k, err
	}
	if k.root, err = os.OpenRoot("."); err != nil {
		return k, err
	}
	if k.lock, err = k.root.OpenFile(lockFile, os.O_RDWR, 0); errors.Is(err, fs.ErrNotExist) {
		return k, fmt.Errorf("it has no %s, so it isn't the directory that keeps the writes", lockFile)
	} else if err != nil {
		return k, err
	}
	return k, k.flock(unix.LOCK_EX)
}

func (k kept) flock(how int) error {
	noteLock(false)
	stop := beatWhileOthersDo(k.lock)
	err := unix.Flock(int(k.lock.Fd()), how)
	stop()
	noteLock(err == nil && how != unix.LOCK_UN)
	return os.NewSyscallError("flock", err)
}

func (k *kept) loadManifest() error {
	k.manifest = manifest{}
	return loadOwn(manifestFile, &k.manifest)
}

// isEmpty reports whether no job has kept anything in the directory.
func (k kept) isEmpty() (bool, error) {
	names, err := namesIn(k.root, ".")
	return len(names) == 1 && k.Saves == 0 && len(k.Removed) == 0, err
}

// removeOutdated removes the files with which format 2 merged the writes of jobs that ran together.
func (k kept) removeOutdated() error {
	return cmp.Or(k.root.RemoveAll(historyFile), k.root.RemoveAll(ownDir+"/starts"), k.root.RemoveAll(ownDir+"/slurm"))
}

// loadOwn reads one of our files, in whose place the user may have put anything.
func loadOwn(name string, state any) error {
	if info, err := os.Lstat(name); err == nil && (!info.Mode().IsRegular() || info.Size() > maxManifest) {
		return fmt.Errorf("its %s is no file of under 1 GiB; give another directory", name)
	}
	return durable.LoadSince(name, 1, format, state)
}

func isWorkingDir(dir *os.File) bool {
	given, givenErr := dir.Stat()
	found, foundErr := os.Stat(".")
	return givenErr == nil && foundErr == nil && os.SameFile(given, found)
}

func (k kept) saveManifest() error {
	for _, paths := range []*[][]byte{&k.Removed, &k.Unsure, &k.Stripped} {
		*paths = slices.CompactFunc(slices.SortedFunc(slices.Values(*paths), bytes.Compare), bytes.Equal)
	}
	return durable.Save(manifestFile, format, k.manifest)
}

// walkJobs visits the files that jobs have kept, by their paths in the view.
func (k kept) walkJobs(visit func(entry) error) error {
	dir, err := k.root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	return walk(dir, "", func(e entry) error {
		beat()
		name, isJobs := viewPath(string(e.Path))
		if isJobs && e.isCopied() {
			e.Path = []byte(name)
			k.restoreXattrs(&e)
			return visit(e)
		} else if name != ownDir {
			return fs.SkipDir
		}
		return nil
	})
}

// checkBase refuses to mix writes with a tree that they weren't made on.
func (k kept) checkBase(base Base, rebase bool) error {
	switch {
	case !bytes.Equal(k.Base.Subtree, base.Subtree):
		return fmt.Errorf("it was kept over the subtree %s, and this job has %s; give that subtree, or another directory",
			tree.Subtrees(k.Base.Subtree).Quoted(), tree.Subtrees(base.Subtree).Quoted())
	case k.Base.Snapshot != base.Snapshot && !rebase:
		return fmt.Errorf("it was kept over snapshot %d, and this job has snapshot %d; give a pin of the first, another directory, "+
			"or --writable-rebase (--farsnap-writable-rebase in Slurm) to lay it over this one", k.Base.Number, base.Number)
	}
	return nil
}

// checkWhole refuses a directory that has only a part of some job's writes.
func (k kept) checkWhole() error {
	names, err := namesIn(k.root, ownDir)
	for _, name := range names {
		if id, found := strings.CutPrefix(name, savingPrefix); found {
			host, _ := k.root.ReadFile(path.Join(ownDir, name)) // A full disk leaves it empty.
			return fmt.Errorf("it has only a part of an earlier job's writes; run `farsnap layers save %s` on the worker %.64q if it is still there, or remove %s from it to use it as it is",
				id, host, path.Join(ownDir, name))
		}
	}
	return err
}

// keptPath returns where a kept directory has a path of the view. One that begins with our own name goes inside ours.
func keptPath(name string) string {
	if strings.HasPrefix(name+"/", ownDir+"/") {
		return ownDir + "/" + name
	}
	return name
}

// viewPath is the inverse of keptPath. It reports false for our own files.
func viewPath(name string) (string, bool) {
	inner := strings.TrimPrefix(name, ownDir+"/")
	return inner, keptPath(inner) == name
}
