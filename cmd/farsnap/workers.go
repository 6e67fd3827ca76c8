package main

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/printable"
	"farsnap/internal/meta/control"
)

type workerReport struct {
	Host             string `json:"host"`
	Address          string `json:"address"`
	Program          string `json:"program"`
	Release          string `json:"release"`
	Certificate      string `json:"certificate"`
	ConnectedSeconds int64  `json:"connected_seconds"`
}

func init() {
	cmd := &cobra.Command{
		Use:     "workers",
		Short:   "List the agents and library clients that are connected (on a node)",
		Example: "  farsnap workers --json",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := loadSite()
		if err != nil {
			return err
		}
		defer s.Close()
		all, failures := control.ListWorkers(cmd.Context(), s)
		if all == nil {
			return fmt.Errorf("%w; run this with a node's config, while a catalog node is up", failures[0])
		}
		for _, err := range failures {
			cmd.PrintErrln("farsnap:", printable.Line(err.Error())+"; its workers are missing until they move to another")
		}
		workers := []workerReport{}
		for _, w := range all {
			workers = append(workers, workerReport{w.Host, w.Address, w.Program, w.Release, w.Certificate, max(time.Now().Unix()-w.SinceUnix, 0)})
		}
		return report(workers, func(w io.Writer) { printWorkers(w, workers) })
	}
	root.AddCommand(cmd)
}

func printWorkers(out io.Writer, workers []workerReport) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "HOST\tADDRESS\tPROGRAM\tRELEASE\tCERTIFICATE\tCONNECTED")
	for _, w := range workers {
		fmt.Fprintf(table, "%q\t%s\t%q\t%q\t%q\t%v\n", w.Host, w.Address, w.Program, w.Release, w.Certificate, time.Duration(w.ConnectedSeconds)*time.Second)
	}
}
