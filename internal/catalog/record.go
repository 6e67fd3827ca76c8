package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"farsnap/internal/model/tree"
)

// A tree is a set of records, two for each name. An empty value means that
// there is no record, and so marks a deletion in a diff.
//
//	'f' inode parent name -> Present
//	'n' parent name       -> tree.AppendAttr against tree.Usual
//
// Pebble holds each version of a record under its key, a NUL, and the inverted
// number of the snapshot that wrote it, so that the newest comes first. Beside
// those it holds:
//
//	'c' snapshot key      -> a copy of the version that the snapshot wrote
//	'g' first last        -> empty: those snapshots' changes lead to garbage
//	'o' key               -> empty: the newest snapshot omits that name's xattrs
//	's' snapshot          -> a complete snapshot
//
// Numbers are 8 bytes, big-endian.
const (
	FilesSpace = 'f'
	NamesSpace = 'n'

	changesSpace   = 'c'
	garbageSpace   = 'g'
	omittedSpace   = 'o'
	unlistedSpace  = 'p'
	snapshotsSpace = 's'

	suffixLen = 9
)

// Present is the value of every record in the files keyspace.
var Present = []byte{1}

// Key is a parsed record key. Ino is set only in the files keyspace.
type Key struct {
	Space       byte
	Ino, Parent tree.Ino
	Name        []byte
}

// Append appends the encoded key.
func (k Key) Append(dst []byte) []byte {
	dst = append(dst, k.Space)
	if k.Space == FilesSpace {
		dst = binary.BigEndian.AppendUint64(dst, uint64(k.Ino))
	}
	return append(binary.BigEndian.AppendUint64(dst, uint64(k.Parent)), k.Name...)
}

// ParseKey splits a record key, if it is one. The name points into key.
func ParseKey(key []byte) (k Key, ok bool) {
	switch {
	case len(key) >= 9 && key[0] == NamesSpace:
		k = Key{Space: NamesSpace, Parent: inoAt(key[1:]), Name: key[9:]}
	case len(key) >= 17 && key[0] == FilesSpace:
		k = Key{Space: FilesSpace, Ino: inoAt(key[1:]), Parent: inoAt(key[9:]), Name: key[17:]}
	default:
		return Key{}, false
	}
	return k, len(k.Name) <= tree.MaxName && bytes.IndexByte(k.Name, 0) < 0
}

func inoAt(b []byte) tree.Ino { return tree.Ino(binary.BigEndian.Uint64(b)) }

// numbered appends the start of the keys that have n first in that keyspace.
func numbered[N ~uint64](dst []byte, space byte, n N) []byte {
	return binary.BigEndian.AppendUint64(append(dst, space), uint64(n))
}

func nameKey(dst []byte, l tree.Link) []byte {
	return append(numbered(dst, NamesSpace, l.Parent), l.Name...)
}

func fileKey(dst []byte, ino tree.Ino, l tree.Link) []byte {
	return append(binary.BigEndian.AppendUint64(numbered(dst, FilesSpace, ino), uint64(l.Parent)), l.Name...)
}

func versioned(dst, key []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(dst, key...), 0), ^number)
}

func splitVersion(stored []byte) (key []byte, number uint64) {
	n := len(stored) - suffixLen
	return stored[:n], ^binary.BigEndian.Uint64(stored[n+1:])
}

// pastVersions appends a key that follows every version of key and precedes
// every other record.
func pastVersions(dst, key []byte) []byte { return append(append(dst, key...), 1) }

func changeKey(dst []byte, number uint64, key []byte) []byte {
	return append(numbered(dst, changesSpace, number), key...)
}

// Range is the record keys from Lo up to but excluding Hi. An empty bound is no
// bound, so the zero value is the whole tree.
type Range struct{ Lo, Hi []byte }

// Cut divides r at rising keys that lie within it.
func (r Range) Cut(splits [][]byte) []Range {
	parts := make([]Range, 0, len(splits)+1)
	for _, split := range splits {
		parts = append(parts, Range{r.Lo, split})
		r.Lo = split
	}
	return append(parts, r)
}

// Contains reports whether key lies in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Lo, key) <= 0 && (len(r.Hi) == 0 || bytes.Compare(key, r.Hi) < 0)
}

// within returns the part of r in a keyspace, with both bounds set.
func (r Range) within(space byte) Range {
	part := Range{[]byte{space}, []byte{space + 1}}
	if bytes.Compare(r.Lo, part.Lo) > 0 {
		part.Lo = r.Lo
	}
	if len(r.Hi) > 0 && bytes.Compare(r.Hi, part.Hi) < 0 {
		part.Hi = r.Hi
	}
	return part
}

func decodeAttr(value []byte, a *tree.Attr) error {
	if _, err := tree.DecodeAttr(value, a, &tree.Usual); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// storedSnapshot is the value of a record in the list of snapshots.
type storedSnapshot struct {
	Number  uint64
	UUID    [16]byte
	Digest  tree.Digest
	Taken   int64
	Entries int64
}

func encodeSnapshot(s tree.Snapshot) []byte {
	value, _ := binary.Append(nil, binary.BigEndian, storedSnapshot{s.Number, s.UUID, s.Digest, s.Taken.UnixNano(), s.Entries})
	return value
}

func decodeSnapshot(value []byte) (tree.Snapshot, error) {
	var s storedSnapshot
	if _, err := binary.Decode(value, binary.BigEndian, &s); err != nil {
		return tree.Snapshot{}, fmt.Errorf("%w: list of snapshots: %w", ErrCorrupt, err)
	}
	return tree.Snapshot{Number: s.Number, UUID: s.UUID, Digest: s.Digest, Taken: time.Unix(0, s.Taken), Entries: s.Entries}, nil
}
