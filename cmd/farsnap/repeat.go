package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridable is the annotation of a verb whose flags are settings that a script gives defaults for.
// There a later value replaces an earlier one, and the verb says so.
const overridable = "overridable"

// refuseRepeats makes a second value an error for each flag of cmd, and of the verbs below it, that takes
// only one. By itself pflag keeps the last. A flag that takes several must be a pflag.SliceValue.
func refuseRepeats(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, several := flag.Value.(pflag.SliceValue); !several {
			flag.Value = &singleValue{Value: flag.Value, name: flag.Name, cmd: cmd}
		}
	})
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if repeat, ok := errors.AsType[repeatError](err); ok {
			return repeat // pflag would call the second value invalid.
		}
		return err
	})
	for _, verb := range cmd.Commands() {
		refuseRepeats(verb)
	}
}

type repeatError struct{ name, first, second string }

func (e repeatError) Error() string {
	return fmt.Sprintf("--%s takes one value, but got %q and %q; give it once", e.name, e.first, e.second)
}

type singleValue struct {
	pflag.Value
	name  string
	cmd   *cobra.Command
	given *string
}

// Set accepts the same text again, since that drops nothing.
func (v *singleValue) Set(text string) error {
	if v.given != nil && *v.given != text {
		if _, replaces := v.cmd.Annotations[overridable]; !replaces {
			return repeatError{v.name, *v.given, text}
		}
		v.cmd.PrintErrf("farsnap: --%s is %q, in place of %q\n", v.name, text, *v.given)
	}
	v.given = &text
	return v.Value.Set(text)
}
