package main

import (
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/warm"
)

func init() {
	cmd := &cobra.Command{
		Use:   "order [PATH...] --from FILE",
		Short: "Tell a view which files its job will read, in order",
		Long: `Tell a view which files its job will read, in order. The view then fetches them a
little ahead of the job. This returns once the agent has the list.

Give paths as the job opens them, or as for warm. Each rank may give its own order,
and a new one for each epoch. A job that leaves its order loses only time.`,
		Example: `  find data/train -type f | shuf > /tmp/epoch-1
  farsnap order --from /tmp/epoch-1 && xargs -d '\n' cat < /tmp/epoch-1 | wc -c`,
	}
	paths := &pathFlags{}
	paths.addTo(cmd)
	cmd.Args = paths.check
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfigOnceServed()
		if err != nil {
			return err
		}
		targets, done, err := paths.open(cmd, pb.WarmVerb_WARM_VERB_ESTIMATE, args) // An order too goes through them once.
		if err != nil {
			return err
		}
		defer done()
		report, err := agent.Order(cmd.Context(), cfg, targets, paths.sourcePath)
		for _, warning := range report.Warnings() {
			cmd.PrintErrln("farsnap:", warning)
		}
		if report.BadLines > 0 {
			cmd.PrintErrf("farsnap: the order leaves out %s; only the first %d are checked\n", english.Plural(int(report.BadLines), "line", ""), warm.CheckedLines)
		}
		return err
	}
	root.AddCommand(cmd)
}
