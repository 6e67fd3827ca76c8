package tree

import (
	"encoding/binary"
	"slices"
	"strings"
	"syscall"
)

const (
	// WaysXattr is set by the source on a tree's top, and shown to no program. It lies in the
	// tree so that it is of one snapshot, and under its digest.
	WaysXattr = "farsnap.ways"
	// maxWaysBytes leaves most of MaxXattrBytes for the top's own ACLs.
	maxWaysBytes = 1 << 20
)

// Ways has one Way for each path that leads to a tree's top at the source. A user needs one
// of them. Without any, nothing above the top keeps anybody out.
type Ways []Way

// Way has those directories on a path that some user may be unable to search. Only their
// attributes are carried, and not their names.
type Way []Entry

// RootOnly stands for ways that can't be seen, carried or read.
var RootOnly = Ways{{{}}}

func isWays(x Xattr) bool { return x.Name == WaysXattr }

// Ways returns those that SetWays has given a.
func (a *Attr) Ways() Ways {
	i := slices.IndexFunc(a.Xattrs, isWays)
	if i < 0 {
		return nil
	}
	if a.Xattrs[i].Value == "" {
		return RootOnly
	}
	return DecodeWays([]byte(a.Xattrs[i].Value))
}

// AsDirectory returns one that a user may search only if they have one of the ways.
func (ways Ways) AsDirectory() *Entry {
	above := &Entry{Attr: Attr{Mode: syscall.S_IFDIR | 0o111}}
	above.SetWays(ways)
	return above
}

// DecodeWays is the reverse of Encode. What it can't read admits only root.
func DecodeWays(value []byte) (ways Ways) {
	r := reader{buf: value}
	for len(r.buf) > 0 {
		var way Way
		for n := r.uvarint(); n > 0 && !r.failed; n-- {
			var dir Entry
			var err error
			r.buf, err = DecodeAttr(r.buf, &dir.Attr, &Usual)
			way, r.failed = append(way, dir), err != nil
		}
		ways = append(ways, way)
	}
	if r.failed {
		return RootOnly
	}
	return ways
}

// SetWays replaces a's ways. It doesn't write to the old slice of xattrs.
func (a *Attr) SetWays(ways Ways) {
	var xattrs []Xattr
	for _, x := range a.Xattrs {
		if !isWays(x) {
			xattrs = append(xattrs, x)
		}
	}
	if len(ways) > 0 {
		xattrs = append(xattrs, Xattr{WaysXattr, ways.Encode()})
		slices.SortFunc(xattrs, func(a, b Xattr) int { return strings.Compare(a.Name, b.Name) })
	}
	a.Xattrs = xattrs
}

// Encode returns the value of WaysXattr: for each way, its number of directories and their attributes.
func (ways Ways) Encode() string {
	var value []byte
	for _, way := range ways {
		value = binary.AppendUvarint(value, uint64(len(way)))
		for _, dir := range way {
			value = AppendAttr(value, &dir.Attr, &Usual)
		}
	}
	if len(value) > maxWaysBytes {
		return RootOnly.Encode()
	}
	return string(value)
}
