package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/source/driver"
)

func TestLocate(t *testing.T) {
	for _, c := range []struct {
		name, history, held, own, acknowledged, adopted, head, catalog string
		want                                                           Standing
	}{
		{name: "new destination", history: "1", want: InStep},
		{name: "after an outage", history: "1 2 3 9", head: "2", catalog: "1 2", want: InStep},
		{name: "leader lacks the head", history: "1 2 3", head: "3", catalog: "1", want: InStep},
		{name: "leader has an unknown snapshot that isn't held", history: "1 2", head: "1", catalog: "1 2'", want: InStep},
		{name: "forgotten offer", history: "1", held: "1 2", head: "1", catalog: "1 2", want: Behind},
		{name: "a pin on a forgotten tree", history: "3", held: "1 3", head: "3", catalog: "1 3", want: Behind},
		{name: "forgotten seed", held: "1", catalog: "1", want: Behind},
		{name: "no state", held: "7 9", head: "9", catalog: "7 9", want: Behind},
		{name: "old state that went on alone", history: "1 2' 3'", held: "3 3'", head: "3", catalog: "3", want: Behind},
		{name: "replaced by another source", history: "1", held: "1", head: "3", catalog: "1 3", want: Diverged},
		{name: "old state and no holds", history: "1", own: "3", head: "3", catalog: "1 3", want: Behind},
		{name: "only the ledger is left", acknowledged: "3", head: "3", catalog: "3", want: Behind},
		{name: "another source", history: "1' 2' 3'", held: "3'", head: "3", catalog: "2 3", want: Diverged},
		{name: "reclaimed long ago", history: "90 91", acknowledged: "91", head: "3", catalog: "3", want: Diverged},
		{name: "nobody has the head", held: "3", head: "3", want: Diverged},
		{name: "the operator said to go on without it", adopted: "3", head: "3", want: InStep},
		{name: "catalog lost again after a recovery", held: "3", adopted: "3", head: "3", catalog: "3", want: Behind},
	} {
		o := Ours{
			History: treetest.History(c.history), Held: map[uuid.UUID]bool{},
			Acknowledged: treetest.Snapshot(c.acknowledged), Adopted: treetest.Snapshot(c.adopted),
		}
		for _, s := range treetest.History(c.held) {
			o.Held[s.UUID] = true
		}
		own := map[uuid.UUID]bool{treetest.Snapshot(c.own).UUID: c.own != ""}
		got, why := Locate(o, Theirs{Head: treetest.Snapshot(c.head), Catalog: treetest.History(c.catalog), Recognized: own})
		assert.Equal(t, c.want, got, c.name)
		assert.Equal(t, c.want == Diverged, why != "", c.name)
	}
}

func TestASiteRestoredFromBeforeTheCatalogWasLostIsInStep(t *testing.T) {
	taken := func(name string, hour int64) tree.Snapshot {
		s := treetest.Snapshot(name)
		s.Taken = time.Unix(hour*3600, 0)
		return s
	}
	pinned, acknowledged := taken("1", 1), taken("9", 9)
	where := func(head tree.Snapshot, sameSite bool) Standing {
		o := Ours{History: tree.History{taken("8", 8), acknowledged}, Acknowledged: acknowledged, SameSite: sameSite}
		got, _ := Locate(o, Theirs{Head: head, Catalog: tree.History{pinned, head}, Used: map[uint64]bool{1: true}})
		return got
	}
	assert.Equal(t, InStep, where(taken("3", 3), true))
	assert.Equal(t, Diverged, where(taken("3", 3), false), "another site")
	assert.Equal(t, Diverged, where(taken("3'", 10), true), "another source has served it since")
	assert.Equal(t, Diverged, where(taken("8'", 7), true), "a fork")
	assert.Equal(t, Diverged, where(taken("10", 7), true), "it is ahead")
}

func TestFit(t *testing.T) {
	// One with a prime was taken after all those without.
	reports := func(names string) Theirs {
		catalog := treetest.History(names)
		for i, name := range strings.Fields(names) {
			catalog[i].Taken = time.Unix(int64(catalog[i].Number)+100*int64(strings.Count(name, "'")), 0)
		}
		return Theirs{Head: catalog.Newest(), Catalog: catalog}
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
		assert.Equal(t, c.want, Fit(reports(c.a), reports(c.b), held), c.name)
		assert.Equal(t, c.want, Fit(reports(c.b), reports(c.a), held), c.name)
	}
}

func TestAPinnedTreeThatOnlyTheDestinationHasIsRecovered(t *testing.T) {
	o := Ours{History: treetest.History("3")}
	late := Theirs{Head: treetest.Snapshot("3"), Catalog: treetest.History("1 3")}
	stands := func() Standing { where, _ := Locate(o, late); return where }
	assert.Equal(t, InStep, stands())
	late.Used = map[uint64]bool{1: true}
	assert.Equal(t, Behind, stands())
}

func TestAStepOfTheClockIsNoFork(t *testing.T) {
	history := treetest.History("2 3")
	history[0].Taken, history[1].Taken = time.Unix(5000, 0), time.Unix(1000, 0)
	lagging, ahead := Theirs{Head: history[0], Catalog: history[:1]}, Theirs{Head: history[1], Catalog: history[1:]}
	assert.True(t, Fit(ahead, Theirs{Head: history[1], Catalog: history}, nil), "one destination has both")
	age := driver.Age{FileSystem: "tank"}
	assert.True(t, Fit(ahead, lagging, []driver.Snapshot{{UUID: history[0].UUID, Age: age}, {UUID: history[1].UUID, Age: age}}))
}

func TestADigestThatDiffersIsNoCommonSnapshot(t *testing.T) {
	head := treetest.Snapshot("1")
	head.Digest.Lo++
	got, why := Locate(Ours{History: treetest.History("1")}, Theirs{Head: head, Catalog: tree.History{head}})
	assert.Equal(t, Diverged, got)
	assert.Contains(t, why, head.UUID.String())
}

func TestASiteThatWasRestoredWhenTheSourceLostItsStateLendsItsHead(t *testing.T) {
	site := Theirs{Head: treetest.Snapshot("3"), Catalog: treetest.History("3"), Seen: 5}
	for why, c := range map[string]struct {
		Ours
		want Standing
	}{
		"both lost":                                      {Ours{SameSite: true, Given: 5}, Behind},
		"another site":                                   {Ours{Given: 5}, Diverged},
		"another source gave that number":                {Ours{SameSite: true, Given: 4}, Diverged},
		"a replaced source that lost nothing":            {Ours{SameSite: true, Given: 9, Highest: 9, Acknowledged: treetest.Snapshot("2")}, Diverged},
		"one that had only made an offer":                {Ours{SameSite: true, Given: 9, Highest: 9, Offer: treetest.Snapshot("1")}, Diverged},
		"restarted since it recovered from another site": {Ours{SameSite: true, Given: 9, Highest: 9}, Behind},
	} {
		where, _ := Locate(c.Ours, site)
		assert.Equal(t, c.want, where, why)
	}
}
