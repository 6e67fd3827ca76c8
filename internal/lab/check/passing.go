package check

// These faults pass by themselves, and so must cost nothing but time.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
)

const (
	readErrorTime = 3 * time.Second
	unmountTime   = 10 * time.Second
	// slowWayDelay is over the time after which a caller repeats its call on another node.
	slowWayDelay = 4 * time.Second
)

// failReads gives EIO for a while to every read of the stores' segments, while a job reads
// evacuated files. Healing verifies the stores, and reads them again.
func (r *rig) failReads(ctx context.Context, _ string) (func() error, error) {
	job, err := r.startEvacuatedJob(ctx)
	if err != nil {
		return nil, err
	}
	failing, cancel := context.WithTimeout(ctx, readErrorTime)
	defer cancel()
	var tracers []func() error
	for _, who := range r.named("store") {
		args := []string{"-e", "trace=pread64", "-e", "inject=pread64:error=EIO"}
		_ = filepath.WalkDir(r.lab.Data(who), func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Ext(path) == ".seg" {
				args = append(args, "-P", path)
			}
			return nil // The store may have just deleted it.
		})
		wait, err := r.trace(failing, r.lab.PID(who), args...)
		if err != nil {
			return nil, err
		}
		tracers = append(tracers, wait)
	}
	_, err = job.readCold(ctx)
	for _, wait := range tracers {
		err = errors.Join(err, wait())
	}
	return func() error {
		for _, r.unverified = range r.named("store") { // as status then advises
			if err := r.verifyStore(ctx); err != nil {
				return err
			}
		}
		return job.finish(ctx)
	}, err
}

// slowSource delays each read of the source's disks, until new snapshots have been applied and a job has read cold files.
func (r *rig) slowSource(ctx context.Context, _ string) (func() error, error) {
	const delay = 20 * time.Millisecond
	slow, mend := context.WithCancel(ctx)
	defer mend()
	wait, err := r.trace(slow, r.lab.PID(r.taker()), "-e", "trace=pread64", "-e", fmt.Sprint("inject=pread64:delay_enter=", delay.Microseconds()))
	if err != nil {
		return nil, err
	}
	job, err := r.startOldJob(ctx, smallTree)
	if err == nil {
		defer job.end(ctx)
		_, err = job.readCold(ctx)
	} else if errors.Is(err, errVoid) {
		err = notRecovered{errors.New("too few changes arrived while the source's disk was slow")}
	}
	mend()
	return nil, errors.Join(err, wait())
}

// trace has strace tamper with a process's calls until ctx ends.
func (r *rig) trace(ctx context.Context, pid int, args ...string) (wait func() error, err error) {
	tracer := exec.CommandContext(ctx, "strace", append([]string{"-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(pid)}, args...)...)
	tracer.Cancel = func() error { return tracer.Process.Signal(syscall.SIGTERM) }
	tracer.WaitDelay = 5 * time.Second // strace can hang as it detaches. Killing it frees its tracees too.
	return func() error {
		if ended := tracer.Wait(); ctx.Err() == nil {
			return fmt.Errorf("strace ended early: %w", ended)
		}
		return nil
	}, tracer.Start()
}

// unmountSnapshots hides a directory source's snapshots for a while, just as a pin is due
// for evacuation. Healing reads under that pin.
func (r *rig) unmountSnapshots(ctx context.Context, _ string) (func() error, error) {
	job, err := r.startJobToEvacuate(ctx, smallTree)
	if err != nil {
		return nil, err
	}
	if err := r.setBudget(ctx, tinyBudget); err != nil {
		return nil, err
	}
	r.budgetEnds = time.Now().Add(budgetTime)
	monitor.Sleep(ctx, r.upTo(shortRound))
	r.liveUse.Lock()
	defer r.liveUse.Unlock()
	if err := r.hideSnapshots(); err != nil {
		return nil, err
	}
	monitor.Sleep(ctx, r.upTo(unmountTime))
	return func() error { return job.finish(ctx) }, r.showSnapshots()
}

func (r *rig) showSnapshots() error {
	return unix.Mount(r.besideLive("kept"), r.besideLive("snapshots"), "", unix.MS_BIND, "")
}

func (r *rig) hideSnapshots() error { return unix.Unmount(r.besideLive("snapshots"), unix.MNT_DETACH) }

// slowWay delays what workers send to one catalog node, and loses none of it. So their calls
// arrive after they have been repeated on another node, and after later calls.
func (r *rig) slowWay(ctx context.Context, who string) (func() error, error) {
	slow, heal := context.WithCancel(ctx)
	go func() {
		for slow.Err() == nil {
			release := r.network.Cut(func(from, to string) bool { return to == who && lab.KindOf(from) == "worker" }, false)
			monitor.Sleep(slow, slowWayDelay)
			release()
		}
	}()
	monitor.Sleep(ctx, 2*slowWayDelay)
	return func() error { heal(); return nil }, nil
}
