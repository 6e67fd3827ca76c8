package source

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

func TestLocate(t *testing.T) {
	for _, c := range []struct {
		name, history, held, own, acknowledged, adopted, head, catalog string
		want                                                           standing
	}{
		{name: "new destination", history: "1", want: inStep},
		{name: "after an outage", history: "1 2 3 9", head: "2", catalog: "1 2", want: inStep},
		{name: "leader lacks the head", history: "1 2 3", head: "3", catalog: "1", want: inStep},
		{name: "leader has an unknown snapshot that isn't held", history: "1 2", head: "1", catalog: "1 2'", want: inStep},
		{name: "forgotten offer", history: "1", held: "1 2", head: "1", catalog: "1 2", want: behind},
		{name: "a pin on a forgotten tree", history: "3", held: "1 3", head: "3", catalog: "1 3", want: behind},
		{name: "forgotten seed", held: "1", catalog: "1", want: behind},
		{name: "no state", held: "7 9", head: "9", catalog: "7 9", want: behind},
		{name: "old state that went on alone", history: "1 2' 3'", held: "3 3'", head: "3", catalog: "3", want: behind},
		{name: "replaced by another source", history: "1", held: "1", head: "3", catalog: "1 3", want: diverged},
		{name: "old state and no holds", history: "1", own: "3", head: "3", catalog: "1 3", want: behind},
		{name: "only the ledger is left", acknowledged: "3", head: "3", catalog: "3", want: behind},
		{name: "another source", history: "1' 2' 3'", held: "3'", head: "3", catalog: "2 3", want: diverged},
		{name: "reclaimed long ago", history: "90 91", acknowledged: "91", head: "3", catalog: "3", want: diverged},
		{name: "nobody has the head", held: "3", head: "3", want: diverged},
		{name: "the operator said to go on without it", adopted: "3", head: "3", want: inStep},
		{name: "catalog lost again after a recovery", held: "3", adopted: "3", head: "3", catalog: "3", want: behind},
	} {
		o := ours{
			history: treetest.History(c.history), held: map[uuid.UUID]bool{},
			acknowledged: treetest.Snapshot(c.acknowledged), adopted: treetest.Snapshot(c.adopted),
		}
		for _, s := range treetest.History(c.held) {
			o.held[s.UUID] = true
		}
		own := map[uuid.UUID]bool{treetest.Snapshot(c.own).UUID: c.own != ""}
		got, why := locate(o, theirs{head: treetest.Snapshot(c.head), catalog: treetest.History(c.catalog), recognized: own})
		assert.Equal(t, c.want, got, c.name)
		assert.Equal(t, c.want == diverged, why != "", c.name)
	}
}

func TestASiteRestoredFromBeforeTheCatalogWasLostIsInStep(t *testing.T) {
	taken := func(name string, hour int64) tree.Snapshot {
		s := treetest.Snapshot(name)
		s.Taken = time.Unix(hour*3600, 0)
		return s
	}
	pinned, acknowledged := taken("1", 1), taken("9", 9)
	where := func(head tree.Snapshot, sameSite bool) standing {
		o := ours{history: tree.History{taken("8", 8), acknowledged}, acknowledged: acknowledged, sameSite: sameSite}
		got, _ := locate(o, theirs{head: head, catalog: tree.History{pinned, head}, used: map[uint64]bool{1: true}})
		return got
	}
	assert.Equal(t, inStep, where(taken("3", 3), true))
	assert.Equal(t, diverged, where(taken("3", 3), false), "another site")
	assert.Equal(t, diverged, where(taken("3'", 10), true), "another source has served it since")
	assert.Equal(t, diverged, where(taken("8'", 7), true), "a fork")
	assert.Equal(t, diverged, where(taken("10", 7), true), "it is ahead")
}

func TestFit(t *testing.T) {
	// One with a prime was taken after all those without.
	reports := func(names string) theirs {
		catalog := treetest.History(names)
		for i, name := range strings.Fields(names) {
			catalog[i].Taken = time.Unix(int64(catalog[i].Number)+100*int64(strings.Count(name, "'")), 0)
		}
		return theirs{head: catalog.Newest(), catalog: catalog}
	}
	for _, c := range []struct {
		name, a, b, held string
		want             bool
	}{
		{name: "one lags", a: "1 5", b: "2 3", held: "5", want: true},
		{name: "one head, and no holds", a: "1 5", b: "5", want: true},
		{name: "a new destination", a: "5", want: true},
		{name: "a number given twice", a: "3 5", b: "3' 6'", held: "6'"},
		{name: "an older tree would follow a newer", a: "5", b: "4'", held: "5 4'"},
		{name: "a fork that has passed the other", a: "5", b: "6'", held: "6'", want: true},
		{name: "the newest may be another source's", a: "5", b: "6'", held: "5"},
	} {
		var held []driver.Snapshot
		for _, s := range treetest.History(c.held) {
			held = append(held, driver.Snapshot{UUID: s.UUID})
		}
		assert.Equal(t, c.want, fit(reports(c.a), reports(c.b), held), c.name)
		assert.Equal(t, c.want, fit(reports(c.b), reports(c.a), held), c.name)
	}
}

func TestAPinnedTreeThatOnlyTheDestinationHasIsRecovered(t *testing.T) {
	o := ours{history: treetest.History("3")}
	late := theirs{head: treetest.Snapshot("3"), catalog: treetest.History("1 3")}
	stands := func() standing { where, _ := locate(o, late); return where }
	assert.Equal(t, inStep, stands())
	late.used = map[uint64]bool{1: true}
	assert.Equal(t, behind, stands())
}

func TestAStepOfTheClockIsNoFork(t *testing.T) {
	history := treetest.History("2 3")
	history[0].Taken, history[1].Taken = time.Unix(5000, 0), time.Unix(1000, 0)
	lagging, ahead := theirs{head: history[0], catalog: history[:1]}, theirs{head: history[1], catalog: history[1:]}
	assert.True(t, fit(ahead, theirs{head: history[1], catalog: history}, nil), "one destination has both")
	age := driver.Age{FileSystem: "tank"}
	assert.True(t, fit(ahead, lagging, []driver.Snapshot{{UUID: history[0].UUID, Age: age}, {UUID: history[1].UUID, Age: age}}))
}

func TestADigestThatDiffersIsNoCommonSnapshot(t *testing.T) {
	head := treetest.Snapshot("1")
	head.Digest.Lo++
	got, why := locate(ours{history: treetest.History("1")}, theirs{head: head, catalog: tree.History{head}})
	assert.Equal(t, diverged, got)
	assert.Contains(t, why, head.UUID.String())
}

func TestChooseOffer(t *testing.T) {
	history := treetest.History("1 2 3 4")
	for _, c := range []struct{ name, offer, acknowledged, head, catalog, want string }{
		{name: "seed", want: "4"},
		{name: "up to date", acknowledged: "4", head: "4", catalog: "4"},
		{name: "an unfinished offer stays", offer: "2", acknowledged: "1", head: "1", catalog: "1", want: "2"},
		{name: "a finished one gives way to the newest", offer: "2", acknowledged: "2", head: "2", catalog: "2", want: "4"},
		{name: "one that only the destination remembers", acknowledged: "1", head: "1", catalog: "1 3", want: "3"},
		{name: "a restored destination never stops below its old head", acknowledged: "3", head: "1", catalog: "1 2", want: "4"},
		{name: "one that a recovery dropped", offer: "3'", acknowledged: "2", head: "2", catalog: "2", want: "4"},
	} {
		got := chooseOffer(history, treetest.Snapshot(c.offer), treetest.Snapshot(c.acknowledged),
			theirs{head: treetest.Snapshot(c.head), catalog: treetest.History(c.catalog)})
		assert.Equal(t, treetest.Snapshot(c.want), got, c.name)
	}
}

func TestSecondsUntilFull(t *testing.T) {
	start := time.Now()
	trend := func(span time.Duration, from, to int64) (samples []freeSample) {
		for i := range int64(101) {
			samples = append(samples, freeSample{start.Add(span / 100 * time.Duration(i)), (from + (to-from)*i/100) << 20})
		}
		return samples
	}
	assert.InDelta(t, 5400, secondsUntilFull(trend(10*time.Minute, 1000, 900)), 1)
	assert.EqualValues(t, -1, secondsUntilFull(trend(10*time.Minute, 900, 1000)))
	assert.EqualValues(t, -1, secondsUntilFull(trend(time.Second, 1000, 900)))
	assert.EqualValues(t, -1, secondsUntilFull(nil))
}

func TestTheFloorWaitsForReleasesButNotForEver(t *testing.T) {
	const floor = 100
	st := spaceState{last: driver.Space{Free: 40, Held: 500}}
	released := func(bytes int64) { st.last.Freeing, st.coming = time.Now(), st.coming+bytes }
	assert.True(t, st.mustBreak(floor))
	assert.False(t, st.mustBreak(40))

	released(1)
	assert.False(t, st.mustBreak(floor))
	assert.False(t, st.mustBreak(floor), "that release may free more than was measured")
	released(60)
	assert.False(t, st.mustBreak(floor), "the earlier has shown, and this one may be enough")
	released(1)
	assert.True(t, st.mustBreak(floor), "all have shown but one, which can't be enough")
}

func TestTheFloorWaitsForTheSitesToolButNotForABusySnapshot(t *testing.T) {
	const floor = 100
	st := spaceState{last: driver.Space{Free: 40, Held: -1}, broke: freeSample{time.Now(), 40}}
	assert.False(t, st.mustBreak(floor), "nothing has been pruned since the last break")
	st.last.Free = 50
	assert.True(t, st.mustBreak(floor), "that wasn't enough")

	st = spaceState{last: driver.Space{Free: 40, Held: 500, Freeing: time.Now().Add(-2 * longestFreeing)}, lowSince: time.Now()}
	assert.True(t, st.mustBreak(floor))
}

func TestADamagedLedgerIsLostAndANewerOneRefused(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, ledgerFile)
	require.NoError(t, durable.Save(path, ledgerFormat, map[string]int{"highest": 41}))
	ledger, err := loadLedger(dir)
	require.NoError(t, err)
	assert.EqualValues(t, 41, ledger.Highest)

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), "41", "43", 1)), 0o600))
	ledger, err = loadLedger(dir)
	require.NoError(t, err)
	assert.Zero(t, ledger.Highest)

	require.NoError(t, durable.Save(path, ledgerFormat+1, map[string]int{}))
	_, err = loadLedger(dir)
	require.ErrorContains(t, err, "format 2")
}

func TestASiteThatWasRestoredWhenTheSourceLostItsStateLendsItsHead(t *testing.T) {
	site := theirs{head: treetest.Snapshot("3"), catalog: treetest.History("3"), seen: 5}
	for why, c := range map[string]struct {
		ours
		want standing
	}{
		"both lost":                                      {ours{sameSite: true, given: 5}, behind},
		"another site":                                   {ours{given: 5}, diverged},
		"another source gave that number":                {ours{sameSite: true, given: 4}, diverged},
		"a replaced source that lost nothing":            {ours{sameSite: true, given: 9, highest: 9, acknowledged: treetest.Snapshot("2")}, diverged},
		"one that had only made an offer":                {ours{sameSite: true, given: 9, highest: 9, offer: treetest.Snapshot("1")}, diverged},
		"restarted since it recovered from another site": {ours{sameSite: true, given: 9, highest: 9}, behind},
	} {
		where, _ := locate(c.ours, site)
		assert.Equal(t, c.want, where, why)
	}
}

func TestAnotherSitesOfferDoesNotDisownASiteThatWasRestoredWithTheSource(t *testing.T) {
	id := []byte("the restored site")
	s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, highestBefore: 1, givenBefore: 5, history: treetest.History("6"), ledger: &pb.SourceLedger{
		Highest: 6, Destinations: map[string]*pb.DestinationLedger{"site": {Site: id, Acknowledged: pb.FromSnapshot(treetest.Snapshot("1"))}},
	}}
	s.mu.Update(s.refreshLocked)
	where, conflict := s.standingLocked("site", &contact{site: id, theirs: theirs{head: treetest.Snapshot("3"), catalog: treetest.History("3"), seen: 5}})
	assert.Nil(t, conflict)
	assert.Equal(t, behind, where)
}
