package directory

import (
	"errors"
	"fmt"
	"slices"

	"farsnap/internal/base/stuck"
	"farsnap/internal/source/driver"
)

// unfit says why a match can't be adopted, as far as that shows without a walk, or is nil.
func (m match) unfit() error {
	switch {
	case m.kind != plainCopy && !m.made.IsZero() || m.seal != nil:
		return nil
	case m.kind == plainCopy:
		return withCause(errUnsealed, m.badSeal)
	}
	return withCause(errUnordered, m.badSeal)
}

func withCause(err, cause error) error {
	if cause == nil {
		return err
	}
	return fmt.Errorf("%w (%s)", err, cause.Error())
}

// mayBeSealed is false in a file system's own folder of snapshots, where no file can be made.
func (m match) mayBeSealed() bool {
	return !isAutomount(m.path) && (m.kind != unsteady || !under(m.path, ".snap"))
}

// remedyFor returns what the site can do about a refused match, or "" if err is no refusal.
func remedyFor(m match, err error) string {
	publish := fmt.Sprintf("run `farsnap publish %s`", m.path)
	const date = "have the site's tool put the date and time in each name, as in auto-2026-03-02_1405"
	switch {
	case errors.Is(err, errOtherForm):
		return "keep to one form of name, with the date and time; if this one is the newest, run `farsnap snapshot --allow-older`"
	case errors.Is(err, errUnordered) && !m.mayBeSealed():
		return date
	case errors.Is(err, errUnordered):
		return date + "; or, if this one is the newest, " + publish
	case errors.Is(err, errUnsealed) && m.mounted:
		return "once it is whole, mount it read-only, or " + publish
	case errors.Is(err, errUnsealed) || errors.Is(err, errEdited) || errors.Is(err, errChanging):
		return "once it is whole, and if it is the newest, " + publish + "; if its copying has failed, delete it"
	case errors.Is(err, driver.ErrOccupied):
		return "wait for that command, or wake or restart that machine; if it is gone for good, run `farsnap machines remove` with its address"
	case errors.Is(err, stuck.ErrHung) && !errors.Is(err, errFenced):
		return "mend its file server or disk, or take another snapshot"
	case errors.Is(err, errMoved):
		return "run `farsnap snapshot` again"
	}
	return ""
}

// Match is a directory that a pattern matches.
type Match struct {
	Path string
	// Refusal says why no source would adopt it, if that shows without a walk.
	Refusal error
	Remedy  string
	// IsSubvolume says that it is, or lies in, a btrfs subvolume of its own.
	IsSubvolume bool
}

// Inspect returns the matches of a pattern, the newest first. The error is that of one which is left out.
func Inspect(follow string) (all []Match, err error) {
	p := parsePattern(follow)
	matches, err := (&Driver{pattern: p}).matches()
	for _, m := range matches {
		own := m.subvolume.UUID != none && slices.ContainsFunc(p.own(m.path), func(dir string) bool {
			st, err := lstat(dir)
			return err == nil && st.Ino == btrfsTop
		})
		all = append(all, Match{m.path, m.unfit(), remedyFor(m, m.unfit()), own})
	}
	return all, err
}

// notePassed keeps, for the status, the matches that can't be adopted and aren't held.
func (r *round) notePassed() {
	var notes []string
	for _, why := range []error{errUnsealed, errUnordered} {
		var paths []string
		for _, m := range r.matches {
			if errors.Is(m.unfit(), why) && r.heldAt(m.path) == nil {
				paths = append(paths, m.path)
			}
		}
		if len(paths) > 0 {
			notes = append(notes, fmt.Sprintf("The source passes over each of %s: %v.", quoteSome(paths), why))
		}
	}
	r.passed.Store(&notes)
}
