package tree

import (
	"errors"
	"slices"
	"strings"
)

const (
	// MaxXattrBytes leaves room for an entry in every message that carries one.
	MaxXattrBytes = 3 << 20
	// xattrBytesPerName is what ext4 allows a file, and what a link target may take.
	xattrBytesPerName = 4 << 10
	xattrOverhead     = 8 // of encoding one

	// OmittedXattr marks a file whose xattrs are too large to carry. No user can set
	// it at the source, since Linux has no such namespace. Its value is omittedSome
	// if the file's AccessXattrs are all there, and otherwise omittedAll.
	OmittedXattr = "farsnap.omitted"
	omittedSome  = "some"
	omittedAll   = "all"

	// UnreadableXattr marks a directory that stands for one which the source can't read. Its value
	// is unlisted if the directory is a real one, and empty if it stands for a whole dataset.
	// Those have no names, and no other xattr. For the third kind, see SetGap.
	UnreadableXattr = "farsnap.unreadable"
	unlisted        = "unlisted"
)

// AccessXattrs decide who may use a file, so they are the last to be omitted.
var AccessXattrs = []string{
	"security.capability", "security.selinux", "system.nfs4_acl", "system.posix_acl_access", "system.posix_acl_default",
	"system.nfs4_dacl", "system.nfs4_acl_xdr", "system.nfs4acl", "system.gpfs_nfs4_acl", "system.richacl", WaysXattr, UnreadableXattr,
}

// ErrXattrsOmitted answers a question about xattrs that the snapshot doesn't carry.
var ErrXattrsOmitted = errors.New("the file's extended attributes are too large to replicate; see `farsnap status`")

// Xattr returns the value of an xattr. With an error it is unknown whether the file
// has one, so a check of permissions must refuse.
func (a *Attr) Xattr(name string) (value string, found bool, err error) {
	for _, x := range a.Xattrs {
		switch {
		case x.Name == OmittedXattr && (x.Value == omittedAll || !slices.Contains(AccessXattrs, name)):
			return "", false, ErrXattrsOmitted
		case x.Name == name:
			return x.Value, true, nil
		}
	}
	return "", false, nil
}

// XattrsOmitted reports whether a lacks some of the file's xattrs.
func (a *Attr) XattrsOmitted() bool {
	return len(a.Xattrs) > 0 && a.Xattrs[0].Name == OmittedXattr // It sorts before AccessXattrs.
}

// SetUnlisted marks a directory whose names, or the attributes of one of them, can't be read.
func (a *Attr) SetUnlisted() { a.Xattrs = []Xattr{{UnreadableXattr, unlisted}} }

// IsUnlisted reports whether SetUnlisted has marked a.
func (a *Attr) IsUnlisted() bool {
	return len(a.Xattrs) > 0 && a.Xattrs[0] == Xattr{UnreadableXattr, unlisted}
}

// XattrSet gathers one file's xattrs in bounded memory. Past MaxXattrBytes it keeps
// only the AccessXattrs, or none if those are too large. The zero value is empty.
type XattrSet struct {
	kept    []Xattr
	size    int
	omitted string
}

// Add takes an xattr, in any order.
func (s *XattrSet) Add(x Xattr) {
	if s.Wants(x.Name) {
		s.kept, s.size = append(s.kept, x), s.size+xattrSize(x)
		s.shrink(MaxXattrBytes)
	}
}

// Wants reports whether Add has a use for the xattr of that name.
func (s *XattrSet) Wants(name string) bool {
	return s.omitted == "" || s.omitted == omittedSome && slices.Contains(AccessXattrs, name)
}

// Omit gives up all but the AccessXattrs.
func (s *XattrSet) Omit() {
	if s.omitted == "" {
		s.omitted = omittedSome
		s.kept = slices.Clone(slices.DeleteFunc(s.kept, func(x Xattr) bool { return !s.Wants(x.Name) })) // frees the room of the rest
		s.size = xattrsSize(s.kept)
	}
}

func (s *XattrSet) shrink(limit int) {
	if s.size > limit {
		s.Omit()
	}
	if s.size > limit {
		s.OmitAll()
	}
}

// OmitAll gives up the AccessXattrs too, so that every check of permissions refuses.
func (s *XattrSet) OmitAll() { *s = XattrSet{omitted: omittedAll} }

// List returns the value for Attr.Xattrs, and ends the set's use.
func (s *XattrSet) List() []Xattr {
	if s.omitted != "" {
		s.kept = append(s.kept, Xattr{OmittedXattr, s.omitted})
	}
	slices.SortFunc(s.kept, func(a, b Xattr) int { return strings.Compare(a.Name, b.Name) })
	return s.kept
}

// LimitXattrs omits the xattrs of a file that has too many for its number of names.
// Each name's entry repeats them, so without this 60 KB and 65,000 hard links at the
// source would take 4 GB in every catalog. It doesn't write to the old slice.
func (a *Attr) LimitXattrs(names int) {
	limit := min(xattrBytesPerName+MaxXattrBytes/max(names, 1), MaxXattrBytes)
	s := XattrSet{kept: a.Xattrs}
	if a.XattrsOmitted() {
		s = XattrSet{kept: a.Xattrs[1:], omitted: a.Xattrs[0].Value}
	}
	if s.size = xattrsSize(s.kept); s.size > limit {
		s.kept = slices.Clone(s.kept)
		s.shrink(limit)
		a.Xattrs = s.List()
	}
}

func xattrSize(x Xattr) int { return len(x.Name) + len(x.Value) + xattrOverhead }

func xattrsSize(xattrs []Xattr) (size int) {
	for _, x := range xattrs {
		size += xattrSize(x)
	}
	return size
}
