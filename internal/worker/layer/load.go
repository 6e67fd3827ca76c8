package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

// answerTime is how long before its deadline a caller is told that the copy was too slow.
const answerTime = 2 * time.Second

var errSlowLoad = errors.New("it wasn't copied to this worker in the time that a job has to start; move big files out of it, or ask the operator for a longer --start-timeout")

type loadOrder struct {
	Spec
	Rebase, HasProof bool
}

// load copies the kept directory into a new layer, and notes what that then holds.
func (l *layer) load(ctx context.Context, r Request) error {
	// A scheduler would take silence for an outage, and requeue the job for ever. If little time is left, there was one.
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) > 5*answerTime {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, deadline.Add(-answerTime), errSlowLoad)
		defer cancel()
	}
	top, err := mounts.OpenDir(l.path(topDir))
	if err != nil {
		return err
	}
	defer top.Close()
	var kept uuid.UUID
	if err := loader.run(ctx, loadOrder{l.Spec, r.Rebase, r.Proof != nil}, &kept, new(l.user()), top, r.Proof); err != nil {
		return err
	}
	return noter.run(ctx, noteOrder{Dir: l.dir, Kept: kept}, nil, nil)
}

// loader runs as the user, and is given the overlay's top. It returns the kept directory's id.
var loader = defineTask("farsnap-load", func(o loadOrder) (uuid.UUID, error) {
	k, err := openKept(string(o.Keep), inheritedProof(o.HasProof), o.Base)
	if err != nil {
		return k.ID, err
	}
	defer k.lock.Close()
	if err := errors.Join(k.checkWhole(), k.checkBase(o.Base, o.Rebase)); err != nil {
		return k.ID, err
	}
	moved := k.Base.Snapshot != o.Base.Snapshot
	if !moved { // Nothing is written, so a job's other nodes needn't wait.
		if err := k.flock(unix.LOCK_SH); err != nil {
			return k.ID, err
		}
	}
	switch err := k.replay(os.NewFile(firstFile, "top")); {
	case errors.Is(err, unix.ENOSPC):
		return k.ID, fmt.Errorf("it doesn't fit in the layer (%w); give a larger --writable-size", err)
	case err != nil:
		return k.ID, fmt.Errorf("it can't be laid over snapshot %d: %w; take out what you may not write there, or give another directory", o.Base.Number, err)
	case moved:
		k.Base = o.Base
		return k.ID, k.saveManifest()
	}
	return k.ID, nil
})

// removeAll also removes the user's read-only directories, as their job did after a chmod.
func removeAll(name string) error {
	err := os.RemoveAll(name)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	_ = filepath.WalkDir(name, func(name string, e fs.DirEntry, err error) error { // The second try reports what fails here.
		if err == nil && e.IsDir() {
			_ = os.Chmod(name, 0o700)
		}
		return nil
	})
	return os.RemoveAll(name)
}

// replay repeats the kept writes through the overlay, so the kernel checks each as it would a job's.
func (k kept) replay(top *os.File) error {
	defer top.Close()
	w, removed := newWriter(top), map[string][]string{}
	for _, name := range k.Removed {
		parent := path.Dir(string(name))
		removed[parent] = append(removed[parent], string(name))
	}
	// A directory's removals come after its mode, which may allow them, and before its new files.
	removeIn := func(dir string) (err error) {
		for _, name := range removed[dir] {
			err = cmp.Or(err, w.remove(name, removeAll))
		}
		delete(removed, dir)
		return err
	}
	dir, err := k.root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := removeIn("."); err != nil {
		return err
	}
	err = walk(dir, "", func(e entry) error {
		name, isJobs := viewPath(string(e.Path))
		e.Path = []byte(name)
		switch {
		case !isJobs || !e.isCopied():
			return nil
		case e.Mode.IsDir():
			return cmp.Or(w.mkdir(e), removeIn(name))
		}
		err := w.remove(name, removeAll)
		if errors.Is(err, fs.ErrPermission) && e.Mode.IsRegular() { // The user may write some files that they can't replace.
			writable := e
			writable.Mode |= 0o200
			return cmp.Or(w.setAttributes(name, writable), w.fill(name, os.O_TRUNC, e))
		} else if err != nil {
			return err
		}
		return w.create(name, e)
	})
	for dir := range removed {
		err = cmp.Or(err, removeIn(dir))
	}
	return cmp.Or(err, w.finish())
}
