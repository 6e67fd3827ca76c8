package stride

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	hashBits = 14
	// leastRepeat is the shortest that is worth a step.
	leastRepeat = 4
	// A core stalls on reading what it has just written in other pieces. So a repeat from within near must be goodRepeat long.
	goodRepeat, near = 16, 64
	// A long step takes about as long as maxSplit others.
	maxSplit = 4
	// After so many bytes without a repeat, the search skips one more at each try.
	skipAfter = 64
)

// encoder is too large to make for each block.
type encoder struct {
	// These have the last position of each hash of eight bytes, and of four. They keep only
	// a position's low bits, so a candidate may be anything, and is compared.
	long, short     [1 << hashBits]uint16
	steps, literals []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Append appends the packed form of src to dst. That may be longer than src.
func Append(dst, src []byte) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	*e = encoder{steps: e.steps[:0], literals: e.literals[:0]}
	done := 0
	for at, last := 0, len(src)-8; at < last; {
		here := load(src, at)
		distance, other := e.note(here, at)
		if !begins(src, at, distance, here) {
			if distance = other; !begins(src, at, distance, here) {
				at += 1 + int(uint(at-done)/skipAfter)
				continue
			}
		}
		length := shared(src[at:], src[at-distance:])
		if distance < near && length < goodRepeat {
			at++
			continue
		}
		inside := at + 1
		for at > done && at > distance && src[at-1] == src[at-1-distance] {
			at, length = at-1, length+1
		}
		at += e.emit(done, src[done:at], length, distance)
		if done = at; max(at, inside+1) < last {
			e.note(load(src, inside), inside)
			e.note(load(src, inside+1), inside+1)
			e.note(load(src, at-2), at-2)
			e.note(load(src, at-1), at-1)
		}
	}
	e.emit(done, src[done:], 0, 0)
	return append(append(binary.AppendUvarint(dst, uint64(len(e.steps)/stepSize)), e.steps...), e.literals...)
}

func load(src []byte, at int) uint64 { return binary.LittleEndian.Uint64(src[at : at+8 : at+8]) }

// note enters the bytes at a position, and returns the distances to the last with each of their hashes.
func (e *encoder) note(bytes uint64, at int) (int, int) {
	const odd = 0x9e3779b185ebca87
	long, short := &e.long[bytes*odd>>(64-hashBits)], &e.short[bytes<<(64-8*leastRepeat)*odd>>(64-hashBits)]
	a, b := *long, *short
	*long, *short = uint16(at), uint16(at)
	return int(uint16(at) - a), int(uint16(at) - b)
}

// begins reports whether a repeat of the bytes at a position begins at a distance before it.
func begins(src []byte, at, distance int, bytes uint64) bool {
	return uint(distance-1) < uint(min(at, maxDistance)) && uint32(load(src, at-distance)) == uint32(bytes)
}

// shared counts the bytes with which both begin. b is no shorter than a.
func shared(a, b []byte) (n int) {
	for ; n+8 <= len(a); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:n+8:n+8]) ^ binary.LittleEndian.Uint64(b[n:n+8:n+8]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	return n
}

// emit adds the steps for the literals at a position and a repeat, and returns how much of the repeat it has taken.
func (e *encoder) emit(at int, literals []byte, length, distance int) (taken int) {
	n := len(literals)
	if n > maxSplit*maxLiterals || length > maxSplit*maxRepeat || min(at, distance) < minDistance {
		e.step(0, 0, 0)
		for _, number := range [...]int{n, length, distance} {
			e.literals = binary.AppendUvarint(e.literals, uint64(number))
		}
	} else {
		for ; n > maxLiterals; n -= maxLiterals {
			e.step(maxLiterals, 0, minDistance)
		}
		length = min(length, maxRepeat) // The rest may begin a better one.
		e.step(n, length, distance)
	}
	e.literals = append(e.literals, literals...)
	return length
}

func (e *encoder) step(literals, repeat, distance int) {
	step := literals | repeat<<repeatShift | distance<<distanceShift
	e.steps = append(e.steps, byte(step), byte(step>>8), byte(step>>16))
}
