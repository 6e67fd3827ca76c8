package keep

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A rule is counted before it enters the state, beside any that it would replace. So a refusal changes nothing.
// Such a trial fetches nothing, and lasts while its caller keeps asking.

const trialPatience, trialMemory = 500 * time.Millisecond, 10 * time.Second

var errCounting = status.Error(codes.Aborted, "the rules are still being counted; call again")

func (r *rule) onTrial() bool { return !r.asked.IsZero() }

// matchesAs reports that the rule has the files which another version of it, with those paths, would have.
func (r *rule) matchesAs(other *pb.Rule, packed []byte) bool {
	return bytes.Equal(packed, r.packed) && other.Fixed == r.Fixed && slices.Equal(other.Gids, r.Gids) && bytes.Equal(other.SourcePath, r.SourcePath)
}

// allLocked returns the rules, and then the trials.
func (t *term) allLocked() []*rule { return slices.Concat(t.ordered, t.trials) }

// versionsLocked is allLocked with each trial put behind the first that has its key.
func (t *term) versionsLocked() (all [][]*rule) {
	if len(t.trials) == 0 {
		return slices.Collect(slices.Chunk(t.ordered, 1))
	}
	places := map[string]int{}
	for _, r := range t.allLocked() {
		if i, known := places[r.key]; known {
			all[i] = append(all[i], r)
		} else {
			places[r.key], all = len(all), append(all, []*rule{r})
		}
	}
	return all
}

// trialsByKey finds the trial of a version.
type trialsByKey map[string][]*rule

func (t *term) trialsLocked() trialsByKey {
	byKey := trialsByKey{}
	for _, r := range t.trials {
		byKey[r.key] = append(byKey[r.key], r)
	}
	return byKey
}

func (trials trialsByKey) of(key string, version *pb.Rule, packed []byte) *rule {
	if i := slices.IndexFunc(trials[key], func(r *rule) bool { return r.matchesAs(version, packed) }); i >= 0 {
		return trials[key][i]
	}
	return nil
}

// try returns nil if all of the rules fit, and errCounting if it can't tell yet.
func (t *term) try(ctx context.Context, put []*pb.Rule) error {
	var trials []*rule
	t.mu.Update(func() { trials = t.beginTrialsLocked(put) })
	monitor.Signal(t.wake)
	unfit := func(r *rule) bool { return r.unfit != nil || r.removed }
	counting := func(r *rule) bool { return !r.counted() }
	if !t.mu.AwaitFor(ctx, trialPatience, func() bool { return slices.ContainsFunc(trials, unfit) || !slices.ContainsFunc(trials, counting) }) {
		return errCounting
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(trials, unfit)
	if i < 0 {
		return nil
	}
	for _, r := range trials {
		if r.onTrial() {
			r.asked = time.Now().Add(-trialMemory)
		}
	}
	t.endTrialsLocked()
	if trials[i].removed {
		return status.Errorf(codes.FailedPrecondition, "made no new rule, since %.300q has been removed meanwhile", trials[i].Name)
	}
	return status.Errorf(codes.FailedPrecondition, "made no new rule, since %s; %s", trials[i].unfit.What, trials[i].unfit.Remedy)
}

// beginTrialsLocked returns the trial of each of the rules that would change anything.
func (t *term) beginTrialsLocked(put []*pb.Rule) (trials []*rule) {
	t.asked = time.Now()
	begun := t.trialsLocked()
	for _, given := range put {
		key := given.Key()
		if live := t.rules[key]; live != nil && live.unfit == nil && live.outgrown == nil && live.matchesAs(given, given.Paths) {
			continue
		}
		r := begun.of(key, given, given.Paths)
		if r == nil {
			r = &rule{Rule: proto.CloneOf(given), key: key, packed: given.Paths}
			r.Paths, r.Made = nil, math.MaxInt64
			t.trials = append(t.trials, r)
		}
		r.asked, trials = t.asked, append(trials, r)
	}
	return trials
}

// endTrialsLocked drops those that have become rules, and those that nobody waits for.
func (t *term) endTrialsLocked() {
	t.trials = slices.DeleteFunc(t.trials, func(r *rule) bool {
		over := time.Since(r.asked) >= trialMemory
		if over && r.onTrial() {
			t.forget(r)
		}
		return over
	})
}

// removeTrials fails those that have the keys of these rules.
func (t *term) removeTrials(gone []*pb.Rule) {
	t.mu.Update(func() {
		trials := t.trialsLocked()
		for _, rule := range gone {
			for _, r := range trials[rule.Key()] {
				r.removed = true
			}
		}
	})
}

// listTrialsLocked adds what is being counted to a user's list. A trial that would replace a rule doesn't show by its name.
func (t *term) listTrialsLocked(reply *pb.RulesReply, uid uint32, stored map[string]*pb.Rule) {
	listed := map[string]bool{}
	for _, r := range t.trials {
		if r.Owner.GetUid() == uid {
			reply.TriedFiles, reply.TriedBytes = reply.TriedFiles+r.total.files, reply.TriedBytes+r.distinct().bytes
		} else if uid != 0 {
			continue
		}
		if stored[r.key] == nil && !listed[r.key] && r.unfit == nil && !r.removed {
			reply.Rules, listed[r.key] = append(reply.Rules, r.report()), true
		}
	}
}
