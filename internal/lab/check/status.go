package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"farsnap/internal/lab"
)

// noticeTime is how long status may take to name what is down. A silent connection takes 20 s.
const noticeTime = time.Minute

// problems returns what `farsnap status` says with a worker's config, or a node's if the lab has no agent.
func (r *rig) problems(ctx context.Context) (problems []string, err error) {
	config := r.lab.WorkerConfig(0)
	if r.leftOut[mounts] != "" {
		config = r.lab.Config("catalog-0")
	}
	status, err := r.lab.Program().Status(ctx, config)
	for _, p := range status.Problems {
		problems = append(problems, p.What)
	}
	return problems, err
}

// outage takes away a store, a catalog node and the source, until status names all three.
func (r *rig) outage(ctx context.Context, store string) (func() error, error) {
	down := []string{store, r.pick([]string{"catalog"}, nil), r.taker()}
	var err error
	for _, who := range down {
		if r.rand.IntN(2) == 0 {
			err = errors.Join(err, r.kill(who))
		} else {
			err = errors.Join(err, r.lab.Pause(who))
		}
	}
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if err := r.await(ctx, noticeTime, func(ctx context.Context) error {
		problems, err := r.problems(ctx)
		for _, who := range down {
			if !slices.ContainsFunc(problems, func(p string) bool { return saysDown(p, who) }) {
				err = errors.Join(err, fmt.Errorf("%s is down, and the problems are %q", who, problems))
			}
		}
		return err
	}); err != nil {
		r.record.note(event{Kind: misreported, Who: "status", What: err.Error()})
	}
	r.say("  status named %v after %.1f s", down, time.Since(began).Seconds())
	return func() error { return r.lab.Resume(lab.All) }, nil
}

func saysDown(problem, who string) bool {
	if lab.KindOf(who) == lab.Reader {
		who = lab.Source
	}
	return strings.Contains(problem, who) && slices.ContainsFunc([]string{"answer", "reach", "silent"}, func(word string) bool { return strings.Contains(problem, word) })
}

// awaitCleanStatus comes when every fault has healed and every job has ended.
func (r *rig) awaitCleanStatus(ctx context.Context) {
	if r.done[damagedCache] { // Status rightly names the damage that a restart has left.
		if err := r.eraseCache("worker-0"); err != nil {
			r.say("%v", err)
		}
	}
	if err := r.await(ctx, healTimeout, func(ctx context.Context) error {
		problems, err := r.problems(ctx)
		if len(problems) > 0 {
			err = fmt.Errorf("nothing is broken, and the problems are %q", problems)
		}
		return err
	}); err != nil {
		r.record.note(event{Kind: misreported, Who: "status", What: err.Error()})
	}
}
