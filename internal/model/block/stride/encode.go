package stride

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	hashBits = 14
	// leastRepeat is the shortest that is worth a step, and what is hashed.
	leastRepeat = 4
	// depth is how many earlier places are tried for each repeat.
	depth = 4
	// A repeat that is shorter than goodRepeat gives way to a longer one at the next byte. Nor is it
	// taken from within near, since a core stalls on reading what it has just written in other pieces.
	goodRepeat, near = 16, 64
	// A long step takes about as long as maxSplit others.
	maxSplit = 4
	// After so many bytes without a repeat, the search skips one more at each try.
	skipAfter = 64
)

// encoder is too large to make for each block.
type encoder struct {
	// latest has the last position of each hash, and before the one before each position. They
	// keep only a position's low bits, so a candidate may be anything, and is compared.
	latest          [1 << hashBits]uint16
	before          [maxDistance + 1]uint16
	steps, literals []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Append appends the packed form of src to dst. That may be longer than src.
func Append(dst, src []byte) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	clear(e.latest[:])
	e.steps, e.literals = e.steps[:0], e.literals[:0]
	done, noted := 0, 0
	for at, last := 0, len(src)-8; at < last; {
		length, distance := e.longest(src, at, leastRepeat-1)
		if noted = at + 1; distance == 0 {
			at += 1 + (at-done)/skipAfter
			continue
		}
		for length < goodRepeat && at+1 < last {
			longer, further := e.longest(src, at+1, length+1)
			if noted++; further == 0 {
				break
			}
			at, length, distance = at+1, longer, further
		}
		for at > done && at > distance && src[at-1] == src[at-1-distance] {
			at, length = at-1, length+1
		}
		at += e.emit(done, src[done:at], length, distance)
		for done = at; noted < min(at, last); noted++ {
			e.note(src, noted)
		}
	}
	e.emit(done, src[done:], 0, 0)
	return append(append(binary.AppendUvarint(dst, uint64(len(e.steps)/stepSize)), e.steps...), e.literals...)
}

// note enters a position, and returns the last one with its hash.
func (e *encoder) note(src []byte, at int) uint16 {
	hash := binary.LittleEndian.Uint32(src[at:at+4:at+4]) * 0x9e3779b1 >> (32 - hashBits)
	earlier := e.latest[hash]
	e.latest[hash], e.before[at&maxDistance] = uint16(at), earlier
	return earlier
}

// longest notes a position, and returns its best repeat of more than length bytes. The distance is zero if there is none.
func (e *encoder) longest(src []byte, at, length int) (_, distance int) {
	candidate := e.note(src, at)
	for range depth {
		back := int(uint16(at) - candidate)
		if uint(back-1) >= uint(min(at, maxDistance)) || at+length >= len(src) {
			break
		}
		if src[at+length] == src[at+length-back] {
			if n := shared(src[at:], src[at-back:]); n > length && (back >= near || n >= goodRepeat) {
				length, distance = n, back
			}
		}
		candidate = e.before[candidate&maxDistance]
	}
	return length, distance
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
