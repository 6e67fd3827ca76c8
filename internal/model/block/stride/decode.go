// Package stride is a compression format for blocks that are packed once and unpacked by a crowd.
//
// It is LZ77 with about LZ4's ratio. LZ4's decoder spends most of its time on branches that depend on the
// data. Here nearly every step copies a fixed number of bytes and then advances by fewer, so it has no such
// branch. journal/stride.md has the figures.
//
//	number of steps (uvarint) | steps (3 each) | literals
//
// A step appends some literals, and then repeats some bytes from a distance back. From its lowest
// bit, little-endian, it has the number of literals (4), that of repeated bytes (5), and the distance (15).
// A distance below minDistance marks a long step, whose three numbers come as uvarints before its literals.
package stride

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

const (
	stepSize = 3

	repeatShift, distanceShift = 4, 9

	maxLiterals = 1<<repeatShift - 1
	maxRepeat   = 1<<(distanceShift-repeatShift) - 1
	maxDistance = 1<<(8*stepSize-distanceShift) - 1
	minDistance = 2 * wordSize
)

// word is what the compiler moves in one instruction.
type word [wordSize]byte

const wordSize = 16

// ErrDamaged is the error of bytes that Append can't have made, or not for that length.
var ErrDamaged = errors.New("not a packed block of that length")

// Decode fills dst from src. It is faster if dst has spare capacity, and may scribble there.
func Decode(dst, src []byte) error {
	steps, n := binary.Uvarint(src)
	if n <= 0 || steps > uint64((len(src)-n)/stepSize) {
		return ErrDamaged
	}
	end := n + int(steps)*stepSize
	at := cursor{step: n, literal: end}
	for {
		var ok bool
		if at = at.run(dst, src, end); at.out > len(dst) {
			return ErrDamaged
		} else if at.step == end {
			break
		} else if at, ok = at.one(dst, src); !ok {
			return ErrDamaged
		}
	}
	if at.out != len(dst) || at.literal != len(src) {
		return ErrDamaged
	}
	return nil
}

// cursor has the offsets of the next step and literal in src, and of the next byte in dst.
type cursor struct{ step, literal, out int }

// run takes steps until it meets a long one, a bad one, or the last bytes of either buffer. The
// compiler's checks of bounds would double its time, so it has its own.
func (c cursor) run(dst, src []byte, end int) cursor {
	to, from := unsafe.Pointer(unsafe.SliceData(dst)), unsafe.Pointer(unsafe.SliceData(src))
	// A step moves one word of literals and two of repeats. Steps lie before literals, so a fourth byte can be read too.
	lastLiteral, lastOut := len(src)-wordSize, cap(dst)-3*wordSize
	for c.step < end && c.literal <= lastLiteral && c.out <= lastOut {
		step := int(binary.LittleEndian.Uint32((*[4]byte)(unsafe.Add(from, c.step))[:]))
		literals, repeat, distance := step&maxLiterals, step>>repeatShift&maxRepeat, step>>distanceShift&maxDistance
		next := c.out + literals
		if distance < minDistance || distance > next {
			break
		}
		*(*word)(unsafe.Add(to, c.out)) = *(*word)(unsafe.Add(from, c.literal))
		repeated, source := (*[2]word)(unsafe.Add(to, next)), (*[2]word)(unsafe.Add(to, next-distance))
		repeated[0] = source[0]
		repeated[1] = source[1]
		c = cursor{c.step + stepSize, c.literal + literals, next + repeat}
	}
	return c
}

// one takes any one step, and touches no byte beyond it.
func (c cursor) one(dst, src []byte) (_ cursor, ok bool) {
	step := int(src[c.step]) | int(src[c.step+1])<<8 | int(src[c.step+2])<<16
	literals, repeat, distance := step&maxLiterals, step>>repeatShift&maxRepeat, step>>distanceShift
	if distance < minDistance {
		for _, number := range [...]*int{&literals, &repeat, &distance} {
			value, n := binary.Uvarint(src[c.literal:])
			if n <= 0 || value > uint64(len(dst)) {
				return c, false
			}
			*number, c.literal = int(value), c.literal+n
		}
	}
	next := c.out + literals
	if literals > len(src)-c.literal || next+repeat > len(dst) || distance > next || repeat > 0 && distance == 0 {
		return c, false
	}
	copy(dst[c.out:next], src[c.literal:])
	for at := next; at < next+repeat; {
		at += copy(dst[at:next+repeat], dst[next-distance:at])
	}
	return cursor{c.step + stepSize, c.literal + literals, next + repeat}, true
}
