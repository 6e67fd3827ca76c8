package slurm

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

// A job's inputs are a rule of `keep`, which its user's jobs with the same paths share. Its name says that it is the sweep's, to remove when the last has ended.

// listTimeout keeps an outage of the destination from delaying the look at the queue.
const listTimeout = 3 * time.Second

func rulePrefix(cluster string) []byte { return []byte("slurm-inputs/" + cluster + "/") }

// inputOf names the rule for a job's inputs, if it has any.
func inputOf(cluster string, job *tended) *pb.Input {
	if !needsTending(job.env) || job.env[warmVariable] == "" {
		return nil
	}
	return &pb.Input{Uid: job.uid, Name: fmt.Appendf(rulePrefix(cluster), "%016x", xxh3.HashString(job.env[warmVariable]))}
}

// listRules returns nil in an outage. The next look tries again.
func (t *tender) listRules(ctx context.Context) *pb.RulesReply {
	t.mu.Update(func() { t.line.listedAt = time.Now() })
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	rules, _ := pb.NewRulesClient(t.site).List(ctx, &pb.RulesRequest{}, grpc.MaxCallRecvMsgSize(pb.RuleStateBytes))
	return rules
}

// dropRules removes those that no job needs any more.
func (t *tender) dropRules(ctx context.Context, rules *pb.RulesReply) error {
	if rules == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for _, some := range t.sortRules(rules) {
		_, err := pb.NewRulesClient(t.site).Change(ctx, &pb.RuleChange{Seen: rules.Revision, Remove: some})
		if status.Code(err) == codes.Aborted { // A job of that user may have come to need one.
			continue
		} else if err != nil {
			return fmt.Errorf("end the protection of finished jobs' inputs: %w", err)
		}
		t.mu.Update(func() {
			for _, rule := range some {
				t.line.forget(rule.Key())
			}
		})
	}
	return nil
}

// sortRules notes which of the sweep's rules exist, and returns those that should go, by user.
func (t *tender) sortRules(rules *pb.RulesReply) (unneeded map[uint32][]*pb.Rule) {
	t.mu.Lock()
	defer t.mu.Unlock()
	firstJobs, exists := map[string]uint64{}, map[string]bool{}
	for id, job := range t.jobs {
		if job.input != nil && !job.lapsed {
			key := job.input.RuleKey()
			firstJobs[key] = min(id, cmp.Or(firstJobs[key], id))
		}
	}
	unneeded = map[uint32][]*pb.Rule{}
	for _, r := range rules.Rules {
		if !bytes.HasPrefix(r.Rule.Name, rulePrefix(t.cluster)) || r.Rule.Changed == 0 { // That one is on trial.
			continue
		}
		key, uid := r.Rule.Key(), r.Rule.Owner.GetUid()
		rule := cmp.Or(t.line.rules[key], &madeRule{uid: uid})
		t.line.rules[key], exists[key], rule.firstJob = rule, true, firstJobs[key]
		if rule.firstJob == 0 {
			unneeded[uid] = append(unneeded[uid], r.Rule)
		}
	}
	for key, rule := range t.line.rules {
		if !exists[key] && rule.made.Before(t.line.listedAt) {
			t.line.forget(key)
		}
	}
	t.line.listed = true
	return unneeded
}

func (l *line) forget(key string) {
	if rule := l.rules[key]; rule != nil {
		l.freed[rule.uid]++
		delete(l.rules, key)
	}
}

// room tells one state of a user's room from the next.
type room struct {
	listed bool
	freed  int
}

func (l *line) roomOf(uid uint32) room { return room{l.listed, l.freed[uid]} }

// roomMayCome reports whether a job that has found none should try again, when the rule of an earlier job of its user has ended.
func (l *line) roomMayCome(job *tended) bool {
	own := job.input.RuleKey()
	for key, rule := range l.rules {
		if rule.uid == job.uid && rule.firstJob < job.leader && key != own {
			return true
		}
	}
	return !l.listed || job.tried != l.roomOf(job.uid)
}
