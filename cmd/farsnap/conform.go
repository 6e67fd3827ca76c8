package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/source/conform"
)

// leastConformRounds is enough for each kind of check to run.
const leastConformRounds = 4

func init() {
	cmd := &cobra.Command{
		Use:   "conform TREE -- PROGRAM [ARG...]",
		Short: "Test a program for the command driver on this site's file system",
		Long: `Change files at random in TREE, an empty tree of which PROGRAM takes snapshots, and check
each of its answers against a walk. It needs no config, and removes its files and snapshots
at the end. Run it as the source's user. It fails at the first wrong answer.`,
		Example: "  sudo farsnap conform /fs/trial -- /usr/share/farsnap/command/btrfs-snapshots /fs/trial /fs/snaps",
		Args:    cobra.MinimumNArgs(2),
	}
	rounds := cmd.Flags().Int("rounds", 20, "how many snapshots to take")
	seed := cmd.Flags().Uint64("seed", 1, "chooses the changes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *rounds < leastConformRounds {
			return fmt.Errorf("--rounds must be at least %d", leastConformRounds)
		}
		tree, err := filepath.Abs(args[0])
		if err == nil {
			err = conform.Run(cmd.Context(), config.Command{Tree: tree, Program: args[1:]}, *rounds, *seed, cmd.OutOrStdout())
		}
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "the program conforms")
		}
		return err
	}
	root.AddCommand(cmd)
}
