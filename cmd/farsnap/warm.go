package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"farsnap/internal/base/progress"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/warm"
)

const pathsHelp = `

A PATH is a file, a directory or a glob, in which ** crosses directories. One that
lies in a mounted view means that view's snapshot. Any other is from the top of
the tree, or as the source has it, in the newest snapshot or that of --pin. One
that could be either is refused, unless --source-path makes it the source's.`

func init() {
	cmd := &cobra.Command{
		Use:   "warm PATH...",
		Short: "Fetch files into the stores ahead of a job",
		Long:  "Fetch files into the stores, behind what jobs are waiting for. Ctrl-C cancels the\nfetches too." + pathsHelp,
		Example: `  farsnap warm --pin job-42 envs/torch 'data/train/**/*.tar'
  find /data/shards -newer last-run -print0 | farsnap warm --from -`,
	}
	run, report := takesPaths(cmd, pb.WarmVerb_WARM_VERB_WARM), reports(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		result, err := run(args)
		if err != nil {
			return err
		}
		return errors.Join(report(result, result.PrintWarmed), result.Err())
	}
	root.AddCommand(cmd)
}

// takesPaths gives cmd the flags that warm, estimate and evict share, and returns
// the function that does the verb with progress.
func takesPaths(cmd *cobra.Command, verb pb.WarmVerb) func(args []string) (warm.Report, error) {
	pin := cmd.Flags().String("pin", "", "use the snapshot of the live pin of this `name` (default: the newest)")
	paths := &pathFlags{}
	paths.addTo(cmd)
	cmd.Args = paths.check
	return func(args []string) (result warm.Report, err error) {
		cfg, err := loadConfigOnceServed()
		if err != nil {
			return result, err
		}
		targets, done, err := paths.open(cmd, verb, args)
		if err != nil {
			return result, err
		}
		defer done()
		var meter warm.Meter
		stop := progress.Show(cmd.ErrOrStderr(), meter.Line)
		result, err = agent.Warm(cmd.Context(), cfg, &pb.WarmOrder{Verb: verb, Pin: *pin, SourcePath: []byte(paths.sourcePath)}, targets, meter.Note)
		stop()
		for _, warning := range result.Warnings() {
			cmd.PrintErrln("farsnap:", warning)
		}
		return result, err
	}
}

// pathFlags are those of every verb that takes paths.
type pathFlags struct{ from, sourcePath string }

func (p *pathFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.from, "from", "", "read paths from this `file`, one to a line or NUL-separated; - is standard input")
	cmd.Flags().StringVar(&p.sourcePath, "source-path", "", "the `directory` at which the source has the tree (default: what the source says)")
}

func (p *pathFlags) check(cmd *cobra.Command, args []string) error {
	switch {
	case p.from == "" && cmd.Flags().Changed("from"):
		return errors.New("--from is empty; check the variable that it comes from")
	case len(args) == 0 && p.from == "":
		return errors.New("give at least one path, or a list with --from")
	}
	return nil
}

func (p *pathFlags) open(cmd *cobra.Command, verb pb.WarmVerb, args []string) (_ *warm.Targets, done func(), err error) {
	var list io.Reader
	var file *os.File
	if p.from == "-" {
		list = cmd.InOrStdin()
	} else if p.from != "" {
		if file, err = os.Open(p.from); err != nil {
			return nil, nil, err
		}
		list = file
	}
	targets, err := warm.NewTargets(verb, args, list)
	return targets, func() { targets.Close(); _ = file.Close() }, err
}
