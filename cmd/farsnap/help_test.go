package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	commandLine = regexp.MustCompile("(?m)(?:^|[`' /])farsnap ((?:\\\\\n|[^\n`|#&;])+)")
	codeInProse = regexp.MustCompile("(?s)```.*?```|`[^`]+`")
)

// checkFlags requires that each farsnap command in text has only flags of its verb.
// It returns how many flags it saw.
func checkFlags(t *testing.T, where, text string) (seen int) {
	for _, match := range commandLine.FindAllStringSubmatch(text, -1) {
		line, _, _ := strings.Cut(match[1], " -- ")
		words := strings.Fields(line)
		cmd, _, _ := root.Find(words)
		if cmd == root {
			continue // a path or an argument that ends in "farsnap"
		}
		for _, word := range words {
			if name, ok := strings.CutPrefix(word, "--"); ok && name != "help" {
				seen++
				name, _, _ = strings.Cut(name, "=")
				assert.NotNil(t, cmd.Flag(name), "%s: `%s` has no %s", where, cmd.CommandPath(), word)
			}
		}
	}
	return seen
}

func TestEachVerbsHelpHasAnExampleAndTrueDefaults(t *testing.T) {
	hideZeroDefaults(root)
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Runnable() && !cmd.Hidden && !cmd.HasSubCommands() {
			assert.Contains(t, cmd.Example, cmd.Name(), cmd.CommandPath())
		}
		checkFlags(t, cmd.CommandPath(), cmd.Example)
		assert.NotRegexp(t, `\(default (0s?\b|\[\])|\(default.*\(default`, cmd.Flags().FlagUsages(), cmd.CommandPath())
		for _, verb := range cmd.Commands() {
			visit(verb)
		}
	}
	visit(root)
}

func TestTheManualsFlagsExist(t *testing.T) {
	top := os.DirFS("../..")
	pages, err := fs.Glob(top, "docs/*.md")
	require.NoError(t, err)
	internals, err := fs.Glob(top, "docs/internals/*.md")
	require.NoError(t, err)
	seen := 0
	for _, page := range append(append(pages, internals...), "README.md") {
		text, err := fs.ReadFile(top, page)
		require.NoError(t, err)
		for _, code := range codeInProse.FindAllString(string(text), -1) {
			seen += checkFlags(t, page, code)
		}
	}
	assert.Positive(t, seen)
}
