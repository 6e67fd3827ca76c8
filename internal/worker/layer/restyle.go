package layer

import (
	"cmp"
	"os"
)

// A chmod, chgrp or setfacl has a history of its own, so that it neither takes another layer's contents nor loses to an earlier job.

func (p packet) styled() span {
	by := cmp.Or(p.Stamp.StyledAt, p.Stat.Ctim.Nano())
	return span{From: by - p.Stamp.StyledWithin, To: by}
}

func (a *applier) stylersOf(p packet) rivals {
	return a.rivalsAt(a.get(string(p.Path), styled), p.styled())
}

// hasNewStyle is for a new directory or new contents, whose style may be of another time than they are.
func (p packet) hasNewStyle() bool {
	return p.Stamp.Due == changed && !p.Stamp.Absent && !p.repeated && string(p.Path) != "." && (p.Mode.IsDir() || p.styled().To > p.changed().To)
}

// makersOf returns the job's other nodes that have made the path too.
func (a *applier) makersOf(p packet) rivals {
	if makers := a.rivalsAt(a.get(string(p.Path), made), p.styled()); !makers.otherJob {
		return makers
	}
	return rivals{}
}

// isAsMade is for a new directory, unless it is known to have got its style only later.
func (p packet) isAsMade() bool {
	return p.Mode.IsDir() && p.Stamp.Due == changed && p.Stamp.Restyled == nil && string(p.Path) != "." && p.styled().From <= p.Stamp.By+int64(promptly)
}

func (a *applier) noteMade(name string, p packet) {
	at := p.styled()
	if p.isAsMade() { // It may have had a chmod at once.
		at = at.andThen(span{From: p.Stamp.From, To: p.Stamp.By})
	}
	a.set(name, made, mark{Save: a.Saves, AsMade: p.isAsMade()}.during(at))
}

// isChosenLater reports whether another layer has given a path its style after this one, and not just by a mkdir.
func (a *applier) isChosenLater(p packet) bool {
	return a.stylersOf(p).later || a.makersOf(p).later && !a.get(string(p.Path), made).AsMade
}

// closesLater reports whether a packet that has lost its path to another layer's may still close it. A directory has this layer's files in it.
func (a *applier) closesLater(p packet) bool {
	others, writers := a.lastStylersOf(p), a.rivalsAt(a.get(string(p.Path), itself), p.styled())
	if p.Mode.IsDir() {
		isDue := p.hasNewStyle() || p.Stamp.Restyled != nil && p.Stamp.StyleSaved == 0
		return isDue && (others.any || writers.any) && !a.isChosenLater(p)
	}
	others = others.and(writers)
	return p.hasNewStyle() && others.any && !others.later && !others.otherJob
}

func (a *applier) lastStylersOf(p packet) rivals { return a.stylersOf(p).and(a.makersOf(p)) }

// keepsStyle reports whether a packet's copy would be open to the same users as a kept entry. It tries that
// out, since a kept directory can't have every group and ACL.
func (a *applier) keepsStyle(p packet, there entry) bool {
	create := func(name string) error { return os.WriteFile(name, nil, 0o600) }
	if p.Mode.IsDir() {
		create = func(name string) error { return os.Mkdir(name, 0o700) }
	}
	defer func() { _ = a.w.remove(partFile, os.Remove) }() // The next use tries again.
	failure := cmp.Or(a.w.remove(partFile, os.Remove), create(partFile), a.w.setAttributes(partFile, p.entry))
	trial, err := a.w.read(partFile)
	if trial.Stat.Gid != p.Stat.Gid { // A copy then has whichever group it inherits, and gives that nothing.
		trial.Stat.Gid = there.Stat.Gid
	}
	return cmp.Or(failure, err) == nil && lookOf(trial).style == lookOf(there).style
}

// disputesStyle reports whether another layer has given a path another style, and nothing tells which came later.
func (a *applier) disputesStyle(p packet) bool {
	if !a.lacksStyleOrder(p) {
		return false
	}
	there, err := a.w.read(keptPath(string(p.Path)))
	return err == nil && there.Mode.Type() == p.Mode.Type() && there.Target == nil && !a.keepsStyle(p, there)
}

func (a *applier) lacksStyleOrder(p packet) bool {
	name, isDue := string(p.Path), p.Stamp.Restyled != nil && p.Stamp.StyleSaved == 0
	switch {
	case p.Stamp.Due == changed:
		isDue = p.Mode.IsDir() && p.hasNewStyle()
	case p.Stamp.Due == doubted && p.Mode.IsDir() && name != ".": // It may have had a chmod at any time, or none.
		maker := a.get(name, itself)
		isUnchanged := a.isRivals(maker) && maker.Was == p.Stamp.style || a.stylersOf(p).any && a.get(name, styled).Was == p.Stamp.style
		return (a.isRivals(maker) || a.stylersOf(p).any) && !a.isChosenLater(p) && !isUnchanged
	}
	if !isDue {
		return false
	}
	others := a.lastStylersOf(p)
	return others.unordered && !others.later
}

// narrow closes a path that stays as another layer has it to those whom this one keeps out.
func (a *applier) narrow(p packet) error {
	_, err := a.narrowBy(p, (*entry).narrowTo)
	return err
}

// close is narrow for a style whose order is known. Its mark keeps the other layer's next copy from opening the path again.
func (a *applier) close(p packet) error {
	by := (*entry).narrowTo
	if p.isAsMade() {
		by = (*entry).hideLike
	}
	narrowed, err := a.narrowBy(p, by)
	if narrowed {
		a.noteStyle(string(p.Path), p, true)
	}
	return err
}

func (a *applier) narrowBy(p packet, narrow func(*entry, entry)) (narrowed bool, _ error) {
	there, err := a.w.read(keptPath(string(p.Path)))
	if isMissing(err) || err == nil && (there.Mode.Type() != p.Mode.Type() || there.Target != nil) {
		return false, nil
	}
	was := there.Mode
	if narrow(&there, p.entry); err != nil || there.Mode == was {
		return false, err
	}
	return true, a.w.setAttributes(string(there.Path), there)
}

// stylerSaw reports whether the last to change a path's style had started with a step's copy of the packet.
func (a *applier) stylerSaw(p packet) bool {
	return !a.missed(a.get(string(p.Path), styled), p.Stamp.Saved)
}

func (a *applier) noteStyle(name string, p packet, narrowed bool) {
	was := a.get(name, styled).Was
	if p.Mode.IsDir() && p.Stamp.Restyled != nil {
		was = cmp.Or(was, *p.Stamp.Restyled)
	}
	a.set(name, styled, mark{Save: a.Saves, Covers: p.Stamp.Covers, Narrowed: narrowed, Was: was}.during(p.styled()))
}

// winsStyle reports whether a packet whose contents aren't wanted still has the last word on who may use its path.
func (a *applier) winsStyle(p packet) bool {
	if p.Stamp.Restyled == nil {
		return false
	}
	isDue := p.Stamp.StyleSaved == 0 || !a.current
	for _, changed := range []aspect{itself, styled} {
		m := a.get(string(p.Path), changed)
		others := a.rivalsAt(m, p.styled())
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
	if a.isRivals(wrote) { // This layer may already have given those contents a style of its own.
		isAnothers = last.Save <= wrote.Save || last.Narrowed || a.isRivals(last)
	}
	narrows := isAnothers && lookOf(there).style != *p.Stamp.Restyled
	if a.noteStyle(name, p, narrows); narrows {
		there.Mode = there.Mode&^0o700 | p.Mode&0o700
		there.narrowTo(p.entry)
		return a.w.setAttributes(keptPath(name), there)
	}
	if p.Stat.Mtim = there.Stat.Mtim; p.Mode.IsDir() {
		a.stripped[name] = p.Stamp.Stripped
		return cmp.Or(a.w.setAttributes(keptPath(name), p.entry), a.noteOriginal(name, p.entry, true))
	}
	return a.w.setAttributes(keptPath(name), p.entry)
}

// respectStyle keeps a packet from opening a path that a later chmod, or another's mkdir, has closed. If the packet is copied only
// for the sake of a new link, it returns the entry whose style the file must get back.
func (a *applier) respectStyle(p *packet) *entry {
	name, others := string(p.Path), a.lastStylersOf(*p)
	maker := a.get(name, itself)
	isMerged := p.isAsMade() && (others.any || a.isRivals(maker)) || others.later
	if !others.any && !isMerged {
		return nil
	}
	there, err := a.w.read(keptPath(name))
	if there.Path = p.Path; there.Mode.IsDir() && p.Stamp.Due > incidental { // Its copy may be narrower than the other layer left it.
		a.restore(&there)
	}
	switch {
	case err != nil || there.Mode.Type() != p.Mode.Type() || there.Target != nil:
	case p.Stamp.Due == incidental && !a.winsStyle(*p):
		return &there
	case a.isChosenLater(*p) || others.unordered || p.repeated && a.stylerSaw(*p):
		p.narrowTo(there)
	case isMerged: // It has the other's files in it.
		was := p.Mode
		if p.hideLike(there); p.Mode != was && !a.isRivals(a.get(name, styled)) {
			a.set(name, styled, mark{Save: maker.Save, Narrowed: true, Ctime: 1})
		}
	}
	return nil
}
