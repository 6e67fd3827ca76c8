package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/doctor"
)

func init() {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine for the roles in its config",
		Long: `Check certificates, privileges, FUSE, the kernel, directories, ports, the source's file
system, and the way to each peer with its clock. Run it as the daemon's user, before
or while the daemon runs. It changes nothing, and fails if any check does.`,
		Example: "  sudo farsnap doctor",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		r := doctor.Examine(cmd.Context(), cfg)
		if err := cmp.Or(cmd.Context().Err(), report(r, r.Print)); err != nil || r.Failures == 0 {
			return err
		}
		return fmt.Errorf("%d of %d checks failed; follow their remedies", r.Failures, len(r.Findings))
	}
	root.AddCommand(cmd)
}
