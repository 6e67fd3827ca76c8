package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/warm"
)

// warmed runs a warm, estimate or evict that must succeed.
func warmed(t *testing.T, cmd *exec.Cmd) (report warm.Estimate) {
	t.Helper()
	var stderr strings.Builder
	cmd.Args, cmd.Stderr = append(cmd.Args, "--json"), &stderr
	output, err := cmd.Output()
	require.NoError(t, err, "%q: %s", cmd.Args, &stderr)
	require.NoError(t, json.Unmarshal(output, &report))
	return report
}

// refusal runs a command that must fail, and returns its message.
func refusal(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	output, err := cmd.CombinedOutput()
	require.Error(t, err, "%q: %s", cmd.Args, output)
	return string(output)
}

func TestWarmEstimateAndEvict(t *testing.T) {
	const size, chatter = 3_000_000, 200_000
	s := newSite(t)
	want := s.write("d/big", size)
	s.write("d/sub/small", 1000)
	s.write("other", size)
	shell(t, `cd "$1/d"; ln big sub/link; ln -s ../other out; truncate -s 256M sparse; mkfifo fifo`, s.btrfs.Subvolume)
	s.up()
	run := func(args ...string) warm.Estimate { return warmed(t, s.Command("worker-0", args...)) }

	assert.Less(t, s.Moved(func() {
		before := run("estimate", "--rate", "8Mbit", "d", "/d/sub")
		assert.Equal(t, []int64{3, size + 1000, size + 1000}, []int64{before.Files, before.Bytes, before.MissingBytes})
		assert.InDelta(t, 3, before.WarmSeconds, 1)
	}), int64(chatter))
	assert.InDelta(t, size, s.Moved(func() { assert.EqualValues(t, size+1000, run("warm", "d").MissingBytes) }), chatter)
	assert.Zero(t, warmed(t, s.Command("store-0", "estimate", "d")).MissingBytes)
	assert.EqualValues(t, size, run("estimate", "/").MissingBytes)

	mount := s.mount("worker-1", "--read-timeout", "5s")
	s.link(lab.LinkCut)
	s.requireFile(mount+"/d/big", want)
	s.requireFile(mount+"/d/sparse", make([]byte, 256<<20))
	s.link(lab.LinkHeal)

	assert.EqualValues(t, size, run("evict", "d/big", "other").EvictedBytes)
	assert.EqualValues(t, size, run("estimate", "d").MissingBytes)
	assert.InDelta(t, size, s.Moved(func() { run("warm", "d") }), chatter, "no second copy was left")
}

func TestEstimateAndEvictCostFilesNotBlocks(t *testing.T) {
	const small, size = 20_000, 3_000_000 // several calls' worth, in one directory and in many
	s := newSite(t)
	s.write("changed", size)
	shell(t, `cd "$1"; echo data >sparse; truncate -s 4E sparse; mkdir flat deep; seq 10000 | split -l1 -a4 - flat/
		cd deep; seq 1000 | xargs mkdir; for d in *; do for f in 0 1 2 3 4 5 6 7 8 9; do echo $f >$d/$f; done; done`, s.btrfs.Subvolume)
	s.up()
	run := func(args ...string) warm.Estimate { return warmed(t, s.Command("worker-0", args...)) }
	s.Run("worker-0", "pin", "old")
	hydrated := run("warm", "changed", "flat", "deep")
	require.EqualValues(t, small+1, hydrated.Files)
	require.Equal(t, hydrated.Bytes, hydrated.MissingBytes)
	all := run("estimate", "/")
	assert.Equal(t, []int64{small + 2, all.Bytes - hydrated.Bytes}, []int64{all.Files, all.MissingBytes})

	shell(t, `printf x | dd of="$1" conv=notrunc`, s.live("changed"))
	s.snapshot()
	assert.EqualValues(t, size, run("estimate", "changed").MissingBytes, "the stores have only the old version")
	assert.Equal(t, hydrated.Bytes-size, run("evict", "/").EvictedBytes)
	assert.Zero(t, run("estimate", "--pin=old", "changed").MissingBytes)

	require.NoError(t, s.Kill("store-0"))
	assert.Equal(t, []string{"store-0"}, run("estimate", "/").SilentStores)
}

func TestWhatWarmTakesAPathToMean(t *testing.T) {
	s := newSite(t)
	for i, name := range []string{"a/x.py", "a/b/y.py", "a/b/c/z.txt", "a/[x].py", "top.py", "odd\n\xff"} {
		s.write(name, 1<<i)
	}
	shell(t, `cd "$1"; ln -s a/b latest; ln -s loop loop; ln -s /etc abs; ln -s gone a/dangling`, s.btrfs.Subvolume)
	s.up()
	s.Run("worker-0", "pin", "old")
	s.Run("worker-0", "pin", "part", "--subtree", "a/b")
	mount, alias := s.mount("worker-0"), labtest.Dir(t)+"/alias"
	require.NoError(t, os.Symlink(mount+"/a", alias))
	s.write("top.py", 64)
	s.snapshot()
	estimate := func(dir string, args ...string) *exec.Cmd {
		cmd := s.Command("worker-0", append([]string{"estimate"}, args...)...)
		cmd.Dir = dir
		return cmd
	}
	for args, bytes := range map[string]int64{
		"**/*.py": 1 + 2 + 8 + 64, "a/*": 15, "a/**": 15, "a/[x].py": 8, "a/**/{y,z}.*": 6, "latest": 6, "latest/../x.py": 1, "odd*": 32,
		"a/*/": 6, "a/**/": 15, "latest/": 6, mount + "/a/*/": 6, "--pin part a/b/*/": 4,
		"/top.py": 64, "--pin old top.py": 16, "--pin part /": 6, "--pin part a/b/c": 4,
		mount + "/top.py": 16, mount + "/*.py": 16, alias + "/b": 6,
	} {
		assert.Equal(t, bytes, warmed(t, estimate("/", strings.Fields(args)...)).Bytes, args)
	}
	assert.EqualValues(t, 2+16, warmed(t, estimate(mount+"/a/b", "y.py", "../../top.py")).Bytes)
	assert.EqualValues(t, 64, warmed(t, estimate(mount+"/a/b", "/top.py")).Bytes)
	inJob := s.Command("worker-0", "run", "--at", mount, "--", s.Options.Program, "estimate", mount+"/top.py")
	assert.EqualValues(t, 64, warmed(t, inJob).Bytes, "the job's view hides the older one")

	for args, message := range map[string]string{
		"a nope": `no "nope"`, "a/*.c": "matches", "top.py/x": "isn't a directory", "loop": "loop", "abs": "absolute", "..": "above the top",
		"top.py/": "isn't a directory", "a/dangling": `no "gone"`, "--pin typo a": "no live pin", "--pin part top.py": "shows only", "--pin old " + mount: "another pin",
	} {
		assert.Contains(t, refusal(t, estimate("/", strings.Fields(args)...)), message, args)
	}
	listed := s.Command("worker-0", "warm", "--from", "-")
	listed.Stdin = strings.NewReader("a/*.c\r\n\r\na/typo\r\ntop.py\r\n")
	assert.Regexp(t, `(?s)line 1 .*line 3 of the list: "a/typo".*1 file, 64 B.*left out 2 lines`, refusal(t, listed))
	listed = estimate("/", "--from", "-")
	listed.Stdin = strings.NewReader(strings.Repeat("top.py\x00", 20_000) + "odd\n\xff\x00")
	assert.EqualValues(t, 32, warmed(t, listed).MissingBytes, "the good line was fetched")

	s.write("top.py ", 128)
	s.snapshot()
	listed = estimate("/", "--from", "-")
	listed.Stdin = strings.NewReader("top.py \n a/x.py \n")
	assert.EqualValues(t, 128+1, warmed(t, listed).Bytes, "a line is trimmed only if it names nothing as it is")
	assert.Contains(t, refusal(t, s.Command("worker-0", "run", "--at", mount, "--pin=part", "--subtree=/", "true")), "not the whole tree")

	var pins []json.RawMessage
	s.RunJSON(&pins, "worker-0", "pins")
	assert.Len(t, pins, 3, "only the two named pins and the mount's are left")

	var typed struct{ ID string }
	s.RunJSON(&typed, "worker-0", "pin", "typed")
	s.Run("worker-0", "unpin", "--id", strings.ToUpper(typed.ID))
	s.RunJSON(&pins, "worker-0", "pins")
	assert.Len(t, pins, 3, "an id may be in capitals")
}

func TestWarmFollowsLinksAndTakesTheSourcesPaths(t *testing.T) {
	s := newSite(t)
	for i, name := range []string{"hub/blobs/1", "hub/blobs/2", "hub/blobs/3", "classes/cat/x", "other"} {
		s.write(name, 1<<i)
	}
	shell(t, `cd "$1"; mkdir -p hub/model/deep subset broken; ln -s ../classes/cat subset/cat; ln -s gone broken/link; cd hub/model
		ln -s ../blobs/1 one; ln -s one again; ln -s "$1/hub/blobs/2" two; ln -s ../../blobs/3 deep/three
		ln -s loop loop; ln -s /etc/passwd outside; ln -s "$1/other" other`, s.btrfs.Subvolume)
	s.up()
	s.Run("worker-0", "pin", "hub", "--subtree", "hub")
	run := func(args string) *exec.Cmd { return s.Command("worker-0", strings.Fields(args)...) }
	require.Eventually(t, func() bool { return run("estimate "+s.live("other")).Run() == nil }, time.Minute, 100*time.Millisecond)

	model := warmed(t, run("warm hub/model"))
	assert.Equal(t, []int64{4, 1 + 2 + 4 + 16, 2}, []int64{model.Files, model.MissingBytes, model.UnfollowedLinks})
	assert.Zero(t, warmed(t, run("evict hub/model")).Bytes)
	for args, bytes := range map[string]int64{
		"--pin hub /hub/model": 7, "subset": 8, s.live("hub/blobs/*"): 7, s.live(""): 31, "--pin hub " + s.live("hub/model/two"): 2,
		"--source-path /net/data/ /net/data/classes": 8,
	} {
		assert.Equal(t, bytes, warmed(t, run("estimate "+args)).Bytes, args)
	}
	assert.Zero(t, warmed(t, run("estimate hub/blobs")).MissingBytes)
	assert.Contains(t, refusal(t, run("warm broken")), "found only symbolic links")
	mixed, err := run("estimate hub").CombinedOutput()
	require.NoError(t, err)
	assert.Contains(t, string(mixed), "left out 7 symbolic links; 'DIR/**'")
	assert.Contains(t, refusal(t, run("estimate /net/data/classes")), "--source-path")
}

func TestWarmShowsAUserOnlyWhatTheyMayRead(t *testing.T) {
	s := newSite(t)
	for i, name := range []string{"open/f", "closed/secret", "unlisted/known", "open/private"} {
		s.write(name, 1<<i)
	}
	shell(t, `cd "$1"; chmod 755 .; chmod 700 closed; chmod 711 unlisted; chmod 600 open/private; ln -s closed/secret link`, s.btrfs.Subvolume)
	s.up()
	user := func(args ...string) *exec.Cmd { return s.as(4242, args...) }
	all := warmed(t, user("warm", "/"))
	assert.Equal(t, []int64{1, 1, 3}, []int64{all.Files, all.Bytes, all.Denied})
	assert.EqualValues(t, 1, warmed(t, user("estimate", "**")).Bytes)
	assert.EqualValues(t, 1+4, warmed(t, user("estimate", "*/{f,secret}", "unlisted/known")).Bytes)
	for _, path := range []string{"closed", "closed/secret", "closed/absent", "closed/s*", "unlisted/k*", "link", "open/private", "closed/../open"} {
		assert.Contains(t, refusal(t, user("estimate", path)), "permission denied", path)
	}
	for _, glob := range []string{"*/secret", "**/secret", "**/known*"} {
		assert.Contains(t, refusal(t, user("estimate", glob)), "nothing that you may see", glob)
	}
	s.Run("worker-0", "pin", "inside", "--share", "--subtree", "closed")
	assert.Contains(t, refusal(t, user("estimate", "--pin", "@root/inside", "/")), "permission denied")
	assert.Contains(t, refusal(t, user("evict", "open")), "only root")
	assert.Zero(t, warmed(t, user("estimate", "open")).MissingBytes)
}

// The warm-up would hold the link for over a minute.
func TestAHugeWarmUpHoldsUpNobodyAndCanBeCancelled(t *testing.T) {
	const rate, huge = 4 << 20, 320 << 20
	s := newSite(t)
	s.write("huge", huge)
	small := map[string][]byte{}
	for i := range 5 {
		name := fmt.Sprint("job/", i)
		small[name] = s.write(name, 20_000<<i)
	}
	s.Lab = labtest.Up(t, lab.Options{
		Btrfs: new(s.btrfs.Config()), RTT: config.Duration(60 * time.Millisecond), Rate: rate, Workers: 2, StoreCapacity: 64 << 20,
	})
	var said strings.Builder
	warming := s.Command("worker-0", "warm", "huge")
	warming.Stderr = &said
	require.NoError(t, warming.Start())
	movedInASecond := func() int64 { return s.Moved(func() { time.Sleep(time.Second) }) }
	require.Eventually(t, func() bool { return movedInASecond() > rate/2 }, time.Minute, time.Millisecond)

	assert.Less(t, s.Moved(func() {
		small["job/new"] = s.write("job/new", 1000)
		s.snapshot()
		mount := s.mount("worker-1")
		for name, want := range small {
			s.requireFile(mount+"/"+name, want)
		}
	}), int64(huge/3), "the diff and the job passed the queue")

	require.NoError(t, warming.Process.Signal(os.Interrupt))
	require.Error(t, warming.Wait())
	assert.Contains(t, said.String(), "more than the stores hold")
	assert.Less(t, s.Moved(func() {
		require.Eventually(t, func() bool { return movedInASecond() < rate/100 }, time.Minute, time.Millisecond)
	}), int64(huge/3), "the queue was dropped")
}

func TestAGlobOverAVeryDeepTreeTakesLittleMemory(t *testing.T) {
	s := newSite(t)
	shell(t, `cd "$1"; python3 -c "
import os
for _ in range(30000):
    os.mkdir('t'); os.chdir('t')
open('f', 'w').write('deep')"`, s.btrfs.Subvolume)
	s.up()
	assert.EqualValues(t, 4, warmed(t, s.Command("worker-0", "estimate", "t/**/f")).Bytes)
	agent, err := procfs.NewProc(s.PID("worker-0"))
	require.NoError(t, err)
	status, err := agent.NewStatus()
	require.NoError(t, err)
	t.Log("the agent's peak:", status.VmHWM>>20, "MiB")
	assert.Less(t, status.VmHWM, uint64(512<<20))
}

func TestWarmFailsIfTheStoresKeptOnlyAPart(t *testing.T) {
	s := newSite(t)
	shell(t, `cd "$1"; mkdir set; for i in $(seq 40); do head -c 1000000 /dev/urandom >set/$i; done`, s.btrfs.Subvolume)
	source := s.btrfs.Config()
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Stores: 1, Copies: 1, StoreCapacity: 20 << 20, Workers: 1})
	assert.Zero(t, warmed(t, s.Command("worker-0", "warm", "set/1")).ColdBytes)
	assert.Contains(t, refusal(t, s.Command("worker-0", "warm", "set")), "is cold again")
	listed := s.Command("worker-0", "warm", "--from", "-")
	listed.Stdin = strings.NewReader("set/1*\nset/2*\nset/3*\n")
	assert.Contains(t, refusal(t, listed), "is cold again")
}

func TestWarmNeverTakesOnePathForAnother(t *testing.T) {
	s := newSite(t)
	s.write("train", 1)
	s.write(s.live("train")[1:], 2) // The tree repeats its own path.
	s.write("split/README", 4)
	shell(t, `cd "$1"; ln -s "$1/train" split/here; ln -s /net/train split/there`, s.btrfs.Subvolume)
	source := s.btrfs.Config()
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Workers: 1})
	run := func(args ...string) *exec.Cmd { return s.Command("worker-0", args...) }
	assert.Contains(t, refusal(t, run("warm", s.live("train"))), "leading slash")
	assert.EqualValues(t, 1, warmed(t, run("warm", "--source-path", s.live(""), s.live("train"))).Bytes)
	assert.EqualValues(t, 2, warmed(t, run("warm", s.live("train")[1:])).Bytes)

	// The link that leads nowhere counts once, whether or not the last name matches it.
	for _, glob := range []string{"split/**", "split/*", "**/[hR][eE][rA]*[eE]", "**/*{here,README}"} {
		linked := warmed(t, run("warm", glob))
		assert.Equal(t, []int64{1 + 4, 1}, []int64{linked.Bytes, linked.UnfollowedLinks}, glob)
	}
	assert.EqualValues(t, 4, warmed(t, run("evict", "split/*")).EvictedBytes, "evict follows no link that a glob matches")

	require.Eventually(t, func() bool {
		saved, _ := filepath.Glob(s.Dir + "/data/catalog-0/tree-path.json")
		return len(saved) > 0
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, s.Kill("source"))
	require.NoError(t, s.Kill("catalog-0"))
	require.NoError(t, s.Start(t.Context(), "catalog-0"))
	assert.EqualValues(t, 1+4, warmed(t, run("estimate", "split/**")).Bytes, "the source's path outlives a restart")
}
