package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestALabRefusesAnotherSourcesFlags(t *testing.T) {
	for flags, message := range map[string]string{
		"--source synthetic:1000 --follow /a/*": "--follow needs a btrfs or zfs source",
		"--source btrfs:/a --changes 10":        "need a synthetic source",
		"--source directory:/a/* --seed 7":      "need a synthetic source",
	} {
		cmd := newLabUp()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(append(strings.Fields(flags), t.TempDir()))
		assert.ErrorContains(t, cmd.Execute(), message, flags)
	}
}
