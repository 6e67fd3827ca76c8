package agent_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func TestADisarmedMountShowsNoPrivilegesEvenAfterARestart(t *testing.T) {
	const capability = "security.capability"
	r := newRig(t, func(top string) {
		mkdir(t, top+"/dir", 0o755|os.ModeSetgid, bob)
		write(t, top+"/program", 0o755|os.ModeSetuid|os.ModeSetgid, bob, nil)
		require.NoError(t, unix.Setxattr(top+"/program", capability, []byte{3: 2, 4: 1, 19: 0}, 0)) // cap_chown=p
	})
	before, after := emptyDir(t, root), emptyDir(t, root)
	for _, view := range []string{before, after} {
		_, err := agent.Mount(t.Context(), r.config(t), &pb.ViewRequest{Path: []byte(view), Disarm: true})
		require.NoError(t, err)
	}
	check := func(view, modes string, capable bool) {
		assert.Equal(t, modes, ok(t, exec.Command("stat", "--printf", "%a,", view+"/dir", view+"/program")))
		_, err := unix.Getxattr(view+"/program", capability, nil)
		assert.Equal(t, capable, err == nil, "%v", err)
		listed, err := unix.Listxattr(view+"/program", nil)
		require.NoError(t, err)
		assert.Equal(t, capable, listed > 0)
	}
	check(before, "2755,755,", false)
	check(r.mount(t, root), "2755,6755,", true)
	require.NoError(t, r.Kill(worker))
	require.NoError(t, r.Start(t.Context(), worker))
	check(after, "2755,755,", false)
}
