package directory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"farsnap/internal/source/driver"
)

// A match has a place in the order only if something states one: its seal, btrfs's count of transactions,
// or a date in its name. Numbers in names don't, since they may count either way.

// The series: of names with a date, of names with a Unix time, and of received subvolumes with neither.
// A date that may have a western offset is in a series of that offset's, such as "date-0500".
const dateSeries, unixSeries, sentSeries = "date", "unix", "btrfs send"

var errUnordered = errors.New("nothing says whether it is newer than the others")

// nameOf returns the part of a match's path that may have its date.
func (p pattern) nameOf(path string) string { return strings.TrimPrefix(path, p.base()) }

// date sets a match's age, and when it was made. Both stay zero if it has no place in the order.
// If only its name gives it one, the age lacks a time until it is walked.
func (p pattern) date(m *match) {
	m.age.Series, m.age.Rank, m.made = dateIn(p.nameOf(m.path), time.Now())
	if v := m.subvolume; m.frozen && v.Received {
		if m.age.Time, m.made = v.Changed.UTC(), cmp.Or(m.made, v.Made.UTC()); m.age.Series == "" {
			m.age.Series, m.age.Rank = sentSeries, fmt.Sprintf("%020d", v.Sent)
		}
	} else if m.frozen && v.Parent != none { // Snapshots of one subvolume are in an order that no clock or name can upset.
		m.age = driver.Age{Time: v.Changed.UTC(), FileSystem: "btrfs subvolume " + v.Parent.String(), Transaction: v.Transaction}
		m.made = v.Made.UTC()
	}
	if m.seal != nil {
		m.age.Time, m.made = m.seal.Published, cmp.Or(m.made, m.seal.Published)
	}
}

// compare orders two matches, the older first. Those that have no place come before all others.
func (m match) compare(other match) int {
	a, b := m.age, other.age
	var order int
	if a.FileSystem != "" && a.FileSystem == b.FileSystem {
		order = cmp.Compare(a.Transaction, b.Transaction)
	} else if a.Series == b.Series {
		order = cmp.Compare(a.Rank, b.Rank)
	}
	return cmp.Or(order, cmp.Or(a.Time, m.made).Compare(cmp.Or(b.Time, other.made)), m.made.Compare(other.made), cmp.Compare(m.path, other.path))
}

// ageAfter completes the age of a match that follows the last one published. The source compares ages of different series
// and drivers by time. A name's zone isn't known, so for that a match which has only its name counts from its last write.
func (s *subject) ageAfter(last driver.Age, written time.Time) driver.Age {
	age := s.age
	if age.Time = cmp.Or(age.Time, written); s.seal == nil && s.outranks {
		age.Time = later(age.Time, last.Time)
	}
	return age
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
