package tree

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that no encoder of this package wrote.
var ErrMalformed = errors.New("malformed tree data")

// An encoded Attr is a mask of the optional fields that follow, then the inode
// number, size and mtime, then those fields. A field is left out when it has
// its expected value. The seven commonest fit the mask's first byte.
const (
	hasGen = 1 << iota
	hasMode
	hasOwner
	hasCtime
	hasVersion
	hasNlink
	hasBlocks
	hasRdev
	hasTarget
	hasXattrs
	hasHoles
	allFields = 1<<iota - 1
)

// Usual is the base against which a lone Attr is encoded. It is part of the
// catalog's format and must not be changed.
var Usual = Attr{Mode: 0o100644, Nlink: 1}

// usualBlocks is st_blocks of a dense file on 4 KiB blocks.
func usualBlocks(size int64) int64 { return (size + 4095) >> 12 << 3 }

// AppendAttr appends a as its difference from base. Equal arguments give equal
// bytes.
func AppendAttr(dst []byte, a, base *Attr) []byte {
	mask := bit(a.Gen != base.Gen, hasGen) |
		bit(a.Mode != base.Mode, hasMode) |
		bit(a.UID != base.UID || a.GID != base.GID, hasOwner) |
		bit(a.Ctime != a.Mtime, hasCtime) |
		bit(a.Version != base.Version, hasVersion) |
		bit(a.Nlink != 1, hasNlink) |
		bit(a.Blocks != usualBlocks(a.Size), hasBlocks) |
		bit(a.Rdev != 0, hasRdev) |
		bit(a.Target != "", hasTarget) |
		bit(len(a.Xattrs) > 0, hasXattrs) |
		bit(a.Holes != "", hasHoles)
	dst = binary.AppendUvarint(dst, mask)
	dst = binary.AppendVarint(dst, int64(a.Ino-base.Ino))
	dst = binary.AppendUvarint(dst, uint64(a.Size))
	dst = appendTime(dst, a.Mtime, base.Mtime)
	if mask&hasGen != 0 {
		dst = binary.AppendVarint(dst, int64(a.Gen-base.Gen))
	}
	if mask&hasMode != 0 {
		dst = binary.AppendUvarint(dst, uint64(a.Mode))
	}
	if mask&hasOwner != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(a.UID)), uint64(a.GID))
	}
	if mask&hasCtime != 0 {
		dst = appendTime(dst, a.Ctime, a.Mtime)
	}
	if mask&hasVersion != 0 {
		dst = binary.AppendUvarint(dst, a.Version.Number)
		if a.Version.Number != 0 {
			dst = binary.LittleEndian.AppendUint64(dst, a.Version.Tag)
		}
	}
	if mask&hasNlink != 0 {
		dst = binary.AppendUvarint(dst, uint64(a.Nlink))
	}
	if mask&hasBlocks != 0 {
		dst = binary.AppendUvarint(dst, uint64(a.Blocks))
	}
	if mask&hasRdev != 0 {
		dst = binary.AppendUvarint(dst, a.Rdev)
	}
	if mask&hasTarget != 0 {
		dst = appendString(dst, a.Target)
	}
	if mask&hasXattrs != 0 {
		dst = binary.AppendUvarint(dst, uint64(len(a.Xattrs)))
		for _, x := range a.Xattrs {
			dst = appendString(appendString(dst, x.Name), x.Value)
		}
	}
	if mask&hasHoles != 0 {
		dst = appendString(dst, string(a.Holes))
	}
	return dst
}

// DecodeAttr reads into a what AppendAttr wrote against base, and returns the
// bytes after it. The result shares no memory with src. a must not be base.
func DecodeAttr(src []byte, a, base *Attr) (rest []byte, err error) {
	r := reader{buf: src}
	mask := r.uvarint()
	*a = Attr{FileID: base.FileID, Mode: base.Mode, UID: base.UID, GID: base.GID, Nlink: 1, Version: base.Version}
	a.Ino += Ino(r.varint())
	a.Size = int64(r.uvarint())
	a.Mtime = r.time(base.Mtime)
	a.Ctime, a.Blocks = a.Mtime, usualBlocks(a.Size)
	if mask&hasGen != 0 {
		a.Gen += uint64(r.varint())
	}
	if mask&hasMode != 0 {
		a.Mode = uint32(r.uvarint())
	}
	if mask&hasOwner != 0 {
		a.UID, a.GID = uint32(r.uvarint()), uint32(r.uvarint())
	}
	if mask&hasCtime != 0 {
		a.Ctime = r.time(a.Mtime)
	}
	if mask&hasVersion != 0 {
		if a.Version = (Version{Number: r.uvarint()}); a.Version.Number != 0 {
			a.Version.Tag = r.uint64()
		}
	}
	if mask&hasNlink != 0 {
		a.Nlink = uint32(r.uvarint())
	}
	if mask&hasBlocks != 0 {
		a.Blocks = int64(r.uvarint())
	}
	if mask&hasRdev != 0 {
		a.Rdev = r.uvarint()
	}
	if mask&hasTarget != 0 {
		a.Target = string(r.bytes())
	}
	if mask&hasXattrs != 0 {
		for n := r.uvarint(); n > 0 && !r.failed; n-- {
			x := Xattr{Name: string(r.bytes()), Value: string(r.bytes())}
			r.failed = r.failed || x.Name == ""
			a.Xattrs = append(a.Xattrs, x)
		}
	}
	if mask&hasHoles != 0 {
		a.Holes = Holes(r.bytes())
	}
	if r.failed || mask > allFields || a.Size < 0 {
		return nil, ErrMalformed
	}
	return r.buf, nil
}

func bit(set bool, b uint64) uint64 {
	if set {
		return b
	}
	return 0
}

func appendTime(dst []byte, t, base Time) []byte {
	return binary.LittleEndian.AppendUint32(binary.AppendVarint(dst, t.Sec-base.Sec), t.Nsec)
}

func appendString(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// reader takes values off a buffer. After running short it returns zeros, so
// that a decoder checks once, at its end.
type reader struct {
	buf    []byte
	failed bool
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.buf)
	if n <= 0 {
		r.buf, r.failed = nil, true
		return 0
	}
	r.buf = r.buf[n:]
	return v
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.buf)) {
		r.buf, r.failed = nil, true
		return nil
	}
	b := r.buf[:n:n]
	r.buf = r.buf[n:]
	return b
}

func (r *reader) bytes() []byte { return r.take(r.uvarint()) }

func (r *reader) uint64() uint64 {
	if b := r.take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (r *reader) time(base Time) Time {
	t := Time{Sec: base.Sec + r.varint()}
	if b := r.take(4); b != nil {
		t.Nsec = binary.LittleEndian.Uint32(b)
	}
	return t
}
