package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// A label file says that some blocks are evacuated for a Claim:
//
//	length of the claim (4) | claim | rows
//	row: ID (40) | length of the frame (4)
//
// The row of an echo is followed by that of its basis, with basisFlag in its length. The file's name is the hash of its contents.
const (
	labelSuffix  = ".keep"
	labelRowSize = block.IDSize + 4
	basisFlag    = 1 << 31
	maxLabelSize = 16 << 20
)

// label has only whole frames, or only echoes.
type label struct {
	claim Claim
	rows  []labelRow
	bases []labelRow // one for each row, if those are echoes
}

type labelRow struct {
	id     block.ID
	length uint32
}

func idsOfRows(rows []labelRow) []block.ID {
	ids := make([]block.ID, len(rows))
	for i, r := range rows {
		ids[i] = r.id
	}
	return ids
}

func (l *label) ids() []block.ID { return idsOfRows(l.rows) }

func (l *label) addEcho(echo, basis labelRow) {
	l.rows, l.bases = append(l.rows, echo), append(l.bases, basis)
}

// distinctBases has each once.
func (l *label) distinctBases() []labelRow {
	sorted := slices.SortedFunc(slices.Values(l.bases), func(a, b labelRow) int { return compareIDs(a.id, b.id) })
	return slices.CompactFunc(sorted, func(a, b labelRow) bool { return a.id == b.id })
}

// basisHash takes the place of the claim's in the keys of a label's bases. So those stay as
// long as that very label, at its user's cost, and nobody takes them for blocks of the claim.
func (l *label) basisHash(name string) []byte {
	return binary.BigEndian.AppendUint64(l.claim.hash()[:userHashSize], xxh3.HashString(name))
}

// userKey holds the size of the frames that a claim's user has labelled. A claim without
// a user counts as a user of its own.
func userKey(claimHash []byte) []byte {
	return append([]byte{userBytesPrefix}, claimHash[:userHashSize]...)
}

func (l *label) encode() (name string, data []byte) {
	data = append(binary.BigEndian.AppendUint32(nil, uint32(len(l.claim))), l.claim...)
	for i, r := range l.rows {
		data = binary.BigEndian.AppendUint32(r.id.Append(data), r.length)
		if l.bases != nil {
			data = binary.BigEndian.AppendUint32(l.bases[i].id.Append(data), l.bases[i].length|basisFlag)
		}
	}
	return labelName(data), data
}

// split returns the rows of those blocks, and the others.
func (l *label) split(ids []block.ID) (those, others *label) {
	chosen := map[block.ID]bool{}
	for _, id := range ids {
		chosen[id] = true
	}
	those, others = &label{claim: l.claim}, &label{claim: l.claim}
	for i, r := range l.rows {
		part := others
		if chosen[r.id] {
			part = those
		}
		if part.rows = append(part.rows, r); l.bases != nil {
			part.bases = append(part.bases, l.bases[i])
		}
	}
	return those, others
}

// newest returns the latest snapshot in which any of its versions first appeared.
func (l *label) newest() (snapshot uint64) {
	for _, r := range l.rows {
		snapshot = max(snapshot, r.id.Stub.Version.Number)
	}
	return snapshot
}

func labelName(data []byte) string {
	return fmt.Sprintf("%x%s", xxh3.Hash128(data).Bytes(), labelSuffix)
}

func decodeLabel(name string, data []byte) (*label, error) {
	if len(data) < 4 || labelName(data) != name {
		return nil, block.ErrDamaged
	}
	n := int64(binary.BigEndian.Uint32(data))
	if data = data[4:]; n > int64(len(data)) || (int64(len(data))-n)%labelRowSize != 0 {
		return nil, block.ErrDamaged
	}
	l := &label{claim: Claim(data[:n])}
	for row := range slices.Chunk(data[n:], labelRowSize) {
		id, err := block.ParseID(row)
		if err != nil {
			return nil, err
		}
		switch length := binary.BigEndian.Uint32(row[block.IDSize:]); {
		case length&basisFlag == 0:
			l.rows = append(l.rows, labelRow{id, length})
		case len(l.bases) == len(l.rows)-1:
			l.bases = append(l.bases, labelRow{id, length &^ basisFlag})
		default:
			return nil, block.ErrDamaged
		}
	}
	if l.bases != nil && len(l.bases) != len(l.rows) {
		return nil, block.ErrDamaged
	}
	return l, nil
}

func labelKey(name string) []byte { return append([]byte{labelPrefix}, name...) }

func claimKey(id block.ID, claimHash []byte) []byte {
	return append(id.Append([]byte{claimPrefix}), claimHash...)
}

// labelling says with which claims a block is labelled, as seen from one claim.
type labelling struct {
	this, others bool
	sameUser     bool // one of the others has this one's user
	// counted is the length that the totals have for its frame. It is the same in all of the block's keys, and
	// empty if an earlier release made the first. The frame may have changed since, from an echo to a whole one.
	counted []byte
}

// cost returns what a block adds to the totals, and the value for its keys.
func (l labelling) cost(r labelRow) (_ int64, counted []byte) {
	if !l.this && !l.others {
		l.counted = binary.BigEndian.AppendUint32(nil, r.length)
	} else if len(l.counted) == 4 {
		r.length = binary.BigEndian.Uint32(l.counted)
	}
	return evacuatedCost(r.length), l.counted
}

func (x *index) claimsOn(ids []block.ID, claimHash []byte) []labelling {
	all := make([]labelling, len(ids))
	x.scanEach(claimPrefix, ids, func(i int, hash, counted []byte) {
		l := &all[i]
		l.counted = append(l.counted[:0], counted...)
		if bytes.Equal(hash, claimHash) {
			l.this = true
		} else {
			l.others, l.sameUser = true, l.sameUser || bytes.HasPrefix(claimHash, hash[:userHashSize])
		}
	})
	return all
}

func (x *index) hasLabel(name string) (has bool) {
	x.get(labelKey(name), func([]byte) { has = true })
	return has
}

func (x *index) label(name string) (l *label) {
	x.get(labelKey(name), func(data []byte) {
		var err error
		l, err = decodeLabel(name, data)
		x.fail(err)
	})
	return l
}
