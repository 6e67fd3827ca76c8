package slurm

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
)

// do runs Slurm's commands for the job.
func (j *tended) do(ctx context.Context, commands func(id string) error) error {
	if err := j.commands.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.commands.Release(1)
	return commands(fmt.Sprint(j.leader))
}

// finishedTasks is how scontrol ends when it has changed all of a job that is still in the queue.
var finishedTasks = regexp.MustCompile(`\): (Job has already finished for job \d+|(\S+: (No error|Job has already finished) ?)+)$`)

// change is do for commands that alter the job. An array's tasks that have ended refuse those, and the others don't.
func (j *tended) change(ctx context.Context, commands func(id string) error) error {
	if err := j.do(ctx, commands); err != nil && !finishedTasks.MatchString(err.Error()) {
		return err
	}
	return nil
}

func (j *tended) mark(ctx context.Context, mark string) error {
	return j.change(ctx, func(id string) error { return addComment(ctx, id, queued{handle: id}, mark) })
}

func (j *tended) release(ctx context.Context) error {
	return j.change(ctx, func(id string) error {
		records, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=SubmitTime: ,LastSchedEval: ,RestartCnt: ,Reason: ")
		if err == nil && hasOnlyItsFirstHold(records) {
			_, err = command(ctx, "scontrol", "release", id)
		}
		return err
	})
}

// toldText is farsnap's part of a job's Comment. It follows the user's own.
var toldText = regexp.MustCompile(`(?s) ?\[farsnap: (.*)\]$`)

// maxCommentBytes is Slurm's limit.
const maxCommentBytes = 1024

// tell puts a text in the job's Comment, in place of the last. One that is empty, or has no room, leaves the Comment as the user wrote it.
func (j *tended) tell(ctx context.Context, text string) error {
	return j.change(ctx, func(id string) error {
		old, err := readComment(ctx, id)
		comment := toldText.ReplaceAllString(old, "")
		if told := strings.TrimPrefix(comment+" [farsnap: "+text+"]", " "); text != "" && len(told) <= maxCommentBytes {
			comment = told
		}
		if err == nil && comment != old {
			_, err = command(ctx, "scontrol", "update", "JobId="+id, "Comment="+comment)
		}
		return err
	})
}

// sayWhy is tell for a wait, which goes on if that fails.
func (j *tended) sayWhy(ctx context.Context, text string) {
	if text == j.said {
		return
	}
	j.said = text
	if err := j.tell(ctx, text); err != nil && ctx.Err() == nil {
		slog.Warn("can't tell a job why it waits", "job", j.leader, "error", err)
	}
}

// conclude ends a wait. It leaves a text for the job's start to repeat, and a mark, unless they are empty.
func (j *tended) conclude(ctx context.Context, text, mark string) error {
	if err := j.tell(ctx, text); err != nil {
		return err
	}
	if j.said = ""; mark == "" {
		return nil
	}
	return j.mark(ctx, mark)
}

// withdraw takes back what sayWhy has said to a job that has started or ended without waiting.
func (j *tended) withdraw(ctx context.Context) {
	if j.said != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
		defer cancel()
		_ = j.tell(ctx, "") // Slurm refuses for one that has ended.
	}
}

// readTold returns what tell has left, if anything.
func readTold(ctx context.Context, id string) string {
	comment, _ := readComment(ctx, id) // The caller has a text of its own.
	if told := toldText.FindStringSubmatch(comment); told != nil {
		return told[1]
	}
	return ""
}

// readComment returns that of the job's first task or component.
func readComment(ctx context.Context, id string) (string, error) {
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=comment:"+endOfComment)
	if comment, _, _ := strings.Cut(output, endOfComment); comment != "(null)" {
		return comment, err
	}
	return "", err
}

// readMarks returns the AdminComments of all the job's tasks or components.
func readMarks(ctx context.Context, id string) (string, error) {
	return command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=admin_comment: ")
}

// hasOnlyItsFirstHold reads the records of a job's tasks or components. Root could lift an administrator's hold too, or a later
// one of the user's. Slurm's schedulers pass over a held job, so one that they have looked at since its submission was released.
func hasOnlyItsFirstHold(records string) bool {
	for line := range strings.Lines(records) {
		var submitted, considered, restarts int64
		_, _ = fmt.Sscan(line, &submitted, &considered, &restarts)                               // Without that proof, no job is left held.
		if strings.Contains(line, "JobHeldUser") && (considered > submitted+1 || restarts > 0) { // A submission reads the clock for each.
			return false
		}
	}
	return strings.Contains(records, "JobHeldUser") && !strings.Contains(records, "JobHeldAdmin")
}
