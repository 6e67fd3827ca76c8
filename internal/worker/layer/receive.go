package layer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/worker/local"
)

// maxPacket fits a socket's default buffer, and a path of some 100,000 bytes.
const maxPacket = 160 << 10

type receiveOrder struct {
	Save   saveOrder
	Origin origin
}

type receipt struct {
	origin
	outcome
}

// receiver runs as the user, and is given a socket to the saver. It writes only what the job has changed.
var receiver = defineTask("farsnap-keep", func(o receiveOrder) (got receipt, err error) {
	pulse.pipe = os.NewFile(firstFile+2, "pulse")
	conn, err := local.FileConn(os.NewFile(firstFile, "socket"))
	if err != nil {
		return got, err
	}
	k, err := o.Save.openTarget()
	if err != nil {
		return got, err
	}
	defer k.lock.Close()
	top, err := k.root.Open(".")
	if err != nil {
		return got, err
	}
	defer top.Close()
	a := applier{kept: k, order: o.Save, from: o.Origin, w: newWriter(top), current: k.ID == o.Origin.Kept && k.Saves >= o.Origin.Saves}
	a.passed, a.entered, a.stripped = map[string]entry{}, map[string]bool{}, map[string]bool{}
	a.originals, a.listed = map[string]*original{}, map[string]*listedXattrs{}
	a.going, a.spared = map[string]stamp{}, map[string]bool{}
	a.lastSave, _ = a.w.read(manifestFile) // It has just been loaded.
	a.w.isOut, a.w.syncs = true, !obeysSyncfs(top)
	err = a.receive(conn)
	if got.origin, got.outcome = o.Origin, a.outcome; a.begun {
		got.origin = origin{a.ID, a.Saves}
	}
	return got, err
})

// openTarget makes a directory only if the user has named it for this copy. The job's own may just have moved.
func (o saveOrder) openTarget() (k kept, err error) {
	if o.Named {
		return openKept(string(o.Keep), inheritedProof(o.HasProof), o.Base)
	}
	if k, err = lockKept(string(o.Keep)); err != nil {
		return k, err
	}
	closeOwnDir()
	return k, k.loadManifest()
}

// applier makes one layer's changes in a kept directory, which is locked.
type applier struct {
	kept
	outcome
	order     saveOrder
	from      origin
	w         *writer
	current   bool                     // The directory has all that isn't due.
	begun     bool                     // It has this copy's marker.
	resumed   bool                     // It had that already, from a copy that didn't end.
	passed    map[string]entry         // the layer's directories that it hasn't copied
	entered   map[string]bool          // those that were needed all the same
	stripped  map[string]bool          // of each directory that it has written
	originals map[string]*original     // of those too, or nil if the copy shows all
	listed    map[string]*listedXattrs // likewise, of each path that it has written
	cleared   []string                 // the snapshot's directories that the job has removed
	going     map[string]stamp         // the files that it will be told to remove
	spared    map[string]bool          // the paths that it has left as someone has edited them
	lastSave  entry                    // the manifest, as it found that
	failed    failures
}

func (a *applier) marker() string { return path.Join(ownDir, savingPrefix+a.order.Self.Layer) }

// receive takes packets up to the last.
func (a *applier) receive(conn *local.Conn) error {
	var xattrs []pair
	for text := make([]byte, maxPacket); ; beat() {
		var p packet
		size, err := conn.Read(text)
		if err = cmp.Or(err, json.Unmarshal(text[:size], &p)); err == nil && p.Xattr != nil {
			xattrs = append(xattrs, *p.Xattr)
			continue
		} else if err != nil || len(p.Path) == 0 {
			return cmp.Or(err, a.finish(err == nil && p.Stamp.Due == notDue))
		}
		p.file, p.xattrs, xattrs = conn.Take(), xattrs, nil
		err = a.take(p)
		p.file.Close()
		if err != nil || a.Refusal != "" {
			return err
		}
	}
}

// take fails only if the copy can't begin.
func (a *applier) take(p packet) error {
	switch {
	case p.Going:
		a.going[string(p.Path)] = p.Stamp
		return nil
	case p.Stamp.Absent && a.failed.count > 0: // It may be the old name of a file that has failed.
		return nil
	case p.Unlisted:
		a.Removed = append(a.Removed, p.Path) // It is saved only if the copy has begun, as for the path above it.
		return nil
	case p.Stamp.Due == notDue && a.current:
		if p.Mode.IsDir() {
			a.passed[string(p.Path)] = p.entry
		}
		return nil
	}
	if err := a.begin(); err != nil || a.Refusal != "" {
		return err
	}
	if p.Stamp.Absent && !a.current {
		a.hideIfDue(p)
		return nil
	}
	if err := a.apply(p); errors.Is(err, errEdited) {
		a.Overtaken++
		a.Example, a.spared[string(p.Path)] = p.Path[:min(len(p.Path), 300)], true
	} else {
		a.failed.add(p.Path, err)
		a.noteXattrs(string(p.Path), p.entry, p.Stamp.Thinned)
	}
	a.hideIfDue(p)
	return nil
}

// begin comes before the first change. It sets Refusal if the directory isn't this layer's to change.
func (a *applier) begin() error {
	if a.begun {
		return nil
	}
	if refusal, err := a.checkMark(); err != nil {
		return err
	} else if refusal != nil {
		a.Refusal = refusal.Error()
		return nil
	}
	_, err := a.root.Lstat(a.marker())
	a.resumed = err == nil
	if err := cmp.Or(a.root.WriteFile(a.marker(), []byte(a.order.Self.Worker), 0o600), a.removeOutdated(), durable.SyncDir(ownDir)); err != nil {
		return err
	}
	a.begun = true
	a.Saves++
	if top, passed := a.passed["."]; passed {
		if there, err := a.w.read("."); err == nil {
			a.w.keepTime(there)
		}
		return closeLike(a.w.top, top, a.order.Guarded)
	}
	return nil
}

// checkMark also marks a directory that the layer may take: a new one that the user has named, or that of an unmarked layer.
func (a *applier) checkMark() (refusal, err error) {
	holder, err := HolderOf(".")
	if err != nil {
		return nil, err
	}
	if a.checkBase(a.order.Base, false) != nil {
		return errors.New("it now lies over another snapshot or subtree"), nil //nolint:nilerr // That is the refusal.
	}
	if holder.Layer == "" {
		if holder, err = a.markIfUntouched(); err != nil {
			return nil, err
		}
	}
	switch {
	case holder.Layer == a.order.Self.Layer:
		return nil, nil
	case holder.Layer != "":
		return fmt.Errorf("it is now in use by %v", holder), nil
	case a.ID != a.from.Kept:
		return errors.New("it has other jobs' writes"), nil
	case a.order.Unmarked:
		return errors.New("it has changed since the job started"), nil
	}
	return errNotHolder, nil
}

func (a *applier) markIfUntouched() (none Holder, err error) {
	untouched := false
	if a.order.Unmarked && a.ID == a.from.Kept {
		untouched, err = a.hasOnlySavesOf(a.order.Self.Layer, a.from)
	} else if a.order.Named && a.ID != a.from.Kept {
		untouched, err = a.isEmpty()
	}
	if err != nil || !untouched {
		return none, err
	}
	return a.markIfFree(a.order.Self)
}

func (a *applier) apply(p packet) error {
	name := string(p.Path)
	switch {
	case name == ".":
		if p.Stamp.Due > incidental || !a.current {
			a.TopMode = new(p.Stat.Mode & 0o3777)
			a.TopACL, a.TopDefault, a.TopGroup = p.ACL, p.Default, new(p.Stat.Gid)
		}
		a.w.times[name] = p.entry
		return closeLike(a.w.top, p.entry, a.order.Guarded)
	case a.wouldTakeEdit(p):
		return errEdited
	case p.Stamp.Absent:
		return a.removeOne(keptPath(name))
	}
	if err := a.enter(path.Dir(name)); err != nil {
		return err
	}
	e := p.entry
	e.Path = []byte(keptPath(name))
	if !p.Mode.IsDir() { // An edit may come during a long copy.
		return a.w.replace(e, func() bool { return e.Stat.Size > bufferSize && a.wouldTakeEdit(p) })
	}
	a.stripped[name] = p.Stamp.Stripped
	return cmp.Or(a.w.mkdir(e), a.noteOriginal(name, e, p.Stamp.Restyled != nil))
}

// removeOne leaves a directory in which the user has put something by hand.
func (a *applier) removeOne(name string) error {
	if dir, err := a.w.read(path.Dir(name)); err == nil && dir.Mode.IsDir() {
		a.w.keepTime(dir)
	}
	if err := a.w.remove(name, os.Remove); !errors.Is(err, unix.ENOTEMPTY) {
		return err
	}
	return nil
}

// enter readies a directory that the job hasn't changed for a change below it. If it is there, it stays as it is,
// unless another user has closed it at the source since an earlier snapshot.
func (a *applier) enter(name string) error {
	e, passed := a.passed[name]
	if !passed || name == "." || a.entered[name] {
		return nil
	} else if err := a.enter(path.Dir(name)); err != nil {
		return err
	}
	e.Path = []byte(keptPath(name))
	there, err := a.w.read(keptPath(name))
	if err == nil && there.Mode.IsDir() {
		if a.resumed { // It may have the time of that copy.
			a.w.keepTime(e)
		}
		a.w.keepTime(there)
		closed := there
		if closed.narrowTo(e); closed.Mode != there.Mode && e.Stat.Uid != a.order.UID {
			err = a.w.setAttributes(keptPath(name), closed)
		}
	} else if err == nil && there.isCopied() {
		err = errEdited
	} else {
		err = cmp.Or(a.w.mkdir(e), a.noteOriginal(name, e, false))
	}
	a.entered[name] = err == nil
	return err
}

func (a *applier) hideIfDue(p packet) {
	if !p.Stamp.Hides || p.Stamp.Due <= incidental && a.current {
		return
	}
	if p.Stamp.Unsure {
		a.Unsure = append(a.Unsure, p.Path)
	} else {
		a.Removed = append(a.Removed, p.Path)
	}
	if p.Stamp.Clears && a.current {
		a.cleared = append(a.cleared, string(p.Path))
	}
}

// clear removes the empty directories that are left where the job has removed one of the snapshot's.
// The layer has never had those in which the copy in had nothing to change.
func (a *applier) clear(dir string) error {
	file, err := a.w.open(keptPath(dir), os.O_RDONLY|unix.O_DIRECTORY)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	dirs := []string{dir}
	err = walk(file, dir, func(e entry) error {
		if e.Mode.IsDir() {
			dirs = append(dirs, string(e.Path))
		}
		return nil
	})
	for _, name := range slices.Backward(dirs) {
		if _, passed := a.passed[name]; !passed && !a.w.made[keptPath(name)] {
			err = cmp.Or(err, a.removeOne(keptPath(name)))
		}
	}
	return err
}

// finish records what was done, even if that isn't all. The marker goes only once all is on disk.
func (a *applier) finish(gotAll bool) error {
	if a.begun {
		for _, dir := range a.cleared {
			if gotAll && a.failed.count == 0 {
				a.failed.add([]byte(dir), a.clear(dir))
			}
		}
		a.listOriginals()
		// syncfs reports the failed writes since its descriptor was opened.
		err := cmp.Or(a.w.finish(), os.NewSyscallError("syncfs", unix.Syncfs(int(a.w.top.Fd()))))
		if tooMany := a.listXattrs(); tooMany != nil {
			return tooMany
		}
		if err = cmp.Or(a.failed.err(), err, a.saveManifest()); err != nil {
			return err
		}
	}
	if !gotAll {
		return nil
	} else if err := a.root.Remove(a.marker()); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, durable.SyncDir(ownDir))
	}
	return nil
}

// obeysSyncfs is false in doubt. On FUSE and SMB, syncfs succeeds and tells the server nothing. NFS commits each file at its close.
func obeysSyncfs(dir *os.File) bool {
	var stat unix.Statfs_t
	known := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.NFS_SUPER_MAGIC}
	return unix.Fstatfs(int(dir.Fd()), &stat) == nil && slices.Contains(known, uint32(stat.Type))
}
