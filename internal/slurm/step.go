package slurm

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"farsnap/internal/wire/pb"
)

// The job's variables that the plug-in passes on. Users can set them to anything.
const (
	pinVariable       = "SLURM_FARSNAP_PIN"
	lookAheadVariable = "SLURM_FARSNAP_LOOK_AHEAD"
	// knownVariable is "JOB:PIN". It saves the later steps of a job from asking the
	// controller on every node. A job submitted by that one inherits it, but has
	// another id.
	knownVariable = "SLURM_FARSNAP_JOB"
	// guestVariable is the job that srun was told to join, unless srun descends from
	// that job's salloc. "JOB+N" is a component of a heterogeneous job.
	guestVariable = "SLURM_FARSNAP_GUEST"
)

// maxDescription has room for the most groups that Linux allows.
const maxDescription = 2 << 20

// step is one job step on this node.
type step struct {
	job      string
	batch    bool         // it runs the job's script
	borrower *pb.Borrower // the job's user, and the step's slurmstepd
	env      map[string]string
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
		if strings.HasPrefix(name, "SLURM_FARSNAP_") {
			s.env[name] = value
		} else if number, err := strconv.ParseUint(value, 10, 32); err == nil && name == "gid" {
			s.borrower.Gids = append(s.borrower.Gids, uint32(number))
		} else if err == nil {
			numbers[name] = uint32(number)
		}
	}
	for _, name := range []string{"job", "batch", "pid", "uid"} {
		if _, given := numbers[name]; !given {
			return nil, fmt.Errorf("the plug-in gave no %s; rebuild it from this release of farsnap", name)
		}
	}
	s.job, s.batch = fmt.Sprint(numbers["job"]), numbers["batch"] != 0
	s.borrower.Pid, s.borrower.Uid = int32(numbers["pid"]), numbers["uid"]
	return s, nil
}
