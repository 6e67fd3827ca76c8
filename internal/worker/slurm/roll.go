package slurm

import (
	"context"
	"fmt"
	"strings"
	"time"

	"farsnap/internal/worker/results"
)

// rollPatience is how long a name may take to show, once its node's prolog has ended.
const rollPatience = 5 * time.Second

type rollCall struct {
	Roll  results.Roll
	Nodes []string
}

type absence struct {
	Nodes []string
	From  results.Dir
}

// caller calls the roll until it is whole, for rollPatience at most.
var caller = defineErrand("farsnap-call-roll", false, func(c rollCall) (a absence, err error) {
	const longestPause = time.Second
	for began, pause := time.Now(), 10*time.Millisecond; ; pause = min(2*pause, longestPause) {
		if a.Nodes, a.From, err = c.Roll.Call(c.Nodes); err != nil || len(a.Nodes) == 0 || time.Since(began) > rollPatience {
			return a, err
		}
		time.Sleep(pause)
	}
})

// callRoll fails unless all the job's nodes share its directories.
func (s *step) callRoll(ctx context.Context, roll results.Roll) error {
	for {
		nodes, inProlog, err := listNodes(ctx, s.job)
		if err != nil {
			return outageError{err}
		}
		absent, err := caller.run(ctx, s.borrower, rollCall{roll, nodes})
		if err != nil || len(absent.Nodes) == 0 {
			return err
		}
		names := strings.Join(absent.Nodes, ",")
		if deadline, _ := ctx.Deadline(); inProlog && time.Until(deadline) < 2*rollPatience {
			return outageError{fmt.Errorf("%.200s has yet to run the job's prolog", names)}
		} else if !inProlog {
			return fmt.Errorf("%s doesn't share %.300q with %.200s; give a directory that you can write on a file system that all the job's nodes mount", roll.Node, absent.From.Path, names)
		}
	}
}

// listNodes returns those of all a job's components, and whether the controller still waits for the prolog of any.
func listNodes(ctx context.Context, id string) (nodes []string, inProlog bool, _ error) {
	job, err := findJob(ctx, id)
	if err != nil {
		return nil, false, err
	}
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+job.whole(), "--Format=NodeList: ,Reason: ")
	var lists []string
	for line := range strings.Lines(output) {
		list, reason, _ := strings.Cut(line, " ")
		lists, inProlog = append(lists, list), inProlog || strings.TrimSpace(reason) == "Prolog"
	}
	if err == nil {
		output, err = command(ctx, "scontrol", "show", "hostnames", strings.Join(lists, ","))
	}
	if nodes = strings.Fields(output); err == nil && len(nodes) == 0 {
		err = fmt.Errorf("squeue lists no nodes for job %s", id)
	}
	return nodes, inProlog, err
}
