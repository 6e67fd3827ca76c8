package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

func TestNoRepeatedFlagIsDropped(t *testing.T) {
	const hint = "; give it once; see `top verb --help`"
	for _, c := range []struct{ line, refusal, said string }{
		{line: "verb --at a --at b", refusal: `--at takes one value, but got "a" and "b"` + hint},
		{line: "verb -a a --at=", refusal: `--at takes one value, but got "a" and ""` + hint},
		{line: "--config a verb --config b", refusal: `--config takes one value, but got "a" and "b"` + hint},
		{line: "verb --share --share=false", refusal: `--share takes one value, but got "true" and "false"` + hint},
		{line: "verb --at a --at a --share --share", said: "a []"},
		{line: "verb --weight a --weight b", said: " [a b]"},
		{line: "verb --at a -- ls --at b", said: "a []"},
		{line: "up --at a --at b", said: "farsnap: --at is \"b\", in place of \"a\"\nb []"},
	} {
		top := &cobra.Command{Use: "top", SilenceUsage: true, SilenceErrors: true}
		top.PersistentFlags().String("config", "", "")
		for _, verb := range []*cobra.Command{{Use: "verb"}, {Use: "up", Annotations: map[string]string{overridable: ""}}} {
			at, weights := verb.Flags().StringP("at", "a", "", ""), verb.Flags().StringArray("weight", nil, "")
			verb.Flags().Bool("share", false, "")
			verb.Run = func(cmd *cobra.Command, _ []string) { cmd.PrintErrf("%s %v", *at, *weights) }
			top.AddCommand(verb)
		}
		var said strings.Builder
		top.SetErr(&said)
		top.SetArgs(strings.Fields(c.line))
		refuseRepeats(top)
		cmd, err := top.ExecuteC()
		_, message := conclude(cmd, err, false)
		assert.Equal(t, c.refusal, message, c.line)
		assert.Equal(t, c.said, said.String(), c.line)
	}
}
