package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"farsnap/internal/source/driver/btrfs"
)

// A plain copy is whole if the last thing done to it was a rename, of its top or of a directory
// that leads to it. Nothing else shows it: a copy that has stalled is still, and a tool sets the
// top's times whether or not it has failed, and may do so first.

const (
	// renameSkew is how far apart one rename may stamp a directory and its parent: a tick of the kernel's clock.
	renameSkew = 10 * time.Millisecond
	// renamePause is more than it takes a tool on a busy machine to go from a copy's last file to its top.
	renamePause = 40 * time.Millisecond
	// subvolumePause is more than it takes to make a subvolume, which stamps its parent as a rename does.
	subvolumePause = 500 * time.Millisecond
	// A rename may come namingLag after the time in the name that it gives, or, by another clock, namingSkew before.
	namingLag, namingSkew = 10 * time.Second, 2 * time.Second
)

var (
	errUnfinished = errors.New("it may be half made")
	errNotRenamed = fmt.Errorf("%w, since it wasn't renamed after its last change", errUnfinished)
	errReceiving  = fmt.Errorf("%w, since it is writable and no snapshot of a live tree, like what `btrfs receive` has yet to finish", errUnfinished)
	errBare       = errors.New("it may be a mount point with nothing mounted on it")
)

// finish is when a copy was renamed, if that is what its times mean.
type finish struct {
	// at is the latest that its files may have changed.
	at time.Time
	// needsData rules out directories that were made and had their attributes set, which is how tools begin.
	needsData bool
	// byTop says that the top was renamed, and not a directory that leads to it.
	byTop bool
	// beforeStart says that it was before the source started, so the power may have failed since.
	beforeStart bool
	// lastMount is when the last snapshot was adopted, if that was a mount of its own. A site renames
	// its mount points too, so a copy must have data from after that.
	lastMount time.Time
}

// allows reports whether a file may have changed at that time.
func (f *finish) allows(ctime time.Time, isTop bool) bool {
	return isTop && f.byTop || !ctime.After(f.at)
}

// finishOf returns errUnfinished unless the match seems to have been renamed last. The walk
// must confirm it. The key changes when it is renamed again.
func (r *round) finishOf(s *subject) (found *finish, key uint64, err error) {
	key = s.look
	var heard bool
	own := r.pattern.own(s.path)
	for i, dir := range own {
		f, step, ctime, err := r.renameOf(dir, i == 0)
		if err != nil {
			return nil, 0, err
		}
		key = hash(key, ctime.UnixNano())
		if f != nil && (found == nil || f.at.After(found.at)) {
			found, heard, f.byTop = f, step == renamed, i == len(own)-1
		}
	}
	subvolume := s.top.subvolume
	ownSubvolume := subvolume.UUID != none && slices.ContainsFunc(own, isSubvolumeTop)
	if found != nil && !heard && ownSubvolume && found.at.Before(subvolume.Made.Add(subvolumePause)) {
		found = nil // Those times come from its making, or from what it is a snapshot of.
	}
	if ownSubvolume {
		if err := r.checkNotReceiving(s, found != nil); err != nil {
			return nil, key, err
		}
	}
	if s.top.isBtrfsTop() && subvolume.Parent != none && (found == nil || found.needsData) {
		if live, err := r.isOfLiveTree(s); live || err != nil { // It was whole when it was taken.
			return &finish{at: subvolume.Made}, key, err
		} else if found == nil {
			return nil, key, errReceiving
		}
	}
	if found == nil || !heard && slices.Contains(r.state.get().Unfinished, key) {
		return nil, key, errNotRenamed
	}
	found.beforeStart = found.at.Before(r.opened)
	if last := r.state.get().newestHold(); !s.mounted && last.isMount() && r.pattern.has(string(last.Path)) {
		found.lastMount = last.Taken
	} else if !s.mounted && !last.Ready && wasNeverFilled(s.path, found.at) {
		return nil, key, errBare
	}
	return found, key, nil
}

func isSubvolumeTop(dir string) bool {
	st, err := lstat(dir)
	return err == nil && st.Ino == btrfsTop
}

// checkNotReceiving keeps a rotation, which renames what a failed receive left too, from making a
// writable subvolume pass for a whole copy.
func (r *round) checkNotReceiving(s *subject, isRenamed bool) error {
	if s.top.subvolume.Parent != none {
		if live, err := r.isOfLiveTree(s); live || err != nil {
			return err
		}
	}
	// A site's first receive shows only by having been refused under another name.
	refused := r.state.get().Unfinished
	if r.siteReceives() || slices.Contains(refused, s.lasting) && !slices.Contains(refused, s.key()) {
		r.unfinished = append(r.unfinished, s.lasting)
		return errReceiving
	}
	if !isRenamed && !r.state.get().Last.Copied {
		r.unfinished = append(r.unfinished, s.lasting, s.key())
	}
	return nil
}

// siteReceives reports whether `btrfs receive` made a match, or the one last adopted under this pattern.
func (r *round) siteReceives() bool {
	s := r.state.get()
	return s.Last.Series == sentSeries && r.pattern.has(string(s.Newest)) || slices.ContainsFunc(r.matches, func(m match) bool { return m.subvolume.Received })
}

// isOfLiveTree reports whether a writable snapshot was taken of a writable subvolume. An incremental
// receive begins with one of a read-only subvolume, and nothing else marks that until the stream ends.
func (r *round) isOfLiveTree(s *subject) (bool, error) {
	parent := s.top.subvolume.Parent
	live, err := btrfs.IsWritable(s.top.dir, parent)
	if errors.Is(err, fs.ErrPermission) { // Without root, the other matches must tell.
		return !r.siteReceives() && !slices.ContainsFunc(r.matches, func(m match) bool { return m.settled && m.subvolume.UUID == parent }), nil
	}
	return live, err
}

// wasNeverFilled reports whether a directory was made well before its rename, and nothing was copied into it, not even a time.
func wasNeverFilled(dir string, renamed time.Time) bool {
	st, err := lstat(dir)
	return err == nil && birthOf(&st) != 0 && st.Mtime == st.Btime && renamed.Sub(timeOf(st.Btime).Time()) > time.Second && isEmpty(dir)
}

// checkNotCut looks for what a power cut leaves of a copy that was renamed and not synced: a file that
// has its name and times, and lacks the end of its contents.
func checkNotCut(e entry, previous manifest) error {
	if !e.IsRegular() {
		return nil
	}
	was, err := previous.lookup(byName, uint64(e.Parent), e.Name)
	if was != nil && was.IsRegular() && was.Mtime == e.Mtime && was.Size > e.Size {
		return fmt.Errorf("%w, since %q has shrunk and kept its mtime, as by a power cut", errUnfinished, e.path())
	}
	return err
}

// renameOf returns nil if the last change to dir wasn't a rename.
func (r *round) renameOf(dir string, watched bool) (f *finish, step lastStep, ctime time.Time, err error) {
	st, err := lstat(dir)
	if err != nil {
		return nil, step, ctime, err
	}
	parent, err := lstat(filepath.Dir(dir) + "/.")
	if err != nil {
		return nil, step, ctime, err
	}
	if watched { // After the times, so that it has heard of all that they show.
		step = r.renames.last(filepath.Base(dir))
	}
	ctime = timeOf(st.Ctime).Time()
	// A rename stamps the directory's ctime and its parent's mtime together.
	parentLag := timeOf(parent.Mtime).Time().Sub(ctime)
	together := -renameSkew <= parentLag && parentLag <= renameSkew
	if watched && r.pruned && st.Ctime.Nsec == 0 { // With whole seconds, a prune would do that too.
		together = false
	}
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
	case parentLag >= 0 || together && !young:
		// The parent has changed since, so the times are also those of a tool that stalled and gave up. But a
		// copy that is made in place is named first, so its name can't have a time later than its files'.
		if named, ok := namedAt(filepath.Base(dir), ctime); ok {
			f = &finish{at: slices.MinFunc([]time.Time{named.Add(-renameSkew), ctime.Add(-renamePause)}, time.Time.Compare), needsData: true}
		}
	}
	return f, step, ctime, nil
}

// namedAt returns the time in a name, if it has one to the second, and that is near ctime.
func namedAt(name string, ctime time.Time) (time.Time, bool) {
	form, digits := dateIn(name, ctime)
	var readings []time.Time
	switch form {
	case unixForm:
		seconds, _ := strconv.ParseInt(digits, 10, 64) // It is ten digits.
		readings = append(readings, time.Unix(seconds, 0))
	case dateForm:
		for _, zone := range []*time.Location{time.UTC, time.Local} {
			at, _ := time.ParseInLocation(form, digits, zone) // dateIn has parsed it.
			readings = append(readings, at)
		}
	}
	for _, at := range readings {
		if lag := ctime.Sub(at); -namingSkew <= lag && lag <= namingLag {
			return at, true
		}
	}
	return time.Time{}, false
}

// notePruning finds out whether a match has gone since the last look.
func (r *round) notePruning() {
	if r.present == nil {
		r.present = r.state.get().Looked
	}
	now := keys(r.matches)
	r.pruned = slices.ContainsFunc(r.present, func(key uint64) bool {
		_, found := slices.BinarySearch(now, key)
		return !found
	})
	r.present = []uint64{}
	for _, m := range r.matches {
		r.present = append(r.present, m.lasting)
	}
}

// hasYoungerSibling reports whether a name that was made beside dir since then would explain its parent's mtime.
func hasYoungerSibling(dir string, since time.Time) bool {
	entries, _ := os.ReadDir(filepath.Dir(dir)) // It has just been listed.
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		st, err := lstat(filepath.Join(filepath.Dir(dir), e.Name()))
		return err == nil && e.Name() != filepath.Base(dir) && !isShelter(e.Name()) && birthOf(&st) >= since.UnixNano()
	})
}
