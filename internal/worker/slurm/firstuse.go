package slurm

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

// After a restore the destination may have forgotten a job's pin, and then makes one only for a job that
// had no view before. Slurm's controller knows that, and is asked only once the destination has refused.

// unstartedNote, in a job's AdminComment, comes before its number of restarts if farsnap made all of them for want of a view.
const unstartedNote = "farsnap:unstarted="

// refusedNote comes before a time at which an array's task still had no view. It tells the other tasks that this one only waits.
const refusedNote = "farsnap:refused="

var (
	notedUnstarted = regexp.MustCompile(unstartedNote + `(\d+)`)
	notedRefused   = regexp.MustCompile(refusedNote + `(\d+)`)
)

func nameMayBeLost(err error) bool {
	return err != nil && strings.Contains(err.Error(), pb.NamesUnknown)
}

// borrowPastRestore asks a second time, with the job's first use, if the destination may have lost its own pin.
func (s *step) borrowPastRestore(ctx context.Context, cfg *config.Config, options Options) (*pb.ViewGrant, *os.File, error) {
	grant, tree, err := s.borrow(ctx, cfg, options, 0)
	if !nameMayBeLost(err) || s.submitted.pinName() != s.submitted.Own {
		return grant, tree, err
	}
	firstUse, pending, err := s.firstUse(ctx, s.submitted.Own)
	if err != nil {
		return nil, nil, outageError{err}
	}
	if grant, tree, err = s.borrow(ctx, cfg, options, firstUse); pending && nameMayBeLost(err) {
		err = outageError{err}
	}
	return grant, tree, err
}

// task is a job, or one task of an array.
type task struct {
	id, state string
	started   int64 // its latest run, in Unix seconds
	submitted int64 // by the controller's clock; 0 once a requeue has replaced that time
	refused   int64 // see refusedNote
	ranBefore bool  // an earlier run may have had a view
	lone      bool  // it has one node and no script, so its step 0 is the first to ask for a view
}

// readTasks lists a job or all tasks of an array. The controller soon forgets those that have finished.
func readTasks(ctx context.Context, id string) ([]task, error) {
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--states=all", "--array", "--jobs="+id,
		"--Format=JobID: ,State: ,RestartCnt: ,SubmitTime: ,StartTime: ,BatchFlag: ,NumNodes: ,admin_comment:"+endOfComment)
	var tasks []task
	for line := range strings.SplitSeq(output, endOfComment+"\n") {
		var t task
		var restarts, submitted, started, script, nodes string
		if _, err := fmt.Sscan(line, &t.id, &t.state, &restarts, &submitted, &started, &script, &nodes); err == nil {
			note := notedUnstarted.FindStringSubmatch(line)
			t.ranBefore = restarts != "0" && (note == nil || note[1] != restarts)
			t.started, _ = strconv.ParseInt(started, 10, 64) // One that waits has "N/A".
			if note := notedRefused.FindStringSubmatch(line); note != nil {
				t.refused, _ = strconv.ParseInt(note[1], 10, 64)
			}
			if restarts == "0" {
				t.submitted, _ = strconv.ParseInt(submitted, 10, 64)
			}
			t.lone = script == "0" && nodes == "1"
			tasks = append(tasks, t)
		}
	}
	return tasks, err
}

// noteUnstarted comes before a job is requeued without having had a view.
func noteUnstarted(ctx context.Context, id string, job queued) error {
	tasks, err := readTasks(ctx, job.handle)
	for _, t := range tasks {
		if t.id == id && !t.ranBefore {
			return addComment(ctx, id, job, fmt.Sprint(unstartedNote, job.restarts+1))
		}
	}
	return err
}

// firstUse returns a time before which the job had no view, or 0 if it may have had one at any time.
// It is pending if that rests only on other tasks which are running, and may be waiting for a view too.
func (s *step) firstUse(ctx context.Context, own string) (unix int64, pending bool, err error) {
	job, err := findJob(ctx, s.job)
	if err != nil {
		return 0, false, err
	}
	inArray, id, missing := job.handle != s.job, s.job, 1
	if inArray {
		id = fmt.Sprint(job.leader)
		missing, _ = strconv.Atoi(s.env[taskCountVariable]) // Without it, no list is known to be whole.
	}
	tasks, err := readTasks(ctx, id)
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return !inArray && t.id != s.job }) // Other components of a heterogeneous job start with this one.
	unix, finished, submitted := pb.JustNow, false, int64(0)
	for _, t := range tasks {
		submitted = max(submitted, t.submitted)
	}
	for _, t := range tasks {
		switch missing--; {
		case t.ranBefore && own == job.pin: // Each run of a scrontab entry has a pin of its own.
			return submitted, false, nil
		case t.id == s.job && s.batch && inArray && t.refused < t.started:
			err = addComment(ctx, s.job, job, fmt.Sprint(refusedNote, time.Now().Unix()))
		case t.state == "PENDING" || t.id == s.job && (s.batch || s.first && t.lone):
		default:
			unix, finished = min(unix, max(t.started, t.refused)), finished || t.state != "RUNNING" && t.state != "COMPLETING"
		}
	}
	if missing != 0 {
		return submitted, false, err
	}
	return unix, s.batch && !finished, err
}
