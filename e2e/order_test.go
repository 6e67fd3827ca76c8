package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// writeSet makes so many small files in a directory, and returns their names.
func (s *site) writeSet(dir string, files int) (names []string) {
	for i := range files {
		names = append(names, fmt.Sprintf("%s/%d", dir, i))
		s.write(names[i], 1000)
	}
	return names
}

// given has a command run in a directory, and read some lines.
func given(cmd *exec.Cmd, dir string, lines ...string) *exec.Cmd {
	cmd.Dir, cmd.Stdin = dir, strings.NewReader(strings.Join(lines, "\r\n"))
	return cmd
}

func (s *site) coldBytes(path string) int64 {
	return warmed(s.t, s.Command("worker-0", "estimate", "/"+path)).MissingBytes
}

func (s *site) awaitHydrated(path string) {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); s.coldBytes(path) > 0; time.Sleep(20 * time.Millisecond) {
		require.False(s.t, time.Now().After(deadline), "%s stays cold", path)
	}
}

func TestAnOrderFetchesWhatItsUserMayRead(t *testing.T) {
	const user = 4241
	s := newSite(t)
	open := s.writeSet("open", 20)
	for _, dir := range []string{"closed", "private", "whole/sub", "in-job", "writable"} {
		s.writeSet(dir, 2)
	}
	shell(t, `cd "$1"; chmod 755 .; chmod 700 closed; chmod 600 private/*; ln -s .. whole/up; ln -s ../closed/1 whole/link`, s.btrfs.Subvolume)
	s.up()
	mount := s.mount("worker-0")
	order := func(uid uint32, dir string, lines ...string) *exec.Cmd {
		return given(s.as(uid, "order", "--from", "-"), dir, lines...)
	}

	output, err := order(user, mount, append([]string{"closed/0", "private/0", "private", "closed/*", "", "whole", "nope"}, open...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), `line 7 of the list: "nope"`)
	s.awaitHydrated("open")
	s.awaitHydrated("whole/sub")
	assert.EqualValues(t, 4000, s.coldBytes("closed")+s.coldBytes("private"))
	assert.Equal(t, refusal(t, order(user, mount, "closed/0")), strings.ReplaceAll(refusal(t, order(user, mount, "closed/7")), "closed/7", "closed/0"))
	assert.Contains(t, refusal(t, order(user, mount)), "empty")
	assert.Contains(t, refusal(t, order(user, "/", "open/0")), "lies in a view")

	for dir, flags := range map[string][]string{"in-job": nil, "writable": {"--writable"}} {
		at := labtest.Dir(t)
		script := fmt.Sprintf(`cd /; "$0" order %s; until "$0" estimate --json /%[1]s | grep -q '"missing_bytes": 0'; do sleep 0.02; done`, dir)
		labtest.Output(t, s.Command("worker-1", append(append([]string{"run", "--at", at}, flags...), "--", "timeout", "120", "sh", "-ec", script, s.Options.Program)...))
	}
	assert.Eventually(t, func() bool {
		left, err := os.ReadDir(s.Data("worker-1") + "/orders")
		return err == nil && len(left) == 0
	}, time.Minute, 10*time.Millisecond, "an order ends with its view")
}

func TestAnOrderIsGivenByTheSamplerForEachEpoch(t *testing.T) {
	const script = `
import sys
from farsnap_order import Ordered
class Sampler:
    def set_epoch(self, epoch): self.epoch = epoch
    def __iter__(self): return iter([2 * self.epoch + 1, 2 * self.epoch])
sampler = Ordered(Sampler(), lambda i: f"{sys.argv[1]}/odd \n[set]/{i}")
for epoch in range(2):
    sampler.set_epoch(epoch)
    print(list(sampler))
`
	testenv.NeedPrograms(t, "python3")
	s := newSite(t)
	names := s.writeSet("odd \n[set]", 5)
	s.up()
	bin := labtest.Dir(t)
	require.NoError(t, os.Symlink(s.Options.Program, bin+"/farsnap"))
	python := exec.CommandContext(t.Context(), "python3", "-Bc", script, s.mount("worker-0"))
	python.Dir, python.Env = "../deploy/pytorch", append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "FARSNAP_CONFIG="+s.WorkerConfig(0))
	assert.Equal(t, "[1, 0]\n[3, 2]", strings.TrimSpace(labtest.Output(t, python)))
	for _, name := range names[:4] {
		s.awaitHydrated(name)
	}
	assert.EqualValues(t, 1000, s.coldBytes(names[4]))
}

func TestAnOrderOutlastsItsAgentAndFindsAJobThatJumps(t *testing.T) {
	s := newSite(t)
	first, later, rank := s.writeSet("first", 5), s.writeSet("later", 200), s.writeSet("rank", 5)
	s.writeSet("unlisted", 1)
	s.up()
	mount := s.mount("worker-0")
	gap := strings.Fields(strings.Repeat("first/0 ", 70_000)) // more than a view looks up ahead
	s.link(lab.LinkCut)
	labtest.Output(t, given(s.Command("worker-0", "order", "--from", "-"), mount, append(append(first, gap...), later...)...))
	labtest.Output(t, given(s.Command("worker-0", "order", "--from", "-"), mount, rank...))
	require.NoError(t, s.Kill("worker-0"))
	require.NoError(t, s.Start(t.Context(), "worker-0"))
	s.link(lab.LinkHeal)
	s.awaitHydrated("first")
	s.awaitHydrated("rank")
	assert.EqualValues(t, 200_000, s.coldBytes("later"))

	shell(t, `cd "$1"; seq 0 2 139 | xargs -P 8 -I N cmp N "$2/N"`, mount+"/later", s.live("later"))
	s.awaitHydrated("later/1[4-9]?")
	assert.EqualValues(t, 1000, s.coldBytes("unlisted"))
}
