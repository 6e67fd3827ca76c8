package directory

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

// publish is the manual's recipe.
const publish = "cp -a data snaps/.new; publish snaps/.new; mv snaps/.new %s"

const (
	// publishVariable makes the test program stand in for `farsnap publish` of that path.
	publishVariable = "FARSNAP_TEST_PUBLISH"
	keptFor         = config.Duration(24 * time.Hour)
)

func TestMain(m *testing.M) {
	if path := os.Getenv(publishVariable); path == "" {
		m.Run()
	} else if _, err := Publish(context.Background(), path); err != nil {
		log.Fatal(err)
	}
}

// site is a directory with the live tree in data, and snapshots in snaps.
type site struct {
	t        *testing.T
	dir      string
	config   config.Directory
	stateDir string
	shelter  driver.Folder
	count    int
}

func newSite(t *testing.T, dir string) *site {
	s := &site{t: t, dir: dir, config: config.Directory{Follow: dir + "/snaps/*", KeptFor: keptFor}, stateDir: t.TempDir(), shelter: driver.FolderIn(t.TempDir(), "one", "")}
	s.shell("mkdir -p data snaps")
	return s
}

func (s *site) shell(script string) {
	s.t.Helper()
	program, err := os.Executable()
	require.NoError(s.t, err)
	cmd := exec.Command("sh", "-ec", `publish() { GORACE=atexit_sleep_ms=0 `+publishVariable+`=$1 "$0"; }; `+script, program)
	cmd.Dir = s.dir
	out, err := cmd.CombinedOutput()
	require.NoError(s.t, err, "%s", out)
}

// subject makes each snapshot with a command that takes its path.
func (s *site) subject(command string) drivertest.Subject {
	path := func(driver.Snapshot) string { return fmt.Sprintf("%s/snaps/%d", s.dir, s.count) }
	return drivertest.Subject{
		Open: func() driver.Driver {
			d, err := Open(s.config, s.stateDir)
			require.NoError(s.t, err)
			d.UseShelter(s.shelter, "one", s.dir+"/farsnap.toml")
			return d
		},
		Advance: func() {
			s.count++
			s.shell(fmt.Sprintf(command, path(driver.Snapshot{})))
		},
		Truth: func(snapshot driver.Snapshot) history.Tree {
			truth, err := history.Walk(path(snapshot))
			require.NoError(s.t, err)
			return truth
		},
		Live: s.dir + "/data", Path: path,
		Destroy: func(path string) { require.NoError(s.t, os.RemoveAll(path)) },
	}
}

// copying keeps to files so small that their block counts don't change at writeback.
func copying(t *testing.T) (*site, *drivertest.Harness) {
	s := newSite(t, t.TempDir())
	return s, drivertest.New(t, s.subject(publish))
}

func onBtrfs(t *testing.T) drivertest.Subject {
	fs := btrfstest.New(t, 2<<30)
	s := newSite(t, fs.Mount).subject("btrfs subvolume snapshot -r data %s")
	s.Unlock = func(path string) { fs.Btrfs("property", "set", "-ts", path, "ro", "false") }
	s.Destroy = func(path string) { fs.Btrfs("subvolume", "delete", path) }
	return s
}

func TestContractOnCopies(t *testing.T) {
	t.Parallel()
	drivertest.Run(t, func(t *testing.T) drivertest.Subject {
		return newSite(t, btrfstest.New(t, 2<<30).Mount).subject(publish + "; sync -f .")
	})
}

func TestContractOnSnapshots(t *testing.T) {
	t.Parallel()
	drivertest.Run(t, onBtrfs)
}

func TestCopiesKeepTheirContents(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("cd data; mkdir d; echo one >d/same; echo one >d/sly; ln d/same link; touch -d @5 d/sly")
	a := h.Take()
	s.shell("cd data; echo two >d/sly; touch -d @5 d/sly")
	b := h.Take()
	require.Equal(t, a.Inos, b.Inos)
	require.Equal(t, b.Inos["link"], b.Inos["d/same"])
	changes := h.Changes(a, b)
	require.True(t, changes[b.Inos["d/same"]].SameContents)
	require.False(t, changes[b.Inos["d/sly"]].SameContents)
	require.Contains(t, h.Driver.Notes()[0], "walking")
}

func TestSnapshotsKeepIdentityThroughRenames(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, onBtrfs(t))
	s := &site{t: t, dir: h.Live}
	s.shell("mkdir d; seq 2000 | (cd d; xargs touch); echo one >f; btrfs subvolume create nested")
	a := h.Take()
	s.shell("mv d e; mv f g")
	changes := h.Changes(a, h.Take())
	require.Len(t, changes, 3)
	require.True(t, changes[a.Inos["f"]].SameContents)
}

func TestTimesAreTrustedOnlyOfFilesLongStill(t *testing.T) {
	t.Parallel()
	r := record{inode: 7, birth: 5, Attr: tree.Attr{Ctime: tree.Time{Sec: 1000}}}
	after := func(quiet time.Duration, r record) held {
		return held{file{record: &r}, side{hold: &hold{NewestCtime: time.Unix(1000, 0).Add(quiet)}}}
	}
	require.True(t, untouched(after(time.Hour, r), after(time.Hour, r)))
	require.False(t, untouched(after(time.Minute, r), after(time.Hour, r)))
	for _, other := range []record{{Attr: r.Attr, inode: 8, birth: 5}, {Attr: r.Attr, inode: 7, birth: 6}, {inode: 7, birth: 5}} {
		require.False(t, untouched(after(time.Hour, r), after(time.Hour, other)))
	}
}

func TestEditedCopy(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("cd data; mkdir -p t/a t/b t/c; cd t; for f in a/f b/f c/f pipe link linked removed kept; do echo $f >$f; done; touch -d @5 */f")
	a := h.Take()
	s.shell("cd snaps/1/t; mv a x; mv b a; mv x b; rm -r pipe link removed c; mkfifo pipe; ln -s kept link; echo c >c; ln linked ../../../outside; echo new >>../../../outside")
	for _, name := range []string{"a/f", "b/f", "c/f", "pipe", "link", "linked", "removed"} {
		require.ErrorIs(t, h.Read(a, "t/"+name), driver.ErrGone, name)
	}
	require.NoError(t, h.Read(a, "t/kept"))
	require.Equal(t, a.Files, h.Scan(a), "the listing stays as it was taken")
	s.shell("cp -p snaps/1/t/b/f data/t/b/f")
	b := h.Take()
	changes := h.Changes(a, b)
	require.True(t, changes[b.Inos["t/a/f"]].SameContents, "the checksums are of what it held then")
	require.Contains(t, changes, b.Inos["t/b/f"])
	require.False(t, changes[b.Inos["t/b/f"]].SameContents, "it equals only what the older copy holds now")
}

func TestAnOlderCopyIsNeverAdopted(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/old; " + fmt.Sprintf(publish, "snaps/9") + "; sleep 0.02; ln -s 9 snaps/latest; touch snaps/notes data/f")
	s.count = 9
	ten := h.Take()
	requireNothingNew(t, h)
	h.Release(ten)
	s.shell("rm -r snaps/10")
	requireNothingNew(t, h)
	h.Restart(func() {})
	requireNothingNew(t, h)
	require.FileExists(t, s.dir+"/snaps/9/old")
}

func TestUnfinishedCopyIsNotAdopted(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("mkdir snaps/0; touch snaps/0/f")
	// The first walk's findings, after which the copy goes on.
	d, first := h.Driver.(*Driver), &hold{}
	top, err := openTop(s.dir + "/snaps/0")
	require.NoError(t, err)
	defer top.Close()
	walked := &subject{top: top, kind: plainCopy}
	found, err := d.list(t.Context(), walked, first, &hold{})
	require.NoError(t, err)
	require.NoError(t, d.confirm(t.Context(), walked, first, &hold{}, &found))
	s.shell("echo more >snaps/0/f")
	require.ErrorIs(t, d.confirm(t.Context(), walked, first, &hold{}, &found), errChanging)

	s.shell("mv snaps/0 snaps/.0")
	_, err = h.Driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrNothingNew)
}

func TestCommands(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	script := `echo "$0 $1 ${2##*/}" >>` + s.dir + `/log; test ! -e ` + s.dir + `/fail-$0 || { echo refused >&2; exit 3; }`
	s.config.Hold, s.config.Release = []string{"sh", "-c", script, "hold", "$HOME;"}, []string{"sh", "-c", script, "release", "*"}
	s.shell("touch data/f")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()

	s.shell("touch fail-hold fail-release; " + fmt.Sprintf(publish, "snaps/2"))
	_, err := h.Driver.Take(t.Context())
	require.ErrorContains(t, err, `said "refused"`)
	require.ErrorContains(t, h.Driver.Release(t.Context(), a.UUID), "exit status 3")
	h.Restart(func() { s.shell("rm fail-*") })
	h.RequireHeld(a)
	s.count++
	b := h.Take()
	h.Release(a)
	h.Release(a)
	h.RequireHeld(b)

	log, err := os.ReadFile(s.dir + "/log")
	require.NoError(t, err)
	require.Equal(t, "hold $HOME; 1|hold $HOME; 2|release * 1|release * 2|hold $HOME; 3|release * 1|", strings.ReplaceAll(string(log), "\n", "|"))
	require.DirExists(t, s.dir+"/snaps/1")
}

func TestLostManifestsAreNoEmptyTree(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	a := h.Take()
	h.Restart(func() { require.NoError(t, os.RemoveAll(s.stateDir+"/manifests")) })
	require.ErrorIs(t, h.Driver.Scan(t.Context(), a.UUID, nil), driver.ErrForgotten)
}

func TestOpenRefuses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, durable.Save(filepath.Join(dir, "directory.json"), format+1, state{}))
	for want, cfg := range map[string]config.Directory{
		"not a pattern": {Follow: "/["},
		"absolute":      {},
		"no shell":      {Follow: "/*", Hold: []string{"zfs hold farsnap"}, Release: []string{"true"}},
		"no release":    {Follow: "/*", Hold: []string{"true"}},
		"kept_for":      {Follow: "/*"},
		"format":        {Follow: "/*", KeptFor: keptFor},
	} {
		_, err := Open(cfg, dir)
		require.ErrorContains(t, err, want)
	}
	require.NoDirExists(t, dir+"/manifests")
}

func FuzzRecord(f *testing.F) {
	f.Add((&record{inode: 9, Attr: tree.Attr{Target: "x", Xattrs: []tree.Xattr{{Name: "user.a"}}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := decodeRecord(data); err == nil {
			again, err := decodeRecord(r.encode())
			require.NoError(t, err)
			require.Equal(t, r, again)
		}
	})
}
