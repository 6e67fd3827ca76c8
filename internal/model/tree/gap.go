package tree

import (
	"slices"
	"strconv"
	"strings"
)

// A gap is a directory where the live tree has a nested subvolume or a mount, whose files the
// snapshot lacks. It keeps its other xattrs, and any names that the mount hides, so that only its
// own entry changes when the mount goes. A mount can cover any other kind of file too.
var gapXattr = Xattr{UnreadableXattr, "nested"}

// gapOwnerXattr has the uid that owned a nested subvolume when the source listed the snapshot, which itself doesn't show that.
// It is noOwner if the subvolume had been deleted. Earlier releases wrote neither.
const gapOwnerXattr, noOwner = "farsnap.owner", "none"

// IsUnreadable reports whether listing a directory, or looking up a name in it, is an error.
func (a *Attr) IsUnreadable() bool {
	return slices.ContainsFunc(a.Xattrs, func(x Xattr) bool { return x.Name == UnreadableXattr })
}

// IsGap reports whether SetGap has marked a.
func (a *Attr) IsGap() bool { return slices.Contains(a.Xattrs, gapXattr) }

// IsCovered reports whether a is a gap that isn't a directory. Looking it up is an error, since
// nothing asks for the bytes of an empty file.
func (a *Attr) IsCovered() bool { return a.IsGap() && !a.IsDir() }

// SetGap marks or unmarks a file, unless it is unreadable for another reason. It doesn't
// write to the old slice of xattrs.
func (a *Attr) SetGap(gap bool) {
	switch {
	case gap && !a.IsUnreadable():
		a.putXattr(gapXattr)
	case !gap && a.IsGap():
		a.dropXattrs(UnreadableXattr, gapOwnerXattr)
	}
}

// GapOwner returns the owner of the nested subvolume that a gap stands for, if the source found one.
func (a *Attr) GapOwner() (uid uint32, known bool) {
	text, _, _ := a.Xattr(gapOwnerXattr) // Without it, nothing parses.
	number, err := strconv.ParseUint(text, 10, 32)
	return uint32(number), err == nil
}

// SetGapOwner changes only a gap. It doesn't write to the old slice of xattrs.
func (a *Attr) SetGapOwner(uid uint32) {
	if a.IsGap() {
		a.putXattr(Xattr{gapOwnerXattr, strconv.FormatUint(uint64(uid), 10)})
	}
}

// IsOwnerSought reports whether the source has looked for a gap's owner.
func (a *Attr) IsOwnerSought() bool {
	return slices.ContainsFunc(a.Xattrs, func(x Xattr) bool { return x.Name == gapOwnerXattr })
}

// SetOwnerless says that the source has found no owner of a gap, unless it did earlier. It is otherwise like SetGapOwner.
func (a *Attr) SetOwnerless() {
	if a.IsGap() && !a.IsOwnerSought() {
		a.putXattr(Xattr{gapOwnerXattr, noOwner})
	}
}

func (a *Attr) putXattr(x Xattr) {
	a.dropXattrs(x.Name)
	a.Xattrs = append(a.Xattrs, x)
	slices.SortFunc(a.Xattrs, func(a, b Xattr) int { return strings.Compare(a.Name, b.Name) })
}

func (a *Attr) dropXattrs(names ...string) {
	var kept []Xattr
	for _, x := range a.Xattrs {
		if !slices.Contains(names, x.Name) {
			kept = append(kept, x)
		}
	}
	a.Xattrs = kept
}
