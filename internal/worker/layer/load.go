package layer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// answerTime is how long before its deadline a caller is told that the copy was too slow.
const answerTime = 2 * time.Second

var errSlowLoad = errors.New("it wasn't copied to this worker in the time that a job has to start, or another job's copy had locked it; move big files out of it, or ask the operator for a longer --start-timeout")

type loadOrder struct {
	Spec
	Rebase, HasProof bool
	Indexed          bool // as in overlayOrder
	Claim            claim
}

type loaded struct {
	origin
	HasUnlisted bool // It has removed names that its user can't list.
	NeedsIndex  bool // It has left out a hard-linked file that its user can't replace.
}

// load marks the kept directory, copies it into a new layer, and notes what that then holds.
// It waits for another run's mark for half of the time that it has.
func (l *layer) load(ctx context.Context, r Request, unsaved []string) error {
	c := claim{Self: l.asHolder(), Patience: markPatience, Unsaved: unsaved}
	if deadline, ok := ctx.Deadline(); ok {
		c.Patience = time.Until(deadline) / 2
	}
	// A scheduler would take silence for an outage, and requeue the job for ever. If little time is left, there was one.
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) > 5*answerTime {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, deadline.Add(-answerTime), errSlowLoad)
		defer cancel()
	}
	order := loadOrder{Spec: l.Spec, Rebase: r.Rebase, HasProof: r.Proof != nil, Claim: c}
	from, err := l.copyIn(ctx, order, r.Proof)
	if err == nil {
		err = l.mountOverlay(ctx, overlayOrder{Indexed: true, Again: true})
	}
	if order.Indexed = true; err == nil && from.NeedsIndex {
		_, err = l.copyIn(ctx, order, r.Proof)
	}
	if err != nil {
		return err
	}
	return noter.run(ctx, noteOrder{Dir: l.dir, Lower: l.Lower, Origin: from.origin, User: l.user(), HasUnlisted: from.HasUnlisted}, nil, nil)
}

func (l *layer) copyIn(ctx context.Context, order loadOrder, proof *os.File) (from loaded, err error) {
	top, err := mounts.OpenDir(l.path(topDir))
	if err != nil {
		return from, err
	}
	defer top.Close()
	pipe, err := l.listen()
	if err != nil {
		return from, err
	}
	defer pipe.Close()
	err = loader.run(ctx, order, &from, new(l.user()), top, proof, pipe)
	return from, err
}

// loader runs as the user, and is given the overlay's top.
var loader = defineTask("farsnap-load", func(o loadOrder) (from loaded, err error) {
	pulse.pipe = os.NewFile(firstFile+2, "pulse")
	k, err := openKept(string(o.Keep), inheritedProof(o.HasProof), o.Base)
	if err != nil {
		return from, err
	}
	defer k.lock.Close()
	if err := k.take(string(o.Keep), o.Claim); err != nil {
		return from, err
	}
	if err := errors.Join(k.checkWhole(), k.checkBase(o.Base, o.Rebase)); err != nil {
		return from, err
	}
	rebases, settles := k.Base.Snapshot != o.Base.Snapshot, len(k.Unsure) > 0
	w := newWriter(os.NewFile(firstFile, "top"))
	w.indexed = o.Indexed
	if err := cmp.Or(k.closeLikeTopOf(w, o.Guarded), k.settleUnsure(w, o.Base)); err != nil {
		return from, err
	}
	if rebases { // The view's top, which gets this time, may have new names.
		_ = unix.Utimes(".", nil) // Not every file system has times.
	}
	switch err = k.replay(w); {
	case errors.Is(err, unix.ENOSPC):
		return from, fmt.Errorf("it doesn't fit in the layer (%w); give a larger --writable-size", err)
	case err != nil:
		return from, fmt.Errorf("it can't be laid over snapshot %d: %w; take out what you may not write there, or give another directory", o.Base.Number, err)
	case rebases || settles:
		k.Base = o.Base
		err = k.saveManifest()
	}
	return loaded{origin{k.ID, k.Saves}, w.hasUnlisted, w.needsIndex}, err
})

// closeLikeTopOf finds out before the job runs if its results couldn't be kept from other users.
func (k kept) closeLikeTopOf(view *writer, guarded bool) error {
	top, err := readEntry(local.PathOf(view.top)+"/", false)
	if err != nil {
		return err
	}
	dir, err := k.root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	return closeLike(dir, top, guarded)
}

// settleUnsure asks the view which of the unsure paths were removals.
func (k *kept) settleUnsure(view *writer, base Base) error {
	for _, name := range k.Unsure {
		switch _, err := view.read(string(name)); {
		case isMissing(err):
		case base.Snapshot != k.Base.Snapshot:
			return fmt.Errorf("it isn't known whether a job made %.300q or replaced it, and snapshot %d has that path too; "+
				"first run any job with this directory on snapshot %d, or give another directory", name, base.Number, k.Base.Number)
		default:
			k.Removed = append(k.Removed, name)
		}
	}
	k.Unsure = nil
	return nil
}

// replay repeats the kept writes through the overlay, so the kernel checks each as it would a job's.
func (k kept) replay(w *writer) error {
	defer unix.Umask(unix.Umask(0))
	at := local.PathOf(w.top)
	top, err := readEntry(at+"/", false)
	if err != nil {
		return err
	} else if int(top.Stat.Uid) != os.Geteuid() && (os.Geteuid() != 0 || k.TopMode == nil) {
		return k.replayBelow(w)
	}
	mode := *cmp.Or(k.TopMode, &top.Stat.Mode)&0o7777 | 0o500
	if k.TopMode != nil {
		if err := cmp.Or(setACL(at, access.ACLXattr, k.TopACL), setACL(at, defaultACLXattr, k.TopDefault)); err != nil {
			return err
		}
		if group := *cmp.Or(k.TopGroup, &top.Stat.Gid); group != top.Stat.Gid && os.Chown(at, -1, int(group)) != nil {
			mode &^= unix.S_ISGID | 0o077 // The user has left that group.
		}
	}
	last := fileMode(mode)
	return cmp.Or(changeMode(at, last|0o700), k.replayBelow(w), k.replayTopTime(w, top), changeMode(at, last))
}

// replayTopTime gives the view's top the kept directory's time, in place of that of the copy.
func (k kept) replayTopTime(w *writer, before entry) error {
	if now, err := w.read("."); err != nil || now.Stat.Mtim == before.Stat.Mtim {
		return err
	}
	info, err := k.root.Stat(".")
	if err != nil {
		return err
	}
	return w.setTime(".", entry{Stat: *info.Sys().(*syscall.Stat_t)})
}

func (k kept) replayBelow(w *writer) error {
	top := entry{Path: []byte("."), Mode: fs.ModeDir}
	k.restoreXattrs(&top)
	if err := w.setXattrs(".", top, top.listed); err != nil {
		return err
	}
	removed := map[string][]string{}
	for _, name := range k.Removed {
		parent := path.Dir(string(name))
		removed[parent] = append(removed[parent], string(name))
	}
	// A directory's removals come after its mode, which may allow them, and before its new files.
	removeIn := func(dir string) (err error) {
		for _, name := range removed[dir] {
			err = cmp.Or(err, k.repeatRemoval(w, name))
			beat()
		}
		delete(removed, dir)
		return err
	}
	if err := removeIn("."); err != nil {
		return err
	}
	linked := map[fileID][]string{}
	err := k.walkJobs(func(e entry) error {
		name := string(e.Path)
		if e.Mode.IsDir() {
			k.restore(&e)
			return cmp.Or(w.mkdir(e), removeIn(name))
		}
		err := w.remove(name, removeAll)
		if errors.Is(err, fs.ErrPermission) && e.Mode.IsRegular() {
			if there, err := w.read(name); err == nil && there.Stat.Nlink > 1 && !w.indexed { // A write would part its names.
				w.needsIndex = true
				return nil
			}
			earlier := linked[e.id()]
			delete(linked, e.id())
			return cmp.Or(w.overwrite(e), w.linkTo(e, earlier))
		} else if err != nil {
			return err
		} else if e.Stat.Nlink > 1 {
			linked[e.id()] = append(linked[e.id()], name)
		}
		return w.create(name, e)
	})
	for dir := range removed {
		err = cmp.Or(err, removeIn(dir))
	}
	return cmp.Or(err, w.finish())
}

// repeatRemoval goes by the manifest for what the user may remove but not list.
func (k kept) repeatRemoval(w *writer, name string) error {
	if err := w.remove(name, removeAll); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	w.hasUnlisted = true
	prefix := []byte(name + "/")
	below := slices.DeleteFunc(slices.Clone(k.Removed), func(path []byte) bool { return !bytes.HasPrefix(path, prefix) })
	slices.SortFunc(below, bytes.Compare)
	upwards := slices.Clone(below)
	slices.Reverse(upwards)
	for _, path := range slices.Concat(below, upwards) { // The way down opens the user's own directories.
		_ = w.remove(string(path), removeAll) // The last try reports what fails here.
		beat()
	}
	return w.remove(name, removeAll)
}

// overwrite is for a file that the user may write but not replace. A chmod would fetch the old contents, so it comes only if it must.
func (w *writer) overwrite(e entry) error {
	name, writable := string(e.Path), e
	if err := w.fill(name, os.O_TRUNC, e); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	writable.Mode |= 0o200
	return cmp.Or(w.setAttributes(name, writable), w.fill(name, os.O_TRUNC, e))
}

// linkTo makes a file that can't be replaced the one that its other names lead to, even those that were made earlier.
func (w *writer) linkTo(e entry, earlier []string) (err error) {
	if e.Stat.Nlink > 1 {
		w.links[e.id()] = string(e.Path)
	}
	for _, name := range earlier {
		err = cmp.Or(err, w.remove(name, os.Remove), w.link(string(e.Path), name))
	}
	return err
}
