package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"farsnap/internal/rpc/pb"
)

// MaxDestinations bounds the roll.
const MaxDestinations = 64

const ownPrefix, givenPrefix = " #own=", " #given="

// Entry is the part of a destination's page that the roll has.
type Entry struct {
	Name    string
	Site    []byte
	Retired bool
	Decided uint64 // of two entries, the later counts
}

var entrySyntax = regexp.MustCompile(`(?s)^(.*?)(?:@((?:[0-9a-f]{2}){8,}))?(?: #(retired|resumed)=(\d{1,18}))?$`)

// ParseEntry undoes String.
func ParseEntry(text string) Entry {
	parts := entrySyntax.FindStringSubmatch(text) // It matches any text, and checks the numbers.
	site, _ := hex.DecodeString(parts[2])
	decided, _ := strconv.ParseUint(parts[4], 10, 64)
	return Entry{Name: parts[1], Site: site, Retired: parts[3] == "retired", Decided: decided}
}

func (e Entry) String() string {
	text := e.Name
	if len(e.Site) > 0 {
		text += fmt.Sprintf("@%x", e.Site)
	}
	if e.Retired {
		text += fmt.Sprintf(" #retired=%d", e.Decided)
	} else if e.Decided > 0 {
		text += fmt.Sprintf(" #resumed=%d", e.Decided)
	}
	return text
}

// Enrol returns a ledger that agrees with the entry.
func (e Entry) Enrol(ledger *pb.SourceLedger) *pb.SourceLedger {
	return Amend(ledger, e.Name, func(d *pb.DestinationLedger) {
		if SetRetired(d, e.Retired, e.Decided); len(e.Site) > 0 {
			d.Site = e.Site
		}
	})
}

// SetRetired puts a decision on a page.
func SetRetired(d *pb.DestinationLedger, retired bool, decided uint64) {
	if d.Retired, d.Decided = retired, decided; retired {
		d.Offer, d.Needs = nil, nil
	}
}

// RollOf leaves out the oldest retirements if there is no room for them, since it must fit an xattr.
func RollOf(ledger *pb.SourceLedger) (roll []string) {
	pages, names := ledger.GetDestinations(), Destinations(ledger)
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(pages)), func(name string) bool { return !pages[name].Retired })
	slices.SortStableFunc(retired, func(a, b string) int { return cmp.Compare(pages[b].Decided, pages[a].Decided) })
	for _, name := range append(names, retired[:min(len(retired), max(MaxDestinations-len(names), 0))]...) {
		d := pages[name]
		roll = append(roll, Entry{name, d.Site, d.Retired, d.Decided}.String())
	}
	return roll
}

// Marks are the roll's entries that name no destination.
type Marks struct {
	Own   []string // the tags of the snapshots that may be heads
	Given uint64   // the highest number
}

// SplitRoll undoes JoinRoll.
func SplitRoll(stored []string) (roll []string, m Marks) {
	for _, text := range stored {
		if tags, found := strings.CutPrefix(text, ownPrefix); found {
			m.Own = strings.Split(tags, ",")
		} else if number, found := strings.CutPrefix(text, givenPrefix); found {
			if given, err := strconv.ParseUint(number, 10, 60); err == nil {
				m.Given = given
			}
		} else {
			roll = append(roll, text)
		}
	}
	return roll, m
}

// JoinRoll returns what is stored beside the holds.
func JoinRoll(roll []string, m Marks) []string {
	roll = slices.Clone(roll)
	if len(m.Own) > 0 {
		roll = append(roll, ownPrefix+strings.Join(m.Own, ","))
	}
	if m.Given > 0 {
		roll = append(roll, givenPrefix+strconv.FormatUint(m.Given, 10))
	}
	return roll
}
