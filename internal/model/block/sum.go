package block

import "github.com/zeebo/xxh3"

// SumSize is the length of a Sum.
const SumSize = 16

// Sum is a hash of a block's contents, however its frame is compressed. It detects
// faults, not forgery.
type Sum [SumSize]byte

// SumOf hashes a block's contents.
func SumOf(data []byte) Sum { return xxh3.Hash128(data).Bytes() }
