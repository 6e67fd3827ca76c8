package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/job"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

const (
	retryInterval  = 500 * time.Millisecond
	requeueTimeout = 10 * time.Second
)

// Options are the administrator's choices for all jobs.
type Options struct {
	At           string // where jobs see the top of the tree
	StartTimeout time.Duration
	ReadTimeout  time.Duration
}

// outageError is a failure that may pass, as opposed to a refusal.
type outageError struct{ error }

// Attach reads the plug-in's description of a step, mounts the step's view in this
// process's mount namespace, and writes the variables that the step should get. The
// view lasts as long as the step. In an outage, a job whose script has yet to start
// is requeued if Slurm allows it. For a prolog or an epilog, it writes or retires the
// job's record. For a submission, it checks the flags, and needs no config.
func Attach(ctx context.Context, loadConfig func() (*config.Config, error), options Options, description io.Reader, variables io.Writer) error {
	if !filepath.IsAbs(options.At) || filepath.Clean(options.At) == "/" {
		return errors.New("--at must be an absolute path below /; correct it in plugstack.conf")
	}
	var err error
	if options.At, err = abspath.Of(options.At); err != nil {
		return fmt.Errorf("--at: %w; correct it in plugstack.conf", err)
	}
	s, err := readStep(description)
	if err == nil {
		err = s.findTrees(options.At)
	}
	if err != nil {
		return err
	}
	if s.hook == "submit" {
		if err := cmp.Or(s.submit(options.At, variables), s.resolveResults(loadConfig, variables)); err != nil {
			return err
		}
		s.sayWhichSnapshot(os.Stderr)
		return s.checkFreshName(ctx, loadConfig)
	}
	cfg, err := loadConfig()
	if err != nil {
		return err
	} else if cfg.Agent == nil {
		return errors.New("the config has no [agent] section; give a worker's config in plugstack.conf")
	}
	switch s.hook {
	case "fresh":
		return s.freshenBeforeQueueing(ctx, cfg)
	case "prolog":
		unsigned := s.signRoll(ctx, cfg, options)
		return cmp.Or(s.submitted.begin(cfg, s.job), unsigned)
	case "epilog":
		s.leaveRoll(ctx, cfg, options.At)
		return errors.Join(s.endLayer(ctx, cfg, options.StartTimeout), retire(cfg, s.job))
	case "unwatched":
		markJob(ctx, s.job, lostView)
		return errors.New("the step's farsnap-watch was killed, so a read may have failed unseen; submit the job again")
	case "save":
		return s.saveLayer(ctx, cfg, options.StartTimeout)
	}
	given, err := s.start(ctx, cfg, options)
	if err != nil && len(s.trees) > 1 {
		err = fmt.Errorf("the tree at %s: %w", options.At, err)
	}
	if errors.As(err, &outageError{}) {
		next := "try again when `farsnap status` shows no problem"
		if s.batch {
			if err := s.requeue(ctx); err == nil {
				next = "the job has been requeued, unless it was cancelled"
			}
		}
		return fmt.Errorf("no view after %v: %w; %s", options.StartTimeout, err, next)
	} else if err != nil {
		s.noteRefusal(ctx, err)
		return err
	}
	return writeVariables(variables, given)
}

// start gives a step its view, and returns its variables.
func (s *step) start(ctx context.Context, cfg *config.Config, options Options) (map[string]string, error) {
	if err := s.requireFresh(ctx, cfg, options.StartTimeout); err != nil {
		return nil, err
	}
	grant, tree, err := s.awaitView(ctx, cfg, options)
	if err != nil {
		return nil, err
	}
	defer tree.Close()
	pin := grant.View.Pin
	top := filepath.Join(options.At, pin.Subtrees().Top())
	if err := show(tree, options.At, top, grant.Results); err != nil {
		return nil, fmt.Errorf("show the view: %w; the administrator should check that %q is a directory on this node", err, options.At)
	}
	given := job.Variables(cfg, top, pin, s.borrower.Uid)
	if err := s.showResults(ctx, cfg, options, grant.Results, given); err != nil {
		return nil, err
	}
	if err := s.startWatcher(cfg, grant, tree, top); err != nil {
		return nil, fmt.Errorf("watch the view: %w", err)
	}
	s.warnIfCold(ctx)
	given = job.Numbered(given, s.tree)
	// A setuid program, or a rule of sudo's, may trust what is at a path that the user can't write.
	if slices.ContainsFunc(grant.Results, (*pb.ResultsPlace).GetForeign) {
		given[noNewPrivileges] = "1"
	}
	if dir := s.submitted.Writable.Dir; len(dir) > 0 { // The plug-in learns from this that it must save.
		given[writableVariable] = string(dir)
	}
	if s.batch { // `sbatch --export-file` has dropped them.
		maps.Copy(given, s.submitted.variables())
	}
	return given, nil
}

func writeVariables(variables io.Writer, given map[string]string) error {
	for name, value := range given {
		if _, err := fmt.Fprintf(variables, "%s=%s\x00", name, value); err != nil {
			return err
		}
	}
	return nil
}

// awaitView tries until it gets a view or a refusal, or time is up.
func (s *step) awaitView(ctx context.Context, cfg *config.Config, options Options) (*pb.ViewGrant, *os.File, error) {
	marksDir, err := s.placeKept(ctx, cfg, options.StartTimeout)
	if err != nil {
		return nil, nil, err
	}
	timeout := options.StartTimeout
	if marksDir { // The agent waits for another job's mark for half of the time, and the copy in may need the rest.
		timeout *= 2
		var stop context.CancelCauseFunc
		ctx, stop = s.untilOver(ctx)
		defer stop(nil)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var outage error
	for {
		grant, tree, err := s.borrowPastRestore(ctx, cfg, options)
		if err != nil && errors.Is(context.Cause(ctx), errJobOver) {
			return nil, nil, errJobOver
		} else if !errors.As(err, &outageError{}) {
			return grant, tree, err
		}
		if outage == nil || ctx.Err() == nil { // An attempt that was cut short says less.
			outage = err
		}
		monitor.Sleep(ctx, retryInterval)
		if ctx.Err() != nil {
			return nil, nil, outage
		}
	}
}

func (s *step) borrow(ctx context.Context, cfg *config.Config, options Options, firstUse int64) (*pb.ViewGrant, *os.File, error) {
	r, err := s.record(ctx, cfg) // first, since a requeue may follow: see unseenSubmission
	if err != nil {
		return nil, nil, err
	}
	client, err := agent.Dial(cfg)
	if err != nil {
		return nil, nil, outageError{err}
	}
	defer client.Close()
	s.submitted = r
	if asked := s.env[pinVariable]; asked != "" && !samePin(asked, r.pinName(), s.borrower.Uid) {
		return nil, nil, fmt.Errorf("job %s runs on pin %q, and this step asks for %.140q; leave out --farsnap-pin, and unset %s",
			s.job, r.pinName(), asked, pinVariable)
	}
	if asked := s.ownOf(s.env[subtreeVariable]); asked != "" && !sameSubtrees(asked, s.ownOf(string(r.Subtree)), options.At) {
		return nil, nil, fmt.Errorf("job %s wasn't submitted with the subtree %.300q that this step asks for; leave out --farsnap-subtree, and unset %s",
			s.job, asked, subtreeVariable)
	}
	maxAge, err := parseMaxAge(cmp.Or(s.env[maxAgeVariable], r.MaxAge))
	if err != nil {
		return nil, nil, err
	}
	specs, err := s.specs(cfg, options.At)
	if err != nil {
		return nil, nil, err
	}
	stepd, err := s.openStepd()
	if err != nil {
		return nil, nil, err
	}
	s.borrower.Job, s.borrower.Afterword = pb.JobOf(r.Own, r.Submission), s.afterword(cfg)
	// An earlier run, or an earlier job with this id, may have ended the name. No later step may
	// start it again, since that would be a second tree.
	s.borrower.Afresh = (s.batch || s.first) && r.pinName() == r.Own
	request := &pb.ViewRequest{
		Pin: r.pinName(), Subtree: []byte(subtreesOf(s.ownOf(string(r.Subtree)), options.At)), ReadTimeoutNanos: int64(options.ReadTimeout),
		LookAhead: r.LookAhead || s.env[lookAheadVariable] == "1",
		Path:      []byte(options.At), Borrower: s.borrower, MaxAgeNanos: int64(maxAge), FirstUseUnix: firstUse,
		Results: results.Paths(specs), Fresh: s.fresh,
	}
	if err := s.askForLayer(cfg, request); err != nil {
		stepd.Close()
		return nil, nil, err
	}
	grant, tree, err := client.BorrowFor(ctx, stepd, request)
	if err == nil {
		if err := s.checkAge(grant.View.Pin.Snapshot, time.Duration(maxAge)); err != nil {
			tree.Close()
			return nil, nil, err
		}
		return grant, tree, nil
	}
	// The agent has the same deadline, and may be the first to notice it.
	if deadline, _ := ctx.Deadline(); time.Until(deadline) < retryInterval {
		return nil, nil, outageError{errors.New("the agent or the destination didn't answer")}
	}
	// Only an agent that still answers has refused.
	if _, silence := client.Views(ctx); silence != nil || errors.Is(err, agent.ErrUnanswered) {
		return nil, nil, outageError{err}
	}
	return nil, nil, err
}

// checkAge refuses an old snapshot to a script. The destination checks only the start that
// ties the job, and not an array's later tasks or a run after a requeue.
func (s *step) checkAge(snapshot *pb.Snapshot, limit time.Duration) error {
	if age := time.Since(snapshot.Tree().Taken); s.batch && limit > 0 && age > limit {
		return fmt.Errorf("the job's snapshot %d is %v old, and --farsnap-max-age allows %v; a job stays on its snapshot, so submit it again",
			snapshot.Number, age.Round(time.Second), limit)
	}
	return nil
}

func sameSubtrees(a, b, at string) bool {
	first, firstErr := subtreesOf(a, at).Clean()
	second, secondErr := subtreesOf(b, at).Clean()
	return a == b || firstErr == nil && secondErr == nil && first == second
}

// subtreesOf reads the plug-in's list, which has one on each line: from the top of the tree, or by the path that jobs see it at.
func subtreesOf(lines, at string) tree.Subtrees {
	paths := strings.Split(lines, "\n")
	for i, path := range paths {
		switch rest, found := strings.CutPrefix(path, filepath.Clean(at)); {
		case found && rest == "":
			paths[i] = "/" // An empty subtree would join a pin of any.
		case found && rest[0] == '/':
			paths[i] = rest
		}
	}
	return tree.JoinSubtrees(paths...)
}

// samePin reports whether two names, however they are written, mean one pin to a user.
func samePin(a, b string, user uint32) bool {
	full := func(name string) string {
		if resolved, err := lease.ResolveName(name); err == nil {
			name = resolved
		}
		return pb.FullName(pb.SplitName(name, user))
	}
	return full(a) == full(b)
}

// requeue fails for a job with --no-requeue. Without "incomplete", it would bring back
// a job that was cancelled while it waited for its view.
func (s *step) requeue(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requeueTimeout)
	defer cancel()
	found, err := findJob(ctx, s.job)
	if err == nil {
		_ = noteUnstarted(ctx, s.job, found) // Without the note, a job is refused only after a restore.
		_, err = command(ctx, "scontrol", "requeue", "incomplete", found.handle)
	}
	if err == nil {
		_ = postpone(ctx, found.handle) // Slurm refuses for a scrontab entry, and the job is requeued all the same.
	}
	return err
}

// show mounts tree at top. If that is below at, a read-only tmpfs gives it a way there, and to the places of the job's results.
func show(tree *os.File, at, top string, places []*pb.ResultsPlace) error {
	if err := mounts.Shelter(at); err != nil {
		return err
	}
	if top != filepath.Clean(at) {
		const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
		unix.Umask(0o022)
		if err := unix.Mount("farsnap", at, "tmpfs", flags, "mode=755"); err != nil {
			return os.NewSyscallError("mount", err)
		}
		err := os.MkdirAll(top, 0o755)
		for _, place := range places {
			err = cmp.Or(err, os.MkdirAll(filepath.Join(at, string(place.Path)), 0o755))
		}
		if err != nil {
			return err
		}
		if err := unix.Mount("", at, "", flags|unix.MS_REMOUNT|unix.MS_RDONLY, ""); err != nil {
			return os.NewSyscallError("mount", err)
		}
	}
	dir, err := mounts.OpenDir(top)
	if err != nil {
		return err
	}
	defer dir.Close()
	return mounts.Attach(tree, dir)
}
