package main

import (
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"farsnap/internal/base/config"
)

// hideZeroDefaults keeps "(default 0s)" and its like out of the help of cmd and the
// verbs below it. Zero stands for no value, and pflag knows only its own types' zeros.
func hideZeroDefaults(cmd *cobra.Command) {
	zeros := []string{config.Size(0).String(), config.Rate(0).String(), config.Duration(0).String()}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(zeros, flag.DefValue) || flag.Value.Type() == "int64Slice" && flag.DefValue == "[]" {
			flag.DefValue = "0"
		}
	})
	for _, verb := range cmd.Commands() {
		hideZeroDefaults(verb)
	}
}
