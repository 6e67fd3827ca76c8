package tree

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Digest is an order-independent sum over the records of a tree, so that a
// diff updates it in time proportional to the change. It detects faults, not
// forgery: peers are authenticated. The zero value is the empty tree's.
type Digest struct{ Hi, Lo uint64 }

// DigestOf returns the digest of one record.
func DigestOf(key, value []byte) Digest {
	var stack [256]byte
	buf := binary.AppendUvarint(stack[:0], uint64(len(key)))
	sum := xxh3.Hash128(append(append(buf, key...), value...))
	return Digest{Hi: sum.Hi, Lo: sum.Lo}
}

// Add returns the digest of the records of both d and o.
func (d Digest) Add(o Digest) Digest {
	lo, carry := bits.Add64(d.Lo, o.Lo, 0)
	return Digest{Hi: d.Hi + o.Hi + carry, Lo: lo}
}

// Sub returns the digest of the records of d without those of o.
func (d Digest) Sub(o Digest) Digest {
	lo, borrow := bits.Sub64(d.Lo, o.Lo, 0)
	return Digest{Hi: d.Hi - o.Hi - borrow, Lo: lo}
}

func (d Digest) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.Hi), d.Lo))
}
