package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/deploy"
)

const lookAheadCosts = `Look-ahead fetches small files near those that a job opens, before it asks.

  look_ahead = true   Recommended. Jobs that open many files in turn start much
                      sooner. Some fetched files go unread: they use the link and the
                      stores for twice what each view reads, plus up to 2 GiB.
                      A job that keeps reading all over a data set gets all of it.
  look_ahead = false  No file crosses the link unless a job opens it. Each first
                      open waits a round trip: at 60 ms, 20,000 files opened in turn
                      take 20 minutes. A job can still ask, with --look-ahead, and
                      "farsnap keep" has chosen files cross beforehand.
`

var nextSteps = map[deploy.Change]string{
	deploy.Added:     "copy it to /etc/farsnap",
	deploy.Changed:   "copy it to /etc/farsnap, and restart the daemon",
	deploy.Unchanged: "-",
	deploy.Elsewhere: "-",
	deploy.Revoked:   "`farsnap cert issue` gives it a new key",
	deploy.Dropped:   "`farsnap cert revoke` it once it is retired",
}

func init() {
	cmd := &cobra.Command{
		Use:   "init [DESCRIPTION]",
		Short: "Make the certificates and configs of two sites",
		Long: `Turn a description of two sites into a CA and one directory for each machine, ready
to copy to /etc/farsnap. Without a description, print one to start from.

Run it again after adding a machine. It keeps the CA and every key, and changes no
config without --overwrite.

` + lookAheadCosts,
		Example: "  farsnap init > sites.toml\n  farsnap init sites.toml",
		Args:    cobra.MaximumNArgs(1),
	}
	dir, report := deploymentFlag(cmd), reports(cmd)
	overwrite := cmd.Flags().Bool("overwrite", false, "replace configs that differ from the description")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			fmt.Fprint(cmd.OutOrStdout(), deploy.Example)
			cmd.PrintErrln("farsnap: save that with `farsnap init > sites.toml`, edit it, and run `farsnap init sites.toml`")
			return nil
		}
		plan, err := deploy.Describe(args[0])
		if errors.Is(err, deploy.ErrNoChoice) {
			cmd.PrintErr(lookAheadCosts, "\n")
		}
		if err != nil {
			return err
		}
		machines, err := plan.Write(*dir, *overwrite)
		if err != nil {
			return err
		}
		return report(map[string]any{"look_ahead": plan.LookAhead, "machines": machines}, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "DIRECTORY\tROLES\tSTATE\tNEXT")
			for _, m := range machines {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Dir, rolesText(m.Roles), m.Change, nextSteps[m.Change])
			}
			_ = table.Flush()
			fmt.Fprintf(w, "\nThe site has look_ahead = %v. Run `farsnap doctor` on each machine after copying.\n", plan.LookAhead)
			if !plan.DiskCache {
				fmt.Fprintln(w, "Each epoch of a job will come from the stores. If data may stay on the workers, give them a [worker.disk].")
			}
			fmt.Fprintf(w, "Keep %s private and backed up: it has the keys.\n", *dir)
		})
	}
	root.AddCommand(cmd)
}

func deploymentFlag(cmd *cobra.Command) *string {
	return cmd.PersistentFlags().String("dir", "deployment", "the `directory` of the CA and the machines' files")
}
