package main

import (
	"errors"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

func init() {
	cmd := &cobra.Command{
		Use:     "estimate PATH...",
		Short:   "Say how much of some files is missing, and how long warm would take",
		Long:    "Say how much of some files the stores lack, and how long warm would take with the\nlink to itself and no compression. Nothing is fetched." + pathsHelp,
		Example: "  farsnap estimate --rate 2Gbit data/train",
	}
	var rate config.Rate
	cmd.Flags().Var(&rate, "rate", "the link's rate; 0 means the cap that farsnap limit shows, or else 10 Gbit/s")
	run, report := takesPaths(cmd, pb.WarmVerb_WARM_VERB_ESTIMATE), reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		result, err := run(args)
		if err != nil {
			return err
		}
		conn, err := dialDestination()
		if err != nil {
			return err
		}
		defer conn.Close()
		estimate := result.Estimate(cmd.Context(), conn, int64(rate))
		return errors.Join(report(estimate, estimate.Print), result.Err())
	}
	root.AddCommand(cmd)
}
