package zfs

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	sites    = flag.Bool("sites", false, "run whole sites too, which takes three emulated CPUs")
	checkFor = flag.Duration("check-for", time.Minute, "how long one of them is checked under faults")
)

func needSites(t *testing.T) {
	if needZFS(t); !*sites {
		t.Skip("give -sites")
	}
}

// farsnap runs the program, which must succeed unless it is status.
func farsnap(t *testing.T, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "farsnap", args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if args[0] != "status" {
		require.NoError(t, err, "%q: %s", args, out)
	}
	return string(out)
}

func showLogs(t *testing.T, labs string) {
	if t.Failed() {
		t.Log(shell(t, "tail -n 15 "+labs+"/logs/* || true"))
	}
}

func TestASiteRunsFromZFS(t *testing.T) {
	needSites(t)
	s, dir := newSite(t, newPool(t), ""), t.TempDir()
	s.shell("zfs create $D/a; zfs create " + encrypted(t) + " $D/secret; echo one >a/cold; echo warm >a/warm; touch secret/f; zfs umount $D/secret; zfs unload-key $D/secret")
	farsnap(t, "lab", "up", dir, "--source", "zfs:"+s.config.Dataset, "--catalogs=1", "--stores=1", "--copies=1", "--workers=1", "--rtt=2ms", "--interval=1h", "--store-capacity=256MiB")
	t.Cleanup(func() {
		showLogs(t, dir)
		shell(t, "farsnap lab down "+dir)
		require.Empty(t, s.snapshots())
	})
	source, worker := "--config="+dir+"/source.toml", "--config="+dir+"/worker-0.toml"
	require.Contains(t, farsnap(t, "doctor", source), "/secret can't be read")
	require.Contains(t, farsnap(t, "status", source), "/secret can't be read")
	mount := func(pin string) string {
		at := t.TempDir()
		farsnap(t, "mount", worker, "--pin", pin, at)
		t.Cleanup(func() { shell(t, "farsnap unmount "+worker+" "+at) })
		return at
	}
	reads := func(path, want string) {
		t.Helper()
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want+"\n", string(got))
	}
	old := mount("old")
	reads(old+"/a/warm", "warm")
	_, err := os.ReadDir(old + "/secret")
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.Stat(old + "/secret/f")
	require.ErrorIs(t, err, unix.EIO)
	s.shell("echo two >a/cold; zfs rename $D/a $D/b")
	farsnap(t, "snapshot", source, "--wait")

	// The standby server has the pool, and nothing else.
	farsnap(t, "lab", "wipe", dir, "source")
	waiting := make(chan string, 1)
	go func() { got, err := os.ReadFile(old + "/a/cold"); waiting <- fmt.Sprint(string(got), err) }()
	s.shell("cd /; until zpool export $P; do sleep 1; done; zpool import -d /tmp/$P.disks $P; zfs load-key $D/secret; echo three >/$D/b/cold")
	farsnap(t, "lab", "start", dir, "source")
	require.Equal(t, "one\n<nil>", <-waiting)
	farsnap(t, "snapshot", source, "--wait")
	fresh := mount("fresh")
	reads(fresh+"/b/cold", "three")
	require.FileExists(t, fresh+"/secret/f")
	status := farsnap(t, "status", source, "--json")
	require.Regexp(t, `"files_scanned": ?0\b`, status)
	require.NotContains(t, status, "can't be read")
	farsnap(t, "verify", source)
	farsnap(t, "lab", "link", dir, "cut")
	reads(fresh+"/b/warm", "warm")
	farsnap(t, "lab", "link", dir, "heal")
}

func TestABurstRunsFromZFS(t *testing.T) {
	needSites(t)
	s := newSite(t, newPool(t), "-o sync=disabled")
	out := farsnap(t, append(strings.Fields("lab burst --files 1000 --workers 3 --diff 200 --catalogs 1 --stores 1 --copies 1 --rtt 2ms --store-capacity 256MiB --json --zfs"), s.config.Dataset)...)
	var report struct{ Source string }
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	require.Equal(t, "zfs", report.Source)
	require.Empty(t, s.snapshots())
}

func TestThePromisesHoldOnZFS(t *testing.T) {
	needSites(t)
	defer showLogs(t, "/tmp/farsnap-check-*")
	t.Log(farsnap(t, "lab", "check", "--source=zfs", "--small", "--rate=20", "--for", checkFor.String()))
}
