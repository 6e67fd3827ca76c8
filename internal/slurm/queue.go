// Package slurm gives each Slurm job one pin, and each of its steps a view of it.
//
// Attach runs on a compute node whenever a step starts, and the first to do so makes
// the job's pin. Sweep ends the pins of jobs that have left the queue. Neither is a
// prolog or an epilog: a failure of those drains the node, and they don't run when a
// waiting job is cancelled.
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

	"farsnap/internal/agent"
)

// queueFormat has squeue print its fields whole, each followed by a space.
const queueFormat = "--Format=JobID: ,UserID: ,Cluster: ,ArrayJobID: ,ArrayTaskID: ,HetJobID: ,BatchFlag: "

var clusterSetting = regexp.MustCompile(`(?m)^ClusterName\s*= (\S+)$`)

// pinName names the pin of a job, or of the array or heterogeneous job that it leads.
func pinName(uid uint32, cluster string, job uint64) string {
	return fmt.Sprintf("%s%s/%d", agent.JobPinPrefix(uid), cluster, job)
}

// isJobPin reports whether pinName gives that name for some job of the cluster.
func isJobPin(name, cluster string) bool {
	var uid uint32
	var job uint64
	_, err := fmt.Sscanf(name, "slurm/%d/"+strings.ReplaceAll(cluster, "%", "%%")+"/%d", &uid, &job)
	return err == nil && name == pinName(uid, cluster, job)
}

// queued is a job that hasn't finished.
type queued struct {
	pin string
	// handle names this job alone to scontrol. The id of an array's last task is
	// also the array's, and would stand for all of its tasks.
	handle string
	batch  bool // it has a script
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
		var leader, launches uint64
		var id, cluster, task, heterogeneous string
		if _, err := fmt.Sscan(line, &id, &uid, &cluster, &leader, &task, &heterogeneous, &launches); err != nil {
			return nil, fmt.Errorf("squeue printed %.100q, which this release of farsnap can't read (%w); check that it supports your Slurm", line, err)
		}
		job := queued{handle: id, batch: launches > 0}
		if task != "N/A" {
			job.handle = fmt.Sprintf("%d_%s", leader, task)
		}
		if first, err := strconv.ParseUint(heterogeneous, 10, 32); err == nil && first != 0 { // else it is "N/A"
			leader = first
		}
		job.pin = pinName(uid, cluster, leader)
		queue[id] = job
	}
	return queue, nil
}

func clusterName(ctx context.Context) (string, error) {
	output, err := command(ctx, "scontrol", "show", "config")
	if match := clusterSetting.FindStringSubmatch(output); match != nil {
		return match[1], nil
	} else if err == nil {
		err = errors.New("`scontrol show config` printed no ClusterName; set it in slurm.conf")
	}
	return "", err
}

// command runs a Slurm client without the variables that would filter its output.
func command(ctx context.Context, name string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr = &complaint
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "SQUEUE_") || strings.HasPrefix(setting, "SLURM_CLUSTERS=")
	})
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s failed (%w): %s", name, err, strings.Join(strings.Fields(complaint.String()), " "))
	}
	return string(output), nil
}
