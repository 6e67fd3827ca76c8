package slurm

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// submittedNote, in a job's AdminComment, comes before the time that the job's tie has.
const submittedNote = "farsnap:submitted="

var notedTime = regexp.MustCompile(submittedNote + `(\d+)`)

var errDoubtfulTie = errors.New("can't tell whether the pin of this job's id is its own or an earlier job's: it was submitted without the plug-in " +
	"and requeued, and its AdminComment lacks `" + submittedNote + "`; submit it again")

// submitted is what the controller knows of a time of submission.
type submitted struct {
	unix  uint64
	known bool
}

// unseenSubmission returns the time of a job that the plug-in didn't see submitted. A requeue
// replaces Slurm's own, so the script's step notes it in the job before it asks for a pin.
func (s *step) unseenSubmission(ctx context.Context, cfg *config.Config, job queued) (uint64, error) {
	id := s.job
	if job.handle == id { // It is in no array. A heterogeneous job's components each have their own time.
		id = fmt.Sprint(job.leader)
	}
	found, err := readSubmitted(ctx, id, 0)
	if err == nil && !found.known {
		found.unix, err = lostSubmission(ctx, cfg, job)
	}
	if err == nil && s.batch { // A note that was found may be another task's.
		err = addComment(ctx, s.job, job, fmt.Sprint(submittedNote, found.unix))
	}
	return found.unix, err
}

// lostSubmission is for a requeued job with no note. Either its script has never started, or a site's
// own scripts have replaced the note. It returns the time of another task of its array, or else 0,
// which joins any tie of the job's id. So there must be none.
func lostSubmission(ctx context.Context, cfg *config.Config, job queued) (uint64, error) {
	s, err := site.FromConfig(cfg)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	ties, err := s.Control().Jobs(ctx, &pb.Empty{})
	if err != nil {
		return 0, err
	}
	// This comes second, since a task's note comes before its tie.
	found, err := readSubmitted(ctx, fmt.Sprint(job.leader), 0)
	if err != nil || found.known {
		return found.unix, err
	}
	for tied := range ties.PinIds {
		if own, _ := pb.SplitJob(tied); own == job.pin {
			return 0, errDoubtfulTie
		}
	}
	return 0, nil
}

// readSubmitted takes a note, or else Slurm's time after just so many restarts. For the id of an
// array, any task's will do.
func readSubmitted(ctx context.Context, id string, restarts uint64) (submitted, error) {
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--states=all", "--jobs="+id,
		"--Format=JobID: ,ArrayJobID: ,RestartCnt: ,SubmitTime: ,admin_comment: ")
	if err != nil {
		return submitted{}, err
	}
	return parseSubmitted(output, id, restarts)
}

func parseSubmitted(output, id string, restarts uint64) (submitted, error) {
	if note := notedTime.FindStringSubmatch(output); note != nil {
		unix, err := strconv.ParseUint(note[1], 10, 64)
		return submitted{unix: unix, known: true}, err
	}
	for line := range strings.Lines(output) {
		var job, array string
		var count, unix uint64
		if _, err := fmt.Sscan(line, &job, &array, &count, &unix); err == nil && (job == id || array == id) && count == restarts {
			return submitted{unix: unix, known: true}, nil
		}
	}
	return submitted{}, nil
}
