package layer

import "path"

// span bounds the time of a change, in nanoseconds. That of a removal begins at 0.
type span struct{ From, To int64 }

func moment(at int64) span { return span{at, at} }

// andThen returns the span of the later of two changes.
func (s span) andThen(o span) span { return span{max(s.From, o.From), max(s.To, o.To)} }

// before narrows a span by a time at which the change had been made.
func (s span) before(at int64) span { return span{min(s.From, at), min(s.To, at)} }

// date bounds the time of each change that the survey has found. A ctime is only an upper bound, since it is
// that of an entry's last change of any kind, and a directory's rename or a removal leaves none on the files.
func (s *survey) date() {
	type holder struct {
		found
		placed span // when a rename last brought it to its path
	}
	if s.heard.Since > s.seen {
		s.heard = testimony{}
	}
	holders := map[string]holder{}
	for _, f := range s.found {
		name, ctime := string(f.Path), f.Stat.Ctim.Nano()
		now, was, parent := s.stamps[name], s.before[name], holders[path.Dir(name)]
		if s.latest = max(s.latest, ctime); now.Absent {
			continue
		}
		sinceSeen := span{max(s.seen, s.since.UnixNano(), 1), ctime}.before(ctime)
		key, at := nameKey(parent.handle, path.Base(name)), parent.placed
		isNew := name != "." && now.Due == changed && !now.hasInodeOf(was)
		now.From, now.By = was.From, was.By
		switch {
		case now.IsDir && isNew:
			at = at.andThen(s.heard.narrow(key, span{To: min(ctime, parent.Stat.Ctim.Nano())}))
			now.From, now.By = at.From, at.To
		case !now.IsDir && now.Due == changed && (isNew || !was.isOf(f.entry) && (now.Wrote == 0 || now.Wrote != was.Wrote)):
			at = at.andThen(s.heard.written(key, f.entry, sinceSeen))
			now.From, now.By = at.From, at.To
		}
		holders[name] = holder{f, at}

		switch isRestyled := now.style != was.style && (now.Restyled != nil || name == "."); {
		case now.IsDir && isNew:
			now.setStyled(s.heard.styled(f, sinceSeen).andThen(at))
		case now.IsDir && isRestyled:
			now.setStyled(s.heard.styled(f, sinceSeen))
		case isRestyled && now.Links != was.Links: // The link may have come after the chmod.
			now.setStyled(s.heard.narrow(^key, sinceSeen))
		case isRestyled:
			now.setStyled(moment(ctime))
		case name == ".":
			now.StyledAt, now.StyledWithin = was.StyledAt, was.StyledWithin
		}
		s.stamps[name] = now
	}
	for name, now := range s.stamps {
		if was := s.before[name]; now.Absent && was.Absent && now.Clears == was.Clears {
			now.By = was.By
		} else if now.Absent {
			above := path.Dir(name)
			for holders[above].Path == nil {
				above = path.Dir(above)
			}
			from := holders[above]
			now.By = max(from.Stat.Ctim.Nano(), from.placed.To)
		}
		s.stamps[name] = now
	}
}

func (s *stamp) setStyled(at span) { s.StyledAt, s.StyledWithin = at.To, at.To-at.From }
