package disk

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// Claim says for which pins some blocks are evacuated, in sorted lines of text. It has a Range, or,
// if an earlier release made it, the pins' ids. No id has a colon.
type Claim string

const (
	userPrefix  = "uid:"
	movePrefix  = "move:"
	rangePrefix = "range:"
	rangeFormat = "%016x:%d:%d"
	// FirstCopyLine is the line of a claim whose blocks are to have only one copy.
	FirstCopyLine = "copies:1"
	userHashSize  = 8
)

// Range is a user's pins that have one subtree, on the snapshots from First to Last. A pin needs
// only those of the blocks whose versions had appeared by its own snapshot.
type Range struct {
	Subtree     uint64 // tree.HashSubtree
	First, Last uint64
}

// NewClaim returns the claim of those lines.
func NewClaim(lines []string) (Claim, error) {
	lines = slices.Compact(slices.Sorted(slices.Values(lines)))
	if len(lines) == 0 || slices.ContainsFunc(lines, func(l string) bool { return l == "" || strings.Contains(l, "\n") }) {
		return "", fmt.Errorf("a claim is one or more lines of text, not %q", lines)
	}
	return Claim(strings.Join(lines, "\n")), nil
}

// Line returns the range's line of a claim.
func (r Range) Line() string {
	return rangePrefix + fmt.Sprintf(rangeFormat, r.Subtree, r.First, r.Last)
}

// UserLine returns the line that charges a claim to that user.
func UserLine(uid uint32) string { return fmt.Sprint(userPrefix, uid) }

// MoveLine returns the line that sets one move's labels apart, so that its pins can abandon them.
func MoveLine(number int64) string { return fmt.Sprint(movePrefix, number) }

// Lines returns what NewClaim was given.
func (c Claim) Lines() []string { return strings.Split(string(c), "\n") }

// value returns the rest of the line that has a prefix.
func (c Claim) value(prefix string) (rest string, found bool) {
	for line := range strings.SplitSeq(string(c), "\n") {
		if rest, found := strings.CutPrefix(line, prefix); found {
			return rest, true
		}
	}
	return "", false
}

func (c Claim) number(prefix string) int64 {
	digits, _ := c.value(prefix)
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}

// Move returns the number of its move, or 0.
func (c Claim) Move() int64 { return c.number(movePrefix) }

// UID returns its user, or 0.
func (c Claim) UID() uint32 { return uint32(c.number(userPrefix)) }

// Range reports whether it has one.
func (c Claim) Range() (r Range, has bool) {
	text, _ := c.value(rangePrefix)
	subtree, rest, _ := strings.Cut(text, ":") // Sscanf would be most of the cost of each look at all claims.
	first, last, _ := strings.Cut(rest, ":")
	var errs [3]error
	r.Subtree, errs[0] = strconv.ParseUint(subtree, 16, 64)
	r.First, errs[1] = strconv.ParseUint(first, 10, 64)
	r.Last, errs[2] = strconv.ParseUint(last, 10, 64)
	return r, errs == [3]error{}
}

// IsFirstCopy reports whether it has FirstCopyLine.
func (c Claim) IsFirstCopy() bool {
	rest, found := c.value(FirstCopyLine)
	return found && rest == ""
}

// Pins returns the pin ids.
func (c Claim) Pins() []string {
	return slices.DeleteFunc(c.Lines(), func(line string) bool { return strings.Contains(line, ":") })
}

// hash is 16 bytes. If the claim has a user, the first userHashSize depend on that alone.
func (c Claim) hash() []byte {
	sum := xxh3.HashString128(string(c)).Bytes()
	if uid, has := c.value(userPrefix); has {
		binary.BigEndian.PutUint64(sum[:], xxh3.HashString(userPrefix+uid))
	}
	return sum[:]
}
