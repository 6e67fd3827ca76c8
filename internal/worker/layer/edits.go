package layer

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The mark keeps out jobs, but not the user's editor. So a copy replaces or removes a kept file only if that is a
// version which the layer has copied in, or may have copied out. Inodes and ctimes play no part, since a move changes those.

// maxVersions bounds what failed copies add for one path.
const maxVersions = 256

var errEdited = errors.New("it has changed in the kept directory")

// version is what a file or link shares with its copy.
type version struct {
	Size  int64    `json:"size"`
	Mtime [2]int64 `json:"mtime"`
	Owner uint32   `json:"owner,omitzero"`
	// IsLink goes with Target, which is 0 if an earlier release noted the link.
	IsLink bool   `json:"link,omitzero"`
	Target uint64 `json:"target,omitzero"`
}

func (s stamp) version() version {
	return version{s.Size, s.Mtime, s.Owner, s.Mode&unix.S_IFMT == unix.S_IFLNK, s.Target}
}

// keptVersions returns those that the kept directory may have at the stamp's path, or nil if an earlier release hasn't said.
func (s stamp) keptVersions() []version {
	switch {
	case s.Due != notDue:
		return s.Versions
	case s.Absent || s.IsDir:
		return []version{}
	case s.look == look{}:
		return nil
	}
	return []version{s.version()}
}

// noteVersions comes before a copy, which may get any part of the way.
func (s *survey) noteVersions() {
	first := map[uint64]version{} // A file's other names are linked to its first, and it may have grown between them.
	for _, f := range s.found {
		if _, seen := first[f.Stat.Ino]; !seen && f.Stat.Nlink > 1 {
			first[f.Stat.Ino] = s.stamps[string(f.Path)].version()
		}
	}
	for name, now := range s.stamps {
		if now.Due == notDue {
			continue
		}
		now.Versions = []version{}
		if was, known := s.before[name]; known {
			now.Versions = slices.Clone(was.keptVersions())
		}
		if v, linked := first[now.Ino]; linked && !now.IsDir && v != now.version() {
			now.Size, now.Mtime, now.Ctime = v.Size, v.Mtime, 0
		}
		if now.Versions != nil && !now.Absent && !now.IsDir && !slices.Contains(now.Versions, now.version()) {
			now.Versions = append(now.Versions, now.version())
		}
		if len(now.Versions) > maxVersions {
			now.Versions = slices.Delete(now.Versions, 1, 2)
		}
		s.stamps[name] = now
	}
}

// wouldTakeEdit reports whether a packet would replace or remove what someone else has put in the kept directory.
func (a *applier) wouldTakeEdit(p packet) bool {
	name := string(p.Path)
	for dir := path.Dir(name); dir != "." && len(a.spared) > 0; dir = path.Dir(dir) {
		if a.spared[dir] {
			return true
		}
	}
	there, err := a.w.read(keptPath(name))
	if err != nil {
		return false
	} else if !there.Mode.IsDir() {
		return a.isEdit(there, p.Stamp)
	} else if p.Stamp.Absent || p.Mode.IsDir() {
		return false
	}
	dir, err := a.w.open(keptPath(name), os.O_RDONLY|unix.O_DIRECTORY) // A file takes its place.
	if err != nil {
		return true
	}
	defer dir.Close()
	return walk(dir, name, func(e entry) error {
		below, known := a.going[string(e.Path)]
		if !known {
			below = stamp{Absent: true}
		}
		if beat(); !e.Mode.IsDir() && a.isEdit(e, below) {
			return errEdited
		}
		return nil
	}) != nil
}

// isEdit judges a kept file by the stamp of its path.
func (a *applier) isEdit(there entry, s stamp) bool {
	versions := s.keptVersions()
	isThere := func(v version) bool { return a.isCopy(there, v) }
	switch {
	case !there.isCopied(), slices.ContainsFunc(versions, isThere), !s.Absent && !s.IsDir && isThere(s.version()):
		return false
	case versions == nil || a.ID != a.from.Kept:
		return a.isLater(there, s)
	case !a.current: // It is a backup from before some of the layer's saves.
		return !a.mayBeSaved(there) || a.isLater(there, s)
	}
	return true
}

// isLater is for a file whose versions aren't known. Format 1 doesn't count its saves either, or tell a chmod from a write.
func (a *applier) isLater(there entry, s stamp) bool {
	since := a.order.At
	if s.Due == doubted && a.order.Unmarked {
		since = a.order.Since
	} else if !a.order.Late {
		return false
	}
	return time.Unix(there.Stat.Mtim.Unix()).After(since) && time.Unix(there.Stat.Ctim.Unix()).After(since)
}

// mayBeSaved is false for a file that was written after the directory's last save.
func (a *applier) mayBeSaved(there entry) bool {
	return a.resumed || there.Stat.Mtim.Nano() <= a.lastSave.Stat.Mtim.Nano()
}

// isCopy allows for a file system, or an archive, with coarser times or fewer years.
func (a *applier) isCopy(there entry, v version) bool {
	theirs, ours := there.Stat.Mtim, unix.Timespec{Sec: v.Mtime[0], Nsec: v.Mtime[1]}
	switch {
	case there.Stat.Size != v.Size || v.IsLink != (there.Mode.Type() == fs.ModeSymlink):
		return false
	case v.IsLink: // Its copy may not have its time.
		return v.Target == 0 || v.Target == there.targetHash()
	case theirs.Sec == ours.Sec && isRounded(theirs.Nsec, ours.Nsec), min(theirs.Sec, ours.Sec) >= math.MaxInt32, max(theirs.Sec, ours.Sec) <= 0:
		return true
	case a.lastSave.Stat.Uid != a.order.UID: // The file system gives copies to another user, so they don't get their times.
		return a.mayBeSaved(there)
	}
	// The copy in has given another user's file a new time.
	return v.Owner != a.order.UID && min(theirs.Nano(), there.Stat.Ctim.Nano()) <= ours.Nano()
}

// isRounded reports whether nanoseconds are others without their last digits.
func isRounded(coarse, fine int64) bool {
	for unit := int64(1); unit <= 1e9; unit *= 10 {
		if coarse == fine-fine%unit {
			return true
		}
	}
	return false
}
