package source_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/rpc/pb"
)

// copies is a site that follows plain copies of a directory.
type copies struct {
	*ashford
	dir string
}

func newCopies(t *testing.T) *copies {
	c := &copies{ashford: &ashford{t: t}, dir: t.TempDir()}
	// Numbers that are carried from copy to copy differ from those of a first walk.
	c.shell("mkdir data copies holds; echo same >data/same; touch data/a data/b data/c")
	c.publish("1")
	// Like `zfs hold`, the command fails on a snapshot that is held.
	command := func(verb string) []string { return []string{"sh", "-c", verb + " " + c.dir + `/holds/"${0##*/}"`} }
	c.Lab = labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: c.dir + "/copies/*", Hold: command("mkdir"), Release: command("rmdir")},
		Catalogs:  1, Stores: 1, Interval: config.Duration(time.Hour),
	})
	return c
}

func (c *copies) shell(script string) string {
	out, err := exec.Command("sh", "-ec", "cd $0; "+script, c.dir).CombinedOutput()
	require.NoError(c.t, err, "%s", out)
	return string(out)
}

func (c *copies) publish(name string) {
	c.shell("echo " + name + " >data/changing; cp -a data copies/.new")
	require.NoError(c.t, lab.FinishCopy(c.dir+"/copies/.new"))
	c.shell("mv copies/.new copies/" + name)
}

// The driver's record of its holds is as old as the catalog, so nothing looks amiss but that they are gone.
func TestADirectorySourceOnAnOldDiskWaitsRatherThanScan(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t) // Only root can tell a deletion from a move.
	a := newCopies(t)
	restore := a.backUp()
	a.publish("2")
	a.Run(lab.Source, "snapshot", "--wait")
	a.shell("rm -r copies/1")
	a.link(lab.LinkCut)
	restore()
	var report *pb.SourceReport
	for report = a.report(); len(report.Problems) == 0 && report.FilesScanned == 0; report = a.report() {
		time.Sleep(50 * time.Millisecond)
	}
	require.Contains(t, fmt.Sprint(report.Problems), "may spare it a full scan")

	a.link(lab.LinkHeal)
	a.publish("3")
	a.Run(lab.Source, "snapshot", "--wait")
	report = a.report()
	require.Zero(t, report.FilesScanned)
	require.EqualValues(t, 3, report.Newest.Number)
	require.Empty(t, report.Problems)
}

func TestARecoveredDirectorySourceAdoptsANameThatSeemsOlder(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	a.publish("9999")
	a.Run(lab.Source, "snapshot", "--wait")
	a.restart(a.Wipe, lab.Source)
	a.Run(lab.Source, "snapshot", "--wait")
	a.publish("1000")
	a.Run(lab.Source, "snapshot", "--wait")
	require.EqualValues(t, 3, a.report().Newest.Number)
}

func TestADirectorySourceWithoutACopyOfItsCatalogGivesNoNumberTwice(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	restore := a.backUp()
	a.Run(lab.Source, "snapshot", "--wait")
	a.link(lab.LinkCut)
	a.publish("2")
	a.Run(lab.Source, "snapshot")
	require.EqualValues(t, 2, a.report().Newest.Number)

	require.NoError(t, a.Kill(lab.Source))
	a.shell("rm copies/.farsnap-copy-*/.farsnap-catalog*")
	a.publish("3")
	restore()
	a.link(lab.LinkHeal)
	a.Run(lab.Source, "snapshot", "--wait")
	require.EqualValues(t, 3, a.report().Newest.Number)
}

func TestASourceWithNoSecondPlaceRefusesToStart(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	require.NoError(t, a.Kill(lab.Source))
	cfg, err := config.Load(a.Config(lab.Source))
	require.NoError(t, err)
	a.shell("mv copies data/.snapshots; mkdir data/inside; ln -s data/inside link")
	cfg.Source.Directory.Follow = a.dir + "/data/.snapshots/*"
	for _, cfg.Source.CatalogCopy = range []string{"", a.dir + "/data/inside", a.dir + "/link", cfg.Source.Dir, a.dir + "/kept"} {
		require.NoError(t, cfg.Save(a.Config(lab.Source)))
		for _, verb := range []string{"doctor", "source"} {
			said, err := a.Command(lab.Source, verb).CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, `(?s)no second place.*set source.catalog_copy`, string(said))
		}
	}
	a.shell("mkdir kept")
	said, _ := a.Command(lab.Source, "doctor").CombinedOutput() // Other checks may fail.
	require.Regexp(t, `warning +second place .*kept and source.dir are both on`, string(said))
	require.NoError(t, a.Start(t.Context(), lab.Source))
	a.Run(lab.Source, "snapshot", "--wait")
	a.shell("cd kept/.farsnap-copy-*; ls .farsnap-given-1 .farsnap-holds.json .farsnap-catalog.json .farsnap-destinations.json")
}

// Nothing tells the source that there was a site, until its stores speak.
func TestADirectorySourceAdoptsItsSnapshotAgainForStoresThatComeLate(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	a.publish("2")
	a.Run(lab.Source, "snapshot", "--wait")
	require.NoError(t, a.Kill("store-0"))
	require.NoError(t, a.Wipe(lab.Source))
	a.shell("rm -r copies/.farsnap-copy-*/.farsnap-*")
	a.restart(a.Wipe, "catalog-0")
	require.NoError(t, a.Start(t.Context(), lab.Source))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		holds, _ := a.Command(lab.Source, "holds").Output()
		assert.Regexp(t, "offer|head", string(holds))
	}, hang, 20*time.Millisecond)

	require.NoError(t, a.Start(t.Context(), "store-0"))
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.EqualValues(t, 3, a.report().Newest.GetNumber()) }, hang, 20*time.Millisecond)
	view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{ReadTimeout: hang})
	require.NoError(t, err)
	defer view.Close()
	got, err := view.ReadFile("changing")
	require.NoError(t, err)
	require.Equal(t, "2\n", string(got))
}

func TestADirectorySourceRemembersARetirementThatNobodyHeardOf(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	require.NoError(t, a.Kill("catalog-0"))
	a.shell("rm -r copies/.farsnap-copy-*") // The site's tool has pruned it.
	a.Run(lab.Source, "holds", "retire", "destination")
	a.restart(a.Wipe, lab.Source)
	require.NoError(t, a.Start(t.Context(), "catalog-0"))
	answer := func() *pb.Problem {
		var all []*pb.DestinationReport
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			all = a.report().Destinations
			assert.True(t, len(all) > 0 && (all[0].InStep || all[0].Conflict != nil))
		}, hang, 20*time.Millisecond)
		return all[0].Conflict
	}
	require.Contains(t, answer().GetWhat(), "was retired")

	a.Run(lab.Source, "takeover", "destination")
	a.restart(a.Wipe, lab.Source)
	require.Nil(t, answer())
}

func TestARetiredSiteThatHasRestartedStillTellsADirectorySource(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	a.Run(lab.Source, "holds", "retire", "destination")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, _ := a.Command("catalog-0", "status").CombinedOutput()
		assert.Contains(t, string(status), "was retired")
	}, hang, 20*time.Millisecond)
	require.NoError(t, a.Wipe(lab.Source))
	a.shell("rm -r copies/.farsnap-copy-*/.farsnap-*")
	a.restart(a.Kill, "catalog-0")
	require.NoError(t, a.Start(t.Context(), lab.Source))
	var all []*pb.DestinationReport
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		all = a.report().Destinations
		assert.True(t, len(all) > 0 && (all[0].InStep || all[0].Conflict != nil))
	}, hang, 20*time.Millisecond)
	require.Contains(t, all[0].Conflict.GetWhat(), "was retired")
}

func TestADirectorySourceGoesOnAfterLosingItsState(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	shell, publish := a.shell, a.publish
	open := func(pin string) *client.FS {
		view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: pin, ReadTimeout: hang})
		require.NoError(t, err)
		t.Cleanup(func() { view.Close() })
		return view
	}
	reads := func(view *client.FS, name, want string) {
		t.Helper()
		got, err := view.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, want+"\n", string(got))
	}
	advance := func(name string) *client.FS {
		publish(name)
		a.Run(lab.Source, "snapshot", "--wait")
		return open(name)
	}
	// A hold that is due for release when the state is lost, and that no destination has a tree for, is nobody's.
	awaitHolds := func(want ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Equal(t, want, strings.Fields(shell("ls holds")))
		}, hang, 20*time.Millisecond)
	}
	first := open("1")
	reads(first, "same", "same")
	shell("rm data/a data/b data/c; touch data/z")
	second := advance("2")
	restore := a.backUp()

	// Alone, the source waits. When asked, it adopts and scans a copy that the destination has never seen.
	a.link(lab.LinkCut)
	require.NoError(t, a.Wipe(lab.Source))
	shell("rm copies/.farsnap-copy-*/.farsnap-destinations.json copies/.farsnap-copy-*/.farsnap-catalog*")
	publish("3")
	require.NoError(t, a.Start(t.Context(), lab.Source))
	var report *pb.SourceReport
	for report = a.report(); len(report.Problems) == 0 && report.FilesScanned == 0; report = a.report() {
		time.Sleep(50 * time.Millisecond)
	}
	require.Contains(t, fmt.Sprint(report.Problems), "new or was lost")
	asked := a.Command(lab.Source, "snapshot")
	require.NoError(t, asked.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NotZero(t, a.report().Newest.GetNumber()) }, hang, 20*time.Millisecond)
	_, _ = asked.Process.Kill(), asked.Wait() // It would go on to wait for its number.
	a.link(lab.LinkHeal)
	reads(first, "changing", "1")
	third := advance("4")
	fourth := advance("5")
	awaitHolds("1", "2", "4", "5")

	restore()
	reads(third, "changing", "4")
	a.Run(lab.Source, "snapshot") // ends after the recovery
	awaitHolds("1", "2", "4", "5")

	a.restart(a.Wipe, lab.Source)
	reads(second, "changing", "2")
	reads(fourth, "changing", "5")
	last := advance("6")
	reads(last, "changing", "6")
	require.Zero(t, a.report().FilesScanned)
	require.Empty(t, a.report().Problems)
	awaitHolds("1", "2", "4", "5", "6")
	a.link(lab.LinkCut)
	reads(last, "same", "same")

	a.link(lab.LinkHeal)
	seventh := advance("7")
	shell("echo 8 >copies/7/changing; mkdir copies/8")
	_, err := seventh.ReadFile("changing")
	require.Error(t, err)
	require.Error(t, a.Command(lab.Source, "snapshot").Run())
	problems := fmt.Sprint(a.report().Problems)
	require.Contains(t, problems, "changing")
	require.Contains(t, problems, "half made")
}

func TestADirectorySourcesPinsOutliveBothCatalogs(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	views := map[string]*client.FS{}
	for _, name := range []string{"2", "3", "4"} {
		a.shell("rm -f data/a; touch data/new-" + name)
		a.publish(name)
		a.Run(lab.Source, "snapshot", "--wait")
		view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: name, ReadTimeout: hang})
		require.NoError(t, err)
		t.Cleanup(func() { view.Close() })
		views[name] = view
	}
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Wipe(who))
	}
	a.publish("5")
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Start(t.Context(), who))
	}
	for name, view := range views {
		got, err := view.ReadFile("changing")
		require.NoError(t, err)
		require.Equal(t, name+"\n", string(got))
	}
	a.Run(lab.Source, "snapshot", "--wait")
	require.EqualValues(t, 5, a.report().Newest.Number)
}

// A catalog node takes an older tree far more slowly than a newer, so it gets no offer until it knows its pins.
func TestARestoredCatalogWaitsForTheWitnessesOfPins(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	a.Run("catalog-0", "pin", "job")
	a.publish("2")
	a.Run(lab.Source, "snapshot", "--wait")
	require.NoError(t, a.Kill("store-0"))
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Wipe(who))
	}
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Start(t.Context(), who))
	}
	for range 30 { // Without the wait, that is time for the node to take the newest tree.
		status, _ := a.Command("catalog-0", "status").CombinedOutput()
		require.NotRegexp(t, `catalog-0 +catalog .* snapshot 2`, string(status))
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, a.Start(t.Context(), "store-0"))
	a.Run(lab.Source, "snapshot", "--wait")
	view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: "job", ReadTimeout: hang})
	require.NoError(t, err)
	defer view.Close()
	got, err := view.ReadFile("changing")
	require.NoError(t, err)
	require.Equal(t, "1\n", string(got))
}

func TestTheCatalogsCopyGivesWayAtTheFloor(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	const copied = "find copies -name '.farsnap-catalog*'"
	require.NotEmpty(t, a.shell(copied))
	cfg, err := config.Load(a.Config(lab.Source))
	require.NoError(t, err)
	cfg.Source.FreeFloor = 1 << 60
	require.NoError(t, cfg.Save(a.Config(lab.Source)))
	a.restart(a.Kill, lab.Source)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(a.report().Problems), "keep a copy of the catalog")
	}, hang, 20*time.Millisecond)
	a.publish("2")
	a.Run(lab.Source, "snapshot", "--wait")
	require.Empty(t, a.shell(copied))
}

func TestStatusNamesADirectoryThatCantBeRead(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.ext4", "debugfs")
	a := &copies{ashford: &ashford{t: t}, dir: t.TempDir()}
	a.shell(`mkdir -p data/a/damaged data/sound snaps/1; touch data/a/damaged/f; mkfs.ext4 -q -d data img 16M; cp img sound
		debugfs -w -R "zap_block -f /a/damaged 0" img; mount -o loop,ro img snaps/1`)
	t.Cleanup(func() { a.shell("umount -l snaps/1") })
	a.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: a.dir + "/snaps/*"}, Catalogs: 1, Stores: 1, Interval: config.Duration(time.Hour)})
	status := func() string {
		a.Run(lab.Source, "snapshot", "--wait")
		out, _ := a.Command(lab.Source, "status").CombinedOutput() // It fails while there is a problem.
		return string(out)
	}
	require.Regexp(t, `can't read some directories[^\n]*a/damaged`, status())

	a.shell("dd if=sound of=img conv=notrunc,fsync; blockdev --flushbufs $(findmnt -no SOURCE snaps/1)")
	require.NotContains(t, status(), "can't read some directories")
}

func TestAHungCopyOfTheCatalogStopsOnlyItself(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	a.shell("cd copies/.farsnap-copy-*; mv .farsnap-catalog.json index; mkfifo .farsnap-catalog.json") // Opening it hangs.
	for i, name := range []string{"2", "3"} {
		a.publish(name)
		asked := a.Command(lab.Source, "snapshot")
		require.NoError(t, asked.Start())
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			report := a.report()
			assert.EqualValues(t, i+2, report.Newest.GetNumber())
			assert.Contains(t, fmt.Sprint(report.Problems), "copy of the catalog")
		}, 2*hang, 100*time.Millisecond)
		require.NoError(t, asked.Wait())
	}
	a.shell("cd copies/.farsnap-copy-*; ln .farsnap-catalog.json pipe; mv index .farsnap-catalog.json; : >pipe")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Empty(t, a.report().Problems) }, hang, 100*time.Millisecond)
}

func TestAHungCopyOfTheCatalogStopsNoSnapshotAfterAReboot(t *testing.T) {
	t.Parallel()
	a := newCopies(t)
	restore := a.backUp()                                                                        // A copy of source.dir as it is looks like a reboot.
	a.shell("cd copies/.farsnap-copy-*; rm .farsnap-catalog.json; mkfifo .farsnap-catalog.json") // Opening it hangs.
	a.publish("2")
	restore()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		report := a.report()
		assert.EqualValues(t, 2, report.Newest.GetNumber())
		assert.Contains(t, fmt.Sprint(report.Problems), "copy of the catalog")
	}, hang, 100*time.Millisecond)
}

func TestPinsKeepTheirTreesThoughTheStoreComesLate(t *testing.T) {
	t.Parallel()
	for name, pinned := range map[string][]bool{"the head's": {true, true}, "an earlier one": {true, false, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newCopies(t)
			open := func(pin string) *client.FS {
				ctx, cancel := context.WithTimeout(t.Context(), hang)
				defer cancel()
				view, err := client.Open(ctx, a.WorkerConfig(0), client.Options{Pin: pin, ReadTimeout: hang})
				require.NoError(t, err)
				return view
			}
			want := map[string]string{"": "9\n"}
			for i, pin := range pinned {
				if i > 0 {
					a.publish(fmt.Sprint(i + 1))
					a.Run(lab.Source, "snapshot", "--wait")
				}
				if name := fmt.Sprint("job", i+1); pin {
					want[name] = fmt.Sprintln(i + 1)
					require.NoError(t, open(name).Close())
				}
			}

			require.NoError(t, a.Kill("store-0"))
			require.NoError(t, a.Wipe(lab.Source))
			a.shell("rmdir holds/*")
			a.restart(a.Wipe, "catalog-0")
			require.NoError(t, a.Start(t.Context(), lab.Source))
			a.publish("9")
			require.NoError(t, a.Start(t.Context(), "store-0"))
			a.Run(lab.Source, "snapshot", "--wait")
			for _, pin := range slices.Sorted(maps.Keys(want)) {
				view := open(pin)
				got, err := view.ReadFile("changing")
				require.NoError(t, errors.Join(err, view.Close()))
				require.Equal(t, want[pin], string(got))
			}
		})
	}
}

func TestPinsOnAHeadOutliveItsPruning(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t) // Only root can tell a deletion from a move.
	a := &copies{ashford: &ashford{t: t}, dir: t.TempDir()}
	a.shell("mkdir data copies")
	a.publish("2020-01-01")
	a.Lab = labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: a.dir + "/copies/*", KeptFor: config.Duration(48 * time.Hour)},
		Catalogs:  1, Stores: 1, Interval: config.Duration(time.Hour),
	})
	view, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: "job", ReadTimeout: hang})
	require.NoError(t, err)
	defer view.Close()
	awaitKept := func() {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			out, _ := a.Command("worker-0", "status", "--json").Output() // The head's end is a problem.
			assert.Regexp(t, `"kept_bytes": ?[1-9]`, string(out))
		}, hang, 100*time.Millisecond)
	}
	awaitKept()
	a.restart(a.Wipe, "store-0")
	awaitKept()
	a.publish("2020-01-02")
	a.shell("rm -r copies/2020-01-01")
	a.Run(lab.Source, "snapshot", "--wait")
	got, err := view.ReadFile("changing")
	require.NoError(t, err)
	require.Equal(t, "2020-01-01\n", string(got))
}

// restoredBelowWhatWasShown has published copy 3, lost its place, and given the newest that is left the number 2 before the store is back.
func restoredBelowWhatWasShown(t *testing.T, meanwhile string) *copies {
	a := newCopies(t)
	restore := a.backUpBoth()
	for _, name := range []string{"2", "3"} {
		a.publish(name)
		a.Run(lab.Source, "snapshot", "--wait")
	}
	require.NoError(t, a.Kill("store-0"))
	require.NoError(t, a.Kill(lab.Source))
	a.shell("rm -r copies/.farsnap-copy-* holds/3; " + meanwhile)
	restore()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		holds, _ := a.Command(lab.Source, "holds").Output()
		assert.Regexp(t, "(?m)^2 .*(offer|head)", string(holds))
	}, hang, 100*time.Millisecond)

	require.NoError(t, a.Start(t.Context(), "store-0"))
	return a
}

func TestARestoredSourceAdoptsAgainTheSnapshotThatTheStoresHaveSeen(t *testing.T) {
	t.Parallel()
	a := restoredBelowWhatWasShown(t, "")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.EqualValues(t, 4, a.report().Newest.GetNumber()) }, hang, 100*time.Millisecond)
}

func TestARestoredSourceAdoptsItsSnapshotAgainOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	a := restoredBelowWhatWasShown(t, "rm -r copies/3; rm -rf holds/2")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Contains(t, fmt.Sprint(a.report().Problems), "--allow-older") }, hang, 100*time.Millisecond)
	a.Run(lab.Source, "snapshot", "--wait")
	require.EqualValues(t, 2, a.report().Newest.GetNumber(), "an older copy mustn't pass the one that was shown")
	a.Run(lab.Source, "snapshot", "--wait", "--allow-older")
	require.EqualValues(t, 4, a.report().Newest.GetNumber())
}

func TestTheStatusNamesASlowRound(t *testing.T) {
	t.Parallel()
	a := &copies{ashford: &ashford{t: t}, dir: t.TempDir()}
	a.shell("mkdir data copies")
	a.publish("1")
	hold := []string{"sh", "-c", "while [ -e " + a.dir + "/slow ]; do sleep 0.1; done"}
	a.Lab = labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: a.dir + "/copies/*", Hold: hold, Release: []string{"true"}},
		Catalogs:  1, Stores: 1, Interval: config.Duration(time.Second),
	})
	named := func() bool { return strings.Contains(fmt.Sprint(a.report().Notes), "The next snapshot has taken") }
	a.shell("touch slow")
	a.publish("2")
	require.Eventually(t, named, 30*time.Second+hang, 200*time.Millisecond)
	a.shell("rm slow")
	require.Eventually(t, func() bool { return !named() }, hang, 200*time.Millisecond)
}
