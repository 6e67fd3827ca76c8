package replica

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Every call to the source lists all holds and pinned trees, so a lost, late or repeated one needs no
// care of its own. But it names only a few pins, and counts the rest. Their names follow apart, as
// changes to a list that the source shows to its operator, and never acts on.
const (
	namedPins     = 100
	namesInterval = time.Second
)

// needsOf returns what the source must hold, oldest first.
func needsOf(pins pinset.Set, history tree.History) []*pb.Need {
	// A pin that was handed back may be from another set-up, whose numbers mean other snapshots.
	type identity struct {
		number uint64
		uuid   uuid.UUID
	}
	var pinned []tree.Snapshot
	for _, group := range pins.Groups() {
		pinned = append(pinned, group.Snapshot)
	}
	needs, numbered, named := map[identity]*pb.Need{}, history.With(pinned...), namedPins
	if pins.Len() > namedPins {
		named = max(1, namedPins/len(pins.Groups()))
	}
	for _, group := range pins.Groups() {
		claims := claimsOf(group, named)
		for _, hold := range slices.Compact([]uint64{group.Hold, group.NextHold, group.CopiedTo}) {
			if hold == 0 {
				continue
			}
			held, known := group.Snapshot, true
			if hold != held.Number {
				held, known = numbered.Numbered(hold)
			}
			key := identity{hold, held.UUID}
			if needs[key] == nil {
				needs[key] = &pb.Need{Hold: hold}
			}
			if known {
				needs[key].Uuid = held.UUID[:]
			}
			needs[key].Pins = append(needs[key].Pins, claims...)
		}
	}
	return slices.SortedFunc(maps.Values(needs), func(a, b *pb.Need) int { return cmp.Or(cmp.Compare(a.Hold, b.Hold), bytes.Compare(a.Uuid, b.Uuid)) })
}

// claimsOf names a group's oldest pins, and counts the others.
func claimsOf(group pinset.Group, named int) (claims []*pb.Claim) {
	for pin := range group.Pins() {
		if len(claims) == named {
			return append(claims, &pb.Claim{Snapshot: group.Snapshot.Number, Unnamed: uint32(group.Len() - named)})
		}
		claims = append(claims, pin.Claim())
	}
	return claims
}

// nameJobs keeps the source's list up, from when the pins are too many for needsOf to name.
func (r *Replica) nameJobs(ctx context.Context) {
	// It begins again only after a later answer, so that an outage doesn't have it read all pins over and over.
	for failed := (time.Time{}); ; failed = time.Now() {
		var name string
		if !r.mu.Await(ctx, func() bool {
			if r.lastSync != nil && r.lastSync.asked.After(failed) && r.state.Pins.Len() > namedPins {
				name = r.lastSync.reply.Name
			}
			return name != ""
		}) {
			return
		}
		slog.Debug("the source will be sent the names of all jobs again", "error", r.sendNames(ctx, name))
		monitor.Sleep(ctx, namesInterval)
	}
}

// sendNames sends the whole list and then its changes, until a call fails. It calls
// without any too, and so finds a source that has restarted.
func (r *Replica) sendNames(ctx context.Context, name string) error {
	client := pb.NewSourceClient(r.source.bulk()[0])
	var sent quorum.Cursor
	var version uint64
	for ok := true; ok; ok = monitor.Sleep(ctx, namesInterval) {
		changes, err := r.control.PinChanges(ctx, sent)
		if err != nil {
			continue
		} else if changes.All {
			version = 0
		}
		for ids, first := slices.Collect(maps.Keys(changes.Pins)), true; first || len(ids) > 0; first = false {
			some := ids[:min(len(ids), pb.PinsAtOnce)]
			change := &pb.JobNames{Name: name, Replaces: version, Version: rand.Uint64() | 1, Jobs: map[string]*pb.HeldJob{}}
			for _, id := range some {
				change.Jobs[id] = &pb.HeldJob{}
				if pin := changes.Pins[id]; pin != nil {
					change.Jobs[id] = &pb.HeldJob{Claim: pin.Claim(), Holds: pin.Holds()}
				}
			}
			call, cancel := context.WithTimeout(ctx, syncTimeout)
			_, err := client.NameJobs(call, change)
			if cancel(); err != nil {
				return err
			}
			ids, version = ids[len(some):], change.Version
		}
		sent = changes.At
	}
	return ctx.Err()
}
