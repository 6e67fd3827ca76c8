package check

import (
	"context"
	"fmt"
	"slices"

	"farsnap/internal/worker/keep"
	"farsnap/internal/worker/warm"
)

// keepRounds is how many rounds of other faults a rule goes through.
const keepRounds = 3

// keepThrough makes a rule, and checks it after each of some rounds of the faults that overlap.
// The rule lasts only that long, since other faults need their files cold.
func (r *rig) keepThrough(ctx context.Context, _ string) (func() error, error) {
	err := r.await(ctx, healTimeout, func(ctx context.Context) error { return r.asOperator(ctx, nil, "keep", smallTree) })
	for round := 0; round < keepRounds && err == nil; round++ {
		var some []fault
		for _, i := range r.rand.Perm(len(r.overlapping)) {
			if f := r.overlapping[i]; len(some) < mostAtOnce/2 && !slices.ContainsFunc(some, f.excludes) {
				some = append(some, f)
			}
		}
		if round == 0 { // The stores must lose something.
			some = append(slices.DeleteFunc(some, func(f fault) bool { return f.lossy }), fault{name: "wipe", targets: []string{"store"}, lossy: true, do: (*rig).wipe})
		}
		if err := r.round(ctx, some); err != nil {
			return nil, err
		} else if err := r.settle(ctx); err != nil {
			return nil, err
		}
		err = r.await(ctx, healTimeout, r.isKept)
	}
	if err == nil {
		err = r.removeRule(ctx)
	}
	if err != nil {
		r.record.note(event{Kind: unkept, Who: "the rule", What: err.Error()})
	}
	return nil, ctx.Err()
}

func (r *rig) asOperator(ctx context.Context, report any, args ...string) error {
	return r.lab.Program().Run(ctx, r.lab.Config("catalog-0"), report, args...)
}

// isKept returns nil if the rule says so, and none of its files in the head is cold after an eviction of them all.
func (r *rig) isKept(ctx context.Context) error {
	var rules keep.Report
	var files warm.Report
	if err := r.asOperator(ctx, &rules, "keep", "--list", "--wait"); err != nil {
		return err
	} else if len(rules.Rules) != 1 {
		return fmt.Errorf("the rules are %v", rules.Rules)
	} else if err := r.asOperator(ctx, &files, "evict", smallTree); err != nil {
		return err
	} else if files.KeptBytes != files.Bytes || files.Bytes == 0 {
		return fmt.Errorf("%d of its %d bytes are kept", files.KeptBytes, files.Bytes)
	}
	r.say("  all %d bytes of the rule are kept in snapshot %d", files.Bytes, rules.Snapshot)
	return nil
}

// removeRule returns once most of its files can be evicted. Clients may read the others again.
func (r *rig) removeRule(ctx context.Context) error {
	// One try has all of the time. If it were cut short after it had done its work, the next would find no rule.
	removing, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if err := r.asOperator(removing, nil, "keep", "--remove", smallTree); err != nil {
		return err
	}
	return r.await(ctx, healTimeout, func(ctx context.Context) error {
		var files warm.Report
		if err := r.asOperator(ctx, &files, "evict", smallTree); err != nil || files.KeptBytes < files.Bytes/2 {
			return err
		}
		return fmt.Errorf("it is removed, and %d of its %d bytes can't be evicted", files.KeptBytes, files.Bytes)
	})
}
