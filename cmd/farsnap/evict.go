package main

import (
	"errors"

	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
)

func init() {
	cmd := &cobra.Command{
		Use:     "evict PATH...",
		Short:   "Drop files' contents from the stores (root only)",
		Long:    "Drop files' contents from the stores. A job that reads them fetches them again.\nEvacuated data stays, and so does what a rule of keep has." + pathsHelp,
		Example: "  farsnap evict projects/old-run",
	}
	run, report := takesPaths(cmd, pb.WarmVerb_WARM_VERB_EVICT), reports(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		result, err := run(args)
		if err != nil {
			return err
		}
		return errors.Join(report(result, result.PrintEvicted), result.Err())
	}
	root.AddCommand(cmd)
}
