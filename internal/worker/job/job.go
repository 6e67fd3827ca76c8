// Package job runs a command with a view that nothing outside of it can see.
//
// The command is an ordinary child of the calling process, with its terminal,
// limits and control group. It only has a mount namespace of its own. For an ordinary
// user, a copy of this program that the agent provides makes that, and then becomes
// the command, with no privilege and no way to gain one.
package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/results"
)

const (
	// returnTimeout bounds the wait for a stuck agent, which ends the view by
	// itself once it finds this process gone.
	returnTimeout = 5 * time.Second
	// FailureGrace lets a job report a failed read in its own words, before it is ended.
	FailureGrace = 2 * time.Second
)

// Job is a command whose views have been granted.
type Job struct {
	// Record gets the list of the files that the job has read. The first view must have been asked to note them.
	Record *os.File

	*view         // the first, which alone can have a layer or a record
	views []*view // with that one
	keep  []byte  // the directory that keeps its writes, if any
	// signals has those that came since Prepare began, and that the program would otherwise forget.
	signals   chan os.Signal
	family    family
	recordErr error // of a record that was written early
	outlived  bool
	shell     bool
}

// Prepare gets a view of each tree, with the results that the user has typed.
// It must be followed by Run. The views end with this process at the latest.
func Prepare(ctx context.Context, trees []Tree, typedResults []string) (*Job, error) {
	signals := make(chan os.Signal, signalRoom)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT)
	ignoreAsAtStart()
	defer context.AfterFunc(ctx, func() { signal.Stop(signals) })() // so that another Ctrl-C can kill a wait for the disk
	ats, err := placeTrees(trees)
	if err != nil {
		return nil, err
	}
	specs, err := results.Resolve(typedResults, "", ats...)
	for i, t := range trees {
		err = cmp.Or(err, results.CheckDefault(t.Config, results.In(specs, ats[i])))
	}
	if err != nil {
		return nil, fmt.Errorf("--results: %w", err)
	}
	first := trees[0].Request
	j := &Job{views: make([]*view, len(trees)), keep: first.Writable.GetKeep(), signals: signals, shell: first.Shell}
	for i, t := range slices.Backward(trees) { // The layer comes last, so that no other tree's refusal leaves it to be saved.
		if j.views[i], err = t.borrow(ctx, results.In(specs, ats[i])); err != nil && len(trees) > 1 {
			return nil, fmt.Errorf("the tree at %q: %w", ats[i], err)
		} else if err != nil {
			return nil, err
		}
	}
	j.view = j.views[0]
	return j, nil
}

// Grant describes the first view.
func (j *Job) Grant() *pb.ViewGrant { return j.grant }

// Outlived reports, after Run, whether processes that the command started still have the path.
// If its directory were removed, they would find no files there, and get no error.
func (j *Job) Outlived() bool { return j.outlived }

// Run runs a command in dir, or in the working directory if that is empty, and then
// ends the view.
func (j *Job) Run(command []string, dir string) (Status, error) {
	if err := adoptOrphans(); err != nil {
		return Status{}, err
	}
	j.family = newFamily()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Status{}, os.NewSyscallError("socketpair", err)
	}
	news, report := os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket")
	defer news.Close()
	program := j.grant.Entrance
	if unix.Access(program, unix.X_OK) != nil { // as in a container that was given only the socket
		program = helper.Path
	}
	e := entry{report: report, dir: dir, command: command, env: j.environment()}
	for _, v := range j.views {
		e.views = append(e.views, showing{v.tree, v.at, v.binds})
	}
	// A word to a stderr that nobody reads any more mustn't end the job.
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE)
	running, stop := context.WithCancel(context.Background())
	watched := j.watch(running, news, stop)
	status, err := e.supervise(running, program, nil, j.signals)
	stop()
	watched()
	status, loss := j.judge(status)
	err = errors.Join(cmp.Or(err, loss), j.endLayer(), j.recordErr, j.writeRecord())
	deserted := !j.outlived && isChildless() // An orphan may have a namespace of its own.
	for _, v := range j.views {
		if report := v.giveBack(deserted); report != nil {
			v.watcher.Finish(os.Stderr, report.Stats)
		}
	}
	return status, err
}

// watch calls stop if a view is lost or a read fails. Once running has ended, its result waits for the last looks.
func (j *Job) watch(running context.Context, news *os.File, stop func()) (wait func()) {
	var watching sync.WaitGroup
	for _, v := range j.views {
		watching.Go(func() { v.watcher.Run(running, v.inspect) })
	}
	watching.Go(func() {
		for _, v := range j.views { // The helper tells of them in order.
			if v.place.receive(news); v.place.tree != nil {
				watching.Go(func() { v.failure = j.awaitFailure(running, v, stop) })
			}
			watching.Go(func() {
				v.lost = v.place.awaitLoss(running)
				stop()
			})
		}
	})
	return watching.Wait
}

// judge lets no job succeed that has lost a view or a read, and ends what is left of it.
func (j *Job) judge(status Status) (_ Status, loss error) {
	for _, v := range j.views {
		if v.failure != nil && !j.shell || v.lost {
			j.family.kill()
		}
		if v.failure != nil && (status.Code == 0 || errors.Is(v.failure, errEnded)) {
			status = Status{Code: 1}
		}
		if v.lost {
			loss = fmt.Errorf("%q was removed while the job ran, or the way to it changed, which took its view away; give --at a directory that stays, and run it again", v.at)
		}
	}
	for _, v := range slices.Backward(j.views) { // The last one to close can tell.
		j.outlived = v.place.close()
	}
	return status, loss
}

var errEnded = errors.New("the job was ended for a failed read")

// awaitFailure tells the user of the job's first failed read, and returns an error if the job mustn't succeed.
// Programs such as numpy.fromfile ignore a read's error, so only a job that has asked for a timeout is trusted with one.
func (j *Job) awaitFailure(running context.Context, v *view, kill func()) error {
	watching, stop := context.WithCancel(context.Background())
	defer stop()
	reads := WatchReads(watching, v.cfg, v.grant.Use, v.place.tree, os.Stderr)
	select {
	case <-reads.Failed.Done():
	case <-running.Done():
	}
	failure := reads.Check()
	_, unnoticed := errors.AsType[misled](failure)
	trusted := v.grant.View.ReadTimeoutNanos > 0 && !unnoticed
	switch {
	case failure == nil, errors.Is(failure, ErrViewEnded) && trusted:
		return nil
	case errors.Is(failure, errIdle):
		if v == j.view {
			j.recordErr, j.Record = j.writeRecord(), nil
		}
		v.giveBack(false)
		return nil
	case trusted:
		fmt.Fprintln(os.Stderr, "farsnap:", failure)
		return nil
	case j.shell:
		fmt.Fprintf(os.Stderr, "farsnap: %v; discard what was made from it\n", failure)
		return failure
	}
	fmt.Fprintf(os.Stderr, "farsnap: %v; the job has failed, so discard its results; `farsnap status` may say more\n", failure)
	told := time.Now()
	if monitor.Sleep(running, FailureGrace) {
		kill()
		return errEnded
	}
	for len(j.family.members()) > 0 && time.Since(told) < FailureGrace {
		time.Sleep(lossCheckInterval)
	}
	return failure
}

func (j *Job) environment() []string {
	ours := map[string]string{}
	for i, v := range j.views {
		variables := Variables(v.cfg, v.at, v.grant.View.Pin, uint32(os.Getuid()))
		variables[results.Variable] = results.Describe(v.binds, v.at)
		maps.Copy(ours, Numbered(variables, i))
	}
	env := slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		_, replaced := ours[name]
		return replaced
	})
	for name, value := range ours {
		env = append(env, name+"="+value)
	}
	return env
}
