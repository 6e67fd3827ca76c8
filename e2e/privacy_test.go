package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/labtest"
)

// as returns a command of an ordinary user on worker-0.
func (s *site) as(uid uint32, args ...string) *exec.Cmd {
	cmd := s.Command("worker-0", args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	return cmd
}

func TestReportsNameNothingInAnotherUsersDirectory(t *testing.T) {
	const owner, other = 4241, 4242
	s := newSite(t)
	s.write("home/secret-plan/f", 1)
	shell(t, `cd "$1"; chmod 755 .; btrfs subvolume create home/secret-volume; chown -R 4241 home; chmod 700 home`, s.btrfs.Subvolume)
	s.up()
	at := labtest.Dir(t) + "/secret-place"
	require.NoError(t, os.Mkdir(at, 0o755))
	require.NoError(t, os.Chown(at, owner, owner))
	labtest.Output(t, s.as(owner, "pin", "plan", "--share", "--subtree", "home/secret-plan"))
	labtest.Output(t, s.as(owner, "mount", at, "--pin", "plan"))
	defer s.Run("worker-0", "unmount", at)
	require.Eventually(t, func() bool { return strings.Contains(s.Run("worker-0", "status"), "secret-volume") }, time.Minute, 100*time.Millisecond)

	for _, args := range []string{"pins", "pins --json", "status", "status --json"} {
		output := labtest.Output(t, s.as(other, strings.Fields(args)...))
		assert.Contains(t, output, `"plan"`, args)
		assert.NotContains(t, output, "secret", args)
		assert.Contains(t, labtest.Output(t, s.as(owner, strings.Fields(args)...)), "secret-pla", args)
	}
	for _, flags := range []string{"--pin=@4241/plan", "--pin=@4241/plan --subtree=home/guess"} {
		assert.NotContains(t, refusal(t, s.as(other, strings.Fields("run --at /mnt "+flags+" true")...)), "secret")
	}
	for _, daemon := range []string{"source", "catalog-0", "worker-0"} {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			response, err := http.Get(s.StatusURL(daemon)) //nolint:noctx // The test has a time limit.
			require.NoError(t, err)
			defer response.Body.Close()
			page, _ := io.ReadAll(response.Body)
			assert.Contains(t, string(page), "nested subvolumes")
			assert.NotContains(t, string(page), "secret")
		}, 30*time.Second, 500*time.Millisecond, daemon)
	}
}
