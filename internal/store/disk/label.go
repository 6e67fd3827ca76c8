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
// Its name is the hash of its contents.
const (
	labelSuffix  = ".keep"
	labelRowSize = block.IDSize + 4
	maxLabelSize = 16 << 20
)

type label struct {
	claim   Claim
	ids     []block.ID
	lengths []uint32
}

// userKey holds the size of the frames that a claim's user has labelled. A claim without
// a user counts as a user of its own.
func userKey(claimHash []byte) []byte {
	return append([]byte{userBytesPrefix}, claimHash[:userHashSize]...)
}

func (l *label) encode() (name string, data []byte) {
	data = append(binary.BigEndian.AppendUint32(nil, uint32(len(l.claim))), l.claim...)
	for i, id := range l.ids {
		data = binary.BigEndian.AppendUint32(id.Append(data), l.lengths[i])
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
	for i, id := range l.ids {
		part := others
		if chosen[id] {
			part = those
		}
		part.ids, part.lengths = append(part.ids, id), append(part.lengths, l.lengths[i])
	}
	return those, others
}

// newest returns the latest snapshot in which any of its versions first appeared.
func (l *label) newest() (snapshot uint64) {
	for _, id := range l.ids {
		snapshot = max(snapshot, id.Stub.Version.Number)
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
		l.ids, l.lengths = append(l.ids, id), append(l.lengths, binary.BigEndian.Uint32(row[block.IDSize:]))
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
}

func (x *index) claimsOn(ids []block.ID, claimHash []byte) []labelling {
	all := make([]labelling, len(ids))
	x.scanEach(claimPrefix, ids, func(i int, hash, _ []byte) {
		if l := &all[i]; bytes.Equal(hash, claimHash) {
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
