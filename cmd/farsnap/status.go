package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"farsnap/internal/admin/status"
)

const watchPause = 2 * time.Second

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how replication, the link, the nodes and the jobs are doing",
		Long: `Show what can be learned within a few seconds, with the config of the source, a node
or a worker. What is wrong comes first, with how to mend it. The exit status is 0
whenever there is a report, also one with problems.`,
		Example: "  farsnap status --watch\n  farsnap status --json | jq .head.number",
		Args:    cobra.NoArgs,
	}
	watch := cmd.Flags().Bool("watch", false, "report again every 2 seconds, until interrupted")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		reporter, err := status.Connect(cfg)
		if err != nil {
			return err
		}
		defer reporter.Close()
		if !*watch {
			r := reporter.Report(cmd.Context())
			if err := cmd.Context().Err(); err != nil {
				return err
			}
			return report(r, r.Print)
		}
		newPage := "\n"
		if term.IsTerminal(int(os.Stdout.Fd())) {
			newPage = "\x1b[H\x1b[2J"
		}
		return reporter.Watch(cmd.Context(), watchPause, func(r *status.Report) error {
			return report(r, func(w io.Writer) {
				fmt.Fprintf(w, "%s%s\n", newPage, r.Time.Local().Format(time.DateTime))
				r.Print(w)
			})
		})
	}
	root.AddCommand(cmd)
}
