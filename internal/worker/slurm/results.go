package slurm

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

const (
	resultsVariable = "SLURM_FARSNAP_RESULTS"
	// noNewPrivileges is no variable. It has the plug-in keep the step's setuid programs from gaining anything.
	noNewPrivileges = "no_new_privs"
	// logDirectory is none either. The plug-in sends a script's log there, if it has no --output.
	logDirectory = "log_directory"
	// refusedResultsNote, in a job's AdminComment, comes before the reason why its script didn't start.
	refusedResultsNote = "farsnap:no-results="
)

// jobResults is what a node knows of a job's results.
type jobResults struct {
	Lines []byte `json:"lines,omitempty"` // as submitted: see results.Lines
	// Roll and Node are for a job on several nodes: see results.Roll.
	Roll string `json:"roll,omitzero"`
	Node string `json:"node,omitzero"`
	// Inodes has the directories' numbers, once this node has seen them and signed any roll. Every step must get those directories.
	Inodes []uint64 `json:"inodes,omitempty"`
	// Shown says that a step here has had them, and that all the nodes share them.
	Shown bool `json:"shown,omitzero"`
}

// submittedResults reads the environment of a prolog or an epilog.
func submittedResults(job string, submission uint64, tree int) jobResults {
	r := jobResults{Lines: []byte(os.Getenv("SPANK_FARSNAP_RESULTS"))}
	leader, node := os.Getenv("SLURM_HET_JOB_ID"), os.Getenv("SLURMD_NODENAME")
	nodes := cmp.Or(os.Getenv("SLURM_JOB_NODELIST"), os.Getenv("SLURM_NODELIST"))
	if len(r.Lines) > 0 && (leader != "" || nodes != node) {
		r.Roll, r.Node = fmt.Sprint(cmp.Or(leader, job), "-", submission, "-", tree+1), node
	}
	return r
}

// resolveResults runs where a job is submitted. It writes the flags as the nodes will read them, and where the log can go.
func (s *step) resolveResults(loadConfig func() (*config.Config, error), variables io.Writer) error {
	if s.env[resultsVariable] == "" {
		return nil
	}
	specs, err := results.Resolve(strings.Split(s.env[resultsVariable], "\n"), s.workingDir, s.trees...)
	if err == nil {
		_, err = results.Read(results.Lines(specs), s.trees[0]) // They have grown.
	}
	if cfg, noConfig := loadConfig(); err == nil && noConfig == nil { // Without one, the job's nodes judge.
		err = results.CheckDefault(cfg, results.In(specs, s.trees[0]))
	}
	if err == nil {
		err = results.Foresee(os.Stderr, specs)
	}
	if err != nil {
		return fmt.Errorf("--farsnap-results: %w", err)
	}
	given := map[string]string{resultsVariable: results.Lines(specs)}
	if results.IsReadOnly(s.workingDir, s.trees, specs) {
		given[logDirectory] = strings.ReplaceAll(specs[0].Path, "%", "%%")
	}
	return writeVariables(variables, given)
}

// specs returns those of this tree. It refuses a step that asks for other results than its job has.
func (s *step) specs(cfg *config.Config, at string) ([]results.Spec, error) {
	lines := string(s.submitted.Results.Lines)
	if asked := s.env[resultsVariable]; asked != "" && asked != lines {
		return nil, fmt.Errorf("job %s wasn't submitted with the results that this step asks for; give --farsnap-results to sbatch or salloc only, and don't set %s", s.job, resultsVariable)
	}
	specs, err := results.Read(lines, s.trees[0])
	if err == nil && s.hook == "step" { // It knows all the trees.
		err = results.Check(specs, s.trees)
	}
	if specs = results.In(specs, at); err == nil {
		err = results.CheckDefault(cfg, specs)
	}
	if err != nil {
		return nil, fmt.Errorf("--farsnap-results: %w", err)
	}
	return specs, nil
}

func (s *step) roll(cfg *config.Config, at string) (results.Roll, error) {
	specs, err := s.specs(cfg, at)
	return results.Roll{Dirs: results.Dirs(cfg, s.borrower.Uid, specs), Job: s.submitted.Results.Roll, Node: s.submitted.Results.Node}, err
}

// opening is the order to make a job's directories ready on a node.
type opening struct {
	At     string
	Roll   results.Roll
	Inodes []uint64       // as in jobResults
	Binds  []results.Bind // none in the prolog
}

// opener runs in the step's namespace, and returns the order with its Inodes and Binds brought up to date.
var opener = defineErrand("farsnap-results", true, func(o opening) (_ opening, err error) {
	isFirst := o.Inodes == nil
	o.Inodes, err = results.Identify(o.Roll.Dirs, o.At, o.Inodes)
	if err == nil && isFirst && o.Roll.Job != "" {
		err = o.Roll.Sign()
	}
	if err != nil || o.Binds == nil {
		return o, err
	}
	top, err := mounts.OpenDir(o.At)
	if err != nil {
		return o, err
	}
	return o, results.Attach(top, o.At, o.Binds)
})

// showResults comes once the view is in place. It adds to the variables that the step is given.
func (s *step) showResults(ctx context.Context, cfg *config.Config, options Options, places []*pb.ResultsPlace, given map[string]string) error {
	known := &s.submitted.Results
	if given[results.Variable] = ""; len(places) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, options.StartTimeout)
	defer cancel()
	roll, err := s.roll(cfg, options.At)
	if err != nil {
		return err
	}
	binds, err := results.Binds(roll.Dirs, places, "")
	if err == nil {
		var opened opening
		opened, err = opener.run(ctx, s.borrower, opening{options.At, roll, known.Inodes, binds})
		known.Inodes, binds = opened.Inodes, opened.Binds
	}
	if err == nil && !known.Shown && known.Roll != "" {
		err = s.callRoll(ctx, roll)
	}
	if err != nil {
		return fmt.Errorf("--farsnap-results: %w", err)
	}
	given[results.Variable] = results.Describe(binds, options.At)
	if known.Shown {
		return nil
	}
	results.WarnOfHidden(os.Stderr, binds, options.At)
	known.Shown = true
	return s.submitted.save(cfg, s.job)
}

// noteRefusal is for a script that won't start. Its log may have been meant for its results, and would then be missing.
func (s *step) noteRefusal(ctx context.Context, why error) {
	if s.batch && len(s.submitted.Results.Lines) > 0 {
		text := strings.NewReplacer(",", "", "farsnap:", "farsnap ").Replace(printable.Line(why.Error())) // It must pass for no other note.
		markJob(ctx, s.job, fmt.Sprintf("%s%.600s", refusedResultsNote, text))
	}
}

// signRoll is for the prolog, which Slurm runs on all of a job's nodes as it gets them. If it fails, the first step here tries again, and tells the user.
func (s *step) signRoll(ctx context.Context, cfg *config.Config, options Options) error {
	if s.submitted.Results.Roll == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, options.StartTimeout)
	defer cancel()
	roll, err := s.roll(cfg, options.At)
	if err != nil || len(roll.Dirs) == 0 {
		return err
	}
	opened, err := opener.run(ctx, s.borrower, opening{At: options.At, Roll: roll})
	s.submitted.Results.Inodes = opened.Inodes
	return err
}

var leaver = defineErrand("farsnap-leave-roll", false, func(roll results.Roll) (bool, error) {
	roll.Leave()
	return true, nil
})

// leaveRoll is for the epilog.
func (s *step) leaveRoll(ctx context.Context, cfg *config.Config, at string) {
	if r, _ := loadRecord(cfg, s.job); s.submitted.Results.Roll == "" || r.Results.Shown {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if roll, err := s.roll(cfg, at); err == nil && len(roll.Dirs) > 0 {
		_, _ = leaver.run(ctx, s.borrower, roll) // A failure leaves an empty file.
	}
}
