package agent_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// TestScratchOutlastsFailedLookups has the kernel look up again the names on the way
// to a scratch directory, as it does for mkdir.
func TestScratchOutlastsFailedLookups(t *testing.T) {
	r := newRig(t, func(top string) { mkdir(t, top+"/project/out", 0o755, root) })
	scratch, cfg := mkdir(t, labtest.Dir(t)+"/scratch", 0o777, root), r.config(t)
	cfg.Agent.Scratch = []config.Scratch{{Path: "project/out", From: scratch}}
	require.NoError(t, cfg.Save(cfg.Path))
	r.restart(t)
	view := r.mount(t, alice, "--read-timeout=2s")

	require.NoError(t, r.Kill(lab.Destination))
	r.restart(t) // This empties the agent's caches.
	assert.NoError(t, as(alice, exec.Command("mkdir", "-p", view+"/project/out/outage")).Run())
	assert.Len(t, mountsBelow(t, view), 2)
	assert.DirExists(t, scratch+"/outage")
}
