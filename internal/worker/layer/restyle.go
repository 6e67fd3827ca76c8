package layer

import "cmp"

// A chmod, chgrp or setfacl has a history of its own, so that it neither takes another layer's contents nor loses to an earlier job.

func (p packet) styledAt() int64 { return cmp.Or(p.Stamp.StyledAt, p.Stat.Ctim.Nano()) }

func (a *applier) stylersOf(p packet) rivals {
	return a.rivalsAt(a.get(string(p.Path), styled), p.styledAt())
}

// stylerSaw reports whether the last to change a path's style had started with a step's copy of the packet.
func (a *applier) stylerSaw(p packet) bool {
	return !a.missed(a.get(string(p.Path), styled), p.Stamp.Saved)
}

func (a *applier) noteStyle(name string, p packet, narrowed bool) {
	a.Marks[keyOf(name, styled)] = mark{Save: a.Saves, Covers: p.Stamp.Covers, Narrowed: narrowed, Ctime: p.styledAt()}
}

// winsStyle reports whether a packet whose contents aren't wanted still has the last word on who may use its path.
func (a *applier) winsStyle(p packet) bool {
	if p.Stamp.Restyled == nil {
		return false
	}
	isDue := p.Stamp.StyleSaved == 0 || !a.current
	for _, changed := range []aspect{itself, styled} {
		m := a.get(string(p.Path), changed)
		others := a.rivalsAt(m, p.styledAt())
		if others.later {
			return false
		}
		isDue = isDue || a.order.Last && !a.order.Late && others.otherJob && a.missed(m, p.Stamp.StyleSaved)
	}
	return isDue
}

// restyle leaves the contents that are at a path. If another has written those and chosen their style, it only narrows that.
func (a *applier) restyle(p packet) error {
	name := string(p.Path)
	there, err := a.w.read(keptPath(name))
	if isMissing(err) || err == nil && (there.Mode.Type() != p.Mode.Type() || there.Target != nil) {
		return nil
	} else if err != nil {
		return err
	}
	wrote, last := a.get(name, itself), a.get(name, styled)
	isAnothers := a.hasOther(p)
	if a.rivalsOf(wrote).any { // This layer may already have given those contents a style of its own.
		isAnothers = last.Save <= wrote.Save || last.Narrowed || a.rivalsOf(last).any
	}
	narrows := isAnothers && lookOf(there).style != *p.Stamp.Restyled
	if a.noteStyle(name, p, narrows); narrows {
		there.Mode = there.Mode&^0o700 | p.Mode&0o700
		there.narrowTo(p.entry)
		return a.w.setAttributes(keptPath(name), there)
	}
	if p.Stat.Mtim = there.Stat.Mtim; p.Mode.IsDir() {
		a.stripped[name] = p.Stamp.Stripped
	}
	return a.w.setAttributes(keptPath(name), p.entry)
}

// respectStyle keeps a packet from opening a path that a later chmod has closed. If the packet is copied only
// for the sake of a new link, it returns the entry whose style the file must get back.
func (a *applier) respectStyle(p *packet) *entry {
	others := a.stylersOf(*p)
	if !others.any {
		return nil
	}
	switch there, err := a.w.read(keptPath(string(p.Path))); {
	case err != nil || there.Mode.Type() != p.Mode.Type() || there.Target != nil:
	case p.Stamp.Due == incidental && !a.winsStyle(*p):
		return &there
	case others.later || p.repeated && a.stylerSaw(*p):
		p.narrowTo(there)
	}
	return nil
}
