// Package slurm gives each Slurm job one pin, and each of its steps a view of it.
//
// Attach runs on a compute node whenever a step starts. It takes the pin's name from
// Slurm's record of the job, never from the step, and the destination ties the job to
// the pin that its first step got. Sweep ends the pins of jobs that have left the queue,
// which an epilog can't do: none runs when a waiting job is cancelled.
package slurm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/rpc/pb"
)

// queueFormat has squeue print its fields whole, each followed by a space.
const queueFormat = "--Format=JobID: ,UserID: ,Cluster: ,ArrayJobID: ,ArrayTaskID: ,HetJobID: ,RestartCnt: ,State: ,PriorityLong: ,Nice: ,Reason: "

var (
	clusterSetting = regexp.MustCompile(`(?m)^ClusterName\s*= (\S+)$`)
	stateSetting   = regexp.MustCompile(`(?m)^StateSaveLocation\s*= (.+)$`)
	expirySetting  = regexp.MustCompile(`(?m)^AuthInfo\s*=.*\bcred_expire=(\d+)`)
	// A run keeps its CrontabSpec, but not CronJob, when its crontab is replaced.
	cronSetting = regexp.MustCompile(`(?m)^\s*(CronJob=Yes )?CrontabSpec=`)
)

// pinName names the pin of a job, or of the array or heterogeneous job that it leads.
func pinName(uid uint32, cluster string, job uint64) string {
	return fmt.Sprintf("%s%s/%d", pb.SlurmPrefixOf(uid), cluster, job)
}

// isJobPin reports whether that is the own pin of some job of the cluster, or of a run of one.
func isJobPin(name, cluster string) bool {
	var uid uint32
	var job, run uint64
	fields, _ := fmt.Sscanf(name, "slurm/%d/"+strings.ReplaceAll(cluster, "%", "%%")+"/%d.%d", &uid, &job, &run)
	own := pinName(uid, cluster, job)
	return fields >= 2 && (name == own || name == runPinName(own, run))
}

// runPinName names the pin of one run of a scrontab entry. Slurm keeps one job for
// the entry, and counts each run as a restart.
func runPinName(own string, restarts uint64) string { return fmt.Sprintf("%s.%d", own, restarts) }

// queued is a job that hasn't finished.
type queued struct {
	pin    string
	uid    uint32
	leader uint64 // its own id, or that of its array or heterogeneous job
	// handle names this job alone to scontrol. The id of an array's last task is
	// also the array's, and would stand for all of its tasks.
	handle   string
	restarts uint64
	state    string
	isTask   bool // of an array
	// leadsOthers says that it is a heterogeneous job's first component, whose handle stands for all.
	leadsOthers bool
	standing
}

// standing is a waiting job's place. A held job's priority is 0, so its nice value orders it among its user's.
type standing struct {
	priority, nice int64
	reason         string // its first word
}

// readQueue lists the jobs that haven't finished, by id.
func readQueue(ctx context.Context, filter ...string) (map[string]queued, error) {
	output, err := command(ctx, "squeue", append([]string{"--all", "--local", "--noheader", queueFormat}, filter...)...)
	if err != nil {
		return nil, err
	}
	return parseQueue(output)
}

func findJob(ctx context.Context, id string) (queued, error) {
	queue, err := readQueue(ctx, "--jobs="+id)
	job, listed := queue[id]
	if err == nil && !listed {
		err = fmt.Errorf("squeue doesn't list job %s", id)
	}
	return job, err
}

// parseQueue refuses the whole list for one odd line, since a job that is missing
// from it loses its pin.
func parseQueue(output string) (map[string]queued, error) {
	queue := map[string]queued{}
	for line := range strings.Lines(output) {
		var uid uint32
		var leader, restarts uint64
		var id, cluster, task, heterogeneous, state string
		if _, err := fmt.Sscan(line, &id, &uid, &cluster, &leader, &task, &heterogeneous, &restarts, &state); err != nil {
			return nil, fmt.Errorf("squeue printed %.100q, which this release of farsnap can't read (%w); check that it supports your Slurm", line, err)
		}
		job := queued{handle: id, restarts: restarts, state: state, isTask: task != "N/A"}
		if fields := strings.Fields(line); len(fields) > 8 { // No pin depends on these.
			_, _ = fmt.Sscan(strings.Join(fields[8:], " "), &job.priority, &job.nice, &job.reason)
		}
		if job.isTask {
			job.handle = fmt.Sprintf("%d_%s", leader, task)
		}
		if first, err := strconv.ParseUint(heterogeneous, 10, 32); err == nil && first != 0 { // else it is "N/A"
			leader, job.leadsOthers = first, heterogeneous == id
		}
		job.pin, job.uid, job.leader = pinName(uid, cluster, leader), uid, leader
		queue[id] = job
	}
	return queue, nil
}

// endOfComment follows a comment in squeue's output, since one may have several lines.
const endOfComment = "\x1e"

// addComment adds NAME=NUMBER to a job's AdminComment, in place of any earlier number. With `+=`, Slurm 22.05 would replace the comment.
func addComment(ctx context.Context, id string, job queued, mark string) error {
	name, _, _ := strings.Cut(mark, "=")
	earlier := regexp.MustCompile(name + `=\d+`)
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=JobID: ,admin_comment:"+endOfComment)
	if err != nil {
		return err
	}
	for listed := range strings.SplitSeq(output, endOfComment+"\n") {
		if comment, found := strings.CutPrefix(listed, id+" "); found && earlier.FindString(comment) == mark {
			return nil
		} else if found && earlier.MatchString(comment) {
			mark = earlier.ReplaceAllLiteralString(comment, mark)
		} else if found && comment != "" && comment != "(null)" {
			mark = comment + "," + mark
		}
	}
	if job.leadsOthers {
		job.handle += "+0"
	}
	_, err = command(ctx, "scontrol", "update", "JobId="+job.handle, "AdminComment="+mark)
	return err
}

// markJob comes before the plug-in fails a job. Without the mark the job fails too, but its srun may not.
func markJob(ctx context.Context, id, mark string) {
	ctx, cancel := context.WithTimeout(ctx, requeueTimeout)
	defer cancel()
	if found, err := findJob(ctx, id); err == nil {
		_ = addComment(ctx, id, found, mark)
	}
}

// isCron asks scontrol, because squeue 22.05 has no field for it.
func isCron(ctx context.Context, id string) (bool, error) {
	output, err := command(ctx, "scontrol", "show", "job", id)
	return cronSetting.MatchString(output), err
}

// postpone keeps a requeued job waiting until its nodes have forgotten its credential.
// Slurm 22.05 would start it within a second of that, and can then lose its prolog and
// drain the node.
func postpone(ctx context.Context, handle string) error {
	const marginSeconds = 10
	output, err := command(ctx, "scontrol", "show", "config")
	if err != nil {
		return err
	}
	seconds := 120 // Slurm's default
	if match := expirySetting.FindStringSubmatch(output); match != nil {
		seconds, _ = strconv.Atoi(match[1])
	}
	_, err = command(ctx, "scontrol", "update", "JobId="+handle, fmt.Sprint("StartTime=now+", seconds+marginSeconds))
	return err
}

// readConfig returns the cluster's name, and where its controller keeps the jobs.
func readConfig(ctx context.Context) (cluster, stateDir string, err error) {
	output, err := command(ctx, "scontrol", "show", "config")
	if err != nil {
		return "", "", err
	}
	name, dir := clusterSetting.FindStringSubmatch(output), stateSetting.FindStringSubmatch(output)
	if name == nil || dir == nil {
		return "", "", errors.New("`scontrol show config` printed no ClusterName or no StateSaveLocation; set them in slurm.conf")
	}
	return name[1], dir[1], nil
}

// command runs a Slurm client without the variables that would filter its output.
func command(ctx context.Context, name string, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr = &stderr
	cmd.WaitDelay = 2 * time.Second // A site's wrapper leaves its child with the pipes when it is killed.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "SQUEUE_") || strings.HasPrefix(setting, "SLURM_CLUSTERS=")
	})
	cmd.Env = append(cmd.Env, "SLURM_TIME_FORMAT=%s")
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s failed (%w): %s", name, err, strings.Join(strings.Fields(stderr.String()), " "))
	}
	return string(output), nil
}
