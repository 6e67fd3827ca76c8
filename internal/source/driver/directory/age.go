package directory

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

const (
	// clockSkew is how far ahead of this machine's clock a file server's may be.
	clockSkew = time.Minute
	// zoneSkew is how far ahead of UTC a date in a name may be.
	zoneSkew = 24 * time.Hour
	// The forms of a time in a name. A date may end early.
	dateForm, unixForm = "20060102150405", "unix"
	// sentSeries orders received subvolumes whose names have no time.
	sentSeries = "btrfs send"
)

var (
	number = regexp.MustCompile(`\d+`)
	// dateLike is all from the first number that could be a year or a Unix time.
	dateLike = regexp.MustCompile(`(?s)\d{4}.*`)
	date     = regexp.MustCompile(`(?:^|\D)(20\d\d)\D?(\d\d)\D?(\d\d)(?:\D?(\d\d)\D?(\d\d)(?:\D?(\d\d))?)?(?:\D|$)`)
	unixTime = regexp.MustCompile(`(?:^|\D)([12]\d{9})(?:\D|$)`)
	// snapshotsFolder may be on the same device as the snapshots in it.
	snapshotsFolder = regexp.MustCompile(`/\.(zfs/snapshot|snap|snapshots?)$`)
)

// guess is what tells a match's age without a walk.
type guess struct {
	name    string
	date    []string
	born    int64
	numbers []string
}

func guessAge(name string) guess {
	return guess{name: name, date: numbersIn(dateLike.FindString(name)), numbers: numbersIn(name)}
}

// compare is only a guess. A walk settles whether a match is newer than the last.
func (a guess) compare(b guess) int {
	return cmp.Or(a.compareTimes(b), slices.Compare(a.numbers, b.numbers))
}

func (a guess) compareTimes(b guess) int {
	return cmp.Or(slices.Compare(a.date, b.date), cmp.Compare(a.born, b.born))
}

// numbersIn returns the numbers in text, padded so that they sort by value.
func numbersIn(text string) []string {
	all := number.FindAllString(text, -1)
	for i := range all {
		all[i] = fmt.Sprintf("%020s", all[i])
	}
	return all
}

// dateIn returns the form and the digits of a date in a name. One in the future is a mistake,
// which mustn't make all that follow seem older.
func dateIn(name string, now time.Time) (form, digits string) {
	if found := date.FindStringSubmatch(name); found != nil {
		digits = strings.Join(found[1:], "")
		form = dateForm[:len(digits)]
		if at, err := time.Parse(form, digits); err == nil && at.Before(now.Add(zoneSkew)) {
			return form, digits
		}
	}
	if found := unixTime.FindStringSubmatch(name); found != nil {
		if seconds, _ := strconv.ParseInt(found[1], 10, 64); seconds < now.Add(zoneSkew).Unix() {
			return unixForm, found[1]
		}
	}
	return "", ""
}

// age is what a walk learns of when a tree was as it shows.
type age struct {
	// Time is its newest ctime that isn't in the future. No tree's falls from one snapshot to
	// the next, since even a deletion changes a directory, and the way down to a match counts too. A copy's top counts by its birth.
	driver.Age
	// Ahead is its newest ctime of all.
	Ahead time.Time `json:"ahead,omitzero"`

	// A copy's ctimes say when it was copied, and an image has none. These tell more.
	Copied bool      `json:"copied,omitempty"`
	Begun  time.Time `json:"begun,omitzero"`
	// Modified is the newest mtime, and Kept the newest of those that a tool has carried over.
	Modified time.Time `json:"modified,omitzero"`
	Kept     time.Time `json:"kept,omitzero"`
	Numbers  []string  `json:"numbers,omitempty"`

	reused bool // as in its subject
}

// is reports whether both show the same instant.
func (a age) is(b age) bool {
	return a.Time.Equal(b.Time) && a.Transaction == b.Transaction && a.Rank == b.Rank
}

// before reports whether publishing a after b would go backwards.
func (a age) before(b age) bool {
	if a.Before(b.Age) {
		return true
	} else if !a.Copied || !b.Copied {
		return false
	}
	numberedAfter := slices.Compare(a.Numbers, b.Numbers) > 0
	if a.reused { // It is an old one renamed, unless it was brought up to date.
		return a.Modified.Before(cmp.Or(b.Kept, b.Modified))
	}
	if !a.Begun.IsZero() && a.Begun.Before(b.Begun) { // It is late, unless it has newer files.
		return a.Modified.Before(b.Modified) || !numberedAfter && !a.Kept.After(b.Modified)
	}
	return !numberedAfter && !a.Modified.IsZero() && a.Modified.Before(b.Kept)
}

// dater works out an age from the files of a walk.
type dater struct {
	age
	kind kind
	last age
	// lastGone says that the last snapshot isn't there to show that the file system has been through its transaction.
	lastGone bool
	horizon  time.Time // later times are in the future
	// A copy's top has been renamed, so its mtime was carried over only if it is from before the copying.
	topMtime, earliest time.Time
	// made is when btrfs took the snapshot whose top this is. A rename sets that top's ctime, even if it is read-only.
	made time.Time
}

func (d *Driver) newDater(s *subject, last age) *dater {
	now, subvolume := time.Now(), s.top.subvolume
	w := &dater{kind: s.kind, last: last, horizon: later(now.Add(clockSkew), last.Time)} // The clock may have stepped back.
	w.Copied, w.Numbers, w.reused = s.kind == plainCopy || s.kind == image, s.numbers, s.reused
	// Where ctimes are true, they say more than a name does, whose hour may repeat in autumn.
	if w.Copied || s.mounted && !s.top.isBtrfsTop() || subvolume.Received {
		w.Series, w.Rank = dateIn(s.name, now)
	}
	if !w.Copied {
		for _, ctime := range d.pattern.ctimesAbove(s.path, s.top) {
			w.addChange(ctime)
		}
	}
	switch {
	case s.kind == image: // Nothing says when it was made.
		w.Time = later(now.UTC(), last.Time)
	case w.Copied:
	case subvolume.Received: // Its ctimes say when it arrived.
		if w.Series == "" {
			w.Series, w.Rank = sentSeries, fmt.Sprintf("%020d", subvolume.Sent)
		}
	case subvolume.Parent != none: // Snapshots of one subvolume are in an order that no clock can upset.
		w.FileSystem, w.Transaction = "btrfs subvolume "+subvolume.Parent.String(), subvolume.Transaction
		if s.top.isBtrfsTop() {
			w.made = subvolume.Made.UTC()
		}
		if w.FileSystem == last.FileSystem && w.Transaction < last.Transaction {
			w.Forked, _ = btrfs.IsBehind(s.top.dir, last.Transaction) // In doubt, the snapshot is older.
		} else if w.FileSystem == last.FileSystem {
			w.lastGone = !slices.ContainsFunc(d.state.get().Holds, func(h hold) bool { return h.Ready && h.Age.is(last) && d.check(&h) == nil })
		}
	}
	return w
}

// ctimesAbove returns those of the names that lead from a snapshot's top down to a match inside it.
// Replacing one of them can bring back older files. The top itself is the site's to rename.
func (p pattern) ctimesAbove(path string, t *top) (ctimes []time.Time) {
	all := ancestry(path)
	for _, name := range slices.Backward(all[min(p.fixed()+1, len(all)):]) {
		dir := filepath.Dir(name)
		parent, parentErr := lstat(dir + "/.")
		st, err := lstat(name)
		if parentErr != nil || err != nil || unix.Mkdev(parent.Dev_major, parent.Dev_minor) != t.device || snapshotsFolder.MatchString(dir) {
			break
		}
		ctimes = append(ctimes, timeOf(st.Ctime).Time().UTC())
	}
	return ctimes
}

func (w *dater) add(l tree.Link, r *record) {
	mtime, ctime := r.Mtime.Time().UTC(), r.Ctime.Time().UTC()
	switch {
	case r.foreign:
		return
	case w.kind == image:
		if !mtime.After(w.horizon) {
			w.Modified = later(w.Modified, mtime)
			w.Kept = w.Modified
		}
		return
	case w.kind == plainCopy && !mtime.After(ctime):
		w.Modified = later(w.Modified, mtime)
		if l.Parent == 0 {
			w.topMtime = mtime
		} else if mtime.Before(ctime) {
			w.Kept = later(w.Kept, mtime)
		}
	}
	if w.kind == plainCopy && l.Parent == 0 { // Its ctime is that of its last rename.
		if r.birth == 0 {
			return
		}
		w.Begun = time.Unix(0, r.birth).UTC()
		ctime = w.Begun
	}
	if settled := later(w.made, mtime); l.Parent == 0 && !w.made.IsZero() && ctime.After(settled) {
		ctime = settled
	}
	if w.earliest.IsZero() || ctime.Before(w.earliest) {
		w.earliest = ctime
	}
	w.addChange(ctime)
}

func (w *dater) addChange(ctime time.Time) {
	if w.Ahead = later(w.Ahead, ctime); !ctime.After(w.horizon) {
		w.Time = later(w.Time, ctime)
	}
}

func (w *dater) result() age {
	if w.topMtime.Before(w.earliest) {
		w.Kept = later(w.Kept, w.topMtime)
	}
	// It has a write that the last one lacked, by a clock that is ahead.
	if w.Ahead.After(w.last.Ahead) && w.Ahead.After(w.horizon) {
		w.Time = later(w.Time, w.last.Time)
	}
	// A disk that was put back from an image may be on another history, whose count is higher.
	w.Forked = w.Forked || w.lastGone && w.Time.Before(w.last.Time)
	return w.age
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
