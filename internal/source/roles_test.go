package source_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/console"
	"farsnap/internal/source/link"
)

// team is a source of several machines, which follow plain copies. Each has files of so many sizes
// that every machine is asked for some.
type team struct{ *copies }

const teamFiles = 30

func newTeam(t *testing.T, readers int) team {
	c := team{&copies{ashford: &ashford{t: t}, dir: t.TempDir()}}
	c.shell("mkdir data copies holds")
	c.publish("1")
	command := func(verb string) []string { return []string{"sh", "-c", verb + " " + c.dir + `/holds/"${0##*/}"`} }
	c.Lab = labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: c.dir + "/copies/*", Hold: command("mkdir"), Release: command("rmdir")},
		Catalogs:  1, Stores: 1, Readers: readers, Interval: config.Duration(time.Hour),
	})
	if readers > 0 {
		c.awaitMachines(lab.Source, 1+readers, 1)
	}
	return c
}

func (c team) publish(name string) {
	for n := 1; n <= teamFiles; n++ {
		require.NoError(c.t, os.WriteFile(c.dir+"/data/"+strings.Repeat("f", n), []byte(strings.Repeat(name, n)), 0o644))
	}
	c.copies.publish(name)
}

// awaitMachines returns once so many serve that snapshot to the store.
func (c team) awaitMachines(at string, count int, newest uint64) {
	for deadline := time.Now().Add(hang); ; time.Sleep(100 * time.Millisecond) {
		var machines []console.Machine
		c.RunJSON(&machines, at, "machines")
		ready := 0
		for _, m := range machines {
			if m.Up && m.Newest == newest && m.Stores > 0 {
				ready++
			}
		}
		if ready == count && strings.Contains(c.said("catalog-0", "status"), "all is well") {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "%+v", machines)
	}
}

func (c team) said(as string, args ...string) string {
	out, _ := c.Command(as, args...).CombinedOutput()
	return string(out)
}

func (c team) awaitSaid(want, as string, args ...string) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { assert.Contains(t, c.said(as, args...), want) }, hang, 100*time.Millisecond)
}

func (c team) view(pin string) *client.FS {
	view, err := client.Open(c.t.Context(), c.WorkerConfig(0), client.Options{Pin: pin, ReadTimeout: hang})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = view.Close() })
	return view
}

func (c team) read(view *client.FS, name string) {
	for n := 1; n <= teamFiles; n++ {
		data, err := view.ReadFile(strings.Repeat("f", n))
		require.NoError(c.t, err)
		require.Equal(c.t, strings.Repeat(name, n), string(data))
	}
}

func TestAReaderServesAloneEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 2)
	require.NoError(t, c.Kill(lab.Sources))
	require.NoError(t, c.Start(t.Context(), "reader-1"))
	c.restart(c.Terminate, "store-0")
	c.read(c.view("job"), "1")
	c.awaitSaid("which takes the snapshots, doesn't answer", "reader-1", "status")

	require.NoError(t, c.Start(t.Context(), lab.Source))
	cfg, err := config.Load(c.Config("reader-0"))
	require.NoError(t, err)
	c.awaitSaid("farsnap machines remove "+cfg.Source.Advertise, "catalog-0", "status")
	c.Run(lab.Source, "machines", "remove", cfg.Source.Advertise)
	c.awaitMachines(lab.Source, 2, 1)
}

func TestAHandoverFromAPausedTaker(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	old := c.view("old")
	assert.Contains(t, c.said("reader-0", "snapshot"), "only serves reads")
	assert.Contains(t, c.said("reader-0", "handover", "--first"), "takes the snapshots already")
	c.awaitBothKnown()
	require.NoError(t, c.Pause(lab.Source))
	c.publish("2")
	c.Run("reader-0", "handover")
	assert.Contains(t, c.Run("reader-0", "snapshot", "--wait"), "snapshot 2 is applied")
	c.read(old, "1")
	require.NoError(t, c.Resume(lab.Source))
	c.awaitMachines(lab.Source, 2, 2)
	assert.Zero(t, c.report().FilesScanned)
	assert.Contains(t, c.said(lab.Source, "holds", "break"), "only serves reads")
	assert.Equal(t, "1\n2\n", c.shell("ls holds"))

	require.NoError(t, old.Close())
	c.Run("catalog-0", "unpin", "old")
	require.Eventually(t, func() bool { return c.shell("ls holds") == "2\n" }, hang, 100*time.Millisecond)
	require.NoError(t, c.Kill("reader-0"))
	c.read(c.view("new"), "2")
}

func TestADeposedTakerLeavesItsSuccessorsCopyOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	c.awaitBothKnown()
	cfg, err := config.Load(c.SourceConfig())
	require.NoError(t, err)
	index := strings.TrimSpace(c.shell("ls " + cfg.Source.CatalogCopy + "/.farsnap-copy-*/.farsnap-catalog.json"))
	old, err := os.ReadFile(index)
	require.NoError(t, err)
	// A pipe in the index's place holds up its next reader, until that is answered.
	lay := func() { c.shell("mkfifo " + index + ".new && mv " + index + ".new " + index) }
	catch := func() (answer func()) {
		pipe, err := os.OpenFile(index, os.O_WRONLY, 0)
		require.NoError(t, err)
		return func() {
			_, err := pipe.Write(old)
			require.NoError(t, errors.Join(err, pipe.Close()))
		}
	}
	lay()
	c.publish("2")
	var asking sync.WaitGroup
	asking.Go(func() { c.said(lab.Source, "snapshot") })
	look := catch()
	lay()
	look()
	save := catch()
	require.NoError(t, durable.WriteFile(index, old, 0o600))

	c.Run("reader-0", "handover")
	c.publish("3")
	assert.Contains(t, c.Run("reader-0", "snapshot", "--wait"), "is applied")
	copied, err := backup.Snapshots(filepath.Dir(index))
	require.NoError(t, err)
	save()
	asking.Wait()
	c.awaitMachines(lab.Source, 2, copied.Newest().Number)

	restored, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	defer restored.Close()
	require.NoError(t, backup.Restore(t.Context(), restored, filepath.Dir(index)))
	require.NoError(t, restored.Verify(t.Context(), copied.Newest()))
}

// awaitBothKnown returns once the catalog node has recorded two machines.
func (c team) awaitBothKnown() {
	require.Eventually(c.t, func() bool {
		text, _ := os.ReadFile(c.Data("catalog-0") + "/source-machines.json")
		return strings.Count(string(text), "peer_address") == 2
	}, hang, 50*time.Millisecond)
}

func TestOnlyTheTakerSaysThatAFileIsGone(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t) // Only root can tell a deletion from a move.
	c := newTeam(t, 1)
	view := c.view("job")
	require.NoError(t, c.Kill(lab.Source))
	c.shell("rm copies/1/f")
	outcome := make(chan error, 1)
	go func() {
		_, err := view.ReadFile("f")
		outcome <- err
	}()
	select {
	case err := <-outcome:
		t.Fatalf("a reader decided: %v", err)
	case <-time.After(5 * time.Second):
	}
	require.NoError(t, c.Start(t.Context(), lab.Source))
	assert.ErrorContains(t, <-outcome, "no longer holds")
}

func TestASingleSourceBecomesTheFirstOfSeveral(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 0)
	old := c.view("old")
	assert.Contains(t, c.said(lab.Source, "handover"), "only one machine")
	cfg, err := config.Load(c.SourceConfig())
	require.NoError(t, err)
	cfg.Source.Advertise, cfg.Source.CatalogCopy = cfg.Source.Listen, c.Data("shared")
	require.NoError(t, os.Mkdir(c.Data("shared"), 0o755))
	require.NoError(t, cfg.Save(cfg.Path))
	c.restart(c.Terminate, lab.Source)
	c.publish("2")
	assert.Contains(t, c.Run(lab.Source, "snapshot", "--wait"), "snapshot 2 is applied")

	require.NoError(t, os.Rename(c.Data("shared"), c.Data("lost")))
	require.NoError(t, os.Mkdir(c.Data("shared"), 0o755))
	c.awaitSaid("names no machine that takes snapshots", lab.Source, "status")
	c.read(old, "1")
	c.Run(lab.Source, "handover", "--first")
	c.publish("3")
	assert.Contains(t, c.Run(lab.Source, "snapshot", "--wait"), "snapshot 3 is applied")

	require.NoError(t, c.Terminate(lab.Source))
	cfg.Source.Advertise = ""
	require.NoError(t, cfg.Save(cfg.Path))
	assert.Contains(t, c.said(lab.Source, "doctor"), "this source has several machines")
	assert.Contains(t, c.said(lab.Source, "source"), "this source has several machines")
}

func TestAHandoverKeepsTheLastPauseOrResume(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	// The next taker is down while the operator speaks, so its copy of source.dir is old.
	repeat := func(verb, at, next string) string {
		require.NoError(t, c.Kill(next))
		c.Run(at, verb)
		require.NoError(t, c.Kill(at))
		require.NoError(t, c.Start(t.Context(), next))
		c.Run(next, "handover")
		said := c.Run(next, verb)
		require.NoError(t, c.Start(t.Context(), at))
		return said
	}
	assert.Contains(t, repeat("pause", lab.Source, "reader-0"), "was already paused")
	assert.Contains(t, repeat("resume", "reader-0", lab.Source), "wasn't paused")
}

func (c team) reconfigure(who string, change func(*config.Source)) {
	cfg, err := config.Load(c.Config(who))
	require.NoError(c.t, err)
	change(cfg.Source)
	require.NoError(c.t, errors.Join(c.Terminate(who), cfg.Save(cfg.Path)))
}

func TestNoConfigMakesASecondTaker(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	var shared string
	c.reconfigure("reader-0", func(s *config.Source) { shared, s.CatalogCopy = s.CatalogCopy, t.TempDir() })
	require.NoError(t, c.Start(t.Context(), "reader-0"))
	assert.Contains(t, c.said("reader-0", "handover", "--first"), "give both machines the same source.catalog_copy")

	c.reconfigure(lab.Source, func(s *config.Source) { s.Advertise, s.PeerAdvertise, s.CatalogCopy = "", "", "" })
	assert.Contains(t, c.said(lab.Source, "doctor"), "this source has had several machines")
	require.Error(t, c.Start(t.Context(), lab.Source))

	c.reconfigure("reader-0", func(s *config.Source) { s.CatalogCopy, s.Directory.Follow = shared, c.dir+"/copies/?" })
	require.NoError(t, c.Start(t.Context(), "reader-0"))
	assert.Contains(t, c.said("reader-0", "handover", "--first"), "takes the snapshots already")
}

func TestTheHeadAndTheLimitsOutlastTheTaker(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	c.awaitBothKnown()
	c.Run(lab.Source, "limit", "--weight", "train=4")
	c.Run("reader-0", "handover")
	assert.Contains(t, c.Run("reader-0", "limit"), "train")

	c.awaitMachines("reader-0", 2, 1)
	c.publish("2")
	c.Run("reader-0", "snapshot", "--wait")
	require.NoError(t, c.Kill("reader-0"))
	c.read(c.view("job"), "2")
}

func TestAHandoverKeepsOnlyTheRatesThatTheOperatorHasSet(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	c.awaitBothKnown()
	require.NoError(t, c.Kill("reader-0"))
	c.shell(`sed -i "/^\[source\]/a link_rate = '8Mbit'\nread_rate = '8Mbit'" ` + filepath.Join(filepath.Dir(c.SourceConfig()), "reader-0.toml"))
	require.NoError(t, c.Start(t.Context(), "reader-0"))
	c.awaitMachines(lab.Source, 2, 1)
	c.Run(lab.Source, "limit", "--read", "0")
	c.Run("reader-0", "handover")
	var limits link.Limits
	c.RunJSON(&limits, "reader-0", "limit")
	assert.Equal(t, [2]int64{1_000_000, 0}, [2]int64{limits.LinkRate, limits.ReadRate})
}

func TestATakerThatRestartsWithoutTheLinkGoesOnAdopting(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	require.NoError(t, errors.Join(c.Kill("catalog-0"), c.Kill(lab.Source)))
	c.publish("2")
	require.NoError(t, c.Start(t.Context(), lab.Source))
	awaitHold := func(name string) {
		require.Eventually(t, func() bool { _, err := os.Stat(c.dir + "/holds/" + name); return err == nil }, hang, 50*time.Millisecond)
	}
	awaitHold("2")
	c.publish("3")
	asking := c.Command(lab.Source, "snapshot")
	require.NoError(t, asking.Start())
	awaitHold("3")
	require.NoError(t, c.Start(t.Context(), "catalog-0"))
	_ = asking.Wait() // It fails if no destination has called in time.
	c.awaitMachines(lab.Source, 2, 3)
}

// restoredTeam returns a team whose taker, place and catalog node are down, and restored from before a job's pin. Its reader is down too.
func restoredTeam(t *testing.T) (c team, job *client.FS) {
	c = newTeam(t, 1)
	cfg, err := config.Load(c.Config(lab.Source))
	require.NoError(t, err)
	dirs := strings.Join([]string{cfg.Source.Dir, cfg.Source.CatalogCopy, c.Data("catalog-0")}, " ")
	stopAnd := func(script string) {
		require.NoError(t, errors.Join(c.Kill(lab.Source), c.Kill("catalog-0")))
		c.shell("for d in " + dirs + "; do " + script + "; done")
	}
	stopAnd(`cp -a "$d" "backup-${d##*/}"`)
	c.start(lab.Source, "catalog-0")
	c.publish("2")
	c.Run(lab.Source, "snapshot", "--wait")
	job = c.view("job")
	c.publish("3")
	c.Run(lab.Source, "snapshot", "--wait")
	c.awaitMachines(lab.Source, 2, 3)

	require.NoError(t, c.Kill("reader-0"))
	stopAnd(`rm -r "${d:?}"; cp -a "backup-${d##*/}" "$d"`)
	return c, job
}

func (c team) start(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.Start(c.t.Context(), name))
	}
}

func TestARestoredTakerYieldsToANewerReader(t *testing.T) {
	t.Parallel()
	c, job := restoredTeam(t)
	c.start("reader-0", lab.Source, "catalog-0")
	c.read(c.view("next"), "3")
	c.read(job, "2")
}

func TestATakerWithANewDiskYieldsToALateReader(t *testing.T) {
	t.Parallel()
	c, job := restoredTeam(t)
	require.NoError(t, c.Wipe(lab.Source))
	c.start(lab.Source, "catalog-0")
	c.awaitSaid("replication waits for the source's other machines", lab.Source, "status")
	c.start("reader-0")
	c.read(c.view("next"), "3")
	c.read(job, "2")
}

func TestARestoredTakerGoesOnWithoutItsReaderAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c, _ := restoredTeam(t)
	c.start(lab.Source, "catalog-0")
	c.awaitSaid("replication waits for source machine", lab.Source, "status")
	c.publish("4")
	c.Run(lab.Source, "handover")
	c.read(c.view("next"), "4")
}
