package slurm

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
)

// The job's variables that the plug-in passes on. Users can set them to anything.
const (
	pinVariable       = "SLURM_FARSNAP_PIN"
	subtreeVariable   = "SLURM_FARSNAP_SUBTREE"
	maxAgeVariable    = "SLURM_FARSNAP_MAX_AGE"
	lookAheadVariable = "SLURM_FARSNAP_LOOK_AHEAD"
	taskCountVariable = "SLURM_ARRAY_TASK_COUNT"
)

// seenVariable is in the environment of a job whose pinVariable, if it had one, is there too.
const seenVariable = "SLURM_FARSNAP_SEEN"

// submissionVariable is in the prolog's environment, except under scrontab. It is read from
// there so that all of a job's nodes have it, whichever release of the plug-in they run.
const submissionVariable = "SPANK_FARSNAP_SUBMISSION"

// maxDescription has room for the most groups that Linux allows.
const maxDescription = 2 << 20

// step is one job step on this node. For the job's prolog or epilog, it has only
// the first three fields, and its user if it has results.
type step struct {
	hook       string // "submit", "fresh", "prolog", "step", "unwatched", "save" or "epilog"
	job        string
	submitted  record       // without Own
	alloc      bool         // PrologFlags has Alloc
	batch      bool         // it runs the job's script
	first      bool         // it is the job's step 0
	several    bool         // in a submission: the job asks for more than one node
	quiet      bool         // in a submission: the user has given --quiet
	fresh      uint64       // the least snapshot that the job may be tied to
	workingDir string       // in a submission: where the job will start
	borrower   *pb.Borrower // the job's user
	// The step's slurmstepd is given by a descriptor, or else by its id in this PID namespace.
	pid, pidfd int
	adviceFD   int // a pipe to the step's stderr, if not 0
	watchFD    int // a socket to the plug-in, if not 0: see watch
	// lines has the words of the plug-in's lines in plugstack.conf, and trees their paths. A prolog or an epilog knows none after its own.
	lines [][]string
	trees []string
	tree  int // this command's, from 0
	env   map[string]string
	place place // of the job's directory, in its first step here
}

// readStep reads the plug-in's description of a step.
func readStep(r io.Reader) (*step, error) {
	text, err := io.ReadAll(io.LimitReader(r, maxDescription+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxDescription {
		return nil, errors.New("the job's SLURM_FARSNAP_ variables are too long; unset them")
	}
	s := &step{borrower: &pb.Borrower{}, env: map[string]string{}}
	numbers := map[string]uint32{}
	for item := range strings.SplitSeq(string(text), "\x00") {
		name, value, _ := strings.Cut(item, "=")
		switch number, err := strconv.ParseUint(value, 10, 32); {
		case strings.HasPrefix(name, "SLURM_FARSNAP_") || name == taskCountVariable:
			s.env[name] = value
		case name == "hook":
			s.hook = value
		case name == "submitted":
			s.submitted.Pin = &value
		case name == "subtree":
			s.submitted.Subtree = []byte(value)
		case name == "look_ahead":
			s.submitted.LookAhead = value == "1"
		case name == "line":
			s.lines = append(s.lines, strings.Fields(value))
		case name == "chdir":
			s.workingDir = value
		case name == "max_age":
			s.submitted.MaxAge = value[:min(len(value), maxNameBytes)]
		case err == nil && name == "gid":
			s.borrower.Gids = append(s.borrower.Gids, uint32(number))
		case err == nil:
			numbers[name] = uint32(number)
		}
	}
	if s.tree = int(numbers["tree"]); s.hook == "submit" || s.hook == "fresh" {
		s.several, s.batch, s.quiet, s.adviceFD = numbers["several"] != 0, numbers["batch"] != 0, numbers["quiet"] != 0, int(numbers["advice"])
		return s, nil
	}
	needed := []string{"job", "alloc", "batch", "pid", "uid"}
	if s.hook == "prolog" || s.hook == "epilog" {
		needed, s.submitted.Writable = needed[:1], submittedWritable()
		s.submitted.Submission, _ = strconv.ParseUint(os.Getenv(submissionVariable), 10, 64)
		s.submitted.Results = submittedResults(fmt.Sprint(numbers["job"]), s.submitted.Submission, s.tree)
	}
	for _, name := range needed {
		if _, given := numbers[name]; !given {
			return nil, fmt.Errorf("the plug-in gave no %s; rebuild it from this release of farsnap", name)
		}
	}
	s.job, s.alloc, s.batch = fmt.Sprint(numbers["job"]), numbers["alloc"] != 0, numbers["batch"] != 0
	s.pid, s.pidfd, s.borrower.Uid = int(numbers["pid"]), int(numbers["pidfd"]), numbers["uid"]
	s.adviceFD, s.watchFD, s.first = int(numbers["advice"]), int(numbers["watch"]), numbers["first"] != 0
	return s, nil
}

// openStepd returns a pidfd of the step's slurmstepd. Unlike an id, that means the same
// process to the agent, whichever PID namespaces Slurm has made.
func (s *step) openStepd() (_ *os.File, err error) {
	var fd int
	if s.pidfd != 0 {
		fd, err = unix.FcntlInt(uintptr(s.pidfd), unix.F_DUPFD_CLOEXEC, 0)
	} else {
		fd, err = unix.PidfdOpen(s.pid, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("find the step's slurmstepd: %w", err)
	}
	return os.NewFile(uintptr(fd), "slurmstepd"), nil
}
