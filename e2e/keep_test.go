package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/keep"
)

// rulesOf runs a keep that must succeed, and returns the bytes of each rule that it reports.
func rulesOf(t *testing.T, cmd *exec.Cmd) map[string]int64 {
	t.Helper()
	var stderr strings.Builder
	var report keep.Report
	cmd.Args, cmd.Stderr = append(cmd.Args, "--json"), &stderr
	output, err := cmd.Output()
	require.NoError(t, err, "%q: %s", cmd.Args, &stderr)
	require.NoError(t, json.Unmarshal(output, &report))
	sizes := map[string]int64{}
	for _, rule := range report.Rules {
		sizes[rule.Name] = rule.Bytes
	}
	return sizes
}

func (s *site) missing(path string) int64 {
	return warmed(s.t, s.Command("worker-0", "estimate", path)).MissingBytes
}

func TestKeptFilesFollowSnapshotsAndOutlastScansAndLosses(t *testing.T) {
	const size = 2 << 20
	s := newSite(t)
	s.write("envs/v1/lib/a", size)
	s.write("envs/v2/lib/a", 2*size)
	s.write("scan", 150<<20)
	shell(t, `ln -s v1 "$1"`, s.live("envs/current"))
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Workers: 1, Copies: 1, StoreCapacity: 24 << 20})
	await := func() map[string]int64 { return rulesOf(t, s.Command("worker-0", "keep", "--list", "--wait")) }

	assert.Equal(t, map[string]int64{"/envs/current": size}, rulesOf(t, s.Command("worker-0", "keep", "--wait", "envs/current/")))
	assert.Zero(t, s.missing("envs/v1"))
	assert.Zero(t, warmed(t, s.Command("worker-0", "evict", "envs")).EvictedBytes)

	shell(t, `ln -sfn v2 "$1"`, s.live("envs/current"))
	s.write("envs/v2/new/b", size)
	s.snapshot()
	assert.Equal(t, map[string]int64{"/envs/current": 3 * size}, await())
	refusal(t, s.Command("worker-0", "warm", "scan")) // It is twice what the stores hold.
	assert.Zero(t, s.missing("envs/v2"))
	assert.Positive(t, s.missing("envs/v1"), "the old version")

	require.NoError(t, s.Kill(lab.Destination))
	require.NoError(t, s.Wipe("store-0"))
	require.NoError(t, s.Start(t.Context(), lab.Destination))
	s.until("the files are back after a restart", func() bool { return s.missing("envs/v2") == 0 })
	require.NoError(t, s.Kill("store-1"))
	s.until("the others have a dead store's part", func() bool { return s.missing("envs/v2") == 0 })

	s.Run("worker-0", "keep", "--remove", s.live("envs/current"))
	assert.Empty(t, await())
	s.until("they can be evicted", func() bool { s.Run("worker-0", "evict", "envs"); return s.missing("envs/v2") == 3*size })
}

func TestARuleHasItsUsersPermissionsAndShare(t *testing.T) {
	s := newSite(t)
	for i, name := range []string{"open/f", "open/g", "closed/secret", "open/private"} {
		s.write(name, 1<<i)
	}
	s.write("large", 11<<20)
	shell(t, `cd "$1"; chmod 755 .; chmod 700 closed; chmod 600 open/private`, s.btrfs.Subvolume)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Workers: 1, Catalogs: 1, Stores: 2, StoreCapacity: 32 << 20})
	ada := func(args ...string) *exec.Cmd { return s.as(4242, append([]string{"keep"}, args...)...) }
	list := labtest.Dir(t) + "/list"
	require.NoError(t, os.WriteFile(list, []byte("\ufeffopen/f\r\n\"open/g\"\r\n"), 0o644))

	want := map[string]int64{"/*/*": 3, "list:" + list: 3}
	assert.Equal(t, want, rulesOf(t, ada("--wait", "*/*", "--from", list)))
	assert.EqualValues(t, 4+8, s.missing("*/*"))
	for args, message := range map[string]string{
		"closed/secret": "permission denied", "open nope": `no "nope"`, "open large": "made no new rule", "--remove open": "no rule",
		"--list --user root": "only root", "--list open": "takes no paths",
	} {
		assert.Contains(t, refusal(t, ada(strings.Fields(args)...)), message, args)
	}
	assert.Equal(t, want, rulesOf(t, ada("--list", "--wait")))
	assert.Empty(t, rulesOf(t, s.as(4243, "keep", "--list")))
	refusal(t, s.as(4243, "keep", "--remove", "*/*"))

	shell(t, `cd "$1"; mv large open/`, s.btrfs.Subvolume)
	s.snapshot()
	s.awaitStatus("worker-0", `uid 4242's rule "/*/*" isn't kept`)
	assert.Contains(t, refusal(t, ada("--list", "--wait")), "is left for it")
	others, _ := s.as(4243, "status").CombinedOutput()
	assert.Contains(t, string(others), "a rule of uid 4242 isn't kept")
	assert.NotContains(t, string(others), "*")

	shell(t, `cd "$1"; mv open/large .; chmod 755 closed`, s.btrfs.Subvolume)
	s.snapshot()
	s.until("it fits again", func() bool { return s.missing("closed") == 0 })
	require.NoError(t, os.Remove(list))
	assert.Len(t, rulesOf(t, ada("--remove", "--from", list)), 1)
	s.Run("catalog-0", "keep", "--remove", "--user", "4242", "/*/*")
	assert.Len(t, rulesOf(t, s.Command("catalog-0", "keep", "--wait", "large")), 1, "root may take all that is left")
}
