package zfs

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/wan"
)

var (
	sites      = flag.Bool("sites", false, "run whole sites too, which takes half an hour")
	checkFlags = flag.String("check", "--small --rate=20 --for=1m", "flags for lab check, in one of them")
	powerCut   = flag.Bool("power-cut", false, "run the test of one, for which scripts/test-zfs boots twice")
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

// labSite is a lab, run through the program, whose source is a site's dataset.
type labSite struct {
	*site
	dir, source, worker string // The last two are flags that name a config.
}

func labIn(s *site, dir string) *labSite {
	return &labSite{s, dir, "--config=" + dir + "/source.toml", "--config=" + dir + "/worker-0.toml"}
}

func (l *labSite) up(flags ...string) {
	farsnap(l.t, append([]string{
		"lab", "up", l.dir, "--source", "zfs:" + l.config.Dataset, "--catalogs=1", "--stores=1", "--accept-one-copy", "--copies=1", "--workers=1", "--rtt=2ms", "--interval=1h", "--store-capacity=256MiB",
	}, flags...)...)
}

// down requires that the lab leaves no hold, and no snapshot of its own.
func (l *labSite) down() {
	showLogs(l.t, l.dir)
	l.shell("farsnap lab down " + l.dir)
	require.NotContains(l.t, l.shell("zfs list -Ho name,userrefs -t snapshot -r $P | awk '/@farsnap/ || $2 > 0'"), "@")
}

// startLab runs a script, and then starts a lab until the test ends.
func startLab(s *site, script string, flags ...string) *labSite {
	l := labIn(s, s.t.TempDir())
	s.shell(script)
	l.up(flags...)
	s.t.Cleanup(l.down)
	return l
}

func (l *labSite) snapshot()          { farsnap(l.t, "snapshot", l.source, "--wait") }
func (l *labSite) link(action string) { farsnap(l.t, "lab", "link", l.dir, action) }

func (l *labSite) mount(pin string) string {
	at := l.t.TempDir()
	farsnap(l.t, "mount", l.worker, "--pin", pin, at)
	l.t.Cleanup(func() { l.shell("farsnap unmount " + l.worker + " " + at) })
	return at
}

func (l *labSite) reads(path, want string) {
	l.t.Helper()
	got, err := os.ReadFile(path)
	require.NoError(l.t, err)
	require.Equal(l.t, want+"\n", string(got))
}

// moved returns how many bytes a script brought across the link.
func (l *labSite) moved(script string) int64 {
	total := func() int64 {
		var stats wan.Stats
		require.NoError(l.t, json.Unmarshal([]byte(farsnap(l.t, "lab", "link", l.dir, "stats")), &stats))
		return stats.BytesToDestination
	}
	before := total()
	l.shell(script)
	return total() - before
}

// await repeats a script until it succeeds.
func (l *labSite) await(script string) {
	l.t.Helper()
	l.shell(fmt.Sprintf("end=$(($(date +%%s) + %d)); until %s; do [ $(date +%%s) -lt $end ]; sleep 2; done", int(hang.Seconds()), script))
}

// requireNoScan requires that the source has scanned nothing since it started.
func (l *labSite) requireNoScan() {
	l.t.Helper()
	require.Regexp(l.t, `"files_scanned": ?0\b`, farsnap(l.t, "status", l.source, "--json"))
}

func TestASiteRunsFromZFS(t *testing.T) {
	needSites(t)
	l := startLab(newSite(t, newPool(t), ""),
		"zfs create $D/a; zfs create "+encrypted(t)+" $D/secret; echo one >a/cold; echo warm >a/warm; touch secret/f; zfs umount $D/secret; zfs unload-key $D/secret")
	require.Contains(t, farsnap(t, "doctor", l.source), "/secret can't be read")
	require.Contains(t, farsnap(t, "status", l.source), "/secret can't be read")
	old := l.mount("old")
	l.reads(old+"/a/warm", "warm")
	_, err := os.ReadDir(old + "/secret")
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.Stat(old + "/secret/f")
	require.ErrorIs(t, err, unix.EIO)
	l.shell("echo two >a/cold; zfs rename $D/a $D/b; mv b/warm b/moved; chmod 600 b/moved; touch b/moved")
	l.snapshot()

	// The standby server has the pool, and nothing else.
	farsnap(t, "lab", "wipe", l.dir, "source")
	waiting := make(chan string, 1)
	go func() { got, err := os.ReadFile(old + "/a/cold"); waiting <- fmt.Sprint(string(got), err) }()
	l.shell("cd /; until zpool export $P; do sleep 1; done; zpool import -d /tmp/$P.disks $P; zfs load-key $D/secret; echo three >/$D/b/cold")
	farsnap(t, "lab", "start", l.dir, "source")
	require.Equal(t, "one\n<nil>", <-waiting)
	l.snapshot()
	fresh := l.mount("fresh")
	l.reads(fresh+"/b/cold", "three")
	require.FileExists(t, fresh+"/secret/f")
	l.requireNoScan()
	require.NotContains(t, farsnap(t, "status", l.source, "--json"), "can't be read")
	farsnap(t, "verify", l.source)
	l.link("cut")
	l.reads(fresh+"/b/moved", "warm")
	l.link("heal")
}

// The machine boots twice. Both sites keep their data on the pool, and lose their power together.
func TestASiteSurvivesAPowerCut(t *testing.T) {
	if needZFS(t); !*powerCut {
		t.Skip("give -power-cut, and run it alone")
	}
	l := labIn(&site{t: t, pool: "tank", config: config.ZFS{Dataset: "tank/data"}}, "/tank/lab")
	if l.shell("zpool import -f $P 2>/dev/null || echo blank") == "blank" {
		// Without udev, zpool takes no whole disk.
		l.shell("printf 'n\\np\\n1\\n\\n\\nw\\n' | fdisk /dev/nvme0n1; zpool create $P /dev/nvme0n1p1; zfs create -p $D/a; cd /$D; echo one >a/cold; echo warm >a/warm")
		l.up()
		l.reads(l.mount("old")+"/a/warm", "warm")
		l.shell("echo two >a/cold")
		l.snapshot()
		// The power goes when the next snapshot exists, and is perhaps not held yet.
		l.shell("echo three >a/cold; printf 'power cut' >/dev/ttyS1; n=$(ls .zfs/snapshot | tail -n 1); farsnap snapshot " + l.source +
			` & while [ "$(ls .zfs/snapshot | tail -n 1)" = $n ]; do :; done; zpool sync; exec reboot -fn`)
		t.Fatal("the machine is still up")
	}
	t.Cleanup(l.down)
	t.Log(l.shell("zfs list -o name,userrefs -t snapshot"))
	farsnap(t, "lab", "start", l.dir, "all")
	old := l.mount("old")
	l.reads(old+"/a/cold", "one")
	l.shell("echo four >a/cold")
	l.snapshot()
	fresh := l.mount("fresh")
	l.reads(fresh+"/a/cold", "four")
	l.requireNoScan()
	farsnap(t, "verify", l.source)
	// A boot that takes over a minute leaves these pins, which the manual lets the operator end.
	for _, id := range regexp.MustCompile(`restart-\d+-\d+`).FindAllString(farsnap(t, "pins", "--json", l.worker), -1) {
		farsnap(t, "unpin", "--id", id, l.worker)
	}
	l.await("[ $(ls .zfs/snapshot | wc -l) = 2 ]")
	l.link("cut")
	l.reads(fresh+"/a/warm", "warm")
	l.link("heal")
}

// No budget is set, so the quota makes it.
func TestASiteEvacuatesWhatPassesTheBudget(t *testing.T) {
	needSites(t)
	const write = "head -c 1048576 /dev/urandom >a/job/f; head -c 25165824 /dev/urandom >other; "
	l := startLab(newSite(t, newPool(t), "-o quota=150M"), "zfs create $D/a; mkdir a/job; "+write+"cp a/job/f /tmp/$P.0")
	for i := range 6 {
		farsnap(t, "pin", l.worker, fmt.Sprint("job-", i), "--subtree", "a/job")
		l.await("[ $(zfs list -Hpo avail $D) -gt 40000000 ]")
		l.shell(fmt.Sprintf("%scp a/job/f /tmp/$P.%d", write, i+1))
		l.snapshot()
		if i == 0 {
			l.await("farsnap holds " + l.source + " | grep -E ' 25(.[0-9])? MiB +pinned'")
		}
	}
	t.Log(farsnap(t, "holds", l.source))
	require.NotRegexp(t, `(?m)^1 `, farsnap(t, "holds", l.source))
	for i := 5; i >= 0; i-- {
		view := l.mount(fmt.Sprint("job-", i))
		if i == 0 {
			l.link("cut")
		}
		l.shell(fmt.Sprintf("cmp %s/f /tmp/$P.%d", view, i))
	}
	l.link("heal")
}

func TestASiteSendsNeitherHolesNorBlocksThatItHas(t *testing.T) {
	needSites(t)
	const mib = 1 << 20
	patch := func(name string, at int) string {
		return fmt.Sprintf("dd if=/dev/urandom of=%s bs=1M count=1 seek=%d conv=notrunc; ", name, at)
	}
	l := startLab(newSite(t, newPool(t), ""), "zfs create $D/a; head -c 16777999 /dev/urandom >a/data; truncate -s 1024G a/sparse;"+patch("a/sparse", 3)+patch("a/sparse", 700_000))
	first := l.mount("first")
	require.Greater(t, l.moved("cmp a/data "+first+"/a/data"), int64(16*mib))
	require.InDelta(t, 2*mib, l.moved("farsnap warm "+l.worker+" --pin first a/sparse"), mib/2)
	for i, change := range []string{
		patch("a/data", 17), "touch -r a/data stamp;" + patch("a/data", 5) + "touch -r stamp a/data",
		"truncate -s 9000001 a/data; truncate -s 10M a/data", "fallocate -p -o 1M -l 1M a/data;" + patch("a/data", 7),
	} {
		l.shell(change)
		l.snapshot()
		// For a reader that is blocked, a store gives up on reuse after two seconds, which emulation can take.
		pin := fmt.Sprint("job-", i)
		require.Less(t, l.moved("farsnap warm "+l.worker+" --pin "+pin+" a/data; cmp a/data "+l.mount(pin)+"/a/data"), int64(2*mib), change)
	}
	l.link("cut")
	for _, at := range []int{2, 400_000, 699_999} {
		l.shell(fmt.Sprintf("dd if=a/sparse of=/tmp/$P.want bs=1M count=3 skip=%d; dd if=%s/a/sparse bs=1M count=3 skip=%[1]d | cmp - /tmp/$P.want", at, first))
	}
	l.link("heal")
}

func TestASiteFollowsSanoid(t *testing.T) {
	needSites(t)
	if _, err := exec.LookPath("sanoid"); err != nil {
		t.Skip("set SANOID=1")
	}
	// Each run of sanoid is in a new minute, and so takes a snapshot and prunes all but the newest that it can.
	const sanoid = "sleep $((61 - $(date +%s) % 60)); for do in cron prune-snapshots; do sanoid --$do --verbose --force-update; done 2>&1 | grep @"
	l := startLab(newSite(t, newPool(t), ""), `mkdir -p /etc/sanoid; printf '%s\n' "[$D]" recursive=zfs autosnap=yes autoprune=yes frequently=1 frequent_period=1 \
		hourly=0 daily=0 monthly=0 >/etc/sanoid/sanoid.conf; zfs create $D/a; echo 0 >a/f; sanoid --cron`, "--follow=autosnap_*")
	first := l.shell("ls .zfs/snapshot")
	farsnap(t, "pin", l.worker, "old")
	for i := 1; i <= 3; i++ {
		t.Log(l.shell(fmt.Sprintf("echo %d >a/f; %s", i, sanoid)))
		l.snapshot()
	}
	l.reads(l.mount("fresh")+"/a/f", "3")
	require.Equal(t, "0", l.shell("mkdir /tmp/$P.at; farsnap run "+l.worker+" --pin old --at /tmp/$P.at -- cat /tmp/$P.at/a/f"))
	farsnap(t, "unpin", l.worker, "old")
	l.await("[ $(zfs get -Ho value userrefs $D@" + first + ") = 0 ]")
	require.Contains(t, l.snapshots(), l.config.Dataset+"/a@"+first, "pruning is for sanoid")
	t.Log(l.shell(sanoid))
	require.NotContains(t, strings.Join(l.snapshots(), " "), first)
	l.snapshot()
	farsnap(t, "verify", l.source)
	require.Contains(t, farsnap(t, "status", l.source), "all is well")
}

// The manual's blocks of commands are run as they stand, on a running site.
func TestASiteDoesAsTheManualSays(t *testing.T) {
	needSites(t)
	page, err := os.ReadFile("/zfs.md")
	require.NoError(t, err)
	s := newSite(t, newPool(t), "")
	block := func(with string) string {
		for _, found := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
			if strings.Contains(found[1], with) {
				return strings.ReplaceAll(found[1], "tank/data", s.config.Dataset)
			}
		}
		t.Fatalf("the manual has no block with %q", with)
		return ""
	}

	dir := t.TempDir()
	description := regexp.MustCompile(`\[source.btrfs]\n.*\n`).ReplaceAllLiteralString(farsnap(t, "init"), block("[source.zfs]"))
	require.NoError(t, os.WriteFile(dir+"/sites.toml", []byte(strings.Replace(description, "# look_ahead = true", "look_ahead = true", 1)), 0o600))
	s.shell("cd " + dir + "; farsnap init sites.toml; mkdir -p /etc/farsnap; cp -p deployment/machines/source/* /etc/farsnap")
	t.Cleanup(func() { s.shell("rm -r /etc/farsnap") })
	require.Contains(t, s.shell("farsnap doctor || true"), "is a dataset of an OpenZFS that farsnap knows")
	const history = "zpool history -i $P | wc -l"
	before := s.shell(history)
	refusals := s.shell("echo 2.5.0-1 >/tmp/version; mount --bind /tmp/version " + versionFile + "; farsnap doctor || true; farsnap source || true; umount " + versionFile)
	require.Equal(t, 2, strings.Count(refusals, "hasn't been checked"), refusals)
	require.Equal(t, before, s.shell(history))

	l := startLab(s, "for d in scratch old; do zfs create $D/$d; echo $d >$d/f; done; echo warm >warm; echo one >f; zfs snapshot $D@saved; echo two >f")
	old := l.mount("old")
	l.reads(old+"/warm", "warm")
	l.shell(block("farsnap:exclude"))
	l.shell(block("zfs destroy"))
	l.snapshot()
	l.reads(old+"/scratch/f", "scratch")
	_, err = os.ReadFile(old + "/old/f")
	require.ErrorIs(t, err, unix.EIO)
	second := l.mount("second")
	require.NoFileExists(t, second+"/scratch/f")
	require.NoFileExists(t, second+"/old/f")

	// A rollback past every hold. The last reads' mounts must idle first.
	l.shell(strings.NewReplacer("-r "+s.config.Dataset+"/old |", "$D |", "zfs destroy", "#").Replace(block("zfs destroy")))
	l.await("zfs rollback -r $D@saved")
	l.snapshot()
	third := l.mount("third")
	l.reads(third+"/f", "one")
	l.reads(third+"/warm", "warm")
	l.reads(old+"/warm", "warm")
	_, err = os.ReadFile(old + "/f")
	require.ErrorIs(t, err, unix.EIO)
	farsnap(t, "verify", l.source)
}

func TestABurstRunsFromZFS(t *testing.T) {
	needSites(t)
	s := newSite(t, newPool(t), "-o sync=disabled")
	out := farsnap(t, append(strings.Fields("lab burst --files 1000 --workers 3 --diff 200 --catalogs 1 --stores 1 --copies 1 --rtt 2ms --store-capacity 256MiB --json --zfs"), s.config.Dataset)...)
	var report struct{ Source string }
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	require.Equal(t, "zfs", report.Source)
	t.Log(strings.Join(strings.Fields(out), " "))
	require.Empty(t, s.snapshots())
}

func TestThePromisesHoldOnZFS(t *testing.T) {
	needSites(t)
	defer showLogs(t, "/tmp/farsnap-check-*")
	t.Log(farsnap(t, strings.Fields("lab check --source=zfs "+*checkFlags)...))
}

// These are the changelog's steps.
func TestASiteMovesFromTheDirectoryDriver(t *testing.T) {
	needSites(t)
	l := labIn(newSite(t, newPool(t), ""), t.TempDir())
	l.shell("echo one >f; zfs create $D/a; echo child >a/f; zfs snapshot -r $D@2020-01-01")
	l.up("--source=directory:" + l.live() + "/.zfs/snapshot/*")
	t.Cleanup(func() { showLogs(t, l.dir); l.shell("farsnap lab down " + l.dir) })
	farsnap(t, "warm", l.worker, "f")
	farsnap(t, "lab", "kill", l.dir, "source")
	cfg, err := config.Load(l.dir + "/source.toml")
	require.NoError(t, err)
	cfg.Source.Directory, cfg.Source.ZFS = nil, &l.config
	require.NoError(t, cfg.Save(l.dir+"/source.toml"))
	l.shell("echo two >f")
	farsnap(t, "lab", "start", l.dir, "source")
	l.snapshot()
	fresh := l.mount("fresh")
	l.reads(fresh+"/f", "two")
	l.reads(fresh+"/a/f", "child")
	farsnap(t, "verify", l.source)
}
