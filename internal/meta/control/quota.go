package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A user gets a new pin only while they have fewer than are still free. So one user
// alone can have half of the room, and each who fills up leaves half of what they found.
// The room is larger for a Slurm job's own pin, and root may take every free pin.
const (
	maxPins = config.MostPins

	// maxGranting bounds a node's concurrent transactions that may make a pin. A commit
	// isn't conditional on the counts, which would make a burst commit one pin at a time,
	// so each of these can pass a limit by one.
	maxGranting = 128
)

// room is how many pins there may be before each kind is refused.
type room struct{ users, slurm, all int }

func (n *Node) room() room {
	all := cmp.Or(n.settings.MaxPins, maxPins)
	return room{users: all * 80 / 100, slurm: all * 95 / 100, all: all}
}

// withinShare gives the last eighth of the room out in small shares, or a dozen users could take it all.
func withinShare(own, total, room int) bool {
	free := room - total
	return own < free && (free > room/8 || own*32 < free)
}

func ownedPrefixOf(uid uint32) string { return fmt.Sprintf("%s%d/", ownedPrefix, uid) }

// admitPin returns an error if a user may have no more pins.
func (r room) admitPin(tx *quorum.Tx, uid uint32, forSlurm bool) error {
	total, limit := tx.Count(pinPrefix), r.users
	if forSlurm {
		limit = r.slurm
	}
	if total >= r.all {
		return status.Errorf(codes.ResourceExhausted,
			"the destination has %d pins, which is the limit; root can end a user's with `farsnap unpin --all --user USER`", total)
	}
	if own := tx.Count(ownedPrefixOf(uid)); uid != 0 && !withinShare(own, total, limit) {
		return status.Errorf(codes.ResourceExhausted, "you have %d of the destination's %d pins, which is your limit; "+
			"end some with `farsnap unpin --all --unrenewed 1h`, or give a job's workers one --pin", own, total)
	}
	return nil
}

// admitJob is admitPin for the ties of Slurm's jobs.
func admitJob(tx *quorum.Tx, uid uint32) error {
	if own, total := tx.Count(jobPrefix+pb.SlurmPrefixOf(uid)), tx.Count(jobPrefix); !withinShare(own, total, maxJobs) {
		return status.Errorf(codes.ResourceExhausted, "you have %d of the destination's %d started jobs, which is your limit; "+
			"let some finish, or check that `farsnap slurm sweep` is running", own, total)
	}
	return nil
}

// problems names the users who are refused new pins or jobs.
func (r room) problems(tx *quorum.Tx, live pinset.Set) (problems []*pb.Problem) {
	problem := func(remedy, format string, args ...any) {
		problems = append(problems, &pb.Problem{What: fmt.Sprintf(format, args...), Remedy: remedy})
	}
	// Below half of the room, everybody is within their share.
	if pins := live.Len(); pins >= r.users {
		problem("see `farsnap pins`, and end some with `farsnap unpin --all --user USER`",
			"the destination has %d pins, so users are refused new ones; Slurm's jobs are at %d, and root at %d", pins, r.slurm, r.all)
	} else if pins >= r.users/2 {
		owners := map[uint32]string{}
		for _, pin := range live.List() {
			owners[pin.Owner.GetUid()] = pin.Owner.GetUser()
		}
		for _, uid := range slices.Sorted(maps.Keys(owners)) {
			if own := tx.Count(ownedPrefixOf(uid)); uid != 0 && !withinShare(own, pins, r.users) {
				problem(fmt.Sprintf("end some with `farsnap unpin --all --user %d --unrenewed 1h`", uid),
					"user %q has %d of %d pins, and is refused new ones", owners[uid], own, pins)
			}
		}
	}
	if jobs := tx.Count(jobPrefix); jobs >= maxJobs/2 {
		counts := map[uint32]int{}
		for job := range quorum.List[pb.NamedPin](tx, jobPrefix) {
			uid, _ := pb.SplitName(job, 0)
			counts[uid]++
		}
		for _, uid := range slices.Sorted(maps.Keys(counts)) {
			if !withinShare(counts[uid], jobs, maxJobs) {
				problem("check that `farsnap slurm sweep` is running, or let some of those jobs finish",
					"uid %d has %d of %d started Slurm jobs, and is refused new ones", uid, counts[uid], jobs)
			}
		}
	}
	return problems
}
