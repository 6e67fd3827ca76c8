package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestNoListIsDroppedInSilence(t *testing.T) {
	for flags, good := range map[string]bool{"": true, "--from a,b": true, "--from=": false} {
		cmd := &cobra.Command{}
		takesPaths(cmd, pb.WarmVerb_WARM_VERB_WARM)
		require.NoError(t, cmd.ParseFlags(strings.Fields(flags)))
		assert.Equal(t, good, cmd.ValidateArgs([]string{"path"}) == nil, flags)
	}
}
