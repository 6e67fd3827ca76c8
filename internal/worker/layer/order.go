package layer

import (
	"cmp"
	"path"

	"golang.org/x/sys/unix"
)

// span bounds the time of a change, in nanoseconds.
type span struct {
	From, To int64
	removal  bool
}

func moment(at int64) span { return span{From: at, To: at} }

// andThen returns the span of the later of two changes.
func (s span) andThen(o span) span { return span{max(s.From, o.From), max(s.To, o.To), s.removal} }

// before narrows a span by a time at which the change had been made.
func (s span) before(at int64) span { return span{min(s.From, at), min(s.To, at), s.removal} }

// place is what dates the paths below an entry.
type place struct {
	handle unix.FileHandle
	ctime  int64
	moved  span // when a rename last brought them there
	taken  span // when what it has replaced went, if it is new
	// movedBack is when a rename brought it, or a directory above it, back to where the last survey saw it.
	movedBack span
}

// date bounds the time of each change that the survey has found. A ctime is only an upper bound, since it is
// that of an entry's last change of any kind, and a directory's rename or a removal leaves none on the files.
func (s *survey) date(heard testimony) {
	places := map[string]place{}
	for _, f := range s.found {
		if name := string(f.Path); !s.stamps[name].Absent {
			places[name] = s.dateFound(f, places[path.Dir(name)], heard)
		}
	}
	for name, now := range s.stamps {
		if was := s.before[name]; now.Absent && was.Absent && now.Clears == was.Clears {
			now.From, now.By = was.From, was.By
		} else if now.Absent {
			at := dateRemoval(name, places, heard)
			now.From, now.By = at.From, at.To
		}
		s.stamps[name] = now
	}
}

func (s *survey) dateFound(f found, parent place, heard testimony) place {
	name, ctime := string(f.Path), f.Stat.Ctim.Nano()
	now, was, key := s.stamps[name], s.before[name], nameKey(parent.handle, path.Base(name))
	sinceSeen := span{From: max(s.seen, s.since.UnixNano(), 1), To: ctime}.before(ctime)
	isNew := name != "." && now.Due == changed && !now.hasInodeOf(was)
	own, at := place{f.handle, ctime, parent.moved, parent.taken, parent.movedBack}, span{From: was.From, To: was.By}
	switch {
	case now.IsDir && isNew:
		by := min(ctime, parent.ctime)
		if at = parent.moved.andThen(heard.narrow(key, span{To: by})); !heard.isMade(key, by) {
			own.moved = at
		}
	case now.IsDir:
		// The event that first brought it there may have arrived only during the last survey.
		if name != "." && now.hasInodeOf(was) && !was.isOf(f.entry) && heard.Events[key].From > max(s.seen, was.Ctime+int64(promptly)) {
			own.movedBack = own.movedBack.andThen(parent.moved).andThen(heard.narrow(key, sinceSeen))
		}
	case now.Due < doubted && !now.Mirror && !was.isOf(f.entry) && heard.Events[key].From > s.seen: // It was moved away and back.
		now.Due, at = changed, parent.moved.andThen(heard.written(key, f, true, sinceSeen))
	case now.Due == changed && (isNew || !was.isOf(f.entry) && (now.Wrote == 0 || now.Wrote != was.Wrote)):
		at = parent.moved.andThen(heard.written(key, f, isNew, sinceSeen))
	}
	if !now.IsDir && !now.Mirror && own.movedBack != (span{}) {
		now.Due, at = changed, at.andThen(own.movedBack)
	}
	if now.From, now.By = at.From, at.To; isNew {
		if own.taken = cmp.Or(parent.taken, heard.vacated(key, at, s.seen)); now.IsDir && now.Clears {
			now.From = own.taken.From
		}
	}

	styled := span{From: was.StyledAt - was.StyledWithin, To: was.StyledAt}
	switch isRestyled := now.style != was.style && (now.Restyled != nil || name == "."); {
	case now.IsDir && (isNew || isRestyled):
		styled = heard.styled(key, f, sinceSeen).andThen(own.moved)
	case isRestyled && now.Links != was.Links: // The link may have come after the chmod.
		styled = heard.narrow(nameKey(f.handle, ownStyle), sinceSeen)
	case isRestyled:
		styled = moment(ctime)
	case !now.IsDir && now.Restyled == nil:
		styled = span{}
	}
	now.StyledAt, now.StyledWithin = styled.To, styled.To-styled.From
	s.stamps[name] = now
	return own
}

// dateRemoval goes by the topmost part of the path that has gone or been replaced.
func dateRemoval(name string, places map[string]place, heard testimony) span {
	for places[path.Dir(name)] == (place{}) {
		name = path.Dir(name)
	}
	above := places[path.Dir(name)]
	key := nameKey(above.handle, path.Base(name))
	if _, isHeard := heard.Events[key]; above.taken != (span{}) && !isHeard && above.ctime < heard.Until {
		return above.taken
	}
	return above.taken.andThen(heard.narrow(key, span{To: above.ctime}))
}
