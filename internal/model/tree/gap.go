package tree

import (
	"slices"
	"strings"
)

// A gap is a directory where the live tree has a nested subvolume or a mount, whose files the
// snapshot lacks. It keeps its other xattrs, and any names that the mount hides, so that only its
// own entry changes when the mount goes. A mount can cover any other kind of file too.
var gapXattr = Xattr{UnreadableXattr, "nested"}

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
		a.Xattrs = append(slices.Clip(a.Xattrs), gapXattr)
		slices.SortFunc(a.Xattrs, func(a, b Xattr) int { return strings.Compare(a.Name, b.Name) })
	case !gap && a.IsGap():
		i := slices.Index(a.Xattrs, gapXattr)
		a.Xattrs = slices.Concat(a.Xattrs[:i], a.Xattrs[i+1:])
	}
}
