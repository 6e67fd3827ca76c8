package directory

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A plain copy is whole if the last thing done to it was a rename, of its top or of a directory
// that leads to it. Nothing else shows it: a copy that has stalled is still, and a tool sets the
// top's times whether or not it has failed, and may do so first.

const (
	// renameSkew is how far apart one rename may stamp a directory and its parent: a tick of the kernel's clock.
	renameSkew = 10 * time.Millisecond
	// renamePause is more than it takes a tool on a busy machine to go from a copy's last file to its top.
	renamePause = 40 * time.Millisecond
)

var errUnfinished = errors.New("it may be half made, since it wasn't renamed after its last change")

// finish is when a copy was renamed, if that is what its times mean.
type finish struct {
	at time.Time
	// lead is how long before that its files must have last changed.
	lead time.Duration
	// needsData rules out directories that were made and had their attributes set, which is how tools begin.
	needsData bool
	// byTop says that the top was renamed, and not a directory that leads to it.
	byTop bool
}

// allows reports whether a file may have changed at that time.
func (f *finish) allows(ctime time.Time, isTop bool) bool {
	return isTop && f.byTop || !ctime.After(f.at.Add(-f.lead))
}

// finishOf returns errUnfinished unless the match seems to have been renamed last. The walk
// must confirm it. The key changes when it is renamed again.
func (d *Driver) finishOf(s *subject) (found *finish, key uint64, err error) {
	key = s.look
	var heard bool
	own := d.pattern.own(s.path)
	for i, dir := range own {
		f, step, ctime, err := d.renameOf(dir, i == 0)
		if err != nil {
			return nil, 0, err
		}
		key = hash(key, ctime.UnixNano())
		if f != nil && (found == nil || f.at.Add(-f.lead).After(found.at.Add(-found.lead))) {
			found, heard, f.byTop = f, step == renamed, i == len(own)-1
		}
	}
	// A writable snapshot was whole when it was taken.
	if taken := s.top.subvolume; s.top.isBtrfsTop() && taken.Parent != none && (found == nil || found.needsData) {
		return &finish{at: taken.Made}, key, nil
	}
	if found == nil || !heard && slices.Contains(d.state.get().Unfinished, key) {
		return nil, key, errUnfinished
	}
	return found, key, nil
}

// renameOf returns nil if the last change to dir wasn't a rename.
func (d *Driver) renameOf(dir string, watched bool) (f *finish, step lastStep, ctime time.Time, err error) {
	st, err := lstat(dir)
	if err != nil {
		return nil, step, ctime, err
	}
	parent, err := lstat(filepath.Dir(dir) + "/.")
	if err != nil {
		return nil, step, ctime, err
	}
	if watched { // After the times, so that it has heard of all that they show.
		step = d.renames.last(filepath.Base(dir))
	}
	ctime = timeOf(st.Ctime).Time()
	// A rename stamps the directory's ctime and its parent's mtime together.
	parentLag := timeOf(parent.Mtime).Time().Sub(ctime)
	together := -renameSkew <= parentLag && parentLag <= renameSkew
	// Making it stamped the parent too, so that shows little of one made a moment before.
	birth := birthOf(&st)
	young := birth != 0 && ctime.Sub(time.Unix(0, birth)) <= 2*renameSkew
	switch {
	case step == altered || isMountRoot(&st):
	case st.Mtime == st.Ctime: // Its names changed last, unless the rename came in the same tick.
		if together && (step == renamed || birth != 0 && !young) {
			f = &finish{at: ctime}
		}
	case step == renamed:
		f = &finish{at: ctime}
	case together && (!young || parentLag >= 0) && !hasYoungerSibling(dir, ctime):
		f = &finish{at: ctime, needsData: young || birth == 0}
	case parentLag >= 0 || together && !young: // The parent has changed since. Only a pause tells a rename from a tool's last step.
		f = &finish{at: ctime, lead: renamePause, needsData: true}
	}
	return f, step, ctime, nil
}

// hasYoungerSibling reports whether a name that was made beside dir since then would explain its parent's mtime.
func hasYoungerSibling(dir string, since time.Time) bool {
	entries, _ := os.ReadDir(filepath.Dir(dir)) // It has just been listed.
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		st, err := lstat(filepath.Join(filepath.Dir(dir), e.Name()))
		return err == nil && e.Name() != filepath.Base(dir) && birthOf(&st) >= since.UnixNano()
	})
}
