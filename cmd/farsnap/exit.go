package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"farsnap/internal/rpc/wire"
)

// The exit statuses that all verbs share. docs/commands.md lists them.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// exitCode ends the program with that status and no message.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

// usageError is a fault of the command line that only a verb can see.
type usageError struct{ error }

// failure marks an error as a verb's. Any other is cobra's, about the command line.
type failure struct{ error }

func (f failure) Unwrap() error { return f.error }

// markFailures prepares cmd and the verbs below it for conclude.
func markFailures(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			// An unset variable mustn't pass for a flag that was left out, which means another tree, user or directory.
			for _, name := range []string{"pin", "user", "at"} {
				if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s is empty; check the variable that it comes from", name)
				}
			}
			if err := run(cmd, args); err != nil {
				return failure{err}
			}
			return nil
		}
	} else if !cmd.Runnable() && cmd.HasParent() {
		// By itself, cobra answers a misspelt verb of a group with help and success.
		cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, verb := range cmd.Commands() {
		markFailures(verb)
	}
}

// conclude turns the outcome of cmd into an exit status and at most one line.
func conclude(cmd *cobra.Command, err error, interrupted bool) (status int, message string) {
	if err == nil {
		return 0, ""
	}
	if code, ok := errors.AsType[exitCode](err); ok {
		return int(code), ""
	}
	message = wire.Plain(err.Error())
	if !errors.As(err, new(failure)) || errors.As(err, new(usageError)) {
		message = strings.TrimSuffix(strings.Join(strings.Fields(message), " "), ".")
		return exitUsage, fmt.Sprintf("%s; see `%s --help`", message, cmd.CommandPath())
	}
	message = strings.ReplaceAll(message, "\n", "; ")
	if interrupted {
		return exitInterrupted, strings.NewReplacer(context.Canceled.Error(), "interrupted", "interrupt signal received", "interrupted", "terminated signal received", "interrupted").Replace(message)
	}
	return exitFailure, message
}
