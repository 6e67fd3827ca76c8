package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/advice"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/job"
)

const (
	cancelInterval = 5 * time.Second
	// failTimeout is how long the plug-in has to fail a job. An earlier release's never does.
	failTimeout = 15 * time.Second
	// checkTimeout allows for an agent's restart. Slurm drains a node whose step is slow to end.
	checkTimeout = 5 * time.Second
	// lostView marks a job that the watcher has ended. The plug-in then fails its `srun`.
	lostView = "farsnap:lost-view"
	// failedReadNote comes before the count of restarts of a run in which a read has failed.
	failedReadNote = "farsnap:failed-read="
)

// watcher stays in a step's namespace. It tells the step why it waits, and cancels the job if
// the view leaves its path or a read fails. Its output is the step's stderr.
var watcher = helper.Define("farsnap-watch", func(args []string) error {
	if len(args) != 6 {
		return errors.New("only `farsnap slurm attach` starts farsnap-watch")
	}
	id, top, socket, use, stats := args[0], args[1], args[2], args[3], args[4]
	cfg := &config.Config{Agent: &config.Agent{Socket: socket}}
	signal.Ignore(unix.SIGPIPE)
	closing := advise(cfg, use, stats)
	tree := os.NewFile(3, "view")
	reads := stepReads{Reads: job.WatchReads(context.Background(), cfg, use, tree, os.Stdout), cfg: cfg, job: id, use: use, batch: args[5] == "true"}
	return watch(id, top, tree, os.NewFile(4, "socket"), reads, closing)
})

// advise tells the step why it waits, until closing is called for the last word.
func advise(cfg *config.Config, use, stats string) (closing func() string) {
	w := advice.NewWatcher(os.Stdout, "--farsnap-look-ahead", &pb.AgentView{Stats: []byte(stats)})
	inspect := func(ctx context.Context) (*pb.AgentView, error) { return agent.Inspect(ctx, cfg, use) }
	running, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() { w.Run(running, inspect) })
	return func() string {
		stop()
		watching.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		var word strings.Builder
		if last, _ := inspect(ctx); last != nil { // The step's end doesn't wait for advice.
			w.Finish(&word, agent.ViewOf(last).Stats)
		}
		return word.String()
	}
}

// startWatcher does nothing for a task in a job container: its step has a watcher of the same directory.
func (s *step) startWatcher(cfg *config.Config, grant *pb.ViewGrant, tree *os.File, top string) error {
	if s.watchFD == 0 {
		return nil
	}
	cmd := watcher.Command(s.job, top, cfg.Agent.Socket, grant.Use, string(grant.View.Stats), fmt.Sprint(s.batch))
	cmd.ExtraFiles = []*os.File{tree, os.NewFile(uintptr(s.watchFD), "socket")}
	if s.adviceFD != 0 {
		cmd.Stdout = os.NewFile(uintptr(s.adviceFD), "advice")
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	leaveJobsCgroups(cmd.Process.Pid)
	return nil
}

// leaveJobsCgroups moves a child to the top of each hierarchy in which it is in a job's group. Slurm
// removes those before slurmstepd exits, and leaks one that is busy. A failure costs only that.
func leaveJobsCgroups(child int) {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		if fields := strings.SplitN(line, ":", 3); len(fields) == 3 && strings.Contains(fields[2], "/job_") {
			if list, err := os.OpenFile(filepath.Join("/sys/fs/cgroup", fields[1], "cgroup.procs"), os.O_WRONLY, 0); err == nil {
				_, _ = fmt.Fprint(list, child)
				list.Close()
			}
		}
	}
}

// watch returns when the step ends, and so closes the socket. At each task's end the plug-in
// sends a byte and waits for the answer, so no task that lost its view or a read is reported as a success.
// The byte is 1 if the answer should have the closing line after its NUL.
func watch(id, top string, tree, plugin *os.File, reads stepReads, closing func() string) error {
	awaitLoss, err := job.LossWatcher(tree, top)
	if err != nil {
		return err
	}
	var failure error
	for failure == nil {
		asked, stop := context.WithCancelCause(context.Background())
		var last atomic.Bool
		go func() {
			question := make([]byte, 1)
			_, err := plugin.Read(question)
			last.Store(question[0] == 1)
			stop(err)
		}()
		looking, look := context.WithCancel(reads.Failed)
		context.AfterFunc(asked, look)
		lost := awaitLoss(looking)
		over := func() bool { return asked.Err() != nil && !errors.Is(context.Cause(asked), context.Canceled) }
		if over() {
			return nil
		} else if lost {
			failure = fmt.Errorf("%.300q was removed while the job ran, or the way to it changed, which took its view away", top)
		} else if failure = reads.check(); failure != nil {
			fmt.Printf("farsnap: %v; the job is being ended\n", failure) // The rest waits for the controller.
			if monitor.Sleep(asked, job.FailureGrace); over() && errors.Is(failure, job.ErrViewEnded) {
				return nil // The view has ended with its step.
			}
		} else {
			answer := "\x00"
			if last.Load() {
				answer += closing()
			}
			_, _ = plugin.WriteString(answer) // If the step has ended, the next read says so.
		}
	}
	outcome := "the job has failed, so submit it again unless Slurm requeues it"
	if err := cancelJob(context.Background(), id); err != nil {
		outcome = fmt.Sprintf("the job can't be cancelled (%v), so discard its results", err)
	}
	_, err = fmt.Fprintf(plugin, "%.700s; %s", failure.Error(), outcome)
	return err
}

// stepReads watches the reads of one step.
type stepReads struct {
	*job.Reads
	cfg      *config.Config
	job, use string
	batch    bool
}

// check notes a failure at the controller, where the script's step looks for those of all others as it ends.
func (r stepReads) check() error {
	patience, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	failure := r.Check()
	if failure != nil && !errors.Is(failure, job.ErrViewEnded) {
		if found, err := findJob(patience, r.job); err == nil { // Without the note, the job is still ended after its grace.
			_ = addComment(patience, r.job, found, fmt.Sprint(failedReadNote, found.restarts))
		}
		_, _ = agent.FailedRead(patience, r.cfg, &pb.FailedReadRequest{Use: r.use, Noted: true}) // The agent's wait has a limit.
	} else if failure == nil && r.batch {
		text, _ := command(patience, "squeue", "--all", "--local", "--noheader", "--jobs="+r.job, "--Format=JobID: ,HetJobID: ,RestartCnt: ,admin_comment:"+endOfComment)
		for listed := range strings.SplitSeq(text, endOfComment+"\n") {
			fields := strings.SplitN(listed, " ", 4) // A step of a heterogeneous job leaves its note with its own component.
			if len(fields) == 4 && (fields[0] == r.job || fields[1] == r.job) && strings.Contains(fields[3]+",", failedReadNote+fields[2]+",") {
				return errors.New("a read has failed in another step of the job, or an audit has found a file wrong that it may have read")
			}
		}
	}
	return failure
}

// failJob has the plug-in end the job with an exit code, after which it closes this process's output.
// A cancelled job has code 0, which `sbatch --wait` would return.
func failJob() {
	if _, err := os.Stdout.Write([]byte{0}); err != nil {
		return
	}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout)}}, int(failTimeout.Milliseconds()))
	}
}

// cancelJob waits for the controller, as the report of the step's end would.
func cancelJob(ctx context.Context, id string) error {
	for {
		queue, err := readQueue(ctx) // With --jobs, squeue would fail for ever if the controller has forgotten the job.
		if found, listed := queue[id]; listed {
			// If Slurm refuses the mark, the job must still be cancelled.
			_ = addComment(ctx, id, found, lostView)
			failJob()
			_, err = command(ctx, "scancel", "--quiet", found.handle)
		}
		if _, ran := errors.AsType[*exec.ExitError](err); !ran {
			return err
		}
		monitor.Sleep(ctx, cancelInterval)
	}
}
