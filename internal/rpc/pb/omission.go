package pb

import (
	"path"
	"slices"
	"strings"

	"farsnap/internal/model/tree"
)

// Link returns the name in its directory.
func (n *WrongName) Link() tree.Link {
	return tree.Link{Parent: tree.Ino(n.Parent), Name: path.Base(string(n.Path))}
}

// Without returns what is wrong by o and not by known, whatever their snapshots. known may be nil.
func (o *Omission) Without(known *Omission) *Omission {
	if known.GetWhole() {
		return &Omission{}
	}
	type name struct {
		path          string
		parent, ino   uint64
		below, listed bool
	}
	key := func(n *WrongName) name { return name{string(n.Path), n.Parent, n.Ino, n.Below, n.Listed} }
	has := map[name]bool{}
	for _, n := range known.GetNames() {
		has[key(n)] = true
	}
	return &Omission{Whole: o.Whole, Names: slices.DeleteFunc(slices.Clone(o.Names), func(n *WrongName) bool { return has[key(n)] })}
}

// IsEmpty reports whether nothing is wrong.
func (o *Omission) IsEmpty() bool { return !o.Whole && len(o.Names) == 0 }

// Covers reports whether o has all that is wrong by other, whatever their snapshots.
func (o *Omission) Covers(other *Omission) bool { return other.Without(o).IsEmpty() }

// Repeats is Covers, for all of other's snapshots.
func (o *Omission) Repeats(other *Omission) bool {
	return o.First <= other.First && other.Last <= o.Last && o.Covers(other)
}

// LastFound returns when the latest was found, or 0.
func LastFound(omissions []*Omission) (last int64) {
	for _, o := range omissions {
		last = max(last, o.FoundUnixNanos)
	}
	return last
}

func (o *Omission) isOf(pin *Pin) bool {
	return o != nil && o.First <= pin.Snapshot.GetNumber() && pin.Snapshot.GetNumber() <= o.Last
}

// Within returns the part that a pin's views show, which may be empty.
func (o *Omission) Within(pin *Pin) *Omission {
	if !o.isOf(pin) {
		return &Omission{}
	}
	part, shown := &Omission{First: o.First, Last: o.Last, Whole: o.Whole}, pin.Subtrees()
	for _, n := range o.Names {
		if slices.ContainsFunc(shown.Paths(), func(top string) bool { return strings.HasPrefix(top+"/", string(n.Path)+"/") }) {
			part.Whole = true
		} else if shown.Contain(string(n.Path)) {
			part.Names = append(part.Names, n)
		}
	}
	return part
}

// For leaves out the omissions of other pins' snapshots.
func (n *SourceNews) For(pins ...*Pin) *SourceNews {
	if len(n.GetOmissions()) == 0 {
		return n
	}
	theirs := slices.DeleteFunc(slices.Clone(n.Omissions), func(o *Omission) bool { return !slices.ContainsFunc(pins, o.isOf) })
	return &SourceNews{
		Newest: n.Newest, Unreachable: n.Unreachable, Paused: n.Paused, ServesReads: n.ServesReads,
		Audits: n.Audits, Omissions: theirs, LastFound: n.LastFound,
	}
}
