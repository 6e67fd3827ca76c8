package pb

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Each user has their own pin names. NAME means the caller's, and the full name
// @UID/NAME means that user's. A name that begins with slurm/UID/ always means UID's.

// SlurmPrefix begins the names that are kept for the pins of Slurm jobs.
const SlurmPrefix = "slurm/"

// SlurmPrefixOf begins the names of the pins of one user's Slurm jobs.
func SlurmPrefixOf(uid uint32) string { return fmt.Sprintf("%s%d/", SlurmPrefix, uid) }

// JustNow is the time of first use of a name that nobody has asked for yet. It needs no clock.
const JustNow = math.MaxInt64

// AbandonedSeconds is the Pin.IdleSeconds from which a pin has missed two renewals, and is taken to be out of use.
const AbandonedSeconds = 60

// NamesUnknown is in the refusal of a name that may have had a pin before a restore.
const NamesUnknown = "the destination was restored, and can't tell which names have had pins"

// IsUnclaimed is in the refusal of a pin that nobody has claimed since a restore.
const IsUnclaimed = "is unclaimed"

// shellName is the form of the names that shells choose for their own pins.
var shellName = regexp.MustCompile(`^shell-[0-9a-f]{12}$`)

// IsShellName reports whether a shell may have chosen the name.
func IsShellName(name string) bool { return shellName.MatchString(name) }

// Names are safe to paste into a shell, as the remedies in errors have users do.
var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.:@+=,/-]{0,127}$`)

// CheckName says why a name, without its @UID/, can't be a pin's.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%.140q can't name a pin; use 1 to 128 letters, digits and _.:@+=,/- and begin with a letter, a digit or _", name)
	}
	return nil
}

// FullName returns the name that means a user's pin to every caller.
func FullName(uid uint32, name string) string { return fmt.Sprintf("@%d/%s", uid, name) }

// SplitName returns whose pin a name or a full name means to a caller, and its name.
func SplitName(full string, caller uint32) (uid uint32, name string) {
	uid, name = caller, full
	if owner, rest, found := cutUID(name, "@"); found {
		uid, name = owner, rest
	}
	if owner, _, found := cutUID(name, SlurmPrefix); found {
		uid = owner
	}
	return uid, name
}

func cutUID(name, prefix string) (uid uint32, rest string, found bool) {
	after, prefixed := strings.CutPrefix(name, prefix)
	digits, rest, _ := strings.Cut(after, "/")
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), rest, prefixed && err == nil && rest != ""
}

// SiteWide reports whether the pin is from a release in which all users had the same
// names. It is its owner's now, but another user's job may have begun on it, so its name
// gives them an error and not another tree.
func (p *Pin) SiteWide() bool {
	return p.Sharing == Sharing_SHARING_UNSET && p.Name != "" && !strings.HasPrefix(p.Name, SlurmPrefix)
}

// Subtrees returns the directories that the pin shows.
func (p *Pin) Subtrees() tree.Subtrees { return tree.Subtrees(p.GetSubtree()) }

// Shared reports whether every user may join the pin.
func (p *Pin) Shared() bool { return p.Sharing == Sharing_SHARING_SHARED }

// Kept reports that its owner has given the pin a lifetime. It then ends only by lapsing, or on the word of its owner or root.
func (p *Pin) Kept() bool { return p.LifetimeNanos > 0 }

// IsNamed reports whether a name or a full name means this pin to a caller.
func (p *Pin) IsNamed(full string, caller uint32) bool {
	uid, name := SplitName(full, caller)
	owner, _ := SplitName(p.Name, p.Owner.GetUid())
	return name == p.Name && uid == owner
}

// IsMeantBy reports whether a claim is for this pin. It gives the pin's id, or else its tree: the
// snapshot's number or UUID, with the subtree. A name isn't enough, since an earlier pin may have had it.
func (p *Pin) IsMeantBy(claim string, subtree []byte) bool {
	snapshot := p.Snapshot.Tree()
	sameSnapshot := claim == strconv.FormatUint(snapshot.Number, 10) || strings.EqualFold(claim, snapshot.UUID.String())
	return claim == p.Id || sameSnapshot && bytes.Equal(subtree, p.Subtree)
}

// NameFor returns the shortest name that means this pin to a caller.
func (p *Pin) NameFor(caller uint32) string {
	if p.Name == "" || p.IsNamed(p.Name, caller) {
		return p.Name
	}
	return FullName(p.Owner.GetUid(), p.Name)
}

// Job returns the name by which reports know a pin's job. Two users' jobs may have the same.
func (p *Pin) Job() string { return cmp.Or(p.Name, p.Id) }

// HasAbandoned reports whether the pin will never rely on what was kept for that move. One without a number is never abandoned.
func (p *Pin) HasAbandoned(move int64) bool {
	return p.Abandoned.has(move)
}

// NeedsFirstCopy reports whether the pin may rely on the single copies that were kept for that move.
func (p *Pin) NeedsFirstCopy(move int64) bool {
	hasTwo := p.KeptWhole || 0 < move && move <= p.Moved
	return !hasTwo && (!p.HasAbandoned(move) || p.FirstCopies.has(move))
}

// ReliesOn reports whether the pin may rely on that move's first copies, or else on its pairs.
func (p *Pin) ReliesOn(move int64, firstCopy bool) bool {
	if firstCopy {
		return p.NeedsFirstCopy(move)
	}
	return !p.HasAbandoned(move)
}

// HasCopiedAll reports whether the pin's first copies have all of its files.
func (p *Pin) HasCopiedAll() bool { return p.FirstCopies != nil && p.CopiedTo == 0 }

func (m *Moves) has(move int64) bool { return m.GetAfter() < move && move <= m.GetLast() }

// ChangesPin reports whether the request sets what only a pin's owner may.
func (r *PinRequest) ChangesPin() bool {
	return r.Sharing != Sharing_SHARING_UNSET || r.LifetimeNanos != 0
}

// IsAbandoned reports whether a pin that has been idle so long would have ended with its view, had its
// worker lived. Jobs' pins have UUIDs, but those that the site makes itself don't.
func (p *Pin) IsAbandoned(idleSeconds int64) bool {
	return p.Name == "" && idleSeconds >= AbandonedSeconds && uuid.Validate(p.Id) == nil
}
