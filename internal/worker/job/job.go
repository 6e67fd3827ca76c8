// Package job runs a command with a view that nothing outside of it can see.
//
// The command is an ordinary child of the calling process, with its terminal,
// limits and control group. It only has a mount namespace of its own. For an ordinary
// user, a copy of this program that the agent provides makes that, and then becomes
// the command, with no privilege and no way to gain one.
package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/advice"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

const (
	// returnTimeout bounds the wait for a stuck agent, which ends the view by
	// itself once it finds this process gone.
	returnTimeout = 5 * time.Second
	// FailureGrace lets a job report a failed read in its own words, before it is ended.
	FailureGrace = 2 * time.Second
)

// Job is a command whose view has been granted.
type Job struct {
	// Record gets the list of the files that the job has read. The view must have been asked to note them.
	Record *os.File

	asked time.Time
	cfg   *config.Config
	at    string
	grant *pb.ViewGrant
	tree  *os.File
	keep  []byte // the directory that keeps its writes, if any
	binds []results.Bind
	// signals has those that came since Prepare began, and that the program would otherwise forget.
	signals   chan os.Signal
	family    family
	recordErr error // of a record that was written early
	outlived  bool
	shell     bool
}

// Prepare gets the view that r asks for, to be shown at r.Path with the results that the user has typed.
// It must be followed by Run. The view ends with this process at the latest.
func Prepare(ctx context.Context, cfg *config.Config, r *pb.ViewRequest, typedResults []string) (*Job, error) {
	signals := make(chan os.Signal, signalRoom)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT)
	ignoreAsAtStart()
	defer context.AfterFunc(ctx, func() { signal.Stop(signals) })() // so that another Ctrl-C can kill a wait for the disk
	at := string(r.Path)
	if !filepath.IsAbs(at) {
		// Not $PWD: a change to one of its links would count as the loss of the view.
		dir, err := unix.Getwd()
		if err != nil {
			return nil, os.NewSyscallError("getwd", err)
		}
		at = dir + "/" + at
	}
	dir, err := mounts.OpenDir(at)
	if err != nil {
		return nil, fmt.Errorf("--at: %w; give a directory that exists", err)
	}
	dir.Close()
	if at, err = abspath.Of(at); err != nil {
		return nil, fmt.Errorf("--at: %w", err)
	}
	if resolved, _ := filepath.EvalSymlinks(at); resolved == "/" {
		return nil, fmt.Errorf("--at: a view can't replace the root directory; give one below it")
	}
	specs, err := results.Resolve(typedResults, at)
	if err == nil {
		err = results.CheckDefault(cfg, specs)
	}
	if err != nil {
		return nil, fmt.Errorf("--results: %w", err)
	}
	r.Path, r.Results = []byte(at), results.Paths(specs)
	j := &Job{asked: time.Now(), cfg: cfg, at: at, keep: r.Writable.GetKeep(), signals: signals, shell: r.Shell}
	// A view whose grant was lost ends with this process too.
	err = agent.CallPastRestart(ctx, cfg, func(c *agent.Client) (err error) {
		if err = c.GiveKept(j.keep); err == nil {
			j.grant, j.tree, err = c.Borrow(ctx, r)
		}
		return err
	})
	if err != nil || len(specs) == 0 {
		return j, err
	}
	site := results.Site{Place: cfg.Agent.Results, UID: uint32(os.Geteuid()), At: at, Subtree: j.grant.View.Pin.Subtrees().Top()}
	if j.binds, err = results.Binds(site.Dirs(specs), j.grant.Results); err != nil {
		return nil, fmt.Errorf("--results: %w", err)
	}
	results.WarnOfHidden(os.Stderr, j.binds, at)
	return j, nil
}

// Grant describes the view.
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
	place, lost := &place{at: j.at, inView: liesInView(j.at)}, false
	program := j.grant.Entrance
	if unix.Access(program, unix.X_OK) != nil { // as in a container that was given only the socket
		program = helper.Path
	}
	e := entry{tree: j.tree, report: report, at: j.at, dir: dir, results: j.binds, command: command, env: j.environment()}
	// A word to a stderr that nobody reads any more mustn't end the job.
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE)
	watcher := advice.NewWatcher(os.Stderr, "--look-ahead", j.grant.View)
	watcher.ForLayer = time.Duration(j.grant.LayerNanos)
	watcher.ForView = time.Since(j.asked) - watcher.ForLayer
	running, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var failure error
	watching.Go(func() {
		watcher.Run(running, func(ctx context.Context) (*pb.AgentView, error) { return agent.Inspect(ctx, j.cfg, j.grant.Use) })
	})
	watching.Go(func() {
		if place.receive(news); place.tree != nil {
			watching.Go(func() { failure = j.awaitFailure(running, place.tree, stop) })
		}
		lost = place.awaitLoss(running)
		stop()
	})
	status, err := e.supervise(running, program, nil, j.signals)
	stop()
	watching.Wait()
	if failure != nil && !j.shell || lost {
		j.family.kill()
	}
	j.outlived = place.close()
	if failure != nil && (status.Code == 0 || errors.Is(failure, errEnded)) {
		status = Status{Code: 1}
	}
	if err == nil && lost {
		err = fmt.Errorf("%q was removed while the job ran, or the way to it changed, which took its view away; give --at a directory that stays, and run it again", j.at)
	}
	err = errors.Join(err, j.endLayer(), j.recordErr, j.writeRecord())

	if report := j.giveBack(); report != nil {
		watcher.Finish(os.Stderr, report.Stats)
	}
	return status, err
}

// giveBack ends the job's use of its view, and returns nil unless the agent confirms that.
func (j *Job) giveBack() *agent.View {
	ctx, cancel := context.WithTimeout(context.Background(), returnTimeout)
	defer cancel()
	client, err := agent.Dial(j.cfg)
	if err != nil {
		return nil
	}
	defer client.Close()
	report, err := client.Return(ctx, j.grant.Use)
	if err != nil {
		return nil
	}
	return &report
}

var errEnded = errors.New("the job was ended for a failed read")

// awaitFailure tells the user of the job's first failed read, and returns an error if the job mustn't succeed.
// Programs such as numpy.fromfile ignore a read's error, so only a job that has asked for a timeout is trusted with one.
func (j *Job) awaitFailure(running context.Context, tree *os.File, kill func()) error {
	watching, stop := context.WithCancel(context.Background())
	defer stop()
	reads := WatchReads(watching, j.cfg, j.grant.Use, tree, os.Stderr)
	select {
	case <-reads.Failed.Done():
	case <-running.Done():
	}
	failure, trusted := reads.Check(watching), j.grant.View.ReadTimeoutNanos > 0
	switch {
	case failure == nil, errors.Is(failure, ErrViewEnded) && trusted:
		return nil
	case errors.Is(failure, errIdle):
		j.recordErr, j.Record = j.writeRecord(), nil
		j.giveBack()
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

// Variables tells a user's job which snapshot it has, and where.
func Variables(cfg *config.Config, at string, granted *pb.Pin, uid uint32) map[string]string {
	pin := agent.ReportPin(granted)
	return map[string]string{
		"FARSNAP_ROOT":           at,
		"FARSNAP_SNAPSHOT":       strconv.FormatUint(pin.Snapshot.Number, 10),
		"FARSNAP_SNAPSHOT_UUID":  pin.Snapshot.UUID.String(),
		"FARSNAP_SNAPSHOT_TAKEN": pin.Snapshot.Taken.Format(time.RFC3339),
		"FARSNAP_PIN_ID":         granted.Id,
		"FARSNAP_PIN":            granted.NameFor(uid),
		"FARSNAP_SUBTREE":        pin.Subtree,
		"FARSNAP_SUBTREES":       strings.Join(granted.Subtrees().Paths(), "\n"),
		"FARSNAP_CONFIG":         cfg.Path,
	}
}

func (j *Job) environment() []string {
	ours := Variables(j.cfg, j.at, j.grant.View.Pin, uint32(os.Getuid()))
	ours[results.Variable] = results.Describe(j.binds, j.at)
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
