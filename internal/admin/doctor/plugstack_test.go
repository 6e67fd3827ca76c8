package doctor

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepeatedFlagInPlugstackIsFound(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("SLURM_CONF", dir+"/slurm.conf")
	for flags, failures := range map[string]int{"--at /a --at=/b": 1, "--at /a --at /a": 0, "--at /a # --at /b": 0, "--at": 0,
		"--at /a\nrequired x attach --at /ab --config b": 0, "--at /a\nrequired x attach --at /a/b --config b": 1, "--at /a\nrequired x attach --at /b": 1,
	} {
		require.NoError(t, os.WriteFile(dir+"/plugstack.conf", []byte("required farsnap.so farsnap slurm attach "+flags), 0o600))
		var r Report
		r.plugstack()
		require.Equal(t, failures, r.Failures, flags)
	}
}
