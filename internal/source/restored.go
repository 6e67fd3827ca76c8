package source

import (
	"cmp"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// The signs of a restore go with the ledger's next write. What follows from them is therefore
// part of the ledger, so that a second restart doesn't clear it.

// noteRestore comes before any such write. It keeps what ours.lostWith needs until each destination has called.
func (s *daemon) noteRestore() {
	if s.original {
		return
	}
	for _, name := range s.destinationsLocked() {
		s.ledger = amend(s.ledger, name, func(d *pb.DestinationLedger) { d.HighestAtRestore = cmp.Or(d.HighestAtRestore, s.highestBefore) })
	}
	if s.keepsRoll() {
		s.guessGiven()
	}
}

// guessGiven is for a source that may have no record of its numbers beside its holds. If its files came
// from a backup, it assumes that it had gone further. A destination that was restored too, and whose stores
// can't vouch for it, then waits for a new snapshot. A reboot or an upgrade is no such sign.
func (s *daemon) guessGiven() {
	identity, err := durable.IdentityOf(filepath.Join(s.cfg.Dir, ledgerFile))
	if err == nil && s.ledger.Identity != "" && !strings.HasPrefix(s.ledger.Identity, identity) && s.ledger.Highest > 0 && len(s.history) > 0 {
		s.ledger = proto.CloneOf(s.ledger)
		s.ledger.MaybeGiven = max(s.ledger.MaybeGiven, s.likelyGivenLocked())
	}
}

// dropGuessLocked leaves the write to the ledger's next.
func (s *daemon) dropGuessLocked() {
	next := proto.CloneOf(s.ledger)
	next.MaybeGiven = 0
	s.useLocked(next)
}
