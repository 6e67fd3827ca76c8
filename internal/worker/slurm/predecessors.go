package slurm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/layer"
)

// A killed job's writes are copied out by its epilog, while it is COMPLETING. By then its srun has returned, and Slurm has
// started the next job of a singleton chain or a throttled array. So a job waits for those that have its directory.
const (
	// keepsNote, in a job's AdminComment, comes before a hash of its directory, or 0 once no copy is due.
	keepsNote = "farsnap:keeps="
	// inodeNote follows it, and goes with it. It has the directory's inode number, which all paths to that share. The device differs between nodes.
	// The path counts too, since some file systems make up their numbers on each node.
	inodeNote           = "farsnap:inode="
	predecessorInterval = 2 * time.Second
	// epilogSlack is for a job that has outlived KillWait, until its copy has locked the directory.
	epilogSlack = 15 * time.Second
	// runPatience is the longest --start-timeout that a site should give its jobs.
	runPatience = 2 * time.Minute
	clockSlack  = 5 // seconds, between this machine and the controller
)

var killWaitSetting = regexp.MustCompile(`(?m)^KillWait\s*= (\d+)`)

// listed is a job as the wait for predecessors sees it. A time that Slurm doesn't know is 0.
type listed struct {
	id, state  string
	hasFailed  bool // Its exit code is other than 0, so its script or srun is known to have ended.
	start, end int64
	notes      []string
}

// owesCopy reports whether the job has any of a directory's notes, and may have writes left to copy there.
func (j listed) owesCopy(notes []string) bool {
	return !slices.Contains(j.notes, keepsNote+"0") && slices.ContainsFunc(notes, func(note string) bool { return slices.Contains(j.notes, note) })
}

func notesOf(dir string, inode uint64) []string {
	notes := []string{fmt.Sprint(keepsNote, xxh3.HashString(filepath.Clean(dir)))}
	if inode != 0 {
		notes = append(notes, fmt.Sprint(inodeNote, inode))
	}
	return notes
}

func listJobs(ctx context.Context, filter ...string) (jobs []listed, _ error) {
	const format = "--Format=JobID:|,State:|,exit_code:|,StartTime:|,EndTime:|,admin_comment:" + endOfComment
	output, err := command(ctx, "squeue", append([]string{"--all", "--local", "--noheader", format}, filter...)...)
	for text := range strings.SplitSeq(output, endOfComment+"\n") {
		if fields := strings.SplitN(text, "|", 6); len(fields) == 6 {
			job := listed{id: fields[0], state: fields[1], hasFailed: strings.Trim(fields[2], "0:") != "", notes: strings.Split(fields[5], ",")}
			_, _ = fmt.Sscan(fields[3], &job.start)
			_, _ = fmt.Sscan(fields[4], &job.end)
			jobs = append(jobs, job)
		}
	}
	return jobs, err
}

// awaitPredecessors comes before a job's first step on this node. It has a timeout of its own, since the copy in may need all of the next.
func (s *step) awaitPredecessors(ctx context.Context, cfg *config.Config, timeout time.Duration) error {
	r, err := loadRecord(cfg, s.job)
	dir := string(r.Writable.Dir)
	if err != nil || r.Own != "" || dir == "" || dir == os.DevNull {
		return nil //nolint:nilerr // The step reads the record again, and says what is wrong.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if s.place, err = findPlace(ctx, dir, s.borrower); err != nil {
		return err
	}
	for {
		earlier, failure := s.findPredecessor(ctx, notesOf(dir, s.place.Inode))
		if failure == nil && earlier == "" {
			return nil
		} else if failure == nil {
			err = fmt.Errorf("job %s has ended, but is still completing, and %q may lack its writes until then", earlier, dir)
		} else if err == nil || ctx.Err() == nil { // An attempt that was cut short says less.
			err = failure
		}
		if !monitor.Sleep(ctx, predecessorInterval) {
			return outageError{err}
		}
	}
}

// findPredecessor gives this job the notes, and returns a job with one of them which ended before this one began, and is completing.
func (s *step) findPredecessor(ctx context.Context, notes []string) (id string, _ error) {
	own, err := listJobs(ctx, "--jobs="+s.job)
	i := slices.IndexFunc(own, func(job listed) bool { return job.id == s.job })
	if i < 0 || own[i].state == "COMPLETING" {
		return "", err
	} else if slices.ContainsFunc(notes, func(note string) bool { return !slices.Contains(own[i].notes, note) }) {
		markJob(ctx, s.job, strings.Join(notes, ","))
	}
	return s.findCompleting(ctx, notes, own[i].start)
}

// findCompleting returns another job of the user's with one of the notes, which had ended by start.
func (s *step) findCompleting(ctx context.Context, notes []string, start int64) (id string, _ error) {
	others, err := listJobs(ctx, fmt.Sprint("--user=", s.borrower.Uid), "--states=COMPLETING")
	for _, job := range others {
		if job.end == 0 && s.batch { // A requeue has taken its end.
			job.end = start
		}
		if job.id == s.job || job.end == 0 || job.end > start || !job.owesCopy(notes) {
			continue
		} else if job.hasFailed {
			return job.id, nil
		}
		// Its node may be paused or cut off, which Slurm notices only after minutes. That mustn't stop a rerun.
		if killWait, err := readKillWait(ctx); err != nil || time.Since(time.Unix(job.end, 0)) < killWait+epilogSlack {
			return job.id, err
		}
	}
	return "", err
}

// AwaitCompleting is awaitPredecessors for `farsnap run`. It asks only about a directory that a Slurm job has had,
// and goes on if this machine can't reach a controller, since `run` must work without one.
func AwaitCompleting(ctx context.Context, dir string, advice io.Writer) error {
	var stat unix.Stat_t
	if dir == "" || unix.Access(filepath.Join(dir, layer.SlurmMark), unix.F_OK) != nil || unix.Stat(dir, &stat) != nil {
		return nil //nolint:nilerr // The copy in says what is wrong.
	}
	s := &step{batch: true, borrower: &pb.Borrower{Uid: uint32(os.Getuid())}}
	if os.Getenv("SLURMD_NODENAME") != "" { // A step mustn't wait for its own job. The shell of `salloc` is no step, and outlives its job.
		s.job = os.Getenv("SLURM_JOB_ID")
	}
	ctx, cancel := context.WithTimeout(ctx, runPatience)
	defer cancel()
	for start, awaited := time.Now().Unix()+clockSlack, ""; ; {
		asking, cancel := context.WithTimeout(ctx, requeueTimeout)
		earlier, err := s.findCompleting(asking, notesOf(dir, stat.Ino), start)
		cancel()
		if earlier == "" && (err == nil || awaited == "") {
			if err != nil && !errors.Is(err, exec.ErrNotFound) {
				fmt.Fprintf(advice, "farsnap: %q may lack the writes of a Slurm job that is still completing: %v\n", dir, err)
			}
			return nil
		} else if earlier != "" && earlier != awaited {
			awaited = earlier
			fmt.Fprintf(advice, "farsnap: waiting for Slurm's job %s, which is completing, to copy its writes to %q\n", earlier, dir)
		}
		if !monitor.Sleep(ctx, predecessorInterval) {
			return fmt.Errorf("--writable=%q: Slurm's job %s is still completing, and it may lack that job's writes; try again once the job has left `squeue`", dir, awaited)
		}
	}
}

func readKillWait(ctx context.Context) (time.Duration, error) {
	output, err := command(ctx, "scontrol", "show", "config")
	seconds := 30 // Slurm's default
	if match := killWaitSetting.FindStringSubmatch(output); match != nil {
		seconds, _ = strconv.Atoi(match[1])
	}
	return time.Duration(seconds) * time.Second, err
}

// isLastWriter reports whether this step is a script that leaves no other step running, on the job's only node.
func (s *step) isLastWriter(ctx context.Context, cfg *config.Config) bool {
	if r, err := loadRecord(cfg, s.job); err != nil || !s.batch || r.Nodes != 1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	steps, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--steps", "--jobs="+s.job, "--format=%i")
	return err == nil && !slices.ContainsFunc(strings.Fields(steps), func(id string) bool {
		return !strings.HasSuffix(id, ".batch") && !strings.HasSuffix(id, ".extern")
	})
}
