package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:   "pin NAME",
		Short: "Pin the newest snapshot under a name, for jobs to join",
		Long: `Pin the newest snapshot under a name, for jobs to join with --pin. A name that
has ended starts afresh. A live one stays on its snapshot.`,
		Example: "  farsnap pin job-42 --subtree projects/vision",
		Args:    cobra.ExactArgs(1),
	}
	subtree := cmd.Flags().String("subtree", "", "pin only this `directory` of the tree")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfigOnceServed()
		if err != nil {
			return err
		}
		defer sayIfWaiting(cmd)()
		pin, err := agent.Pin(cmd.Context(), cfg, args[0], *subtree)
		if err != nil {
			return err
		}
		return report(agent.ReportPin(pin), func(w io.Writer) {
			fmt.Fprintf(w, "%q pins snapshot %d\n", pin.Name, pin.Snapshot.GetNumber())
		})
	}
	root.AddCommand(cmd)
}
