package agent_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/status"
	"farsnap/internal/lab"
)

func TestStatusShowsWhoWaitsAndUnpinChoosesByHost(t *testing.T) {
	const size = 100_000
	r := newRig(t, func(top string) { write(t, top+"/cold", 0o644, root, noise(1, size)) })
	host, err := os.Hostname()
	require.NoError(t, err)
	awaitState := func(state string, waiting, bytes int64) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			output, err := r.farsnap(bob, "status", "--json").Output()
			require.NoError(t, err)
			var report status.Report
			require.NoError(t, json.Unmarshal(output, &report))
			require.NotNil(t, report.Fleet)
			require.NotEmpty(t, report.Jobs)
			j := report.Jobs[0]
			assert.Equal(t, []any{"train", uint64(1), int64(1), waiting, state, host}, []any{j.Name, j.Snapshot, j.Workers, j.Waiting, j.State, j.Host})
			assert.Equal(t, status.Count{Workers: 1, Tasks: 1}, report.Fleet.States[state])
			assert.GreaterOrEqual(t, report.Fleet.Supply["stores"].Bytes, bytes)
		}, 2*time.Minute, 200*time.Millisecond)
	}
	ok(t, r.farsnap(bob, "pin", "between-jobs"))
	view := r.mount(t, alice, "--pin", "train")
	require.NoError(t, r.Kill(lab.Source))
	reader := blocked(t, "cmp", view+"/cold", r.source+"/cold")
	awaitState("waiting out an outage", 1, 0)
	require.NoError(t, r.Start(t.Context(), lab.Source))
	awaitState("running", 0, size)
	require.Zero(t, reader.wait(t))

	assert.Equal(t, "ended 0 pins", ok(t, r.farsnap(root, "unpin", "--all", "--host", "not-"+host)))
	assert.Equal(t, "ended 0 pins", ok(t, r.farsnap(root, "unpin", "--abandoned")))
	assert.Equal(t, "ended 1 pin", ok(t, r.farsnap(bob, "unpin", "--all", "--host", "*")), "only his own")
	assert.Contains(t, ok(t, r.farsnap(root, "unpin", "--host", host)), "ended 0 pins\nspared 1")
	assert.Equal(t, "ended 1 pin", ok(t, r.farsnap(root, "unpin", "--all", "--host", host)))
	refused(t, r.farsnap(root, "unpin", "--host", "gpu-["), "neither a host's name nor a glob")
}
