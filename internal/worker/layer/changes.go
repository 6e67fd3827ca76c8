package layer

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
)

// maxScans bounds the search for a moment at which a layer's names are at rest.
const maxScans = 4

// survey works out how the upper directory differs from what the job started with.
type survey struct {
	disk    string // the top of the layer's image
	before  map[string]stamp
	view    *lower
	since   time.Time // the job's start
	loading bool      // The job has yet to start, so nothing is its change.
	last    bool      // No survey follows this one.
	began   int64
	buffer  []byte

	index    map[uint64]indexed
	found    []found // parents first
	stamps   map[string]stamp
	bare     map[string]bool // the directories in which nothing of the snapshot shows
	bequests map[string]bool // those that have a default ACL
	restless bool            // A path that seems to have gone may only have been renamed.
}

// found is an entry of the upper directory. The handle opens a regular file or directory, whatever its name is by then.
type found struct {
	entry
	handle unix.FileHandle
}

// run scans until no directory has changed, since a scan misses a file that is renamed meanwhile, by another
// step or by a process that has outlived the job.
func (s *survey) run() error {
	if !s.last {
		awaitTick()
	}
	s.began, s.buffer = fileTime(), make([]byte, bufferSize)
	if err := syncFileSystem(s.disk); err != nil { // A write to a mapping changes the ctime only if its page was clean.
		return err
	}
	for range maxScans {
		if err := s.scan(); err != nil {
			return err
		} else if !s.restless {
			break
		}
	}
	for name, was := range s.before {
		if _, found := s.stamps[name]; !found {
			if now := (stamp{Absent: true, Covers: was.Covers}).after(was); now.Due != notDue {
				s.stamps[name] = now
			}
		}
	}
	return nil
}

func (s *survey) scan() error {
	top, err := readEntry(path.Join(s.disk, path.Base(upperDir)), true)
	if err != nil {
		return err
	}
	defer top.file.Close()
	if s.index, err = s.readIndex(); err != nil {
		return err
	}
	earlier := s.stamps
	top.Path, s.found, s.stamps, s.bare, s.bequests = []byte("."), nil, map[string]stamp{}, map[string]bool{}, map[string]bool{}
	visit := func(e entry) (err error) {
		name, f := string(e.Path), found{entry: e}
		if f.file = nil; e.file != nil {
			if f.handle, _, err = unix.NameToHandleAt(int(e.file.Fd()), "", unix.AT_EMPTY_PATH); err != nil {
				return os.NewSyscallError("name_to_handle_at", err)
			}
		}
		beat()
		s.found = append(s.found, f)
		if s.stamps[name] = earlier[name]; !e.Mode.IsRegular() || !earlier[name].isOf(e) {
			s.stamps[name], err = s.judge(e)
		}
		return err
	}
	if err := errors.Join(visit(top), walk(top.file, "", visit)); err != nil {
		return err
	}
	s.restless = false
	for _, f := range s.found {
		if f.Mode.IsDir() && !s.restless {
			var now unix.Stat_t
			err := beneath{top.file}.at("stat", string(f.Path), func(path string) error { return unix.Lstat(path, &now) })
			s.restless = err != nil || now.Ino != f.Stat.Ino || now.Ctim.Nano() != f.Stat.Ctim.Nano()
		}
	}
	return s.visitTwins(visit)
}

// isOf reports whether an entry is sure to be as it was when the stamp was made.
func (s stamp) isOf(e entry) bool {
	return s.Ino == e.Stat.Ino && s.Ctime == e.Stat.Ctim.Nano() && (s.look == look{} || s.look == lookOf(e))
}

// after completes the stamp of a path that is absent.
func (s stamp) after(was stamp) stamp {
	s.Due, s.Clears = was.Due, s.Hides && (was.Clears || !was.Hides)
	if !was.Absent || s.Clears {
		s.Due, s.Clears = changed, s.Hides
	}
	return s
}

// judge returns an entry's new stamp.
func (s *survey) judge(e entry) (now stamp, err error) {
	name := string(e.Path)
	was, known := s.before[name]
	if !e.Mode.IsDir() && was.isOf(e) {
		if was.Absent = !e.isCopied(); was.Absent { // Format 1 didn't say.
			was.Hides = true
		}
		return was, nil
	}
	var under entry
	viewErr := fs.ErrNotExist
	if isWhiteout := e.Mode&fs.ModeCharDevice != 0 && e.Stat.Rdev == 0; isWhiteout {
		viewErr = nil
	} else if !s.bare[path.Dir(name)] {
		under, viewErr = s.view.read(name, false)
	}
	isNew := isMissing(viewErr)
	now = stamp{Ino: e.Stat.Ino, Generation: e.generation(), Ctime: e.Stat.Ctim.Nano(), IsDir: e.Mode.IsDir(), look: lookOf(e), Owner: e.Stat.Uid, Target: e.targetHash()}
	switch {
	case !e.isCopied():
		was.Absent = was.Absent || !known
		isCopyUp := under.Mode.Type() == e.Mode.Type() && under.Stat.Rdev == e.Stat.Rdev && !was.Hides // of the snapshot's own pipe or socket
		now = stamp{Absent: true, Hides: !isNew && !isCopyUp}.after(was)
	case e.Mode.IsDir():
		err = s.judgeDir(e, under, viewErr, &now)
	default:
		now.Hides = under.Mode.IsDir() || was.Hides
		s.judgeFile(e, under, viewErr, &now)
	}
	now.Covers = viewErr == nil || !isNew && was.Covers
	now.Unsure = now.Hides && !now.Covers && !isNew
	now.Clears = now.Hides && (now.Clears || was.Clears || !was.Hides && now.Due == changed)
	if s.loading {
		now.Due, now.Clears, now.Mirror, now.Restyled = notDue, false, false, nil
	}
	return now, err
}

func (s *survey) judgeDir(e, under entry, viewErr error, now *stamp) error {
	name := string(e.Path)
	was, known := s.before[name]
	// overlayfs also marks a new directory that replaces nothing. That is no removal, and must hide nothing of a later snapshot.
	mark, err := xattr(e.file, "trusted.overlay.opaque")
	opaque, same := string(mark) == "y", was.IsDir && now.hasInodeOf(was)
	isNew := isMissing(viewErr) || same && was.look != look{} && !was.Covers && !was.Hides && was.Due != doubted && viewErr != nil
	now.Hides, s.bare[name] = opaque && !isNew, opaque || isMissing(viewErr)
	compare := func(from look) {
		if now.Due = was.Due; now.look != from {
			now.Due = max(now.Due, incidental)
		}
		if name != "." {
			now.keepStyle(was, from)
		} else if now.style != from.style {
			now.Due = changed
		}
	}
	switch {
	case was.isOf(e):
		compare(now.look)
	case same && was.look == look{}:
		now.Due = doubted
	case same && was.Hides == now.Hides:
		compare(was.look)
	case known || opaque || isNew:
		now.Due = changed
	case viewErr != nil:
		now.Due = doubted
	default:
		compare(lookOf(under))
	}
	s.bequests[name] = e.Default != nil
	mayGetBoth := s.bequests[path.Dir(name)] || viewErr != nil && !isNew && (was.Stripped || now.Due > incidental || now.Restyled != nil)
	now.Stripped = mayGetBoth || e.Default != nil || under.Default != nil || e.ACL == nil && under.ACL != nil
	now.Thinned = e.lacksAny(under) || viewErr != nil && !isNew && (was.Thinned || now.Xattrs != was.Xattrs)
	if now.Stripped && !was.Stripped {
		now.Due = max(now.Due, incidental)
	}
	return err
}

// judgeFile takes a file whose ctime has moved for changed, unless it is just as in the snapshot.
func (s *survey) judgeFile(e, under entry, viewErr error, now *stamp) {
	if now.Ctime >= s.began || !s.loading && e.isBeingWritten() {
		now.Ctime = 0
	}
	was, known := s.before[string(e.Path)]
	written := time.Unix(e.Stat.Mtim.Unix())
	isPostdated := written.After(time.Unix(e.Stat.Ctim.Unix()))
	isOfFormat1 := known && was.look == look{} && now.hasInodeOf(was)
	switch now.Due = changed; {
	case s.loading:
	case isOfFormat1 && (written.UnixNano() <= was.Ctime || isPostdated): // That can't tell a chmod.
		now.Due = doubted
	case known && !was.Mirror && was.Due != doubted, isMissing(viewErr):
	default:
		if viewErr == nil {
			now.Mirror, viewErr = s.view.isCopyOf(e, under, s.buffer)
		}
		if now.Mirror && was.Mirror {
			now.Due = was.Due
			now.keepStyle(was, was.look)
		} else if now.Mirror {
			now.Due = notDue
			now.keepStyle(was, lookOf(under))
		} else if viewErr != nil && (written.Before(s.since) || isPostdated) {
			now.Due = doubted
		}
	}
	if now.Mirror && e.Stat.Nlink > 1 && !s.hadPath(e) { // Its other name may be just as in the snapshot too.
		now.Due = max(now.Due, incidental)
	}
}

// isBeingWritten reports whether a write may be under way, which has set the ctime only at its start.
// The kernel refuses a read lease while anybody has the file open for writing.
func (e entry) isBeingWritten() bool {
	if !e.Mode.IsRegular() {
		return false
	}
	_, err := unix.FcntlInt(e.file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(e.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Otherwise it ends when the file is closed.
	return err != nil
}

// joinLinks has all names of a file copied if one is, so that they stay one file.
func (s *survey) joinLinks() {
	copied := map[uint64]bool{}
	for now := range maps.Values(s.stamps) {
		if now.Due != notDue && !now.Absent {
			copied[now.Ino] = true
		}
	}
	for name, now := range s.stamps {
		if copied[now.Ino] && !now.Absent {
			now.Due = max(now.Due, incidental)
			s.stamps[name] = now
		}
	}
}

type noteOrder struct {
	Dir, Lower  string
	Origin      origin
	User        access.User
	HasUnlisted bool
}

// noter writes a layer's first baseline, before its job starts.
var noter = defineTask("farsnap-note", func(o noteOrder) (none struct{}, err error) {
	disk, err := enterLayer(o.Dir)
	if err != nil {
		return none, err
	}
	s := survey{disk: disk, view: &lower{path: o.Lower, waits: true}, loading: true}
	if err := s.run(); err != nil {
		return none, err
	}
	var unlisted [][]byte // A copy to another directory needs them, and may have no view.
	for name, now := range s.stamps {
		if o.HasUnlisted && now.Hides && s.view.top != nil {
			unlisted = append(unlisted, s.view.unlisted(name, o.User)...)
		}
	}
	return none, baseline{o.Origin, s.stamps, unlisted}.write()
})
