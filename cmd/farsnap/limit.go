package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/source/link"
)

func init() {
	cmd := &cobra.Command{
		Use:   "limit",
		Short: "Show or change the link's caps and the jobs' weights",
		Long: `Run this at the source. A change takes effect at once and lasts until the source
restarts; source.link_rate and source.read_rate in the config set lasting caps.
A job is known by its pin's name, or else its id.`,
		Example: `  farsnap limit --link 4Gbit --read "300 MB/s"
  farsnap limit --weight train-7=4
  farsnap limit --link 0 --read 0 --weight train-7=1`,
		Args: cobra.NoArgs,
	}
	var change link.Change
	var linkRate, readRate config.Rate
	cmd.Flags().Var(&linkRate, "link", "cap on what is sent over the link; 0 lifts it")
	cmd.Flags().Var(&readRate, "read", "cap on reads of file contents; 0 lifts it")
	cmd.Flags().StringArrayVar(&change.Weights, "weight", nil, "`JOB=N` gives a job N times the usual share; may be repeated")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("link") {
			change.LinkRate = (*int64)(&linkRate)
		}
		if cmd.Flags().Changed("read") {
			change.ReadRate = (*int64)(&readRate)
		}
		limits, err := link.Limit(cmd.Context(), cfg, change)
		if err != nil {
			return err
		}
		return report(limits, func(w io.Writer) {
			fmt.Fprintf(w, "link cap: %s\nread cap: %s\n", capText(limits.LinkRate), capText(limits.ReadRate))
			for _, job := range slices.Sorted(maps.Keys(limits.Weights)) {
				fmt.Fprintf(w, "weight of %q: %v\n", job, limits.Weights[job])
			}
		})
	}
	root.AddCommand(cmd)
}

func capText(rate int64) string {
	if rate == 0 {
		return "none"
	}
	return fmt.Sprintf("%v (%v/s)", config.Rate(rate), config.Size(rate))
}
