package doctor

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver/btrfs"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/directory"
)

func assertFinds(t *testing.T, r *Report, level Level, text string) {
	t.Helper()
	found := false
	for _, f := range r.Findings {
		assert.Equal(t, f.Level == OK, f.Remedy == "", f)
		found = found || f.Level == level && strings.Contains(f.What, text)
	}
	assert.True(t, found, "no %s with %q in %+v", level, text, r.Findings)
}

func TestANodesFaultsAreFound(t *testing.T) {
	site, foreign := wiretest.NewSite(t), wiretest.NewSite(t)
	source, _ := site.Serve(site.Identity(pki.Source).NewServer())
	stranger, _ := foreign.Serve(foreign.Identity(pki.Catalog).NewServer())
	stopped, stop := site.Serve(site.Identity(pki.Catalog).NewServer())
	own, _ := site.Serve(site.Identity(pki.Store).NewServer())
	stop()
	cfg := &config.Config{
		TLS:         site.Files("store", pki.Store),
		Destination: &config.Destination{Source: source, Catalogs: []string{stopped}},
		Node:        &config.Node{Listen: own, Dir: filepath.Join(t.TempDir(), "new"), Store: &config.Store{Capacity: 1 << 60}},
	}
	r := Examine(t.Context(), cfg)
	assertFinds(t, r, OK, "daemon is running")
	assertFinds(t, r, OK, source+" answers in")
	assertFinds(t, r, Warning, stopped+" isn't running")
	assertFinds(t, r, Warning, "node.dir")
	assert.NoDirExists(t, cfg.Node.Dir)
	cfg.Node.Listen, cfg.Node.Advertise = "127.0.0.1:0", own
	assertFinds(t, Examine(t.Context(), cfg), Failure, "already runs at")
	cfg.Node.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(cfg.Node.Dir, "twin"), nil, 0o600))
	assertFinds(t, Examine(t.Context(), cfg), Failure, "was started with the config of")

	cfg.TLS, cfg.Destination.Catalogs, cfg.Node.Listen = site.Files("w", pki.Worker), []string{stranger}, source
	cfg.Node.Dir = filepath.Join(cfg.TLS.Cert, "below")
	require.NoError(t, os.Chmod(cfg.TLS.Key, 0o644))
	r = Examine(t.Context(), cfg)
	for _, text := range []string{"needs the roles [store]", "can open the key", "already in use", "not a directory", "don't accept each other"} {
		assertFinds(t, r, Failure, text)
	}
	assert.Equal(t, 5, r.Failures)
}

func TestAWorkersPortIsChecked(t *testing.T) {
	site := wiretest.NewSite(t)
	own, _ := site.Serve(site.Identity(pki.Worker).NewServer())
	taken, _ := site.Serve(site.Identity(pki.Store).NewServer())
	cfg := &config.Config{TLS: site.Files("worker", pki.Worker), Agent: &config.Agent{Dir: t.TempDir(), PeerListen: own}}
	assertFinds(t, Examine(t.Context(), cfg), OK, "agent.peer_listen: this machine's daemon is running")
	cfg.Agent.PeerListen = taken
	assertFinds(t, Examine(t.Context(), cfg), Failure, "agent.peer_listen")
	cfg.Agent.PeerListen, cfg.Agent.Socket, cfg.Status = own, filepath.Join(t.TempDir(), "absent", "agent.sock"), &config.Status{Listen: own}
	r := Examine(t.Context(), cfg)
	assertFinds(t, r, Failure, "also the port of agent.peer_listen")
	assertFinds(t, r, Failure, "agent.socket")
}

func TestClocksKernelsAndRoutesAreJudged(t *testing.T) {
	r, cert := &Report{}, wiretest.NewSite(t).Identity(pki.Source).Certificate()
	cert.NotAfter = time.Now().Add(30 * 24 * time.Hour)
	r.judge(probe{peer: wire.Peer{RoundTrip: time.Second, ClockOffset: -time.Minute, Certificate: cert}})
	r.judge(probe{err: errors.New("no route to host")})
	for _, release := range []string{"5.4.0-generic", "6.1.0-18-amd64", "6.12.3"} {
		r.kernel(release)
	}
	r.lastPages(errors.New("dirty"))
	assertFinds(t, r, Warning, "a clock 1m0s from ours")
	assertFinds(t, r, Warning, "expires on")
	assertFinds(t, r, Failure, "can't be reached")
	assertFinds(t, r, Failure, "5.4.0")
	assertFinds(t, r, OK, "6.1.0-18-amd64 serves views, but can't bind one as an id-mapped mount")
	assertFinds(t, r, Warning, "last page: dirty")
	assertFinds(t, r, OK, "6.12.3")
}

func TestThePlaceForResultsIsChecked(t *testing.T) {
	r, place := &Report{}, t.TempDir()
	r.results(place, "5.10.0-33-amd64")
	r.results(place+"/unmounted", "6.1.0")
	for _, mode := range []os.FileMode{0o777, os.ModeSticky | 0o777} {
		require.NoError(t, os.Chmod(place, mode))
		r.results(place, "6.1.0")
	}
	assertFinds(t, r, Warning, "refused --results")
	assertFinds(t, r, Failure, "unmounted")
	assertFinds(t, r, Failure, "sticky")
	assertFinds(t, r, OK, "go to "+place)
}

func TestNestedSubvolumesAreReportedBesideARunningSource(t *testing.T) {
	fs := btrfstest.New(t, 256<<20)
	fs.Btrfs("subvolume", "create", filepath.Join(fs.Subvolume, "inner"))
	check := func(cfg config.Btrfs) *Report {
		r := &Report{}
		r.fileSystem(t.Context(), &config.Source{Btrfs: &cfg})
		return r
	}
	assertFinds(t, check(fs.Config()), Warning, `(1: "inner")`)
	assertFinds(t, check(config.Btrfs{Subvolume: fs.Subvolume, Snapshots: filepath.Join(fs.Subvolume, "new")}), Failure, "inside the subvolume")
	assertFinds(t, check(config.Btrfs{Subvolume: fs.Subvolume, Follow: "[0-9"}), Failure, "not a valid pattern")
	running, err := btrfs.Open(fs.Config())
	require.NoError(t, err)
	defer running.Close()
	assertFinds(t, check(fs.Config()), Warning, `(1: "inner")`)
	require.NoError(t, os.Mkdir(filepath.Join(fs.Subvolume, "plain"), 0o755))
	assertFinds(t, check(config.Btrfs{Subvolume: filepath.Join(fs.Subvolume, "plain")}), Failure, "not a btrfs subvolume")
}

func TestPathsThatShutUsersOutAreFound(t *testing.T) {
	dir, r := t.TempDir(), &Report{}
	require.NoError(t, os.Chmod(dir, 0o700))
	r.openToUsers(filepath.Join(dir, "agent"))
	assertFinds(t, r, Warning, dir+" is closed")
}

func TestADirectorySourceThatNeedsAnUpgradeStepIsFound(t *testing.T) {
	dir, r := t.TempDir(), &Report{}
	require.NoError(t, os.Mkdir(dir+"/1", 0o755))
	cfg := &config.Directory{Follow: dir + "/*"}
	r.adoption("file system", cfg)
	assertFinds(t, r, Failure, "nothing keeps the site from deleting")
	assertFinds(t, r, Failure, "wasn't published")

	_, err := directory.Publish(t.Context(), dir+"/1")
	require.NoError(t, err)
	cfg.Hold, cfg.Release, r = []string{"true"}, []string{"true"}, &Report{}
	r.adoption("file system", cfg)
	require.Equal(t, &Report{}, r)
}

func TestADirectoryThatGuardsTheSourceFromAboveIsFound(t *testing.T) {
	closed, r := t.TempDir(), &Report{}
	require.NoError(t, os.Chmod(closed, 0o750))
	require.NoError(t, os.MkdirAll(closed+"/data/.snapshots/1", 0o755))
	require.NoError(t, os.Chmod(closed+"/data", 0o755))
	r.fileSystem(t.Context(), &config.Source{Directory: &config.Directory{Follow: closed + "/data/.snapshots/*"}})
	assertFinds(t, r, Warning, closed+" keeps some users out")
}

func TestAFloorAboveTheDisksSizeIsAFailure(t *testing.T) {
	fs := btrfstest.New(t, 256<<20)
	own := fs.Config()
	require.NoError(t, os.Mkdir(filepath.Join(fs.Subvolume, "copy"), 0o755))
	for _, s := range []*config.Source{{Btrfs: &own}, {Directory: &config.Directory{Follow: fs.Subvolume + "/*"}}} {
		s.Dir, s.Listen, s.FreeFloor = t.TempDir(), "127.0.0.1:0", 1<<30
		cfg := &config.Config{TLS: wiretest.NewSite(t).Files("source", pki.Source), Source: s}
		assertFinds(t, Examine(t.Context(), cfg), Failure, "source.free_floor")
		s.FreeFloor = 1 << 20
		assertFinds(t, Examine(t.Context(), cfg), OK, "source.free_floor")
	}
}
