package directory

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"farsnap/internal/source/driver"
)

// widestZone is how far from UTC a local time may be.
const widestZone = 14 * time.Hour

var errOtherForm = fmt.Errorf("%w, since its name has another form than the last one's", errUnordered)

// dated is what a name says of when its snapshot was taken.
type dated struct {
	stamp               // zero if the name is no longer known
	at    time.Time     // read as UTC, unless it is exact
	exact bool          // it has a sure offset, or is a Unix time
	west  time.Duration // what its dashed offset would add
}

// datedBy returns nil unless the age has a rank from a name. The path tells more, if it still gives that rank.
func (p pattern) datedBy(age driver.Age, path string) *dated {
	dashed, isDate := strings.CutPrefix(age.Series, dateSeries)
	_, _, at := dateIn(age.Rank+"+0000", time.Now())
	if !isDate && age.Series != unixSeries || at.IsZero() {
		return nil
	}
	d := &dated{at: at, exact: !isDate, west: westOf(dashed)}
	if _, rank, _ := dateIn(p.nameOf(path), time.Now()); isDate && rank == age.Rank {
		d.stamp = stampIn(p.nameOf(path))
		d.exact, d.west = d.offset != "", westOf(d.dashed)
	}
	return d
}

// follows reports whether the names prove d to be newer than the last. If they only make it likely, it answers
// false and no error, and the two snapshots' own times must then agree.
func (d *dated) follows(last *dated) (proven bool, _ error) {
	gap := d.at.Sub(last.at)
	zoned, lastZoned := d.exact || d.west != 0, last.exact || last.west != 0
	if zoned && lastZoned {
		gap += d.west - last.west
	}
	sameDay := d.digits != "" && strings.HasPrefix(last.digits, d.digits[:len(dayForm)])
	switch {
	case gap < 0 && last.exact && len(d.digits) == len(dayForm) && -gap < zoneSkew+widestZone:
		return false, errOtherForm // That day may not have ended.
	case gap < 0:
		return false, driver.ErrOlder
	case zoned != lastZoned && gap <= widestZone && (d.exact || last.exact), gap == 0 && (d.west != last.west || d.exact != last.exact):
		return false, errOtherForm
	case sameDay && d.width != last.width && min(d.width, last.width) > 0 && (!d.hasMinutes() || !last.hasMinutes()):
		return false, errOtherForm // Jobs' numbers sort as times do only while they have as many digits.
	}
	return gap > 0 && (zoned == lastZoned || gap > widestZone) && (!sameDay || last.width > 0), nil
}

// checkName refuses a subject whose name is older than the last one published, or can't be compared with that one's.
func (r *round) checkName(s *subject) (err error) {
	known, last := r.state.get(), r.guard
	name, lastName := r.pattern.datedBy(s.age, s.path), r.pattern.datedBy(last, string(known.Newest))
	onlyNamed := s.age.Time.IsZero()
	switch {
	case name == nil:
		s.outranks = s.age.Series != "" && s.age.Series == last.Series && s.age.Rank > last.Rank
	case lastName != nil:
		if s.outranks, err = name.follows(lastName); !onlyNamed && errors.Is(err, errOtherForm) {
			return nil
		}
	// Fresh ctimes don't make an old tree new. Of a snapshot that has left no record, the guard has only the time of its adoption.
	case onlyNamed && (last.Live || last.FileSystem != "" || last.Time.Equal(known.Last.Time)):
		if ahead := last.Time.Sub(name.at); ahead > zoneSkew+widestZone || name.exact && ahead > clockSkew {
			return driver.ErrOlder
		}
	}
	return err
}

// earliestMade returns when kept_for begins. A name that may be in local time counts as UTC, unless the snapshot was written to later.
func (p pattern) earliestMade(m match, written time.Time) time.Time {
	if name := p.datedBy(m.age, m.path); name != nil && name.west == 0 {
		return earlier(m.made, later(name.at, written))
	}
	return m.made
}
